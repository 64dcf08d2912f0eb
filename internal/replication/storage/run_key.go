package storage

import (
	"bytes"
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kalden/kalden/internal/base/keyspace"
)

// The Pebble key of a row in a run is runColumn, the ID of the run and the row's key.
const (
	runColumn      = 0x10
	runPrefixBytes = 1 + 8
)

// regions are the key intervals whose rows arrive in random order, and are flushed to runs.
var regions = [...]keyInterval{
	accountRegion: {keyspace.TableAccount.GetStartKey(), keyspace.TableAccount.GetEndKey()},
	{keyspace.TableRequest.GetStartKey(), keyspace.TableRequest.GetEndKey()},
	archiveRegion: {keyspace.GetArchiveStartKey(), keyspace.TableJournal.GetEndKey()},
}

const (
	accountRegion = 0
	archiveRegion = 2
	noRegion      = -1
)

// findRegion returns the region of key in column, and the key at which that result ends, or nil if it does not.
func findRegion(column Column, key []byte) (region int, endKey []byte) {
	if column == ColumnLock {
		return noRegion, nil
	}
	for region := range regions {
		if bytes.Compare(key, regions[region].start) < 0 {
			return noRegion, regions[region].start
		}
		if bytes.Compare(key, regions[region].end) < 0 {
			return region, regions[region].end
		}
	}
	return noRegion, nil
}

// limitKey returns the lower of endKey and limit. A nil limit is unbounded.
func limitKey(endKey, limit []byte) []byte {
	if limit != nil && bytes.Compare(limit, endKey) < 0 {
		return limit
	}
	return endKey
}

func appendRunKey(buffer []byte, runID uint64, key []byte) []byte {
	return append(binary.BigEndian.AppendUint64(append(buffer, runColumn), runID), key...)
}

// cutRunKey is the inverse of appendRunKey.
func cutRunKey(pebbleKey []byte) (runID uint64, key []byte, isRunKey bool) {
	if len(pebbleKey) < runPrefixBytes || pebbleKey[0] != runColumn {
		return 0, nil, false
	}
	return binary.BigEndian.Uint64(pebbleKey[1:]), pebbleKey[runPrefixBytes:], true
}

// cutRunInterval returns the row keys of an interval that lies within one run.
func cutRunInterval(interval keyInterval) (runID uint64, keys keyInterval, isInOneRun bool) {
	runID, start, hasStart := cutRunKey(interval.start)
	endID, end, hasEnd := cutRunKey(interval.end)
	return runID, keyInterval{start, end}, hasStart && hasEnd && runID == endID
}

// measureAccountKey returns the length of the account key, hot or archived, with which key starts, or 0.
func measureAccountKey(key []byte) int {
	hotKey := key
	if keyspace.IsArchiveKey(key) {
		hotKey = keyspace.GetHotKey(key)
	}
	if len(hotKey) > 0 && keyspace.GetTable(hotKey) == keyspace.TableAccount {
		if _, suffix, isComplete := keyspace.CutAccountKey(hotKey); isComplete {
			return len(key) - len(suffix)
		}
	}
	return 0
}

// isInOneAccount reports whether all keys in [startKey, endKey) start with one account key.
func isInOneAccount(startKey, endKey []byte) bool {
	length := measureAccountKey(startKey)
	return length > 0 && bytes.HasPrefix(endKey, startKey[:length])
}

// measureFilterPrefix returns the length of the part of pebbleKey that Bloom filters hold. In a run that is the account.
func measureFilterPrefix(pebbleKey []byte) int {
	if _, key, isRunKey := cutRunKey(pebbleKey); isRunKey {
		if length := measureAccountKey(key); length > 0 {
			return runPrefixBytes + length
		}
	}
	return len(pebbleKey)
}

// newComparer keeps the name of Pebble's default, because storage format 1 has no key on which they differ.
func newComparer() *pebble.Comparer {
	comparer := *pebble.DefaultComparer
	comparer.Split = measureFilterPrefix
	return &comparer
}

// alignToPrefixes widens i to whole filter prefixes, as Pebble requires of an excision.
func (i keyInterval) alignToPrefixes() keyInterval {
	i.start = i.start[:measureFilterPrefix(i.start)]
	if length := measureFilterPrefix(i.end); length < len(i.end) {
		i.end = append(bytes.Clone(i.end[:length-1]), 1) // An account key ends in a zero byte.
	}
	return i
}

// encodeRunValue returns the Pebble value of a row in a run, which may use scratch. A tombstone, given
// as nil, is empty. A value that is empty or starts with a zero byte gets a leading zero byte.
func encodeRunValue(scratch *[]byte, value []byte) []byte {
	if value == nil {
		return []byte{}
	}
	if len(value) > 0 && value[0] != 0 {
		return value
	}
	*scratch = append(append((*scratch)[:0], 0), value...)
	return *scratch
}

func decodeRunValue(stored []byte) []byte {
	if len(stored) == 0 {
		return nil
	}
	if stored[0] == 0 {
		return stored[1:]
	}
	return stored
}
