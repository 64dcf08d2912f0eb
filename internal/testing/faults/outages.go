package faults

import (
	"slices"
	"time"
)

// This file has the faults of several servers at once, through which six voters keep serving, or at least lose nothing.

// drawDeathDuration lets the other nodes resume without a dead one.
func (i *Injector) drawDeathDuration() time.Duration {
	return i.drawDuration(2*time.Second, 2*time.Second+i.options.MaxDuration)
}

func (i *Injector) listRack(node string) []string {
	return filterNames(i.cluster.ListNodes(), func(other string) bool { return i.cluster.GetRack(other) == i.cluster.GetRack(node) })
}

// drawOtherNodes returns up to count nodes that are not excluded.
func (i *Injector) drawOtherNodes(count int, excluded ...string) []string {
	others := filterNames(i.cluster.ListNodes(), func(node string) bool { return !slices.Contains(excluded, node) })
	i.options.Random.Shuffle(len(others), func(first, second int) { others[first], others[second] = others[second], others[first] })
	return others[:min(count, len(others))]
}

// RebootNodes kills those of nodes that run, and starts them after downtime without their machines' memory.
func (i *Injector) RebootNodes(downtime time.Duration, nodes ...string) bool {
	nodes = filterNames(nodes, i.cluster.IsRunning)
	return i.restartProcesses(i.drawCrashMode(), downtime, func() {
		i.recordStep("reboot", "%s", nodes)
		i.cluster.EraseMemory(nodes...)
	}, nodes...)
}

func (i *Injector) killTwoNodes(target string) bool {
	return i.restartProcesses(i.drawCrashMode(), i.DrawFaultDuration(), nil, append(i.drawOtherNodes(1, target), target)...)
}

func (i *Injector) rebootBesideDeadRack(target string) bool {
	rack, duration := i.listRack(target), i.drawDeathDuration()
	if !i.cluster.CanReboot() || !i.restartProcesses(i.drawCrashMode(), duration, nil, rack...) {
		return false
	}
	i.scheduleStep(i.drawDuration(0, duration/2), func() {
		if i.cluster.CanReboot() {
			i.RebootNodes(i.DrawFaultDuration()/8, i.drawOtherNodes(1, rack...)...)
		}
	})
	return true
}

// CutAllPower reboots all processes at once, of which deadNodes return only after deathDuration.
func (i *Injector) CutAllPower(deathDuration time.Duration, deadNodes ...string) bool {
	if !i.cluster.CanReboot() {
		return false
	}
	nodes := filterNames(i.cluster.ListNodes(), i.cluster.IsRunning)
	i.recordStep("cut_power", "%s stay down for %s", deadNodes, deathDuration.Round(time.Millisecond))
	i.stopProcesses(StopSilently, nodes)
	i.cluster.EraseMemory(nodes...)
	for _, node := range nodes {
		var downtime time.Duration
		if slices.Contains(deadNodes, node) {
			downtime = deathDuration
		}
		i.ScheduleUndo(downtime, func() { i.cluster.StartProcesses(node) })
	}
	i.restartProcesses(StopSilently, 0, nil, i.cluster.ListGateways()...)
	return true
}

func (i *Injector) cutPowerWithOneDead(target string) bool {
	return i.CutAllPower(i.drawDeathDuration(), target)
}

// cutPowerWithTwoDead confirms the disks if none can be a copy.
func (i *Injector) cutPowerWithTwoDead(target string) bool {
	areDisksCurrent, duration := i.canLoseDisk(target), i.drawDeathDuration()+2*time.Second
	if !i.CutAllPower(duration, append(i.drawOtherNodes(1, target), target)...) {
		return false
	}
	if areDisksCurrent {
		i.scheduleStep(i.drawDuration(0, duration/4), func() {
			i.recordStep("trust_disks", "%s is dead", target)
			i.cluster.TrustDisks()
		})
	}
	return true
}

// restoreRack takes images of the rack of target as another rack begins to lag. They return beside only that
// rack, which has observed no later sync counter, and perhaps one of the nodes that have the later entries.
func (i *Injector) restoreRack(target string) bool {
	rack := i.listRack(target)
	canRestore := func() bool { return len(filterNames(rack, i.canLoseDisk)) == len(rack) && i.cluster.CanLoseRack(rack) }
	others := i.drawOtherNodes(1, rack...)
	if len(others) == 0 || !canRestore() {
		return false
	}
	lagging, lagDuration, images := i.listRack(others[0]), i.drawDuration(0, i.options.MaxDuration/2), map[string]DiskCopy{}
	for _, node := range lagging {
		i.causeLag(lagDuration+time.Millisecond, node)
	}
	for _, node := range rack {
		images[node] = i.CopyDisk(node)
	}
	i.options.Loop.After(lagDuration, func() {
		if canRestore() {
			i.restoreImages(rack, lagging, images)
		}
		for _, node := range rack {
			images[node].image.Discard()
		}
	})
	return true
}

func (i *Injector) restoreImages(rack, lagging []string, images map[string]DiskCopy) {
	current := i.drawOtherNodes(len(i.cluster.ListNodes()), slices.Concat(rack, lagging)...)
	earlyCount := min(i.options.Random.IntN(2), len(current))
	i.KillProcesses(i.drawDeathDuration(), current[earlyCount:]...)
	i.KillProcesses(0, current[:earlyCount]...)
	i.restartProcesses(StopSilently, 0, func() {
		for _, node := range rack {
			i.RestoreDisk(node, images[node], CopyOfMachine)
		}
		i.cluster.EraseMemory(rack...)
	}, rack...)
	i.KillProcesses(0, i.cluster.ListGateways()...) // They forget the sync counters that they have observed.
}
