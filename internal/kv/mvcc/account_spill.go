package mvcc

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/replication/storage"
)

// Behind a lock whose primary is unreachable, unnumbered entries collect without a bound. A spilled account keeps them only
// in storage.ColumnLock, and their totals in memory. Its oldest lock then has the kind lockSpill and the start timestamp 0,
// which no operation can name. That lock blocks every read that needs an unnumbered entry, and collects the numbering bound
// of the locks that are removed. The leader's resolver has the entries numbered in steps, the last of which removes it.

// spillStepEntryCount bounds the work of one step. Replicas must agree on it.
const spillStepEntryCount = 8192

// maxResumedEntryCount bounds the entries that the last step leaves in memory, behind locks that are still held. Replicas must agree on it.
const maxResumedEntryCount = maxUnnumberedCount / 2

// maxPassEntryCount bounds the entries that a store has numbered in one pass, because the end of an outage frees all accounts at once.
const maxPassEntryCount = 2 * spillStepEntryCount

// minSpilledEntryCount is the number of unnumbered entries from which an account behind a lock in doubt is spilled.
const minSpilledEntryCount = 16384

// maxUnspilledEntryCount bounds the sum of those entries over all ranges that a store leads.
const maxUnspilledEntryCount = 1 << 17

// entryMemoryBytes is about the memory of an unnumbered entry without details. Each further such amount counts as another entry.
const entryMemoryBytes = 80

// weighUnnumbered returns the memory of the unnumbered entries, in entries without details.
func (a *account) weighUnnumbered() int {
	entries, detailBytes := a.getUnnumbered(), 0
	for index := range entries {
		detailBytes += len(entries[index].Details)
	}
	return len(entries) + detailBytes/entryMemoryBytes
}

// SpillBudget applies maxUnspilledEntryCount and maxPassEntryCount to the calls of CollectOrphans between two calls of EndPass.
type SpillBudget struct {
	entryCount, accountCount, numberedCount int
	// entryShare replaces minSpilledEntryCount after a pass that exceeded the bound, and is otherwise zero.
	entryShare int
}

// EndPass follows a visit of all ranges. If they exceed the bound, the next pass spills until half of it is left.
func (b *SpillBudget) EndPass() {
	exceeded := *b
	if *b = (SpillBudget{}); exceeded.entryCount > maxUnspilledEntryCount {
		b.entryShare = min(maxUnspilledEntryCount/2/exceeded.accountCount+1, minSpilledEntryCount)
	}
}

// addAccount counts an account behind a lock in doubt, and reports whether it must be spilled.
func (b *SpillBudget) addAccount(entryCount int) bool {
	b.entryCount, b.accountCount = b.entryCount+entryCount, b.accountCount+1
	return entryCount >= cmp.Or(b.entryShare, minSpilledEntryCount)
}

// addStep reports whether the pass has room for a step of target.
func (b *SpillBudget) addStep(target *account) bool {
	if b.numberedCount >= maxPassEntryCount {
		return false
	}
	b.numberedCount += min(target.spilledCount, spillStepEntryCount)
	return true
}

// AppendSpillEntries encodes the write that spills an account if it has unnumbered entries. It yields StatusOK.
func AppendSpillEntries(buffer, key []byte) []byte {
	return beginOperation(buffer, codeSpillEntries, key)
}

// AppendNumberSpilledEntries encodes one step of the numbering of a spilled account. It yields StatusOK, also for any other account.
func AppendNumberSpilledEntries(buffer, key []byte) []byte {
	return beginOperation(buffer, codeNumberSpilledEntries, key)
}

func (a *account) isSpilled() bool { return a.locks.oldest != nil && a.locks.oldest.kind == lockSpill }

// skipSpillLock ends wait, and reports that, if its only blocker is the lockSpill of target, and no commit
// lies between the newest numbered entry and timestamp. The head is then the state at timestamp.
func (t *accountTable) skipSpillLock(wait *lockWait, target *account, timestamp uint64) bool {
	if wait.blocker.kind == lockSpill && len(target.getQueuedCommits(0, timestamp)) == 0 &&
		t.visitSpilled(target, 0, timestamp, false, func(recentEntry) bool { return false }) {
		wait.blocker = nil
	}
	return wait.blocker == nil
}

func (t *accountTable) applySpillWrite(operationCode code, key []byte, reader *codec.Reader) Status {
	if reader.Finish() != nil {
		return StatusMalformed
	}
	switch target := t.accounts.findObject(hashKey(key), key); {
	case target == nil:
	case operationCode == codeNumberSpilledEntries && target.isSpilled():
		t.numberSpilledEntries(target)
	case operationCode == codeSpillEntries && target.countUnnumbered() > 0 && target.modified.updateCount == 0:
		t.spillEntries(target) // The commit of an update would have to number them all.
	}
	return StatusOK
}

func (t *accountTable) spillEntries(target *account) {
	t.saveUnnumberedEntries(target)
	target.spilledCount = target.countUnnumbered()
	target.dropEntries()
	// The arrival number 0 keeps the lock the oldest when the range is opened again.
	added := t.insertLock(lockContent{kind: lockSpill}, target.key, nil, target)
	added.sequence, added.createdAt = 0, t.locks.oldest.createdAt
	t.locks.makeOldest(added, scopeRange)
	target.locks.makeOldest(added, scopeAccount)
}

// dropEntries frees the entries of an account, which must all have rows.
func (a *account) dropEntries() { a.entries, a.numberedCount, a.index = a.inlineEntries[:0], 0, nil }

// recordCommit is account.addEntry for an account that may be spilled. entry.Details aliases the lock that is being removed.
func (t *accountTable) recordCommit(target *account, entry recentEntry) {
	if !target.isSpilled() {
		if target.lockCount > 1 { // The removal of the only lock numbers the entry first.
			entry.Details = bytes.Clone(entry.Details)
		}
		target.addEntry(entry)
		return
	}
	if _, isStored := t.rows.Get(storage.ColumnLock, t.buildTaggedKey(target.key, tagUnnumbered, entry.CommitTimestamp)); isStored || entry.CommitTimestamp <= target.head.commitTimestamp {
		return
	}
	t.storeUnnumberedEntry(target, &entry)
	target.addToTotals(&entry)
	target.spilledCount++
	target.locks.newest.raiseNumberingBound(entry.CommitTimestamp)
}

func (t *accountTable) numberSpilledEntries(target *account) {
	spill, hasMore := target.locks.oldest, t.loadSpilled(target, spillStepEntryCount)
	// Under load, more than a step's entries may always wait for the latest locks.
	if hasMore && target.entries[len(target.entries)-1].CommitTimestamp >= spill.numberingBound {
		hasMore = t.loadSpilled(target, maxResumedEntryCount)
	}
	target.spilledCount -= target.countUnnumbered()
	t.numberEntries(target, spill.numberingBound)
	remaining := target.getUnnumbered()
	target.spilledCount += len(remaining)
	if target.dropEntries(); !hasMore {
		target.entries = append(target.entries, remaining...)
		t.resolveAccountLock(spill, spill.StartTimestamp)
	}
}

// loadSpilled replaces the entries in memory by the oldest spilled ones, up to maxCount.
func (t *accountTable) loadSpilled(target *account, maxCount int) (hasMore bool) {
	target.dropEntries()
	return !t.visitSpilled(target, 0, maxTimestamp, false, func(entry recentEntry) bool {
		if len(target.entries) == maxCount {
			return false
		}
		target.entries = append(target.entries, entry)
		return true
	})
}

// visitSpilled visits the entries in [low, high] of an account if it is spilled. They have no sequence number or balance.
func (t *accountTable) visitSpilled(target *account, low, high uint64, isDescending bool, visit func(recentEntry) bool) (needsMore bool) {
	if !target.isSpilled() {
		return true
	}
	startKey := bytes.Clone(t.buildTaggedKey(target.key, tagUnnumbered, max(low, target.head.commitTimestamp+1)))
	endKey, scan := append(bytes.Clone(t.buildTaggedKey(target.key, tagUnnumbered, high)), 0), t.rows.Scan
	if needsMore = true; isDescending {
		scan = t.rows.ScanReverse
	}
	scan(storage.ColumnLock, startKey, endKey, func(key, row []byte) bool {
		needsMore = visit(decodeUnnumberedEntry(key, row))
		return needsMore
	})
	return needsMore
}

// addSpilledTraces adds the spilled entries from startKey on to page, which it shortens to bound its size.
func (t *accountTable) addSpilledTraces(page *TracePage, target *account, startKey []byte, minTimestamp uint64) {
	high, rowCount := uint64(maxTimestamp), 0
	if bytes.Compare(startKey, keyspace.AppendDescending(bytes.Clone(target.key), high)) > 0 {
		high = getHistorySplit(startKey, target.key)
	}
	t.visitSpilled(target, minTimestamp, high, true, func(entry recentEntry) bool {
		key := keyspace.AppendDescending(bytes.Clone(target.key), entry.CommitTimestamp)
		if rowCount++; rowCount > MaxScannedRowCount || bytes.Compare(key, page.EndKey) >= 0 {
			page.EndKey = getLowerKey(page.EndKey, key)
			return false
		}
		page.Traces = append(page.Traces, decodeTrace(key, entry.appendRow(nil), TracesInPeriods))
		return true
	})
	page.Traces = slices.DeleteFunc(page.Traces, func(trace Trace) bool { return bytes.Compare(trace.Key, page.EndKey) >= 0 })
}

// getSpilledPrefix returns the prefix of an account's rows of unnumbered entries if key is that of its lockSpill, and else nil.
func getSpilledPrefix(key []byte) []byte {
	tagIndex := len(key) - taggedSize
	if keyspace.GetTable(key) != keyspace.TableAccount || !isAccountKey(key, taggedSize) || key[tagIndex] != tagLock || binary.BigEndian.Uint64(key[tagIndex+1:]) != 0 {
		return nil
	}
	return append(bytes.Clone(key[:tagIndex]), tagUnnumbered)
}

// findSpillWrite returns the write that the leader owes the account of held, or nil.
func findSpillWrite(held *lock, budget *SpillBudget) []byte {
	switch target := held.account; {
	case held.kind == lockSpill && held.numberingBound > target.head.commitTimestamp && budget.addStep(target):
		return AppendNumberSpilledEntries(nil, held.key)
	// A lock that outlasts one check is in doubt.
	case target != nil && target.locks.oldest == held && held.checkCount > 1 && budget.addAccount(target.weighUnnumbered()):
		return AppendSpillEntries(nil, held.key)
	default:
		return nil
	}
}
