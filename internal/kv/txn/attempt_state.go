package txn

import (
	"github.com/kalden/kalden/internal/base/invariant"
	"github.com/kalden/kalden/internal/base/slowtrace"
)

// attemptState tells what an attempt waits for. docs/internals/transactions.md has the same states.
type attemptState uint8

const (
	// stateStarting waits for a start timestamp, unless one is prefetched. The attempt has no lock.
	stateStarting attemptState = iota
	// statePrewriting waits for prewrites, all of which have succeeded so far.
	statePrewriting
	// stateLocked holds all locks and waits for the commit timestamp, and then for any check of terms.
	stateLocked
	// stateCommitting waits for the primary commit. Only the request row can now decide the secondaries.
	stateCommitting
	// stateRejected waits for the remaining prewrites after an account has rejected one. The accounts
	// are released; the primary, the evidence and the cell stay locked, as a refusal requires.
	stateRejected
	// stateRefusable has results that prove a refusal, and waits for its timestamp.
	stateRefusable
	// stateEvaluating waits until the rejecting accounts justify a refusal, or would admit a retry.
	stateEvaluating
	// stateRefusing waits for the refusal to be stored in the primary.
	stateRefusing
	// stateAborting waits for the remaining prewrites after a failure that rules out a refusal too.
	// All secondaries are released.
	stateAborting
	// stateEnded has finished the transaction or passed it on. Lock resolutions may still be in flight.
	stateEnded
)

// nextStates holds, for each state, the bit set of the states that can follow it.
var nextStates = [stateEnded + 1]uint16{
	stateStarting:   1<<statePrewriting | 1<<stateEnded,
	statePrewriting: 1<<stateLocked | 1<<stateRejected | 1<<stateAborting,
	stateLocked:     1<<stateCommitting | 1<<stateRefusable | 1<<stateAborting,
	stateCommitting: 1 << stateEnded,
	stateRejected:   1<<stateRejected | 1<<stateRefusable | 1<<stateEvaluating | 1<<stateAborting,
	stateRefusable:  1<<stateRefusing | 1<<stateAborting,
	stateEvaluating: 1<<stateRefusable | 1<<stateRefusing | 1<<stateEnded,
	stateRefusing:   1 << stateEnded,
	stateAborting:   1<<stateAborting | 1<<stateEnded,
}

// enterState is the only writer of attempt.state.
func (a *attempt) enterState(next attemptState) {
	if nextStates[a.state]&(1<<next) == 0 {
		invariant.Failf("attempt with start_timestamp=%d cannot go from state=%d to state=%d", a.identity.StartTimestamp, a.state, next)
	}
	a.transaction.Timeline.EndPhase(a.getOptions().Trace, a.state.getPhase())
	a.state = next
}

func (s attemptState) getPhase() slowtrace.Phase {
	switch s {
	case stateStarting:
		return slowtrace.PhaseStartTimestamp
	case statePrewriting:
		return slowtrace.PhaseLocks
	case stateLocked:
		return slowtrace.PhaseCommitTimestamp
	case stateCommitting:
		return slowtrace.PhaseCommit
	default:
		return slowtrace.PhaseConflict
	}
}

// endLock records the answer to a prewrite as a part of slowtrace.PhaseLocks.
func (a *attempt) endLock(part slowtrace.Phase) {
	if a.state == statePrewriting {
		a.transaction.Timeline.EndLock(a.getOptions().Trace, part)
	}
}

func (s *secondary) getLockPhase() slowtrace.Phase {
	if s == s.attempt.getEvidenceRow() {
		return slowtrace.PhaseEvidenceLock
	}
	return slowtrace.PhaseAccountLocks
}
