package faults

import "time"

// DelayDisks delays or blocks the I/O of nodes for duration. The cluster must implement SlowDisks.
func (i *Injector) DelayDisks(duration time.Duration, nodes ...string) bool {
	for _, node := range nodes {
		i.ScheduleUndo(duration, i.slowDisks.DelayDisk(node, min(duration, i.getRemainingTime())))
	}
	return true
}

func (i *Injector) delayDisk(target string) bool { return i.DelayDisks(i.DrawFaultDuration(), target) }

func (i *Injector) losePower(target string) bool { return i.devices.CutPower(target, target) }

func (i *Injector) loseAllPower(target string) bool {
	return i.drawChance(0.4) && i.devices.CutPower(target, i.cluster.ListNodes()...)
}

func (i *Injector) failOperation(target string) bool { return i.devices.FailOperation(target) }

func (i *Injector) fillDisk(target string) bool {
	i.devices.SetDiskFull(target, true)
	i.ScheduleUndo(i.DrawFaultDuration(), func() { i.devices.SetDiskFull(target, false) })
	return true
}
