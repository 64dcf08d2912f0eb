package faults

import (
	"math/rand/v2"
	"slices"
	"time"
)

func (i *Injector) canLoseDisk(node string) bool {
	return i.isInjecting && i.cluster.IsRunning(node) && i.cluster.CanLoseDisk(node)
}

// drawDisk returns a node whose disk may be lost, or "".
func (i *Injector) drawDisk() string {
	for _, node := range append([]string{i.DrawNode()}, i.cluster.ListNodes()...) {
		if i.canLoseDisk(node) {
			return node
		}
	}
	return ""
}

// ChangeDisk kills node, calls change with it, and starts it after downtime.
func (i *Injector) ChangeDisk(node string, downtime time.Duration, change func(node string)) {
	i.restartProcesses(i.drawCrashMode(), downtime, func() { change(node) }, node)
}

// changeDiskBesideLag often arranges the worst case: another node lags, so that the disk holds one of only
// two copies of recent writes, and afterwards the lagging node is the only one that target reaches.
func (i *Injector) changeDiskBesideLag(target string, change func(node string)) bool {
	lagging, lagDuration, downtime := i.drawAnyNode(), i.DrawFaultDuration()/2, i.DrawFaultDuration()/4
	if lagging == target {
		i.ChangeDisk(target, i.DrawFaultDuration(), change)
		return true
	}
	i.causeLag(lagDuration, lagging)
	i.scheduleStep(lagDuration, func() {
		if i.canLoseDisk(target) {
			i.isolateNodes(downtime+i.drawDuration(0, 2*time.Second), target, lagging)
			i.ChangeDisk(target, downtime, change)
		}
	})
	return true
}

// EraseDisk empties the data directory of a stopped node.
func (i *Injector) EraseDisk(node string) {
	i.recordStep("erase_disk", "%s", node)
	i.cluster.RecordDamage(node, DamageStore, "")
	i.cluster.EraseData(node)
}

func (i *Injector) loseDisk(target string) bool { return i.changeDiskBesideLag(target, i.EraseDisk) }

// newFileChange returns a change for ChangeDisk. changeFile returns the path that it has changed, or "".
func (i *Injector) newFileChange(step string, damage Damage, changeFile func(Disk, *rand.Rand) (string, error)) func(node string) {
	return func(node string) {
		disk := i.cluster.GetDisk(node)
		path, err := changeFile(disk, i.options.Random)
		if i.reportFailure(err); path != "" {
			i.recordStep(step, "%s of %s", disk.FS.PathBase(path), node)
			i.cluster.RecordDamage(node, damage, path)
		}
	}
}

func (i *Injector) corruptDisk(target string) bool {
	return i.changeDiskBesideLag(target, i.newFileChange("corrupt_file", DamageFile, Disk.corruptFile))
}

// damageRows checks that a rebuilt replica does not help the lagging node to win an election.
func (i *Injector) damageRows(target string) bool {
	return i.changeDiskBesideLag(target, i.newFileChange("flip_row_bit", DamageRows, Disk.flipRowBit))
}

// damageLog checks the same for the replicas that have lost log entries.
func (i *Injector) damageLog(target string) bool {
	change := i.newFileChange("damage_log_page", DamageLog, Disk.damageLogPage)
	if lagging := i.drawAnyNode(); lagging != target && i.internals != nil && i.network != nil && i.drawChance(0.4) {
		return i.interruptRepair(target, lagging, change)
	}
	return i.changeDiskBesideLag(target, change)
}

// damageKeyIndex needs no other intact copy. It often damages all, so that only the cold ranges remain.
func (i *Injector) damageKeyIndex(target string) bool {
	nodes, rate := []string{target}, DrawElement(i.options.Random, 0.3, 1)
	if i.drawChance(0.3) {
		nodes = slices.DeleteFunc(i.cluster.ListNodes(), func(node string) bool { return !i.cluster.IsRunning(node) })
	}
	return i.restartProcesses(StopKill, i.DrawFaultDuration()/4, func() {
		for _, node := range nodes {
			i.reportFailure(i.cluster.GetDisk(node).corruptKeyIndex(i.options.Random, rate))
		}
	}, nodes...)
}

// interruptRepair keeps lagging cut off while target restarts with a damaged disk. Once a replica below
// its floor has helped to elect a leader, target restarts again and reaches only lagging.
func (i *Injector) interruptRepair(target, lagging string, change func(node string)) bool {
	const lagDuration = 3 * time.Second
	endTime := i.options.Loop.Now() + lagDuration
	i.causeLag(lagDuration, lagging)
	var pollTarget func()
	pollTarget = func() {
		if i.cluster.IsRunning(target) && i.internals.HasLeaderBelowFloor(target) {
			i.recordStep("interrupt_repair", "%s", target)
			i.KillProcesses(0, target)
			i.causeLag(0, lagging)
			i.isolateNodes(2*time.Second, target, lagging)
		} else if i.options.Loop.Now() < endTime && !i.canLoseDisk(target) {
			i.scheduleStep(i.options.Latency, pollTarget)
		}
	}
	i.scheduleStep(i.DrawFaultDuration()/8, func() {
		if i.canLoseDisk(target) {
			i.restartProcesses(StopKill, 0, func() { change(target) }, target)
			pollTarget()
		}
	})
	return true
}

func (i *Injector) startOnForeignDirectory(target string) bool {
	start, duration := i.internals.PrepareForeignDirectory(target), i.DrawFaultDuration()
	return start != nil && i.restartProcesses(StopKill, duration, func() { i.ScheduleUndo(duration, start()) }, target)
}
