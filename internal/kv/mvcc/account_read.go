package mvcc

import (
	"encoding/binary"

	"github.com/kalden/kalden/internal/base/codec"
)

// findHead returns the state and the held amount of the account at timestamp if its entries in memory determine them.
func (a *account) findHead(timestamp uint64) (state head, held int64, isInMemory bool) {
	a.drainBacklog(timestamp)
	count := a.countEntriesUpTo(timestamp)
	if timestamp < a.head.commitTimestamp {
		if count == 0 {
			return head{}, 0, false
		}
		return a.entries[count-1].getHead(), a.entries[count-1].held, true
	}
	if a.isSpilled() {
		return a.head, a.terms.Held, true // A read that needs a later entry has ignored the locks.
	}
	// Recent timestamps are the common case, so subtract the newer entries from the totals.
	state, held = head{sequenceNumber: a.head.sequenceNumber + uint64(count-a.numberedCount) - a.hiddenCount, balance: a.balance}, a.held
	if a.backlog != nil {
		state.sequenceNumber, state.balance, held = state.sequenceNumber+a.backlog.hiddenCount, state.balance-a.backlog.amountSum, held-a.backlog.heldSum
	}
	newer := a.sumEntriesFrom(count)
	state.sequenceNumber, state.balance, held = state.sequenceNumber+newer.hiddenCount, state.balance-newer.amount, held-newer.held
	queuedCount, queuedAmount := a.sumQueuedCommits(timestamp)
	state.sequenceNumber, state.balance = state.sequenceNumber+queuedCount, state.balance+queuedAmount
	return state, held, true
}

func (t *accountTable) readAccount(key []byte, reader *codec.Reader, result []byte, wait *lockWait) []byte {
	timestamp, ignoredStart := reader.ReadUint64(), reader.ReadUvarint()
	policy := readWaitPolicy(reader)
	if reader.Finish() != nil {
		return appendStatus(result, StatusMalformed)
	}
	target, isLoaded := t.acquireForRead(key)
	defer t.releaseAccount(target)
	if policy.bound == updateBound {
		if t.blockOnUpdate(wait, target, timestamp, ignoredStart) {
			return result
		}
	} else if t.blockOnAccount(wait, target, timestamp, ignoredStart, policy.bound) {
		return policy.deferRead(result, wait)
	}
	var answered []byte
	if isLoaded && t.rows.TryInMemory(func() { answered = t.getAccountRows(t.rows).appendAccount(result, target, timestamp, policy) }) {
		return answered
	}
	t.detachAccountRead(target, isLoaded, timestamp, policy)
	return result
}

// detachAccountRead relies on the read needing no unnumbered entry: it is of an account without locks, or below its head.
func (t *accountTable) detachAccountRead(target *account, isLoaded bool, timestamp uint64, policy waitPolicy) {
	newest := entryRead{accountKey: target.key, high: timestamp, limit: 1, isDescending: true, includesHidden: true}
	t.detachRead(newest, target, isLoaded, false, func(stored accountRows, target *account) []byte {
		return stored.appendAccount(nil, target, timestamp, policy)
	})
}

// appendAccount appends the result of a read that waits for nothing.
func (s accountRows) appendAccount(result []byte, target *account, timestamp uint64, policy waitPolicy) []byte {
	if policy.bound == updateBound {
		timestamp = min(timestamp, max(target.openTimestamp, target.head.commitTimestamp)) // No unnumbered entry is an update.
	}
	if !target.isPresent() || target.openTimestamp > timestamp {
		return policy.finishResult(appendStatus(result, StatusNotFound), target)
	}
	state, held, isInMemory := target.findHead(timestamp)
	terms, needsHistory := target.terms, false
	if terms.Held = held; !isInMemory {
		state, terms, needsHistory = s.findStoredHead(target.key, timestamp)
	}
	result = binary.AppendVarint(codec.AppendBool(appendStatus(result, StatusOK), needsHistory), state.balance)
	result = append(codec.AppendUvarint(result, state.sequenceNumber), target.row[:target.profileSize]...)
	return policy.finishResult(terms.appendTo(result), target)
}

// visitUnnumbered visits the unnumbered entries and queued commits in [low, high], with the sequence
// numbers and balances that they will get. No lock may still commit at or below high.
func (a *account) visitUnnumbered(low, high uint64, isDescending bool, visit func(Entry) bool) bool {
	low = max(low, a.head.commitTimestamp+1)
	if low > high || a.isSpilled() {
		return true
	}
	a.drainBacklog(high)
	merger := entryMerger{a.entries[a.countEntriesUpTo(low-1):a.countEntriesUpTo(high)], a.getQueuedCommits(low-1, high), isDescending}
	origin := low - 1
	if isDescending {
		origin = high
	}
	for state, _, _ := a.findHead(origin); merger.hasEntry(); {
		entry := merger.takeEntry()
		if isDescending {
			entry.SequenceNumber, entry.Balance = state.sequenceNumber, state.balance
			state.sequenceNumber, state.balance = state.sequenceNumber-1+entry.countHidden(), state.balance-entry.Amount
		} else {
			state = state.numberEntry(&entry)
		}
		if !visit(entry) {
			return false
		}
	}
	return true
}
