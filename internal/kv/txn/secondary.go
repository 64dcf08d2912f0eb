package txn

import (
	"slices"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/base/prefetch"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/network/protocol"
)

type secondaryState uint8

const (
	secondaryUnsent secondaryState = iota
	secondaryPrewriting
	// secondaryLocked means that the row has the attempt's lock, or may have it.
	secondaryLocked
	secondaryRejected
	secondaryResolving
)

// secondary is the protocol.Operation for one mutation of an attempt: first its prewrite, then its
// commit or rollback.
type secondary struct {
	attempt  *attempt
	key      []byte
	mutation mutation
	visibility
	state secondaryState
	// reason is not zero if the result of the prewrite, or a snapshot, proves a refusal.
	reason Reason
	// isContended means that other transactions caused the rejection. mayBeReserved means that the
	// rejection or the rollback of a debit can leave a reservation.
	isContended, mayBeReserved bool
	// areTermsChecked means that the account's terms have been read at the commit timestamp.
	areTermsChecked bool
}

// buildSecondaries creates the keys and the secondaries. The keys of the evidence and the cell are
// placeholders until there is a start timestamp.
func (a *attempt) buildSecondaries() {
	transaction := a.transaction
	keys := keyspace.AppendRequestKey(a.inlineKeys[:0], transaction.Digest)
	a.primaryKey = keys
	a.secondaries = slices.Grow(a.inlineSecondaries[:0], 1+len(transaction.Adds))
	addSecondary := func(extended []byte, change mutation) {
		a.secondaries = append(a.secondaries, secondary{attempt: a, key: extended[len(keys):], mutation: change})
		keys = extended
	}
	addSecondary(keyspace.AppendEvidenceKey(keys, 0, 0), &a.evidence)
	if transaction.Cell != nil {
		addSecondary(keyspace.AppendCellKey(keys, transaction.Cell.ID), transaction.Cell)
	}
	for index := range transaction.Adds {
		addSecondary(keyspace.AppendAccountKey(keys, transaction.Adds[index].AccountID), &transaction.Adds[index])
	}
	if transaction.Put != nil {
		addSecondary(keyspace.AppendAccountKey(keys, transaction.Put.AccountID), transaction.Put)
	}
}

func (a *attempt) getEvidenceRow() *secondary  { return &a.secondaries[0] }
func (a *attempt) getAccountRows() []secondary { return a.secondaries[1:] }

// getCellRow returns nil if the transaction writes no cell. That row is the first of getAccountRows.
func (a *attempt) getCellRow() *secondary {
	if a.transaction.Cell == nil {
		return nil
	}
	return &a.secondaries[1]
}

func (a *attempt) setCellKey() {
	if row := a.getCellRow(); row != nil {
		row.key = keyspace.AppendCellKey(row.key[:0], a.transaction.Cell.GetID(a.identity.StartTimestamp))
	}
}

func (a *attempt) hasCellConflict() bool {
	row := a.getCellRow()
	return row != nil && row.state == secondaryRejected
}

// getAccountMutation returns nil for the evidence row and the cell.
func (s *secondary) getAccountMutation() accountMutation {
	change, _ := s.mutation.(accountMutation)
	return change
}

// isDebit is true also for a hold and an update, which leave reservations too.
func (s *secondary) isDebit() bool {
	add, isAdd := s.mutation.(*Add)
	if isAdd && add.Modifiers != nil {
		return add.Amount < add.Modifiers.HeldChange || add.Modifiers.IsUpdate()
	}
	return isAdd && add.Amount < 0
}

// sendPrewrite sends a prewrite that attempt.pendingCount already includes.
func (s *secondary) sendPrewrite() {
	a := s.attempt
	if !a.needsLock(s) {
		a.finishPrewrite()
		return
	}
	s.state = secondaryPrewriting
	if add, isAdd := s.mutation.(*Add); isAdd {
		prefetch.ForString(add.Guard) // AppendTo follows at the end of the loop's batch.
	}
	a.getOptions().Sender.SendQueued(a.deadline, a.identity.StartTimestamp, s)
}

// recordRejection changes the state of the row if status means that its prewrite has left no lock.
func (s *secondary) recordRejection(status mvcc.Status) {
	if change := s.getAccountMutation(); change != nil {
		s.reason = change.getProvenReason(status)
	}
	s.isContended = status == mvcc.StatusContended
	if s.mayBeReserved = s.isContended && s.isDebit(); s.reason != 0 || s.isContended || status == mvcc.StatusRejected || status == mvcc.StatusGuardMismatch {
		s.state = secondaryRejected
	}
}

// resolveLock applies attempt.commitTimestamp to the row if it is locked.
func (s *secondary) resolveLock() {
	if s.state != secondaryLocked {
		return
	}
	s.state = secondaryResolving
	switch a := s.attempt; {
	case a.commitTimestamp != 0 && s != a.getEvidenceRow():
		a.getOptions().Sender.SendLazily(a.getCleanupDeadline(), s)
	case a.commitTimestamp != 0 && a.evidence.group != nil && !a.isCommitUnanswered:
		a.evidence.group.commitMember(a)
	case a.commitTimestamp != 0:
		a.rememberRecord(recentCommit)
		a.getOptions().Sender.SendLazily(a.getCleanupDeadline(), s)
	default:
		s.mayBeReserved = a.state == stateRejected && !a.isRefusalProven && s.isDebit()
		a.getOptions().Sender.Send(protocol.KindWrite, a.getCleanupDeadline(), s)
	}
}

// GetKey implements protocol.Operation.
func (s *secondary) GetKey() []byte { return s.key }

// AppendTo implements protocol.Operation.
func (s *secondary) AppendTo(buffer []byte) []byte {
	if s.state == secondaryResolving && s.mayBeReserved {
		return mvcc.AppendReleaseDebit(buffer, s.key, s.attempt.identity.StartTimestamp)
	}
	if s.state == secondaryResolving {
		return mvcc.AppendResolveLock(buffer, s.key, s.attempt.identity.StartTimestamp, s.attempt.commitTimestamp)
	}
	return s.mutation.appendPrewrite(buffer, s.key, s.attempt)
}

// HandleQueued implements protocol.QueuedOperation.
func (s *secondary) HandleQueued(position protocol.QueuePosition) {
	s.attempt.observeAcknowledgement(&s.visibility, position)
}

// CompleteQueued implements protocol.QueuedOperation.
func (s *secondary) CompleteQueued(result []byte, position protocol.QueuePosition) {
	s.attempt.observeResult(&s.visibility, position)
	s.Complete(result, nil)
}

// Complete implements protocol.Operation.
func (s *secondary) Complete(result []byte, err error) {
	if s.state != secondaryResolving {
		s.attempt.handleSecondaryPrewrite(s, decodeReply(result, err))
	} else if a := s.attempt; s == a.getEvidenceRow() {
		a.transaction.client.outcomes.recentRecords.finishResolution(a.identity.StartTimestamp, decodeReply(result, err))
	}
}
