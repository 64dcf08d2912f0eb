package storage

import (
	"bytes"
	"sort"

	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/block/blockkind"
)

// A runCursor that has read minReadAheadBlockCount consecutive blocks asks for as many more, up to maxReadAheadBlockCount.
const minReadAheadBlockCount, maxReadAheadBlockCount = 8, 128

// runCursor reads a run in ascending order, from its resident block indexes into reused buffers. Archiving and merges read
// each block once, and through Pebble they would fill the block cache with such blocks (journal/sustained-rate.md).
type runCursor struct {
	blockScanner
	runID uint64
	// tables begins with the current sstable, and blockIndex is the position in its index.
	tables     []tableFilter
	blockIndex int
	buffer     block.BufferHandle
	// The Pebble keys in [lower, upper) remain, as of the current block. limit is upper, clipped to the sstable.
	lower, upper, limit []byte
	key, value          []byte
	// readAheadIndex is the first block that has not been requested, and readCount the number of blocks read.
	readAheadIndex, readCount int
	// hasFailed means that Pebble has to read the remaining keys, and to report any damage.
	hasFailed bool
}

// openRunCursor copies lower and upper. The caller must call closeCursor.
func openRunCursor(runID uint64, tables []tableFilter, lower, upper []byte) (c *runCursor, hasRow bool) {
	c = &runCursor{runID: runID, lower: bytes.Clone(lower), upper: bytes.Clone(upper)}
	c.buffers.Init(blockBufferCount)
	c.tables = tables[sort.Search(len(tables), func(index int) bool { return bytes.Compare(lower, tables[index].bounds.end) < 0 }):]
	return c, c.seekTable()
}

func (c *runCursor) closeCursor() {
	c.buffer.Release()
	c.buffers.Release()
}

// seekTable finds the first remaining row in c.tables.
func (c *runCursor) seekTable() bool {
	for ; len(c.tables) > 0 && bytes.Compare(c.tables[0].bounds.start, c.upper) < 0; c.tables = c.tables[1:] {
		table := &c.tables[0]
		if c.hasFailed = table.index == nil; c.hasFailed {
			return false
		}
		// After an excision, the file of an sstable has rows outside its bounds.
		if c.limit = limitKey(c.upper, table.bounds.end); bytes.Compare(c.lower, table.bounds.start) < 0 {
			c.lower = append(c.lower[:0], table.bounds.start...)
		}
		// The blocks of an account with many entries have equal separators, so the search reads them.
		abbreviated := abbreviateKey(c.runID, c.lower)
		c.blockIndex = sort.Search(len(table.index), func(index int) bool {
			if separator := table.index[index].separator; separator != abbreviated {
				return separator > abbreviated
			}
			return !c.loadBlock(index) || c.rows.SeekGE(c.lower, 0) != nil
		})
		if c.readAheadIndex, c.readCount = 0, 0; c.seekBlock() || c.hasFailed {
			return !c.hasFailed
		}
	}
	return false
}

// seekBlock finds the first remaining row of the current sstable, from c.blockIndex on.
func (c *runCursor) seekBlock() bool {
	for ; c.blockIndex < len(c.tables[0].index) && c.loadBlock(c.blockIndex); c.blockIndex++ {
		if row := c.rows.SeekGE(c.lower, 0); row != nil {
			c.key, c.value = row.K.UserKey, row.InPlaceValue()
			return bytes.Compare(c.key, c.limit) < 0
		}
	}
	return false
}

func (c *runCursor) loadBlock(blockIndex int) bool {
	table := &c.tables[0]
	if c.readCount++; c.readCount > minReadAheadBlockCount && blockIndex >= c.readAheadIndex {
		c.readAheadIndex = min(blockIndex+min(c.readCount, maxReadAheadBlockCount), len(table.index))
		offset, last := table.index[blockIndex].offset, table.index[c.readAheadIndex-1]
		table.reader.prefetchBlock(block.Handle{Offset: uint64(offset), Length: uint64(last.offset + last.length - offset)})
	}
	c.buffer.Release()
	var err error
	if c.buffer, err = table.reader.readBlock(table.index[blockIndex].getHandle(), blockkind.SSTableData, &c.buffers); err == nil {
		err = initBlockIterator(&c.rows, c.buffer)
	}
	c.rows.SetHasValuePrefix(true)
	c.hasFailed = c.hasFailed || err != nil
	return !c.hasFailed
}

// advanceRow returns false at the end, and after a failure.
func (c *runCursor) advanceRow() bool {
	c.lower = append(append(c.lower[:0], c.key...), 0)
	if row := c.rows.Next(); row != nil {
		if c.key, c.value = row.K.UserKey, row.InPlaceValue(); bytes.Compare(c.key, c.limit) < 0 {
			return true
		}
	} else if c.blockIndex++; c.seekBlock() || c.hasFailed {
		return !c.hasFailed
	}
	c.tables = c.tables[1:]
	return c.seekTable()
}
