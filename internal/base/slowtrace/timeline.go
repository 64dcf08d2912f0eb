package slowtrace

import "time"

// Phase is a step of a call.
type Phase uint8

// The phases up to PhaseArchiveRead follow one another: first those of a transaction's attempt, then those of a statement page.
const (
	PhaseStartTimestamp Phase = iota
	PhaseLocks
	PhaseCommitTimestamp
	PhaseCommit
	// PhaseConflict covers refusals, aborts and the waits between attempts.
	PhaseConflict
	// PhaseReadTimestamp hides a speculative read that ends first.
	PhaseReadTimestamp
	PhaseHotRead
	PhaseArchiveRead

	// These are concurrent parts of PhaseLocks, except that PhaseEvidenceLock follows PhaseSigning.
	PhaseSigning
	PhaseRequestLock
	PhaseAccountLocks
	PhaseEvidenceLock

	// A Timeline lacks these, which a Profile derives from CallTimes. phaseOther is the time of a started call outside all phases.
	phaseCohort
	phaseAdmission
	phaseOther
	phaseResponse
	phaseTotal
	phaseCount

	sequentialPhaseCount, timelinePhaseCount = PhaseSigning, phaseCohort
)

var phaseNames = [phaseCount]string{
	"start_timestamp", "locks", "commit_timestamp", "commit", "conflict", "read_timestamp", "hot_read", "archive_read",
	"signing", "request_lock", "account_locks", "evidence_lock", "cohort", "admission", "other", "response", "total",
}

func (p Phase) String() string { return phaseNames[p] }

// Timeline sums the time of a call in each phase, over all its attempts. The methods that write accept a nil Timeline.
type Timeline struct {
	phaseStartTime time.Duration
	microseconds   [timelinePhaseCount]uint32
	nodeIDs        [timelinePhaseCount]NodeID
	isSealed       bool
}

// StartPhases begins the first phase at now.
func (l *Timeline) StartPhases(now time.Duration) {
	if l != nil {
		l.phaseStartTime = now
	}
}

// EndPhase attributes the time since the end of the previous phase to phase. trace may be nil.
func (l *Timeline) EndPhase(trace *Trace, phase Phase) {
	if l == nil || l.isSealed || trace == nil || trace.now <= l.phaseStartTime {
		return
	}
	elapsed := convertToMicroseconds(trace.now - l.phaseStartTime)
	if elapsed >= l.microseconds[phase] {
		l.nodeIDs[phase] = trace.sourceID
	}
	l.microseconds[phase] += elapsed
	l.phaseStartTime = trace.now
}

// EndLock ends one lock of part, within PhaseLocks. The part keeps its longest lock. trace may be nil.
func (l *Timeline) EndLock(trace *Trace, part Phase) {
	if trace != nil {
		l.endPart(part, trace.now, trace.sourceID)
	}
}

// EndSigning ends PhaseSigning at now.
func (l *Timeline) EndSigning(now time.Duration) { l.endPart(PhaseSigning, now, 0) }

func (l *Timeline) endPart(part Phase, now time.Duration, nodeID NodeID) {
	if l == nil || l.isSealed {
		return
	}
	elapsed := convertToMicroseconds(now - l.phaseStartTime)
	if part == PhaseEvidenceLock {
		elapsed -= min(elapsed, l.microseconds[PhaseSigning])
	}
	if elapsed > l.microseconds[part] {
		l.microseconds[part], l.nodeIDs[part] = elapsed, nodeID
	}
}

// Seal ignores the operations that outlive the call, so that another goroutine can pass the Timeline to a Profile.
func (l *Timeline) Seal() { l.isSealed = true }

// ListSteps returns the sequential phases that took any time.
func (l *Timeline) ListSteps(trace *Trace) (steps []Step) {
	for phase, microseconds := range l.microseconds[:sequentialPhaseCount] {
		if microseconds > 0 {
			steps = append(steps, Step{phaseNames[phase], time.Duration(microseconds) * time.Microsecond, trace.GetAddress(l.nodeIDs[phase])})
		}
	}
	return steps
}

func convertToMicroseconds(duration time.Duration) uint32 {
	return uint32(min(max(duration, 0), time.Hour) / time.Microsecond)
}
