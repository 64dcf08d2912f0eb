package mvcc

import (
	"bytes"
	"encoding/binary"
	"sync/atomic"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/invariant"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/base/prefetch"
	"github.com/kalden/kalden/internal/replication/storage"
)

// accountTable holds each account's row, and its recent entries in descending commit order.
type accountTable struct {
	baseTable
	// accounts holds the accounts that have locks.
	accounts     hashIndex[account]
	accountArena arena[account]
	// prepared holds the accounts that readAhead has loaded and no operation has used.
	prepared hashIndex[account]
	// storageMissCount counts the accounts that the replica has found neither in the cache nor in an outcome.
	storageMissCount int
	isWarmed         bool
	// overtakenAdds is indexed by account key.
	overtakenAdds map[string]overtakenAdd
	cellClaims    map[string]cellClaim
	// preparedPages has the results of the latest of the preparedPageCount calls of scanPage. A follower
	// can be asked for the digest of a page before it has advanced its cursor over the previous ones.
	preparedPages     [4]atomic.Pointer[retainedPage]
	preparedPageCount atomic.Uint32
}

func isAccountKey(key []byte, suffixSize int) bool {
	_, suffix, ok := keyspace.CutAccountKey(key)
	return ok && len(suffix) == suffixSize && !keyspace.IsInCellShard(key)
}

func (t *accountTable) applyWrite(w *write, result []byte) []byte {
	switch {
	case keyspace.IsInCellShard(w.key):
		return appendStatus(result, t.applyCellWrite(w))
	case w.code == codeResolveLock:
		return appendStatus(result, t.resolveLock(w, t.resolveAccountLock))
	case w.code == codeReleaseDebit:
		return appendStatus(result, t.resolveLock(w, t.releaseDebit))
	case w.code == codeDropReservation:
		return appendStatus(result, t.resolveLock(w, t.dropReservation))
	case !isAccountKey(w.key, 0):
		return appendStatus(result, StatusMalformed)
	case w.code.hasTrait(addsAmount), w.code == codePrewriteAddFormat1:
		return t.appendAddResult(result, w, t.prewriteAdd(w))
	case w.code == codeSpillEntries, w.code == codeNumberSpilledEntries:
		reader := codec.NewReader(w.arguments)
		return appendStatus(result, t.applySpillWrite(w.code, w.key, &reader))
	case w.code == codePrewritePut:
		return appendStatus(result, t.prewritePut(w))
	default:
		return appendStatus(result, StatusMalformed)
	}
}

func (t *accountTable) executeQuery(operationCode code, key, arguments, result []byte, wait *lockWait) []byte {
	reader := codec.NewReader(arguments)
	switch {
	case operationCode == codeReadAccount && isAccountKey(key, 0):
		t.load.observeKey(key)
		return t.readAccount(key, &reader, result, wait)
	case operationCode == codeReadEntries && isAccountKey(key, timestampSize):
		return t.readEntries(key, &reader, result, wait)
	case operationCode == codeAwaitAdmission && isAccountKey(key, 0):
		return t.awaitAdmission(key, &reader, result, wait)
	case operationCode == codeAwaitAdmission && keyspace.IsInCellShard(key):
		return appendStatus(result, t.executeCellClaim(key, &reader))
	case operationCode == codeReadCell:
		return t.readCell(key, &reader, result, wait)
	case operationCode == codeReadLoad:
		return t.readLoad(&reader, result)
	case operationCode == codeScan:
		return t.scanRows(key, &reader, result, wait)
	default:
		return appendStatus(result, StatusMalformed)
	}
}

func (t *accountTable) addUsedLines(lines *prefetch.List, w *write) {
	if keyspace.IsInCellShard(w.key) {
		return
	}
	t.cache.addSlotLines(lines, getCachePosition(t.id, w.key))
	prefetch.AddLine(lines, t.accounts.getBucket(w.keyHash))
}

// alignSplitKey never separates an account row from its locks and its newest numbered entry. It never divides
// a shard of cells, whose load moves with time and would leave ever more ranges behind.
func (t *accountTable) alignSplitKey(key []byte) []byte {
	if keyspace.IsInCellShard(key) {
		return keyspace.GetCellShardPrefix(key)
	}
	accountKey, suffix, ok := keyspace.CutAccountKey(key)
	if !ok || len(suffix) == 0 {
		return key
	}
	return t.alignInSequence(key, accountKey, 1, func() uint64 {
		newest, _, _ := t.getAccountRows(t.rows).findStoredHead(accountKey, maxTimestamp)
		return newest.commitTimestamp
	})
}

// iterateLockedAccounts yields each account that has locks once.
func (t *accountTable) iterateLockedAccounts(yield func(*account) bool) {
	for held := t.locks.oldest; held != nil; held = held.links[scopeRange].newer {
		if held.account != nil && held.account.locks.oldest == held && !yield(held.account) {
			return
		}
	}
}

// saveMemory writes the new unnumbered entries. Their rows are deleted when they are numbered.
func (t *accountTable) saveMemory() {
	for locked := range t.iterateLockedAccounts {
		t.saveUnnumberedEntries(locked)
	}
	if t.dropPrepared(); !t.IsBusy() {
		t.accounts, t.prepared = hashIndex[account]{}, hashIndex[account]{}
	}
}

func (t *accountTable) saveUnnumberedEntries(saved *account) {
	entries := saved.getUnnumbered()
	for index := len(entries) - 1; saved.unsavedCount > 0; index-- {
		if entry := &entries[index]; !entry.isStored {
			entry.isStored = true
			saved.unsavedCount--
			t.storeUnnumberedEntry(saved, entry)
		}
	}
}

func (t *accountTable) storeUnnumberedEntry(saved *account, entry *recentEntry) {
	t.valueBuffer = binary.AppendVarint(codec.AppendUint64(t.valueBuffer[:0], entry.StartTimestamp), entry.Amount)
	if entry.held != 0 || entry.originalTime != 0 || len(entry.Details) > 0 {
		t.valueBuffer = append(codec.AppendUvarint(binary.AppendVarint(t.valueBuffer, entry.held), entry.originalTime), entry.Details...)
	}
	t.rows.Set(storage.ColumnLock, t.buildTaggedKey(saved.key, tagUnnumbered, entry.CommitTimestamp), t.valueBuffer)
}

func (t *accountTable) restoreMemory(rows []storedRow) {
	var lockRows, entryRows []storedRow
	for _, row := range rows {
		switch tagIndex := len(row.key) - taggedSize; {
		case keyspace.IsInCellShard(row.key):
			lockRows = append(lockRows, row)
		case row.key[tagIndex] == tagUnnumbered:
			entryRows = append(entryRows, row)
		default:
			lockRows = append(lockRows, storedRow{row.key[:tagIndex], row.value})
		}
	}
	for _, stored := range t.decodeLocks(lockRows) {
		if stored.kind == lockCell {
			t.restoreLock(stored, nil)
			continue
		}
		locked := t.acquireAccount(stored.key)
		t.restoreLock(stored, locked)
		t.releaseAccount(locked)
	}
	for _, row := range entryRows {
		t.restoreUnnumberedEntry(row)
	}
	for locked := range t.iterateLockedAccounts {
		t.visitSpilled(locked, 0, maxTimestamp, false, func(entry recentEntry) bool {
			locked.addToTotals(&entry)
			locked.spilledCount++
			return true
		})
	}
}

func decodeUnnumberedEntry(key, row []byte) recentEntry {
	reader := codec.NewReader(row)
	entry := recentEntry{isStored: true}
	entry.CommitTimestamp, entry.StartTimestamp, entry.Amount = binary.BigEndian.Uint64(key[len(key)-timestampSize:]), reader.ReadUint64(), reader.ReadVarint()
	if reader.Len() > 0 {
		entry.held, entry.originalTime, entry.Details = reader.ReadVarint(), reader.ReadUvarint(), bytes.Clone(reader.ReadRest())
		entry.IsHidden = entry.Amount == 0 && entry.held != 0
	}
	assertRowDecoded(reader.Finish(), key)
	return entry
}

func (t *accountTable) restoreUnnumberedEntry(row storedRow) {
	entry, locked := decodeUnnumberedEntry(row.key, row.value), t.acquireAccount(row.key[:len(row.key)-taggedSize])
	if locked.locks.oldest == nil {
		invariant.Failf("account key=%x has an unnumbered entry at commit_timestamp=%d, but no lock", locked.key, entry.CommitTimestamp)
	}
	locked.entries = append(locked.entries, entry)
	locked.addToTotals(&entry)
}

// closeMemory also moves the locked accounts to the cache, whose slots both sides of a split keep.
func (t *accountTable) closeMemory() (rowKeys [][]byte) {
	for locked := range t.iterateLockedAccounts {
		for _, entry := range locked.getUnnumbered() {
			rowKeys = append(rowKeys, bytes.Clone(t.buildTaggedKey(locked.key, tagUnnumbered, entry.CommitTimestamp)))
		}
		if locked.isPresent() {
			t.cache.putSlot(locked.cacheID, locked.row, locked.head, t.isLeader)
		}
	}
	return rowKeys
}
