package mvcc

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/invariant"
	"github.com/kalden/kalden/internal/replication/storage"
)

// In storage.ColumnLock, an account key is followed by one of these tags and a timestamp. Both sort
// before the suffix of every valid split key, so a split leaves these rows with the account row.
const (
	tagLock       = 1
	tagUnnumbered = 2
	taggedSize    = 1 + timestampSize
)

func (m *Machine) buildTaggedKey(accountKey []byte, tag byte, timestamp uint64) []byte {
	m.keyBuffer = codec.AppendUint64(append(append(m.keyBuffer[:0], accountKey...), tag), timestamp)
	return m.keyBuffer
}

func (m *Machine) buildLockKey(held *lock) []byte {
	if held.account == nil {
		return held.key
	}
	return m.buildTaggedKey(held.key, tagLock, held.StartTimestamp)
}

// saveLocks writes the locks that changed since the last call. Their rows
// are deleted as soon as they are removed from memory.
func (m *Machine) saveLocks() {
	for held := m.locks.oldest; held != nil; held = held.links[scopeRange].newer {
		if !held.isSaved {
			held.isSaved, held.isStored = true, true
			row := codec.AppendUvarint(append(held.appendTo(m.valueBuffer[:0]), byte(held.kind)), held.arrival)
			row = codec.AppendUvarint(binary.AppendVarint(row, held.amount), held.priority)
			m.valueBuffer = append(codec.AppendUvarint(row, held.numberingBound), held.value...)
			m.rows.Set(storage.ColumnLock, m.buildLockKey(held), m.valueBuffer)
		}
	}
}

// closedLocks passes from the machine that was closed last to the two sides of its split, which
// have its lineage. It is immutable.
type closedLocks struct {
	lineage       uint64
	creationTimes map[lockIdentity]time.Duration
	// rowKeys are the keys in storage.ColumnLock. The entries of one account are in ascending order.
	rowKeys [][]byte
}

func (m *Machine) listClosedLocks() closedLocks {
	closed := closedLocks{lineage: m.id, rowKeys: m.table.closeMemory(), creationTimes: make(map[lockIdentity]time.Duration, m.index.count)}
	for held := m.locks.oldest; held != nil; held = held.links[scopeRange].newer {
		closed.creationTimes[held.getIdentity()] = held.createdAt
		closed.rowKeys = append(closed.rowKeys, bytes.Clone(m.buildLockKey(held)))
	}
	return closed
}

// scanLockRows reads only the known keys after a split. A scan also steps over the tombstones of all
// locks that were ever flushed, which took 400 ms (journal/decisions/healing-under-load.md).
func (m *Machine) scanLockRows(visit func(key, row []byte) bool) {
	if m.predecessor.lineage != m.id {
		m.rows.Scan(storage.ColumnLock, m.span.StartKey, m.span.EndKey, visit)
		return
	}
	for _, key := range m.predecessor.rowKeys {
		if m.span.ContainsKey(key) {
			row, found := m.rows.Get(storage.ColumnLock, key)
			if !found {
				invariant.Failf("range %d: lock row with key=%x was not saved before the split", m.span.ID, key)
			}
			visit(key, row)
		}
	}
}

// storedRow is a copy of a row of storage.ColumnLock.
type storedRow struct{ key, value []byte }

func (m *Machine) restoreLocks() {
	var rows []storedRow
	var spilledPrefix []byte
	m.scanLockRows(func(key, row []byte) bool {
		if spilledPrefix != nil && bytes.HasPrefix(key, spilledPrefix) {
			return true
		} else if prefix := getSpilledPrefix(key); prefix != nil {
			spilledPrefix = prefix
		}
		rows = append(rows, storedRow{bytes.Clone(key), bytes.Clone(row)})
		return true
	})
	m.table.restoreMemory(rows)
	m.predecessor = closedLocks{}
}

// decodeLocks returns the locks that saveLocks wrote to rows, in arrival order. Each row's key is the locked key.
func (m *Machine) decodeLocks(rows []storedRow) (locks []*lock) {
	for _, row := range rows {
		reader := codec.NewReader(row.value)
		content := lockContent{
			Attempt: readAttempt(&reader), kind: lockKind(reader.ReadUint8()), arrival: reader.ReadUvarint(),
			amount: reader.ReadVarint(), priority: reader.ReadUvarint(), numberingBound: reader.ReadUvarint(),
		}
		locks = append(locks, &lock{lockContent: content, indexLink: indexLink[lock]{key: row.key}, value: reader.ReadRest()})
		assertRowDecoded(reader.Finish(), row.key)
	}
	slices.SortFunc(locks, func(first, second *lock) int { return cmp.Compare(first.arrival, second.arrival) })
	return locks
}

// restoreLock inserts a result of decodeLocks. lockedAccount is nil outside the account table.
func (m *Machine) restoreLock(stored *lock, lockedAccount *account) {
	m.assertStoredLock(stored)
	loaded := m.insertLock(stored.lockContent, stored.key, stored.value, lockedAccount)
	loaded.isSaved, loaded.isStored = true, true
	// A range that splits more often than the age limit would otherwise never have an old lock.
	if createdAt, wasOpen := m.predecessor.creationTimes[loaded.getIdentity()]; wasOpen {
		loaded.createdAt = createdAt
	}
}
