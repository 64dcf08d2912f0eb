package txn

import (
	"cmp"
	"slices"
	"time"

	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/network/protocol"
)

// evaluation chooses between a refusal and a retry after rejections that prove nothing: the cause may be a
// debit that will roll back, or an acknowledged credit or opening that is still a lock. It reads a snapshot
// of the rejecting accounts, and meanwhile waits until the contended ones would admit their prewrites.
//
// The attempt has released its accounts. It thus waits only for locks, whose holders never wait, and for
// reservations that have precedence over its own, so no cycle can form.
type evaluation struct {
	attempt *attempt
	// unread holds the rows for the next snapshot. At most one is being read.
	unread    []*secondary
	isReading bool
	// waitCount counts the unanswered waits for admission.
	waitCount int
	// isRefusalLikely means that some account would reject a retry, so the retry waits for the snapshots.
	isRefusalLikely bool
	// A reason of higher precedence may be unknown: with needsSnapshot until the first snapshot, and with
	// mayBeOutOfOrder until the prewrites of a retry.
	needsSnapshot, mayBeOutOfOrder bool
}

// evaluateRejection follows the last result of a rejected attempt.
func (a *attempt) evaluateRejection() {
	// Only a snapshot tells the reason for a locked opening or update, or a possible overflow, which may have precedence.
	isUnexplained := func(row secondary) bool { return row.state == secondaryRejected && row.reason == 0 && !row.isContended }
	needsSnapshot, mayBeOutOfOrder := slices.ContainsFunc(a.secondaries, isUnexplained), slices.ContainsFunc(a.secondaries, isUnexplainedImport)
	if a.isRefusalProven && !needsSnapshot && !mayBeOutOfOrder {
		a.beginProvenRefusal()
		return
	}
	if a.enterState(stateEvaluating); a.transaction.link != nil {
		a.transaction.link.deferSuccessors()
		a.releasePrimary() // Another call may wait for it while its later transactions lock the rejecting accounts.
	}
	e := &evaluation{attempt: a, needsSnapshot: needsSnapshot, mayBeOutOfOrder: mayBeOutOfOrder}
	e.waitCount++ // An answer can arrive before its call returns.
	for index := range a.secondaries {
		if row := &a.secondaries[index]; row.isContended {
			e.unread = append(e.unread, row)
			e.awaitAdmission(row)
		} else if row.state == secondaryRejected {
			e.unread, e.isRefusalLikely = append(e.unread, row), true
		}
	}
	e.waitCount--
	e.takeNextStep(nil)
}

func isUnexplainedImport(row secondary) bool {
	add, isAdd := row.mutation.(*Add)
	return isAdd && add.Modifiers != nil && add.Modifiers.OriginalTime != 0 && row.state == secondaryRejected && row.reason == 0
}

// isReasonFinal reports whether the reasons of a snapshot may be stored. No retry would explain a rejection for an overflow.
func (e *evaluation) isReasonFinal() bool {
	return !e.mayBeOutOfOrder || slices.ContainsFunc(e.attempt.secondaries, func(row secondary) bool {
		return row.reason == ReasonOverflow || row.reason != 0 && row.reason.getRank() <= ReasonOutOfOrder.getRank()
	})
}

func (a *attempt) beginProvenRefusal() {
	a.enterState(stateRefusable)
	a.dropReservations()
	a.awaitTimestamp()
}

func (e *evaluation) awaitAdmission(row *secondary) {
	a, add := e.attempt, row.mutation.(*Add)
	operation := mvcc.AppendAwaitAdmission(newOperationBuffer(row.key), row.key, a.identity.StartTimestamp, add.Amount, a.priority, add.Modifiers)
	e.waitCount++
	a.transaction.client.sendOperation(protocol.KindRead, a.transaction.Deadline, row.key, operation, func(answer reply) {
		switch e.waitCount--; {
		case a.state != stateEvaluating || answer.status == mvcc.StatusOK:
		case answer.status == mvcc.StatusInsufficient && !e.needsSnapshot && !e.mayBeOutOfOrder:
			row.reason = ReasonBelowMinimum
			a.discardTimestamp() // The refusal must follow the commits that justify it.
			a.beginProvenRefusal()
		default:
			e.unread, e.isRefusalLikely = append(e.unread, row), true
		}
		e.takeNextStep(answer.err)
	})
}

func (e *evaluation) readSnapshot() {
	a, rows := e.attempt, e.unread
	e.unread, e.isReading = nil, true
	accountIDs := make([]string, len(rows))
	for index, row := range rows {
		accountIDs[index] = row.getAccountMutation().getAccountID()
	}
	a.transaction.client.reader.readSnapshot(accountIDs, 0, a.identity.StartTimestamp, a.transaction.Deadline, func(snapshot Snapshot, err error) {
		if e.isReading, e.needsSnapshot = false, false; a.state == stateEvaluating && err == nil {
			for index, row := range rows {
				row.reason = row.getAccountMutation().findReason(&snapshot.Accounts[index])
			}
			if a.findRefusingRow() != nil && e.isReasonFinal() {
				a.dropReservations()
				a.storeRefusal(snapshot.Timestamp)
			}
		}
		if e.waitCount == 0 {
			e.unread = nil // The prewrites of a retry find a refusal as soon as another snapshot would.
		}
		e.takeNextStep(err)
	})
}

// takeNextStep follows each answer. The reservations outlive the attempt only if a retry follows, whose
// prewrites replace them.
func (e *evaluation) takeNextStep(err error) {
	switch a := e.attempt; {
	case a.state != stateEvaluating:
	case err == nil && len(e.unread) > 0 && !e.isReading:
		e.readSnapshot()
	case err != nil || e.waitCount == 0 && (!e.isReading || !e.isRefusalLikely):
		a.enterState(stateEnded)
		a.resolveUnneededLocks()
		if a.releasePrimary(); err != nil {
			a.dropReservations()
		}
		a.transaction.priority = a.getReservationTimestamp()
		a.transaction.finishOrRetry(&mvcc.Request{}, 0, err)
	}
}

func (a *attempt) getReservationTimestamp() uint64 {
	return cmp.Or(a.priority, a.identity.StartTimestamp)
}

// dropReservations may fail or overtake a release. The reservation then expires.
func (a *attempt) dropReservations() {
	for index := range a.secondaries {
		if row := &a.secondaries[index]; row.mayBeReserved {
			dropReservation(a.getOptions().Sender, a.getCleanupDeadline(), row.key, a.getReservationTimestamp())
		}
	}
}

func dropReservation(sender protocol.Sender, deadline time.Duration, key []byte, startTimestamp uint64) {
	sender.Send(protocol.KindWrite, deadline, &protocol.EncodedOperation{
		Key: key, Payload: mvcc.AppendDropReservation(newOperationBuffer(key), key, startTimestamp), Done: func([]byte, error) {},
	})
}
