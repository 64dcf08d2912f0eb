package mvcc

import (
	"bytes"
	"math"
	"math/bits"

	"github.com/kalden/kalden/internal/base/codec"
)

// maxClaimFactor bounds the queue of an account: a credit waits while the debits before it claim more than
// this multiple of all the money. That money stays in the account for some round trips, so steady credits
// would keep every waiting debit from being refused. A lower factor shortens the queue, but refuses debits
// that the delayed credits would have covered (journal/decisions/contention.md).
const maxClaimFactor = 8

// funds is an account as one Add finds it. All fields are magnitudes; the difference of two int64 values
// is exact in uint64.
type funds struct {
	// The balance less the held amount is available above the minimum, or deficit below it, and depth
	// above math.MinInt64. headroom is the distance of the balance from math.MaxInt64.
	available, deficit, depth, headroom     uint64
	debitSum, creditSum, gainSum, forcedSum uint64
	// reservedSum covers the reservations that have precedence over the Add. It saturates.
	reservedSum          uint64
	hasMinimum, isForced bool
	// claimFactor is maxClaimFactor, or 1 if the account is running out of reservations.
	claimFactor uint64
}

// getFunds leaves reservedSum zero.
func (a *account) getFunds() funds {
	unheld, minimum := a.balance-a.held, a.getDebitFloor()
	found := funds{
		available: uint64(max(unheld, minimum) - minimum), deficit: uint64(minimum - min(unheld, minimum)),
		depth: uint64(unheld) + 1<<63, headroom: uint64(math.MaxInt64 - a.balance),
		debitSum: a.debitSum, creditSum: a.creditSum, gainSum: a.modified.gainSum, forcedSum: a.modified.forcedSum,
		hasMinimum: minimum != math.MinInt64, claimFactor: maxClaimFactor,
	}
	if len(a.reservations) >= maxReservationCount/2 {
		found.claimFactor = 1
	}
	return found
}

func addSaturating(first, second uint64) uint64 {
	sum, carry := bits.Add64(first, second, 0)
	return sum | -carry
}

func subtractSaturating(first, second uint64) uint64 { return first - min(first, second) }

// commitCredits moves sum from the locked credits to the balance.
func (f *funds) commitCredits(sum uint64) {
	f.available, f.deficit = f.available+subtractSaturating(sum, f.deficit), subtractSaturating(f.deficit, sum)
	f.depth, f.headroom, f.creditSum = f.depth+sum, f.headroom-sum, f.creditSum-sum
}

// isCovered reports whether the committed balance suffices for amount.
func (f *funds) isCovered(amount int64) bool {
	return amount >= 0 || uint64(-amount) <= f.available || f.isForced
}

// checkAdmission returns StatusOK if an Add of amount may lock the account: the balance stays within its
// bounds whichever locks commit, and the reservations keep their room.
func (f *funds) checkAdmission(amount int64) Status {
	claimed, highest := addSaturating(f.debitSum, f.reservedSum), subtractSaturating(f.available+f.creditSum+f.gainSum, f.deficit)
	switch magnitude := uint64(-amount); {
	case amount >= 0 && uint64(amount) > f.headroom-f.creditSum:
		return StatusRejected
	case amount > 0 && (claimed-f.forcedSum)/f.claimFactor > highest+uint64(amount):
		return StatusContended
	case amount >= 0 || magnitude <= f.available-min(f.available, claimed):
		return StatusOK
	case f.isForced && magnitude > f.depth-f.debitSum:
		return StatusRejected
	case f.isForced && f.debitSum == f.forcedSum:
		return StatusOK
	case f.isForced:
		return StatusContended // A locked debit could commit later, and would then be below the minimum.
	case magnitude <= highest:
		return StatusContended
	case f.hasMinimum:
		return StatusInsufficient
	default:
		return StatusRejected // The coordinator finds the overflow by a read.
	}
}

func (t *accountTable) prewriteAdd(w *write) Status {
	reader := codec.NewReader(w.arguments)
	content := lockContent{Attempt: w.Attempt, kind: lockAdd, amount: w.amount, priority: reader.ReadUvarint()}
	var modifiers Modifiers
	if w.code == codePrewriteModified {
		modifiers = readValidModifiers(&reader, &content)
	}
	guard := reader.ReadRest()
	if reader.Err() != nil {
		return StatusMalformed
	}
	own := t.findSecondaryLock(w.key, content.StartTimestamp)
	if own != nil && own.kind != lockReservation {
		return StatusOK
	}
	target := t.acquirePrewritten(w, false)
	defer t.releaseAccount(target)
	switch {
	case !target.isPresent() && target.locks.oldest == nil:
		return StatusNotFound
	case !target.isPresent():
		return StatusRejected
	case !bytes.Equal(guard, target.guard) && (len(guard) > 0 || content.kind == lockAdd):
		return StatusGuardMismatch
	case w.code == codePrewriteAddFormat1:
		return t.admitAddFormat1(target, content, own)
	case target.countUnnumbered() >= maxUnnumberedCount:
		return StatusRejected // The coordinator's read waits for the oldest lock.
	default:
		return t.admitAdd(target, content, &modifiers, w.details, own)
	}
}

// admitAdd replaces what the transaction has left on target by a lock, a reservation or nothing. own is
// the reservation that another copy of the prewrite has left, or nil.
func (t *accountTable) admitAdd(target *account, content lockContent, modifiers *Modifiers, details []byte, own *lock) Status {
	if own != nil {
		t.removeAccountLock(own)
	}
	if content.priority != 0 {
		// That attempt has ended. It still has its lock if this prewrite has overtaken the release.
		if earlier := t.findSecondaryLock(target.key, content.priority); earlier != nil {
			t.removeAccountLock(earlier)
		}
	}
	found := target.getFunds()
	found.addReservations(target.reservations, content.getFirstTimestamp())
	status := target.checkAdd(&found, content.amount, modifiers)
	if content.priority != 0 {
		t.observeRetry(target, content.priority)
	}
	switch {
	case modifiers.IsCheck:
	case status == StatusOK:
		if t.valueBuffer = t.valueBuffer[:0]; content.kind == lockModified {
			t.valueBuffer = modifiers.appendTo(t.valueBuffer)
		}
		t.valueBuffer = append(t.valueBuffer, details...)
		t.createLock(content, target.key, t.valueBuffer, target)
	case status == StatusContended && (content.priority != 0 || found.isCovered(content.amount)):
		// A first attempt beyond the balance is usually refused, and would meanwhile delay all other debits.
		t.createReservation(target, content, modifiers.IsUpdate())
	}
	t.answerWaiters(target)
	return status
}
