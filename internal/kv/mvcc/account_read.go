package mvcc

import (
	"encoding/binary"

	"github.com/kalden/kalden/internal/base/codec"
)

// findHead returns the state of the account at timestamp if its entries in memory determine it.
func (a *account) findHead(timestamp uint64) (head, bool) {
	a.drainBacklog(timestamp)
	count := a.countEntriesUpTo(timestamp)
	if timestamp < a.head.commitTimestamp {
		if count == 0 {
			return head{}, false
		}
		return a.entries[count-1].getHead(), true
	}
	// Recent timestamps are the common case, so subtract the newer entries from the total.
	state := head{sequenceNumber: a.head.sequenceNumber + uint64(count-a.numberedCount), balance: a.balance}
	if a.backlog != nil {
		state.balance -= a.backlog.amountSum
	}
	for index := count; index < len(a.entries); index++ {
		state.balance -= a.entries[index].Amount
	}
	for _, queued := range a.getQueuedCommits(0, timestamp) {
		state.sequenceNumber, state.balance = state.sequenceNumber+1, state.balance+queued.amount
	}
	return state, true
}

func (t *accountTable) readAccount(key []byte, reader *codec.Reader, result []byte, wait *lockWait) []byte {
	timestamp, ignoredStart := reader.ReadUint64(), reader.ReadUvarint()
	policy := readWaitPolicy(reader)
	if reader.Finish() != nil {
		return appendStatus(result, StatusMalformed)
	}
	target := t.acquireAccount(key)
	defer t.releaseAccount(target)
	if t.blockOnAccount(wait, target, timestamp, ignoredStart, policy.bound) {
		return policy.deferRead(result, wait)
	}
	if !target.isPresent() || target.openTimestamp > timestamp {
		return policy.finishResult(appendStatus(result, StatusNotFound), target)
	}
	state, isInMemory := target.findHead(timestamp)
	if !isInMemory {
		state = t.findStoredHead(key, timestamp)
	}
	needsHistory := !isInMemory && state.sequenceNumber == 0 && (getHistorySplit(t.span.EndKey, key) != 0 || t.periods.PurgedCount > 0)
	result = binary.AppendVarint(codec.AppendBool(appendStatus(result, StatusOK), needsHistory), state.balance)
	return policy.finishResult(append(codec.AppendUvarint(result, state.sequenceNumber), target.row...), target)
}

// visitUnnumbered visits the unnumbered entries and queued commits in [low, high], with the sequence
// numbers and balances that they will get. No lock may still commit at or below high.
func (a *account) visitUnnumbered(low, high uint64, isDescending bool, visit func(Entry) bool) bool {
	low = max(low, a.head.commitTimestamp+1)
	if low > high {
		return true
	}
	a.drainBacklog(high)
	merger := entryMerger{a.entries[a.countEntriesUpTo(low-1):a.countEntriesUpTo(high)], a.getQueuedCommits(low-1, high), isDescending}
	origin := low - 1
	if isDescending {
		origin = high
	}
	for state, _ := a.findHead(origin); merger.hasEntry(); {
		entry := merger.takeEntry()
		if isDescending {
			entry.SequenceNumber, entry.Balance = state.sequenceNumber, state.balance
			state.sequenceNumber, state.balance = state.sequenceNumber-1, state.balance-entry.Amount
		} else {
			state = state.numberEntry(&entry)
		}
		if !visit(entry) {
			return false
		}
	}
	return true
}
