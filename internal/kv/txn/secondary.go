package txn

import (
	"time"

	"github.com/kalden/kalden/internal/base/prefetch"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/network/protocol"
)

// reservationInterval is the pause between the prewrites of a debit that holds a reservation.
const reservationInterval = time.Millisecond

type secondaryState uint8

const (
	secondaryUnsent secondaryState = iota
	secondaryPrewriting
	// secondaryLocked means that the row has the attempt's lock, or may have it.
	secondaryLocked
	secondaryRejected
	secondaryResolving
)

// secondary is the protocol.Operation for one account or evidence row of an attempt: first its
// prewrite, then its commit or rollback.
type secondary struct {
	attempt *attempt
	key     []byte
	// add is nil for the evidence row and for a Put.
	add   *Add
	state secondaryState
}

func (s *secondary) isDebit() bool { return s.add != nil && s.add.Amount < 0 }

// sendPrewrite sends a prewrite that attempt.pendingCount already includes.
func (s *secondary) sendPrewrite() {
	a := s.attempt
	if a.isAborted && (s != &a.secondaries[0] || !a.mayBeRefused()) {
		a.finishPrewrite()
		return
	}
	if s.state = secondaryPrewriting; s.add != nil {
		prefetch.ForString(s.add.Guard) // AppendTo follows at the end of the loop's batch.
	}
	a.getOptions().Sender.Send(protocol.KindWrite, a.deadline, s)
}

// resolveLock applies attempt.commitTimestamp to the row if it is locked.
func (s *secondary) resolveLock() {
	if s.state != secondaryLocked {
		return
	}
	s.state = secondaryResolving
	if a := s.attempt; a.commitTimestamp != 0 {
		a.getOptions().Sender.SendLazily(a.getCleanupDeadline(), s)
	} else {
		a.getOptions().Sender.Send(protocol.KindWrite, a.getCleanupDeadline(), s)
	}
}

// GetKey implements protocol.Operation.
func (s *secondary) GetKey() []byte { return s.key }

// AppendTo implements protocol.Operation.
func (s *secondary) AppendTo(buffer []byte) []byte {
	a, transaction := s.attempt, s.attempt.transaction
	switch {
	case s.state == secondaryResolving:
		return mvcc.AppendResolveLock(buffer, s.key, a.identity.StartTimestamp, a.commitTimestamp)
	case s.add != nil:
		return mvcc.AppendPrewriteAdd(buffer, s.key, &a.identity, s.add.Amount, s.add.Guard, transaction.priority)
	case s == &a.secondaries[0]:
		return mvcc.AppendPrewriteEvidence(buffer, s.key, &a.identity, a.evidence)
	default:
		return mvcc.AppendPrewritePut(buffer, s.key, &a.identity, transaction.Put.Minimum, transaction.Put.Guard)
	}
}

// Complete implements protocol.Operation.
func (s *secondary) Complete(result []byte, err error) {
	if s.state == secondaryResolving {
		return
	}
	a, answer := s.attempt, decodeReply(result, err)
	s.state = secondaryLocked
	if answer.status == mvcc.StatusRejected {
		s.state = secondaryRejected
	}
	if answer.status == mvcc.StatusReserved && !a.isAborted {
		if options := a.getOptions(); options.Loop.Now() < a.deadline {
			options.Loop.After(options.Timing.Apply(reservationInterval), s.sendPrewrite)
			return
		}
		answer.err = protocol.ErrDeadlineExceeded
	}
	if answer.status != mvcc.StatusOK || a.isAborted {
		a.abortAttempt(answer.err)
	}
	a.finishPrewrite()
}
