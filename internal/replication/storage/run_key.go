package storage

import (
	"bytes"
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"
)

// A Pebble key in a run starts with runColumn and the ID of the run.
//
// In a packed run each Pebble value is a page. Its key continues with the escaped key of its last row,
// pageKeyDelimiter and the key of its first row. A seek therefore finds the page of a row, and the bounds of an
// sstable tell which rows it has, wherever an excision or a compaction has cut it. The runs of storage
// formats 2 and 3 have a Pebble value per row, under the row's own key.
const (
	runColumn        = 0x10
	runPrefixBytes   = 1 + 8
	firstPackedRunID = 1 << 40
	// zeroEscape follows each zero byte of an escaped key, so that pageKeyDelimiter sorts before any longer key.
	zeroEscape       = 0xff
	pageKeyDelimiter = "\x00\x00"
)

func isPackedRun(runID uint64) bool { return runID >= firstPackedRunID }

// appendRunKey appends the Pebble key that follows the values whose rows are all below key, and no others.
func appendRunKey(buffer []byte, runID uint64, key []byte) []byte {
	buffer = binary.BigEndian.AppendUint64(append(buffer, runColumn), runID)
	for isPackedRun(runID) {
		index := bytes.IndexByte(key, 0)
		if index < 0 {
			break
		}
		buffer, key = append(append(buffer, key[:index+1]...), zeroEscape), key[index+1:]
	}
	return append(buffer, key...)
}

func appendPageKey(buffer []byte, runID uint64, firstKey, lastKey []byte) []byte {
	return append(append(appendRunKey(buffer, runID, lastKey), pageKeyDelimiter...), firstKey...)
}

// getRunID returns 0 for a key outside the runs.
func getRunID(pebbleKey []byte) uint64 {
	if len(pebbleKey) < runPrefixBytes || pebbleKey[0] != runColumn {
		return 0
	}
	return binary.BigEndian.Uint64(pebbleKey[1:])
}

// cutRunKey returns the lowest key for which appendRunKey is at least pebbleKey.
func cutRunKey(pebbleKey []byte) (runID uint64, key []byte, isRunKey bool) {
	if runID = getRunID(pebbleKey); runID == 0 {
		return 0, nil, false
	}
	escaped := pebbleKey[runPrefixBytes:]
	for isPackedRun(runID) {
		index := bytes.IndexByte(escaped, 0)
		if index < 0 {
			break
		}
		if key, escaped = append(key, escaped[:index+1]...), escaped[index+1:]; len(escaped) == 0 || escaped[0] != zeroEscape {
			return runID, key, true
		}
		escaped = escaped[1:]
	}
	return runID, append(key, escaped...), true
}

// getPageStart returns appendRunKey of the first row of the page with pebbleKey. It returns any other key unchanged.
func getPageStart(pebbleKey []byte) []byte {
	if runID := getRunID(pebbleKey); isPackedRun(runID) {
		if _, firstKey, isPageKey := bytes.Cut(pebbleKey[runPrefixBytes:], []byte(pageKeyDelimiter)); isPageKey {
			return appendRunKey(make([]byte, 0, len(pebbleKey)), runID, firstKey)
		}
	}
	return pebbleKey
}

// cutRunInterval returns the row keys of an interval that lies within one run.
func cutRunInterval(interval keyInterval) (runID uint64, keys keyInterval, isInOneRun bool) {
	runID, start, hasStart := cutRunKey(interval.start)
	endID, end, hasEnd := cutRunKey(interval.end)
	return runID, keyInterval{start, end}, hasStart && hasEnd && runID == endID
}

// measurePebblePrefix returns the length of the part of pebbleKey that Pebble's own Bloom filters hold. In
// a run that is not packed, that is the account.
func measurePebblePrefix(pebbleKey []byte) int {
	if runID := getRunID(pebbleKey); runID != 0 && !isPackedRun(runID) {
		return runPrefixBytes + len(getFilterKey(pebbleKey[runPrefixBytes:]))
	}
	return len(pebbleKey)
}

// newComparer keeps the name of Pebble's default, because storage format 1 has no key on which they differ.
func newComparer() *pebble.Comparer {
	comparer := *pebble.DefaultComparer
	comparer.Split = measurePebblePrefix
	// A separator above the first row of the next page would send the seek of that row to the wrong block.
	comparer.Separator = func(buffer, previousKey, nextKey []byte) []byte {
		return pebble.DefaultComparer.Separator(buffer, previousKey, getPageStart(nextKey))
	}
	return &comparer
}

// alignToPrefixes widens i to whole prefixes, as Pebble requires of an excision.
func (i keyInterval) alignToPrefixes() keyInterval {
	i.start = i.start[:measurePebblePrefix(i.start)]
	if length := measurePebblePrefix(i.end); length < len(i.end) {
		i.end = append(bytes.Clone(i.end[:length-1]), 1) // An account key ends in a zero byte.
	}
	return i
}

// decodeUnpackedValue returns the row in a Pebble value of a run that is not packed. A tombstone is stored as an
// empty value, so a value that is empty or starts with a zero byte has a leading zero byte.
func decodeUnpackedValue(stored []byte) []byte {
	if len(stored) == 0 {
		return nil
	}
	if stored[0] == 0 {
		return stored[1:]
	}
	return stored
}
