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

// The engine counts the rows that it has stored in the evidence table, from which all other tables can be rebuilt, and the items of the journals, so that a
// loss without an error shows. A count belongs to a bucket of keys and not to a range, so a split changes none. It is
// written atomically with its rows, and is local to the store.
//
// Invariant: unless rows are lost, a bucket has at least as many as its count. It has more if a read has failed during a
// write, or if an earlier release has stored some without counting them.

const (
	// countedKeySize is that of a table, a tail or journal, and a position: the start timestamp of evidence, or the descending index of an item.
	countedKeySize = 10
	// bucketTimestampCount is about 69 s. Like bucketItemCount, it bounds both the number of counts and the scan of one bucket.
	bucketTimestampCount = 1 << 36
	bucketItemCount      = 1 << 12
)

var (
	evidenceKeys = keyInterval{keyspace.TableEvidence.GetStartKey(), keyspace.TableEvidence.GetEndKey()}
	journalKeys  = keyInterval{keyspace.TableJournal.GetStartKey(), keyspace.AppendDerivedKey(nil, nil)}
	countedKeys  = [...]keyInterval{evidenceKeys, journalKeys}
)

// bucket is the lowest of its keys.
type bucket [countedKeySize]byte

// findBucket returns the bucket of a key of countedKeys, which it pads or cuts to countedKeySize.
func findBucket(key []byte) (found bucket) {
	copy(found[:], key)
	binary.BigEndian.PutUint64(found[2:], binary.BigEndian.Uint64(found[2:])&^(found.getPositionCount()-1))
	return found
}

func (b bucket) getPositionCount() uint64 {
	if keyspace.Table(b[0]) == keyspace.TableJournal {
		return bucketItemCount
	}
	return bucketTimestampCount
}

func (b bucket) getKeys() keyInterval {
	lastKey := binary.BigEndian.AppendUint64(slices.Clone(b[:2]), binary.BigEndian.Uint64(b[2:])+b.getPositionCount()-1)
	return keyInterval{b[:], getSuccessor(lastKey)}
}

// clipToCounted returns the non-empty parts of keys in countedKeys, in order.
func clipToCounted(keys keyInterval) (parts []keyInterval) {
	for _, counted := range countedKeys {
		if part := keys.clipTo(counted); bytes.Compare(part.start, part.end) < 0 {
			parts = append(parts, part)
		}
	}
	return parts
}

func getCountKey(bucketKey []byte) []byte { return slices.Concat(runListKey, bucketKey) }

func isCountedRow(column Column, key []byte) bool {
	return column == ColumnData && len(key) == countedKeySize && (keyspace.GetTable(key) == keyspace.TableEvidence || journalKeys.containsKey(key))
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
	for _, part := range clipToCounted(keys) {
		first := findBucket(part.start)
		if bytes.Compare(first[:], part.end) >= 0 {
			continue
		}
		iterator.SetBounds(appendPebbleKey(nil, columnMetadata, getCountKey(first[:])), appendPebbleKey(nil, columnMetadata, getCountKey(part.end)))
		for isValid := iterator.First(); isValid; isValid = iterator.Next() {
			count, _ := binary.Uvarint(iterator.Value())
			if counted := findBucket(iterator.Key()[1+len(runListKey):]); counted.getKeys().overlapsInterval(part) {
				counts = append(counts, bucketCount{counted, int(count)})
			}
		}
		if err := iterator.Error(); err != nil {
			return counts, classifyError(err)
		}
	}
	return counts, nil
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
	var parts []keyInterval
	for _, keys := range cleared {
		parts = append(parts, clipToCounted(keys)...)
	}
	for _, keys := range slices.SortedFunc(slices.Values(parts), func(a, b keyInterval) int { return bytes.Compare(a.start, b.start) }) {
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

// CountedSnapshot is a Snapshot that compares its stored rows of countedKeys and of the regions with their counts.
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
			err = fmt.Errorf("%w: the bucket from key=%x has row_count=%d, expected %d", ErrRowMissing, expected.bucket, count, expected.count)
		}
	}
	return extended, isLast && err == nil, classifyError(err)
}
