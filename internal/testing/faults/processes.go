package faults

import "time"

// restartProcesses stops those of processes that run, calls whileStopped if it is not nil, and starts them after downtime.
func (i *Injector) restartProcesses(mode StopMode, downtime time.Duration, whileStopped func(), processes ...string) bool {
	if processes = filterNames(processes, i.cluster.IsRunning); len(processes) == 0 {
		return false
	}
	i.recordStep("stop", "%s for %s", processes, downtime.Round(time.Millisecond))
	i.stopProcesses(mode, processes)
	if whileStopped != nil {
		whileStopped()
	}
	i.ScheduleUndo(downtime, func() { i.cluster.StartProcesses(processes...) })
	return true
}

func (i *Injector) stopProcesses(mode StopMode, processes []string) {
	i.cluster.StopProcesses(mode, processes...)
	for _, process := range processes {
		delete(i.pauseIDs, process)
	}
}

// KillProcesses kills processes at the same time, and starts them after downtime. It reports whether any was running.
func (i *Injector) KillProcesses(downtime time.Duration, processes ...string) bool {
	return i.restartProcesses(StopKill, downtime, nil, processes...)
}

// PauseProcesses pauses processes for duration. It reports whether any was running and not yet paused.
func (i *Injector) PauseProcesses(duration time.Duration, processes ...string) bool {
	processes = filterNames(processes, func(process string) bool { return i.cluster.IsRunning(process) && i.pauseIDs[process] == 0 })
	if len(processes) == 0 || !i.isInjecting {
		return false
	}
	i.recordStep("pause", "%s for %s", processes, duration.Round(time.Millisecond))
	i.pauseCount++
	pauseID := i.pauseCount
	for _, process := range processes {
		i.pauseIDs[process] = pauseID
		i.cluster.SetPaused(process, true)
		i.ScheduleUndo(duration, func() {
			if i.pauseIDs[process] == pauseID {
				delete(i.pauseIDs, process)
				i.cluster.SetPaused(process, false)
			}
		})
	}
	return true
}

// PauseRacks pauses every node that shares a rack with one of nodes.
func (i *Injector) PauseRacks(duration time.Duration, nodes ...string) bool {
	isSelected := map[string]bool{}
	for _, node := range nodes {
		isSelected[i.cluster.GetRack(node)] = true
	}
	return i.PauseProcesses(duration, filterNames(i.cluster.ListNodes(), func(node string) bool { return isSelected[i.cluster.GetRack(node)] })...)
}

func (i *Injector) killNode(target string) bool {
	return i.KillProcesses(i.DrawFaultDuration(), target)
}

func (i *Injector) restartNode(target string) bool {
	return i.restartProcesses(StopTerminate, 0, nil, target)
}

func (i *Injector) pauseNode(target string) bool {
	return i.PauseProcesses(i.DrawFaultDuration(), target)
}

func (i *Injector) pauseRack(target string) bool { return i.PauseRacks(i.DrawFaultDuration(), target) }

func (i *Injector) killCluster(string) bool {
	return i.KillProcesses(i.DrawFaultDuration()/2, i.listProcesses()...)
}

// interruptTransfers starts a burst of transfers, and calls action at some step of their commits.
func (i *Injector) interruptTransfers(action func()) bool {
	i.options.StartTransfers()
	i.scheduleStep(i.drawDuration(0, 20*i.options.Latency)>>i.options.Random.IntN(4), action)
	return true
}

// pauseGateway often pauses while start timestamps are in transit, so that the gateway resumes with
// attempts that are older than the sealed log.
func (i *Injector) pauseGateway(target string) bool {
	pause := func() { i.PauseProcesses(i.drawDuration(0, 4*time.Second), target) }
	if i.drawChance(0.5) {
		return i.interruptTransfers(pause)
	}
	i.options.StartTransfers()
	i.scheduleStep(i.options.Latency/2, pause)
	return true
}

func (i *Injector) crashGateway(target string) bool {
	return i.interruptTransfers(func() { i.restartProcesses(i.drawCrashMode(), i.DrawFaultDuration()/4, nil, target) })
}

func (i *Injector) drawCrashMode() StopMode {
	return DrawElement(i.options.Random, StopKill, StopSilently)
}
