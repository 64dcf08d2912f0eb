package mvcc

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/replication/multiraft"
)

// AppendAwaitAdmission encodes the read that follows a prewrite with StatusContended, and has its arguments.
// modifiers may be nil. It waits, and then yields:
//
//   - StatusOK if the prewrite would be admitted. This is advice, on which no safety property depends.
//   - StatusInsufficient, which proves a refusal as it does for a prewrite.
//   - StatusLocked if an update, which sends this read before each attempt too, should let an older Add go first.
//   - Another status of a prewrite if waiting cannot help: the debit exceeds the balance or has no
//     reservation, the balance would overflow, or an update has the lock or has committed.
func AppendAwaitAdmission(buffer, key []byte, startTimestamp uint64, amount int64, priority uint64, modifiers *Modifiers) []byte {
	buffer = codec.AppendUint64(beginOperation(buffer, codeAwaitAdmission, key), startTimestamp)
	if buffer = codec.AppendUvarint(binary.AppendVarint(buffer, amount), priority); modifiers == nil {
		return buffer
	}
	return modifiers.appendTo(buffer)
}

// admissionWaiter is a deferred read of AppendAwaitAdmission. It needs no timeout: each waits only while
// it, an older debit or an update has a reservation, and reservations expire.
type admissionWaiter struct {
	ticket         multiraft.ReadTicket
	firstTimestamp uint64
	amount         int64
	modifiers      Modifiers
}

func (t *accountTable) awaitAdmission(key []byte, reader *codec.Reader, result []byte, wait *lockWait) []byte {
	content := lockContent{Attempt: Attempt{StartTimestamp: readTimestamp(reader)}, amount: reader.ReadVarint(), priority: reader.ReadUvarint()}
	var modifiers Modifiers
	if reader.Len() > 0 {
		modifiers = readValidModifiers(reader, &content)
	}
	target := t.acquireAccount(key)
	defer t.releaseAccount(target)
	if reader.Finish() != nil || !target.isPresent() {
		return appendStatus(result, StatusMalformed)
	}
	if modifiers.IsUpdate() && t.shouldUpdateYield(target, content.getFirstTimestamp()) {
		return appendStatus(result, StatusLocked)
	}
	waiter, found := admissionWaiter{firstTimestamp: content.getFirstTimestamp(), amount: content.amount, modifiers: modifiers}, target.getFunds()
	later := found.addReservations(target.reservations, waiter.firstTimestamp)
	if status, mustWait := waiter.findAnswer(target, found, target.sumQueuedCredits(), later); !mustWait {
		return appendStatus(result, status)
	}
	wait.contended, wait.waiter = target, waiter
	return result
}

// admissionWaiters holds the waiters of an account, each list from the oldest transaction.
type admissionWaiters struct {
	debits, credits, updates []admissionWaiter
	// requiredFunds is at least the magnitude of each debit. hasLostReservation means that one has none, or that a barrier is gone.
	requiredFunds      uint64
	hasLostReservation bool
}

func searchWaiters(waiters []admissionWaiter, firstTimestamp uint64) (index int, isFound bool) {
	return slices.BinarySearchFunc(waiters, firstTimestamp, func(waiter admissionWaiter, timestamp uint64) int {
		return cmp.Compare(waiter.firstTimestamp, timestamp)
	})
}

func (a *account) insertWaiter(added admissionWaiter) {
	if a.waiters == nil {
		a.waiters = &admissionWaiters{}
	}
	list := &a.waiters.credits
	if added.modifiers.IsUpdate() {
		list = &a.waiters.updates
	} else if added.amount < 0 {
		list, a.waiters.requiredFunds = &a.waiters.debits, max(a.waiters.requiredFunds, uint64(-added.amount))
	}
	index, _ := searchWaiters(*list, added.firstTimestamp)
	*list = slices.Insert(*list, index, added)
}

func (w *admissionWaiters) observeLostReservation(removed *lock) {
	if _, isWaiting := searchWaiters(w.debits, removed.StartTimestamp); isWaiting || removed.amount == 0 {
		w.hasLostReservation = true
	}
}

// sumQueuedCredits covers the credits whose commit will be applied before any later prewrite.
func (a *account) sumQueuedCredits() (sum uint64) {
	for _, queued := range a.getQueuedCommits(0, maxTimestamp) {
		sum += uint64(max(queued.amount, 0))
	}
	return sum
}

// findAnswer takes the applied funds, and the reservations that they do not count. Queued credits count
// only toward an admission: a refusal is exact only for the applied state.
func (w *admissionWaiter) findAnswer(target *account, found funds, queuedCreditSum uint64, later []reservation) (status Status, mustWait bool) {
	found.commitCredits(queuedCreditSum)
	hasReservation := len(later) > 0 && later[0].startTimestamp == w.firstTimestamp
	status = target.checkAdd(&found, w.amount, &w.modifiers)
	isBehindBarrier := target.modified.barrierCount > 0 && !w.modifiers.IsUpdate()
	return status, status == StatusContended && (isBehindBarrier || w.amount > 0 || hasReservation && found.isCovered(w.amount))
}

// answerWaiters follows every change of the locks of target. Waiters are admitted in order, so it looks
// beyond the first that must wait only if a debit has lost its cover or its reservation.
func (t *accountTable) answerWaiters(target *account) {
	w := target.waiters
	if w == nil {
		return
	}
	mustVisitAll := w.hasLostReservation || target.getFunds().available+target.sumQueuedCredits() < w.requiredFunds
	w.debits, w.credits = t.answerList(target, w.debits, mustVisitAll), t.answerList(target, w.credits, w.hasLostReservation)
	if w.updates = t.answerList(target, w.updates, true); len(w.debits)+len(w.credits)+len(w.updates) == 0 {
		target.waiters = nil
	} else if mustVisitAll {
		w.requiredFunds, w.hasLostReservation = 0, false
		for _, waiter := range w.debits {
			w.requiredFunds = max(w.requiredFunds, uint64(-waiter.amount))
		}
	}
}

// answerList returns the waiters that remain.
func (t *accountTable) answerList(target *account, waiters []admissionWaiter, mustVisitAll bool) []admissionWaiter {
	if len(waiters) == 0 {
		return nil
	}
	found, later, queuedCreditSum := target.getFunds(), target.reservations, target.sumQueuedCredits()
	tryAnswer := func(waiter admissionWaiter) bool {
		later = found.addReservations(later, waiter.firstTimestamp)
		status, mustWait := waiter.findAnswer(target, found, queuedCreditSum, later)
		if !mustWait {
			t.deferredCount--
			t.host.CompleteRead(waiter.ticket, appendStatus(t.valueBuffer[:0], status))
		}
		return !mustWait
	}
	if mustVisitAll {
		return slices.DeleteFunc(waiters, tryAnswer)
	}
	for len(waiters) > 0 && tryAnswer(waiters[0]) {
		waiters = waiters[1:]
	}
	return waiters
}
