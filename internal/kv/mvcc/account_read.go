package mvcc

import (
	"bytes"
	"encoding/binary"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/replication/storage"
)

// MaxEntryLimit is the highest limit of a read of entries.
const MaxEntryLimit = 1 << 14

// scanEntries visits the range's entry rows of an account that committed in [low, high].
func scanEntries(rows *storage.Range, accountKey []byte, low, high uint64, isDescending bool, visit func(Entry) bool) {
	keys := keyspace.AppendDescending(append(make([]byte, 0, 2*(len(accountKey)+timestampSize)+1), accountKey...), high)
	startSize := len(keys)
	keys = append(keyspace.AppendDescending(append(keys, accountKey...), low), 0)
	scan := rows.ScanReverse
	if isDescending {
		scan = rows.ScanPrepended
	}
	scan(storage.ColumnData, keys[:startSize], keys[startSize:], func(key, row []byte) bool {
		reader := codec.NewReader(row)
		entry := readEntry(&reader, getDescending(key))
		assertRowDecoded(reader.Finish(), key)
		return visit(entry)
	})
}

// loadHead returns the range's newest entry row of an account at timestamp, or the zero head.
func loadHead(rows *storage.Range, accountKey []byte, timestamp uint64) (newest head) {
	scanEntries(rows, accountKey, 0, timestamp, true, func(entry Entry) bool {
		newest = entry.getHead()
		return false
	})
	return newest
}

// loadAccount reads the row and the head of target. It changes nothing else.
func (t *accountTable) loadAccount(rows *storage.Range, target *account, _ bool) {
	if row, exists := rows.Get(storage.ColumnData, target.key); exists {
		target.setRow(row)
		target.head = loadHead(rows, target.key, maxTimestamp)
	}
}

// getHistorySplit returns the commit timestamp at which boundary divides the history of the
// account, or 0 if it does not. Entries at or below that timestamp are after the boundary.
func getHistorySplit(boundary, accountKey []byte) uint64 {
	if len(boundary) != len(accountKey)+timestampSize || !bytes.HasPrefix(boundary, accountKey) {
		return 0
	}
	return getDescending(boundary)
}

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
		state = loadHead(t.rows, key, timestamp)
	}
	needsHistory := state.sequenceNumber == 0 && getHistorySplit(t.span.EndKey, key) != 0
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

// readEntries relies on the rule for split keys: a range that holds an entry key of the account
// but not its row holds only timestamps below the newest numbered entry, where nothing can commit.
func (t *accountTable) readEntries(key []byte, reader *codec.Reader, result []byte, wait *lockWait) []byte {
	accountKey, first := key[:len(key)-timestampSize], getDescending(key)
	last, limit := reader.ReadUint64(), reader.ReadUvarint()
	policy := readWaitPolicy(reader)
	low, high, isDescending := min(first, last), max(first, last), first > last
	if reader.Finish() != nil || limit == 0 || limit > MaxEntryLimit || high > maxTimestamp {
		return appendStatus(result, StatusMalformed)
	}
	var target *account
	if t.span.ContainsKey(accountKey) {
		target = t.acquireAccount(accountKey)
		defer t.releaseAccount(target)
		if t.blockOnAccount(wait, target, high, 0, policy.bound) {
			return policy.deferRead(result, wait)
		}
	} else if policy.isSpeculative {
		return policy.deferRead(result, wait)
	}
	result = appendStatus(result, StatusOK)
	resumeOffset := len(result)
	result = codec.AppendUint64(result, uint64(0))
	visit := func(entry Entry) bool {
		result = entry.appendRow(codec.AppendUint64(result, entry.CommitTimestamp))
		limit--
		return limit > 0
	}
	var resume uint64
	if isDescending {
		if target == nil || target.visitUnnumbered(low, high, true, visit) {
			scanEntries(t.rows, accountKey, low, high, true, visit)
		}
		resume = getHistorySplit(t.span.EndKey, accountKey)
	} else {
		scanEntries(t.rows, accountKey, low, high, false, visit)
		if target == nil {
			resume = getHistorySplit(t.span.StartKey, accountKey) + 1
		} else if limit > 0 {
			target.visitUnnumbered(low, high, false, visit)
		}
	}
	if limit > 0 && low <= resume && resume <= high {
		binary.BigEndian.PutUint64(result[resumeOffset:], resume)
	}
	return policy.finishResult(result, target)
}
