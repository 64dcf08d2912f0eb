package mvcc

import (
	"bytes"

	"github.com/tidwall/btree"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/replication/storage"
)

// cachedGroupCount suits a reader of the log, which asks for the members of a few groups at a time.
const cachedGroupCount = 8

// evidenceRows presents the stored rows of an evidence range as one row per start timestamp.
//
// Invariant: no stored row and no other group has a key within the interval of a record group.
type evidenceRows struct {
	stored *storage.Range
	// usedTimestamps has the timestamp of each row, and the interval of each group.
	usedTimestamps timestampFilter
	// lockedGroups holds the groups that have locks, by key. Their stored rows can be absent or stale.
	lockedGroups btree.Map[string, *recordGroup]
	// cachedGroups holds groups without locks that have been read. nextCacheIndex rotates through it.
	cachedGroups   [cachedGroupCount]*recordGroup
	nextCacheIndex int
	buffer         []byte
}

// getWindowEndKey returns a key above the row of each group that has a member at or below key.
func getWindowEndKey(key []byte) []byte {
	if keyspace.GetTable(key) != keyspace.TableEvidence || len(key) <= evidenceKeySize-timestampSize {
		return key
	}
	return append(keyspace.AppendEvidenceKey(make([]byte, 0, evidenceKeySize+1), key[1], GetEvidenceTimestamp(key)|(keyspace.EvidenceWindowSize-1)), 0)
}

// findOverlap returns a group, or else a row, that overlaps the keys from firstKey to lastTimestamp, which are in one
// window. Both are nil if there is none, and valid until the next call.
func (e *evidenceRows) findOverlap(firstKey []byte, lastTimestamp uint64) (group *recordGroup, row []byte) {
	e.lockedGroups.Ascend(string(firstKey), func(_ string, next *recordGroup) bool {
		group = next
		return false
	})
	if group != nil && group.overlapsKeys(firstKey, lastTimestamp) {
		return group, nil
	}
	for _, cached := range e.cachedGroups {
		if cached != nil && cached.overlapsKeys(firstKey, lastTimestamp) {
			return cached, nil
		}
	}
	return e.loadOverlap(firstKey, lastTimestamp)
}

func (e *evidenceRows) loadOverlap(firstKey []byte, lastTimestamp uint64) (group *recordGroup, row []byte) {
	e.stored.Scan(storage.ColumnData, firstKey, getWindowEndKey(firstKey), func(key, stored []byte) bool {
		if isGroupRow(stored) {
			group = decodeGroupRow(key, stored)
		} else if GetEvidenceTimestamp(key) <= lastTimestamp {
			e.buffer = append(e.buffer[:0], stored...)
			row = e.buffer
		}
		return false
	})
	switch {
	case group == nil:
	case !group.overlapsKeys(firstKey, lastTimestamp):
		recordGroups.Put(group)
		return nil, nil
	case group.lockCount > 0: // The range is restoring its locks.
		e.lockedGroups.Set(string(group.key[:]), group)
	default:
		if evicted := e.cachedGroups[e.nextCacheIndex]; evicted != nil {
			recordGroups.Put(evicted)
		}
		e.cachedGroups[e.nextCacheIndex], e.nextCacheIndex = group, (e.nextCacheIndex+1)%cachedGroupCount
	}
	return group, row
}

// findUsed is findOverlap that rarely reads storage for new keys.
func (e *evidenceRows) findUsed(firstKey []byte, lastTimestamp uint64) (group *recordGroup, row []byte) {
	if !e.usedTimestamps.mayOverlap(GetEvidenceTimestamp(firstKey), lastTimestamp) {
		return nil, nil
	}
	return e.findOverlap(firstKey, lastTimestamp)
}

// getRow returns the row of key, which is empty if there is none, and valid until the next call.
func (e *evidenceRows) getRow(key []byte) []byte {
	group, row := e.findOverlap(key, GetEvidenceTimestamp(key))
	if group == nil {
		return row
	}
	index, isPresent := group.findMember(GetEvidenceTimestamp(key))
	if !isPresent {
		return nil
	}
	e.buffer = group.appendMemberRow(e.buffer[:0], index, false)
	return e.buffer
}

// hasRow rarely reads storage for a new key.
func (e *evidenceRows) hasRow(key []byte) bool {
	start := GetEvidenceTimestamp(key)
	return e.usedTimestamps.mayOverlap(start, start) && len(e.getRow(key)) > 0
}

// setRow copies row, which must not be a result of getRow. The caller removes the lock of key.
func (e *evidenceRows) setRow(key, row []byte) {
	start := GetEvidenceTimestamp(key)
	if group, _ := e.findUsed(key, start); group != nil {
		group.replaceMember(start, row)
		e.storeIfUnlocked(group)
		return
	}
	e.usedTimestamps.addInterval(start, start)
	e.stored.Set(storage.ColumnData, key, row)
}

// addGroup requires that nothing overlaps added.
func (e *evidenceRows) addGroup(added *recordGroup) {
	e.usedTimestamps.addInterval(added.getFirstTimestamp(), added.getLastTimestamp())
	e.lockedGroups.Set(string(added.key[:]), added)
}

// storeIfUnlocked follows each change of a group, which the caller must not use afterwards.
func (e *evidenceRows) storeIfUnlocked(changed *recordGroup) {
	if changed.lockCount > 0 {
		return
	}
	e.saveGroup(changed)
	if _, wasLocked := e.lockedGroups.Delete(string(changed.key[:])); wasLocked {
		recordGroups.Put(changed)
	}
}

func (e *evidenceRows) saveGroup(saved *recordGroup) {
	if !saved.isSaved {
		e.buffer, saved.isSaved = saved.appendRow(e.buffer[:0]), true
		e.stored.Set(storage.ColumnData, saved.key[:], e.buffer)
	}
}

// saveGroups makes the stored rows in [startKey, endKey) current. A read may call it, because the next
// Save of each replica writes the same keys.
func (e *evidenceRows) saveGroups(startKey, endKey []byte) {
	e.lockedGroups.Ascend(string(startKey), func(key string, locked *recordGroup) bool {
		if key >= string(endKey) {
			return false
		}
		e.saveGroup(locked)
		return true
	})
}

// evidenceScan reads the rows in [startKey, endKey) on any thread. Its user closes snapshot.
type evidenceScan struct {
	snapshot         *storage.Snapshot
	startKey, endKey []byte
	// omitsRecords allows committed rows to end after their commit timestamp.
	omitsRecords bool
	// countStoredBytes, if set, receives the size of each stored row that visitRows reads.
	countStoredBytes func(byteCount int)
}

func (e *evidenceRows) newScan(startKey, endKey []byte, omitsRecords bool) evidenceScan {
	storedEndKey := getWindowEndKey(endKey)
	e.saveGroups(startKey, storedEndKey)
	return evidenceScan{snapshot: e.stored.NewScanSnapshot(storage.ColumnData, startKey, storedEndKey), startKey: startKey, endKey: endKey, omitsRecords: omitsRecords}
}

// visitRows calls visit in key order until it returns false.
func (s evidenceScan) visitRows(visit func(key, row []byte) bool) {
	var memberKey, memberRow []byte
	s.snapshot.Scan(func(key, row []byte) bool {
		if s.countStoredBytes != nil {
			s.countStoredBytes(len(row))
		}
		if !isGroupRow(row) {
			return bytes.Compare(key, s.endKey) < 0 && visit(key, row)
		}
		group := decodeGroupRow(key, row)
		defer recordGroups.Put(group)
		for index := range group.members {
			if memberKey = keyspace.AppendEvidenceKey(memberKey[:0], key[1], group.members[index].startTimestamp); bytes.Compare(memberKey, s.startKey) < 0 {
				continue
			} else if bytes.Compare(memberKey, s.endKey) >= 0 {
				return false
			}
			if memberRow = group.appendMemberRow(memberRow[:0], index, s.omitsRecords); len(memberRow) > 0 && !visit(memberKey, memberRow) {
				return false
			}
		}
		return true
	})
}
