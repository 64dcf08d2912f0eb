package faults

import (
	"slices"
	"time"
)

// MaxClockError bounds the error of a wrong clock.
const MaxClockError = 400 * 24 * time.Hour

// drawClockError returns between one minute and MaxClockError, in either direction.
func (i *Injector) drawClockError() time.Duration {
	magnitude := time.Minute + i.drawDuration(0, MaxClockError)>>DrawElement(i.options.Random, 0, 10, 18)
	return magnitude * DrawElement[time.Duration](i.options.Random, -1, 1)
}

// jumpClock leaves the clock of a gateway wrong until it restarts.
func (i *Injector) jumpClock(target string) bool {
	isApplied := i.clockOffsets.SetClockOffset(target, i.drawDuration(-8*time.Hour, 8*time.Hour)>>DrawElement(i.options.Random, 0, 12, 16))
	if i.isNode(target) {
		i.ScheduleUndo(i.DrawFaultDuration(), func() { i.clockOffsets.SetClockOffset(target, 0) })
	}
	return isApplied
}

// stepTimeSource gives many nodes the same wrong time, often for the rest of the run.
func (i *Injector) stepTimeSource(target string) (isInjected bool) {
	step, isLasting, duration := i.drawClockError(), i.drawChance(0.5), i.DrawFaultDuration()
	for _, node := range filterNames(i.cluster.ListNodes(), func(node string) bool { return node == target || i.drawChance(0.8) }) {
		if undo := i.clocks.StepTimeSource(node, step); undo != nil {
			if isInjected = true; !isLasting {
				i.ScheduleUndo(duration, undo)
			}
		}
	}
	return isInjected
}

// offsetHardwareClock gives target a wrong time of its own, which survives restarts until all faults end.
func (i *Injector) offsetHardwareClock(target string) bool {
	if !slices.Contains(i.wrongClockNodes, target) {
		i.wrongClockNodes = append(i.wrongClockNodes, target)
	}
	// The node's index keeps any two wrong clocks from agreeing.
	i.clockOffsets.SetClockOffset(target, i.drawClockError().Truncate(time.Hour)+time.Duration(1+slices.Index(i.wrongClockNodes, target))*time.Minute)
	i.ScheduleUndo(i.getRemainingTime(), func() { i.clockOffsets.SetClockOffset(target, 0) })
	return true
}

// freezeMachine pauses target together with its monotonic clock, so that its ledger clock falls behind.
func (i *Injector) freezeMachine(target string) bool {
	duration := min(i.DrawFaultDuration(), i.getRemainingTime())
	isPaused := i.PauseProcesses(duration, target)
	if isPaused {
		i.clocks.LoseUptime(target, duration)
	}
	return isPaused
}
