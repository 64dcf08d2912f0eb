package faults

import (
	"slices"
	"time"
)

// listSite returns the nodes and gateways in the rack of process.
func (i *Injector) listSite(process string) []string {
	return filterNames(i.listProcesses(), func(other string) bool { return i.cluster.GetRack(other) == i.cluster.GetRack(process) })
}

// CutOffProcesses separates processes from all other nodes and gateways for duration. Clients still reach them. It needs Links.
func (i *Injector) CutOffProcesses(duration time.Duration, processes ...string) bool {
	i.recordStep("cut_off", "%s for %s", processes, duration.Round(time.Millisecond))
	i.cutLinks(duration, false, func(from, to string) bool { return slices.Contains(processes, from) != slices.Contains(processes, to) })
	return true
}

// loseSite kills, pauses or cuts off the nodes and gateways in the rack of target.
func (i *Injector) loseSite(target string) bool {
	failures := []func(time.Duration, ...string) bool{i.KillProcesses, i.PauseProcesses}
	if i.links != nil {
		failures = append(failures, i.CutOffProcesses)
	}
	return DrawElement(i.options.Random, failures...)(i.DrawFaultDuration(), i.listSite(target)...)
}

// changeRackPreference prefers the rack of target and perhaps others, or sometimes none.
func (i *Injector) changeRackPreference(target string) bool {
	var racks []string
	for node := target; i.drawChance(0.85); node = i.drawAnyNode() {
		if rack := i.cluster.GetRack(node); !slices.Contains(racks, rack) {
			racks = append(racks, rack)
		}
	}
	i.cluster.PreferRacks(racks)
	return true
}
