package storage

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kalden/kalden/internal/base/keyspace"
)

// The engine counts the rows that it has stored in the evidence table, from which all other tables can be rebuilt, so that a
// loss without an error shows. A count belongs to a bucket of keys and not to a range, so a split changes none. It is
// written atomically with its rows, and is local to the store.
//
// Invariant: unless rows are lost, a bucket has at least as many as its count. It has more if a read has failed during a
// write, or if a release up to b2df62df has stored some. Those releases ignore the counts.

const (
	evidenceKeySize = 10
	// bucketTimestampCount is about 69 s, which bounds both the number of counts and the scan of one bucket.
	bucketTimestampCount = 1 << 36
)

var evidenceKeys = keyInterval{keyspace.TableEvidence.GetStartKey(), keyspace.TableEvidence.GetEndKey()}

// bucket is the lowest of its keys.
type bucket [evidenceKeySize]byte

// findBucket returns the bucket of a key of the evidence table, which it pads or cuts to evidenceKeySize.
func findBucket(key []byte) (found bucket) {
	copy(found[:], key)
	binary.BigEndian.PutUint64(found[2:], binary.BigEndian.Uint64(found[2:])&^(bucketTimestampCount-1))
	return found
}

func (b bucket) getKeys() keyInterval {
	lastKey := binary.BigEndian.AppendUint64(slices.Clone(b[:2]), binary.BigEndian.Uint64(b[2:])+bucketTimestampCount-1)
	return keyInterval{b[:], getSuccessor(lastKey)}
}

func getCountKey(bucketKey []byte) []byte { return slices.Concat(runListKey, bucketKey) }

func isCountedRow(column Column, key []byte) bool {
	return column == ColumnData && len(key) == evidenceKeySize && keyspace.GetTable(key) == keyspace.TableEvidence
}

// rowCounts maps buckets to counts, or to their changes.
type rowCounts map[bucket]int

func (c rowCounts) addRow(column Column, key []byte) {
	if isCountedRow(column, key) {
		c[findBucket(key)]++
	}
}

func (c rowCounts) listBuckets() []bucket {
	return slices.SortedFunc(maps.Keys(c), func(a, b bucket) int { return bytes.Compare(a[:], b[:]) })
}

type bucketCount struct {
	bucket
	count int
}

// readCounts returns, in key order, the stored counts of the buckets that overlap keys.
func readCounts(iterator *pebble.Iterator, keys keyInterval) (counts []bucketCount, _ error) {
	if keys = keys.clipTo(evidenceKeys); bytes.Compare(keys.start, keys.end) >= 0 {
		return nil, nil
	}
	first := findBucket(keys.start)
	if bytes.Compare(first[:], keys.end) >= 0 {
		return nil, nil
	}
	iterator.SetBounds(appendPebbleKey(nil, columnMetadata, getCountKey(first[:])), appendPebbleKey(nil, columnMetadata, getCountKey(keys.end)))
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		count, _ := binary.Uvarint(iterator.Value())
		if counted := findBucket(iterator.Key()[1+len(runListKey):]); counted.getKeys().overlapsInterval(keys) {
			counts = append(counts, bucketCount{counted, int(count)})
		}
	}
	return counts, classifyError(iterator.Error())
}

// countStoredRows returns the number of rows of counted outside excluded. After an error it is too low.
func countStoredRows(iterator *pebble.Iterator, counted bucket, excluded []keyInterval) (count int, _ error) {
	keys := counted.getKeys()
	iterator.SetBounds(appendPebbleKey(nil, ColumnData, keys.start), appendPebbleKey(nil, ColumnData, keys.end))
	for isValid := iterator.First(); isValid; {
		key := iterator.Key()[1:]
		if index := slices.IndexFunc(excluded, func(other keyInterval) bool { return other.containsKey(key) }); index >= 0 {
			isValid = iterator.SeekGE(appendPebbleKey(nil, ColumnData, excluded[index].end))
			continue
		}
		if isCountedRow(ColumnData, key) {
			count++
		}
		isValid = iterator.Next()
	}
	return count, iterator.Error()
}

// countChange describes a write that deletes the rows in cleared, and then changes the number of rows by changes.
type countChange struct {
	cleared []keyInterval
	changes rowCounts
	// base describes the same write for the regions.
	base baseChange
}

// listClearedBuckets returns ascending, disjoint intervals with the buckets that overlap cleared, and the buckets at their ends.
func listClearedBuckets(cleared []keyInterval) (intervals []keyInterval, edges []bucket) {
	for _, keys := range slices.SortedFunc(slices.Values(cleared), func(a, b keyInterval) int { return bytes.Compare(a.start, b.start) }) {
		if !keys.overlapsInterval(evidenceKeys) {
			continue
		}
		keys = keys.clipTo(evidenceKeys)
		first, last := findBucket(keys.start), findBucket(keys.end)
		if bytes.Compare(first[:], keys.end) >= 0 {
			continue
		}
		if edges = append(edges, first); bytes.Compare(last[:], keys.end) < 0 {
			edges = append(edges, last)
		}
		if count := len(intervals); count > 0 && bytes.Compare(first[:], intervals[count-1].end) < 0 {
			intervals[count-1].end = keys.end
		} else {
			intervals = append(intervals, keyInterval{first[:], keys.end})
		}
	}
	return intervals, edges
}

// stageCounts adds the counts after write to writer. It runs before that write, while nothing else changes rows.
// A failed read only lowers a count, so damaged rows can always be replaced.
func (e *Engine) stageCounts(writer *tableWriter, write countChange) error {
	intervals, edges := listClearedBuckets(write.cleared)
	if len(intervals)+len(write.changes) == 0 {
		return nil
	}
	iterator, counts := e.newIterator(), rowCounts{}
	defer closeIterator(iterator)
	for _, edge := range slices.Compact(edges) { // It can have rows of another range.
		counts[edge], _ = countStoredRows(iterator, edge, write.cleared)
	}
	for _, changed := range write.changes.listBuckets() {
		if !slices.ContainsFunc(intervals, func(keys keyInterval) bool { return keys.containsKey(changed[:]) }) {
			if stored, _ := readCounts(iterator, changed.getKeys()); len(stored) > 0 {
				counts[changed] = stored[0].count
			}
		}
		counts[changed] += write.changes[changed]
	}
	for _, keys := range intervals {
		if err := writer.deleteRange(columnMetadata, getCountKey(keys.start), getCountKey(keys.end)); err != nil {
			return err
		}
	}
	for _, counted := range counts.listBuckets() {
		var value []byte
		if counts[counted] > 0 {
			value = binary.AppendUvarint(nil, uint64(counts[counted]))
		} else if _, isChanged := write.changes[counted]; !isChanged {
			continue
		}
		if err := writer.addRow(appendPebbleKey(nil, columnMetadata, getCountKey(counted[:])), value); err != nil {
			return err
		}
	}
	return writer.finishFile()
}

// CountedSnapshot is a Snapshot that compares its stored rows of the evidence table and of the regions with their counts.
type CountedSnapshot struct {
	*Snapshot
	// unchecked and uncheckedSections follow the previous chunks, once isLoaded is set.
	unchecked         []bucketCount
	uncheckedSections []storedSection
	isLoaded          bool
}

// AppendChunk is that of the Snapshot, but fails with ErrRowMissing before it returns any part of a bucket or section that has lost a row.
func (s *CountedSnapshot) AppendChunk(buffer []byte, maxBytes int) (extended []byte, isLast bool, err error) {
	if extended, isLast, err = s.Snapshot.AppendChunk(buffer, maxBytes); err == nil && !s.isLoaded {
		s.isLoaded = true
		if s.unchecked, err = readCounts(s.stored.iterator, keyInterval{s.startKey, s.endKey}); err == nil {
			s.uncheckedSections, err = s.stored.listSections(keyInterval{s.startKey, s.endKey})
		}
	}
	for ; err == nil && len(s.uncheckedSections) > 0; s.uncheckedSections = s.uncheckedSections[1:] {
		next := s.uncheckedSections[0]
		if cmp.Or(cmp.Compare(s.nextColumn, next.column), bytes.Compare(s.nextKey, next.start)) < 0 {
			break
		}
		err = s.stored.checkSection(next)
	}
	for ; err == nil && len(s.unchecked) > 0; s.unchecked = s.unchecked[1:] {
		expected := s.unchecked[0]
		if s.nextColumn == ColumnData && bytes.Compare(s.nextKey, expected.bucket[:]) < 0 {
			break
		}
		// A failed read of the range's own rows fails a chunk. That of a neighbor's rows proves nothing.
		if count, readErr := countStoredRows(s.stored.iterator, expected.bucket, nil); readErr == nil && count < expected.count {
			err = fmt.Errorf("%w: the evidence from key=%x has row_count=%d, expected %d", ErrRowMissing, expected.bucket, count, expected.count)
		}
	}
	return extended, isLast && err == nil, classifyError(err)
}
