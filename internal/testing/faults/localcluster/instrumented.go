package localcluster

import (
	"slices"
	"time"

	"github.com/kalden/kalden/internal/network/relay"
	"github.com/kalden/kalden/internal/server/config"
	"github.com/kalden/kalden/internal/testing/faults"
	"github.com/kalden/kalden/internal/testing/faults/instrument"
)

// Instrumented adds faults.Links, faults.Syncs and faults.ClockOffsets, for a cluster with devcluster.Options.IsInstrumented.
type Instrumented struct {
	*Cluster
	nodeFaults map[string]instrument.NodeFaults
	// linkFaults has the links of each fault that has not ended, the latest last.
	linkFaults []*[]instrument.LinkFault
}

func (c *Instrumented) writeState() {
	state := instrument.State{Nodes: c.nodeFaults, PIDs: map[string]int{}, Addresses: map[string]string{}}
	for _, links := range c.linkFaults {
		state.Links = append(state.Links, *links...)
	}
	for _, process := range c.local.ListProcesses() {
		state.PIDs[process.Name], state.Addresses[process.Address] = process.GetPID(), process.Name
	}
	c.reportFailure(config.WriteJSON(c.local.GetFaultsFile(), state, config.PublicMode))
}

// StartProcesses implements faults.Processes.
func (c *Instrumented) StartProcesses(processes ...string) {
	c.Cluster.StartProcesses(processes...)
	c.writeState()
}

func (c *Instrumented) addLinkFault(duration time.Duration, template instrument.LinkFault, isSelected func(from, to string) bool) {
	links, processes := new([]instrument.LinkFault), slices.Concat(c.ListNodes(), c.ListGateways())
	for _, template.From = range processes {
		for _, template.To = range processes {
			if isSelected(template.From, template.To) {
				*links = append(*links, template)
			}
		}
	}
	c.linkFaults = append(c.linkFaults, links)
	c.writeState()
	c.injector.ScheduleUndo(duration, func() {
		c.linkFaults = slices.DeleteFunc(c.linkFaults, func(other *[]instrument.LinkFault) bool { return other == links })
		c.writeState()
	})
}

// CutLinks implements faults.Links. TCP delivers the frames afterwards, unless a process has replaced the connection.
func (c *Instrumented) CutLinks(duration time.Duration, _ bool, isCut func(from, to string) bool) {
	c.addLinkFault(duration, instrument.LinkFault{Impairment: relay.Impairment{IsHeld: true}}, isCut)
}

// ImpairLinks implements faults.Links.
func (c *Instrumented) ImpairLinks(duration time.Duration, impairment faults.Impairment, isImpaired func(from, to string) bool) {
	converted := relay.Impairment{Delay: impairment.Delay, LossRate: impairment.LossRate, BitsPerSecond: impairment.BitsPerSecond}
	c.addLinkFault(duration, instrument.LinkFault{Impairment: converted}, isImpaired)
}

// StallConnections implements faults.Links.
func (c *Instrumented) StallConnections(duration time.Duration, isStalled func(from, to string) bool) {
	c.addLinkFault(duration, instrument.LinkFault{Impairment: relay.Impairment{IsHeld: true}, MaxOpenTime: time.Now()}, isStalled)
}

func (c *Instrumented) updateNode(node string, update func(*instrument.NodeFaults)) {
	current := c.nodeFaults[node]
	update(&current)
	c.nodeFaults[node] = current
	c.writeState()
}

// DelaySyncs implements faults.Syncs.
func (c *Instrumented) DelaySyncs(node string, duration, delay time.Duration) {
	c.updateNode(node, func(current *instrument.NodeFaults) { current.SyncDelay = delay })
	c.injector.ScheduleUndo(duration, func() { c.updateNode(node, func(current *instrument.NodeFaults) { current.SyncDelay = 0 }) })
}

// HangRowSyncs implements faults.Syncs.
func (c *Instrumented) HangRowSyncs(node string, duration time.Duration) {
	c.updateNode(node, func(current *instrument.NodeFaults) { current.IsRowSyncHung = true })
	c.injector.ScheduleUndo(duration, func() { c.updateNode(node, func(current *instrument.NodeFaults) { current.IsRowSyncHung = false }) })
}

// SetClockOffset implements faults.ClockOffsets, except for a gateway.
func (c *Instrumented) SetClockOffset(process string, offset time.Duration) bool {
	isNode := slices.Contains(c.ListNodes(), process)
	if isNode {
		c.updateNode(process, func(current *instrument.NodeFaults) { current.ClockOffset = offset })
	}
	return isNode
}
