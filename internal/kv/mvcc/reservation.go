package mvcc

import (
	"cmp"
	"slices"
	"sort"

	"github.com/kalden/kalden/internal/base/codec"
)

// A reservation keeps room in an account for a debit that waits for its next attempt. It never commits and
// blocks no read, so losing one costs only time. Its start timestamp is that of the transaction's first
// rejected attempt, which all later attempts name as their priority. It is the same on all accounts, and a
// transaction yields only to older reservations, so no cycle can form.
//
// The reservation of an update has no amount, and is a barrier: the account admits no Add, so its locks drain.
// An update waits for no reservation.

// maxReservationCount bounds the work of a write to one account. The oldest reservations are kept.
const maxReservationCount = 1024

// The next two writes have the arguments of a rollback by AppendResolveLock.

// AppendReleaseDebit encodes the write that rolls back the debit lock of an attempt, and leaves a
// reservation. It yields StatusOK, also if the lock is absent.
func AppendReleaseDebit(buffer, key []byte, startTimestamp uint64) []byte {
	return append(codec.AppendUint64(beginOperation(buffer, codeReleaseDebit, key), startTimestamp), 0)
}

// AppendDropReservation encodes the write that removes a reservation, but never a lock that has replaced
// it. It yields StatusOK, also if the reservation is absent.
func AppendDropReservation(buffer, key []byte, startTimestamp uint64) []byte {
	return append(codec.AppendUint64(beginOperation(buffer, codeDropReservation, key), startTimestamp), 0)
}

func (c *lockContent) getFirstTimestamp() uint64 { return cmp.Or(c.priority, c.StartTimestamp) }

// reservation repeats the fields of its lock that every prewrite sums, so that they are contiguous.
type reservation struct{ startTimestamp, magnitude uint64 }

func (a *account) countReservationsBefore(startTimestamp uint64) int {
	return sort.Search(len(a.reservations), func(index int) bool { return a.reservations[index].startTimestamp >= startTimestamp })
}

func (a *account) attachReservation(added *lock) {
	a.reservations = slices.Insert(a.reservations, a.countReservationsBefore(added.StartTimestamp), reservation{added.StartTimestamp, uint64(-added.amount)})
	if added.amount == 0 {
		a.modified.barrierCount++
	}
}

func (a *account) detachReservation(removed *lock) {
	index := a.countReservationsBefore(removed.StartTimestamp)
	if a.reservations = slices.Delete(a.reservations, index, index+1); a.waiters != nil {
		a.waiters.observeLostReservation(removed)
	}
	if removed.amount == 0 {
		a.modified.barrierCount--
	}
}

// addReservations counts the leading reservations that are older than firstTimestamp, and returns the others.
func (f *funds) addReservations(reservations []reservation, firstTimestamp uint64) []reservation {
	count, sum := 0, f.reservedSum
	for ; count < len(reservations) && reservations[count].startTimestamp < firstTimestamp; count++ {
		sum = addSaturating(sum, reservations[count].magnitude)
	}
	f.reservedSum = sum
	return reservations[count:]
}

// createReservation does nothing unless content is a debit or an update of a transaction without a reservation on target.
func (t *accountTable) createReservation(target *account, content lockContent, isUpdate bool) {
	if content.kind == lockPut || content.amount >= 0 && !isUpdate || t.findSecondaryLock(target.key, content.getFirstTimestamp()) != nil {
		return
	}
	content.kind, content.StartTimestamp, content.numberingBound = lockReservation, content.getFirstTimestamp(), 0
	if t.createLock(content, target.key, nil, target); len(target.reservations) > maxReservationCount {
		t.removeAccountLock(t.findSecondaryLock(target.key, target.reservations[maxReservationCount].startTimestamp))
	}
}

func (t *accountTable) releaseDebit(held *lock, _ uint64) {
	if target, content := held.account, held.lockContent; content.kind != lockReservation {
		t.removeAccountLock(held)
		t.createReservation(target, content, false)
		t.answerWaiters(target)
		t.releaseAccount(target)
	}
}

func (t *accountTable) dropReservation(held *lock, _ uint64) {
	if held.kind == lockReservation {
		t.resolveAccountLock(held, held.StartTimestamp)
	}
}
