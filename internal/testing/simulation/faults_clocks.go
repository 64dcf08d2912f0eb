package simulation

import (
	"slices"
	"time"
)

const maxClockError = 400 * 24 * time.Hour

// drawClockError returns between one minute and maxClockError, in either direction.
func (r *run) drawClockError() time.Duration {
	magnitude := time.Minute + r.World.DrawDuration(0, maxClockError)>>drawElement(r.random, 0, 10, 18)
	return magnitude * drawElement[time.Duration](r.random, -1, 1)
}

// stepTimeSource gives many nodes the same wrong time, often for the rest of the run. It spares those
// without the ledger clock: if they formed a majority, nothing could tell their time from the true one.
func (r *run) stepTimeSource(target *Node) (isInjected bool) {
	step, isLasting, duration := r.drawClockError(), r.drawChance(0.5), r.drawFaultDuration()
	for _, n := range r.Nodes {
		if process := n.Process; n.opened != nil && n.opened.Clock.IsSet() && (n == target || r.drawChance(0.8)) {
			if process.ClockStep, isInjected = step, true; !isLasting {
				r.scheduleUndo(duration, func() { process.ClockStep = 0 })
			}
		}
	}
	return isInjected
}

// offsetHardwareClock gives target a wrong time of its own, which survives restarts until all faults end.
func (r *run) offsetHardwareClock(target *Node) bool {
	// The node's index keeps any two wrong clocks from agreeing.
	target.Process.ClockOffset = r.drawClockError().Truncate(time.Hour) + time.Duration(1+slices.Index(r.Nodes, target))*time.Minute
	r.scheduleUndo(r.faultEndTime-r.World.Now(), func() { target.Process.ClockOffset = 0 })
	return true
}

// freezeMachine pauses target together with its monotonic clock, so that its ledger clock falls behind.
func (r *run) freezeMachine(target *Node) bool {
	duration := min(r.drawFaultDuration(), r.faultEndTime-r.World.Now())
	if !r.pauseProcess(target.Process, duration) {
		return false
	}
	target.Process.LostUptime += duration
	return true
}
