package mvcc

import "math"

// This file has what a coordinator needs for the rules of terms that a prewrite does not enforce. It affects only the
// answers of a leader, so replicas of all releases still apply a log alike. docs/internals/holds.md explains the rules.

// updateBound selects only the lock of an update. An earlier release takes it for a bound that excludes no lock.
var updateBound = CommitBound{HighestSequence: math.MaxUint64, Floor: math.MaxUint64}

// AppendReadTerms is AppendReadAccount for a caller that holds locks: it waits for no lock but that of an update. The
// status, the minimum and the blocked amount are those at timestamp, and the other fields can be older.
func AppendReadTerms(buffer, key []byte, timestamp, ignoredStart uint64) []byte {
	return updateBound.AppendTo(AppendReadAccount(buffer, key, timestamp, ignoredStart))
}

// blockOnUpdate is blockOnAccount for AppendReadTerms. The lock of an update excludes all others.
func (t *accountTable) blockOnUpdate(wait *lockWait, target *account, timestamp, ignoredStart uint64) bool {
	if target.modified.updateCount > 0 {
		return t.blockOnAccount(wait, target, timestamp, ignoredStart, CommitBound{})
	}
	return wait.blockOnQueue(t.queue.findPrewrite(target.key))
}

// blockedAmountMark follows StatusOK in the result of a prewrite.
const blockedAmountMark = 1

// MaySpendBlockedAmount takes the payload of an Add's prewrite with StatusOK. It reports whether the debit has its lock
// only because of an overdraft beside a blocked amount, which an earlier release could set. It must then not commit.
func MaySpendBlockedAmount(payload []byte) bool {
	return len(payload) > 0 && payload[0] == blockedAmountMark
}

// appendAddResult appends the result of an Add's prewrite.
func (t *accountTable) appendAddResult(result []byte, w *write, status Status) []byte {
	if result = appendStatus(result, status); status != StatusOK || w.amount >= 0 && w.code != codePrewriteModified {
		return result
	}
	if held := t.findSecondaryLock(w.key, w.StartTimestamp); held != nil && held.amount < 0 && held.account.canDebitsSpendBlockedAmount() {
		return append(result, blockedAmountMark)
	}
	return result
}

// canDebitsSpendBlockedAmount reports whether the locks can commit so that an unforced debit leaves less than the blocked amount.
func (a *account) canDebitsSpendBlockedAmount() bool {
	blocked := a.terms.Blocked
	return blocked != 0 && a.debitSum > a.modified.forcedSum && a.debitSum > uint64(max(a.balance-a.held, blocked)-blocked)
}
