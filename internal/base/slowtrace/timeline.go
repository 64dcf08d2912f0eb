package slowtrace

import "time"

// Phase is a step of a transaction.
type Phase uint8

// Phases, in the order of an attempt.
const (
	PhaseStartTimestamp Phase = iota
	PhaseLocks
	PhaseCommitTimestamp
	PhaseCommit
	// PhaseConflict covers refusals, aborts and the waits between attempts.
	PhaseConflict
	phaseCount
)

var phaseNames = [phaseCount]string{"start_timestamp", "locks", "commit_timestamp", "commit", "conflict"}

// Timeline sums the time of a transaction in each phase, over all its attempts.
type Timeline struct {
	phaseStartTime time.Duration
	microseconds   [phaseCount]uint32
	nodeIDs        [phaseCount]NodeID
}

// StartPhases begins the first phase at now.
func (l *Timeline) StartPhases(now time.Duration) { l.phaseStartTime = now }

// EndPhase attributes the time since the end of the previous phase to phase. trace may be nil.
func (l *Timeline) EndPhase(trace *Trace, phase Phase) {
	if trace == nil || trace.now <= l.phaseStartTime {
		return
	}
	elapsed := uint32((trace.now - l.phaseStartTime) / time.Microsecond)
	if elapsed >= l.microseconds[phase] {
		l.nodeIDs[phase] = trace.sourceID
	}
	l.microseconds[phase] += elapsed
	l.phaseStartTime = trace.now
}

// ListSteps returns the phases that took any time.
func (l *Timeline) ListSteps(trace *Trace) (steps []Step) {
	for phase, microseconds := range l.microseconds {
		if microseconds > 0 {
			steps = append(steps, Step{phaseNames[phase], time.Duration(microseconds) * time.Microsecond, trace.getAddress(l.nodeIDs[phase])})
		}
	}
	return steps
}
