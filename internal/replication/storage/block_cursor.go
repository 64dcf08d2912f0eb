package storage

import (
	"sort"

	"github.com/cockroachdb/pebble/v2/sstable/rowblk"

	"github.com/kalden/kalden/internal/base/keyspace"
)

// A blockCursor reads half as many blocks at once as it has read before, from two, because a third of all statement pages cross a boundary, up to maxReadBlockCount.
// From minReadAheadBlockCount on it also asks the kernel for as many more, up to maxReadAheadBlockCount.
const maxReadBlockCount, minReadAheadBlockCount, maxReadAheadBlockCount = 8, 16, 128

// blockCursor reads the Pebble values of an sstable in ascending order, from its resident index into reused buffers. A Pebble iterator
// would also load an index block, and fill the block cache with blocks that are read once (journal/measurements/sustained-rate.md).
type blockCursor struct {
	table         *residentTable
	fileReadCount *uint64
	// The blocks in [nextIndex, endIndex) remain. readAheadIndex is the first that has not been requested.
	nextIndex, endIndex, readAheadIndex int
	readCount                           int
	// stored has the bytes of the file for the blocks in [storedIndex, storedEndIndex).
	stored                      []byte
	storedIndex, storedEndIndex int
	decompressed                []byte
	values                      rowblk.Iter
	isInBlock, hasFailed        bool
}

// searchIndex returns the first block that can have rows from key on, or the number of blocks.
func (t *residentTable) searchIndex(key []byte) int {
	prefix := keyspace.GetKeyPrefix(key)
	return sort.Search(len(t.index), func(index int) bool { return t.index[index].separator >= prefix })
}

// openTable prepares the reads of the values that have the rows in keys. lower is the Pebble key of keys.start.
func (c *blockCursor) openTable(table *residentTable, keys keyInterval, lower []byte) {
	c.table, c.readAheadIndex, c.readCount, c.storedEndIndex, c.isInBlock, c.hasFailed = table, 0, 0, 0, false, false
	start, end := keyspace.GetKeyPrefix(keys.start), keyspace.GetKeyPrefix(keys.end)
	c.nextIndex = table.searchIndex(keys.start)
	c.endIndex = min(sort.Search(len(table.index), func(index int) bool { return table.index[index].separator > end })+1, len(table.index))
	// The blocks of an account with many entries have equal separators, so the search reads them. The first has its newest entries.
	reachesStart := func(offset int) bool {
		index := c.nextIndex + offset
		return index >= c.endIndex || table.index[index].separator > start || !c.loadBlock(index) || c.values.SeekGE(lower, 0) != nil
	}
	if !reachesStart(0) {
		c.nextIndex++
		c.nextIndex += sort.Search(c.endIndex-c.nextIndex, reachesStart)
	}
}

// readValue returns the next value, whose key is at least lower. It returns nil at the end, and after a failure.
func (c *blockCursor) readValue(lower []byte) (pebbleKey, value []byte) {
	if c.isInBlock {
		if next := c.values.Next(); next != nil {
			return next.K.UserKey, next.InPlaceValue()
		}
	}
	for c.nextIndex < c.endIndex && c.loadBlock(c.nextIndex) {
		if c.nextIndex, c.readCount = c.nextIndex+1, c.readCount+1; c.readCount >= minReadAheadBlockCount && c.readAheadIndex <= c.nextIndex && c.nextIndex < c.endIndex {
			c.readAheadIndex = min(c.nextIndex+min(c.readCount, maxReadAheadBlockCount), c.endIndex)
			c.table.reader.prefetchBlocks(c.table.index[c.nextIndex:c.readAheadIndex])
		}
		if first := c.values.SeekGE(lower, 0); first != nil {
			c.isInBlock = true
			return first.K.UserKey, first.InPlaceValue()
		}
	}
	return nil, nil
}

func (c *blockCursor) loadBlock(blockIndex int) bool {
	c.hasFailed = c.hasFailed || c.readBlock(blockIndex) != nil
	return !c.hasFailed
}

func (c *blockCursor) readBlock(blockIndex int) (err error) {
	index, stored, storedIndex := c.table.index, c.table.blocks, 0
	if stored == nil && (blockIndex < c.storedIndex || blockIndex >= c.storedEndIndex) {
		c.storedIndex, c.storedEndIndex = blockIndex, min(blockIndex+min(max(2, 1+c.readCount/2), maxReadBlockCount), c.endIndex)
		*c.fileReadCount++
		if c.stored, err = c.table.reader.readBlocks(c.stored, index[c.storedIndex:c.storedEndIndex]); err != nil {
			return err
		}
	}
	if stored == nil {
		stored, storedIndex = c.stored, c.storedIndex
	}
	content, err := decodeBlock(stored[index[blockIndex].offset-index[storedIndex].offset:], index[blockIndex], &c.decompressed)
	if err == nil {
		err = initBlockIterator(&c.values, content)
	}
	c.values.SetHasValuePrefix(true)
	return err
}
