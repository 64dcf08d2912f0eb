package storage

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"
)

// runCursor is the recordReader of a run. It uses the resident index of an sstable for an ascending scan. Otherwise,
// and after any failure, it reads through Pebble, which reports damage.
type runCursor struct {
	view      *view
	runID     uint64
	keys      keyInterval
	isReverse bool
	// probe is nil unless all keys have its filter key.
	probe *filterProbe
	// tables have not been entered yet.
	tables []*runTable
	mode   cursorMode
	// The Pebble keys in [lower, upper) of the current sstable remain.
	lower, upper []byte
	blocks       blockCursor
	iterator     *pebble.Iterator
}

type cursorMode uint8

const (
	modeBetweenTables cursorMode = iota
	modeBlocks
	modeIteratorSeek
	modeIteratorStep
)

func (c *runCursor) openRun(stored *view, runID uint64, tables []*runTable, keys keyInterval, probe *filterProbe, isReverse bool) {
	c.view, c.runID, c.tables, c.keys, c.probe, c.isReverse, c.mode = stored, runID, tables, keys, probe, isReverse, modeBetweenTables
}

func (c *runCursor) closeRun() {
	if c.iterator != nil {
		closeIterator(c.iterator)
	}
	c.view, c.tables, c.probe, c.iterator, c.blocks.table, c.blocks.fileReadCount = nil, nil, nil, nil, nil, nil
}

func (c *runCursor) readRecord() (_ record, found bool, err error) {
	var pebbleKey, value []byte
	for pebbleKey == nil {
		switch {
		case c.mode == modeBlocks:
			pebbleKey, value = c.readFromBlocks()
		case c.mode != modeBetweenTables:
			if pebbleKey, value, err = c.readFromIterator(); err != nil {
				return record{}, false, err
			}
		case len(c.tables) == 0:
			return record{}, false, nil
		default:
			c.enterTable()
		}
	}
	if isPackedRun(c.runID) {
		return record{page: value}, true, nil
	}
	return record{key: pebbleKey[runPrefixBytes:], value: decodeUnpackedValue(value)}, true, nil
}

func (c *runCursor) enterTable() {
	var table *runTable
	if last := len(c.tables) - 1; c.isReverse {
		table, c.tables = c.tables[last], c.tables[:last]
	} else {
		table, c.tables = c.tables[0], c.tables[1:]
	}
	resident := table.resident.Load()
	if c.probe.isAbsent(c.runID, resident) {
		return
	}
	if !c.isReverse {
		c.view.recordTableRead(table, resident)
	}
	// After an excision, the file of an sstable has rows outside its keys.
	keys := c.keys.clipTo(table.keys)
	endKey := keys.end
	if isPackedRun(c.runID) {
		endKey = table.keys.end // The last page of the scan can have later rows.
	}
	c.lower, c.upper, c.mode = appendRunKey(c.lower[:0], c.runID, keys.start), appendRunKey(c.upper[:0], c.runID, endKey), modeIteratorSeek
	if resident != nil && !c.isReverse {
		c.blocks.fileReadCount = &c.view.fileReadCount
		c.blocks.openTable(resident, keys, c.lower)
		c.mode = modeBlocks
	}
}

// readFromBlocks returns nil once it has changed c.mode.
func (c *runCursor) readFromBlocks() (pebbleKey, value []byte) {
	pebbleKey, value = c.blocks.readValue(c.lower)
	switch {
	case c.blocks.hasFailed:
		c.mode = modeIteratorSeek
	case pebbleKey == nil || bytes.Compare(pebbleKey, c.upper) >= 0:
		c.mode = modeBetweenTables
	default:
		c.lower = append(append(c.lower[:0], pebbleKey...), 0)
		return pebbleKey, value
	}
	return nil, nil
}

// readFromIterator returns nil at the end of the sstable.
func (c *runCursor) readFromIterator() (pebbleKey, value []byte, err error) {
	if c.iterator == nil {
		if c.iterator, err = c.view.iterator.Clone(pebble.CloneOptions{}); err != nil {
			return nil, nil, err
		}
	}
	var isValid bool
	if c.mode == modeIteratorStep {
		isValid = stepIterator(c.iterator, c.isReverse)
	} else {
		isValid, c.mode = c.seekIterator(), modeIteratorStep
	}
	if c.view.countIteratorRead(c.iterator); !isValid {
		c.mode = modeBetweenTables
		return nil, nil, c.iterator.Error()
	}
	value, err = c.iterator.ValueAndErr()
	return c.iterator.Key(), value, err
}

func (c *runCursor) seekIterator() bool {
	if c.iterator.SetBounds(c.lower, c.upper); !c.isReverse {
		return c.iterator.First()
	}
	if isPackedRun(c.runID) && c.iterator.SeekGE(appendRunKey(nil, c.runID, c.keys.end)) {
		return true
	}
	return c.iterator.Error() == nil && c.iterator.Last()
}

func stepIterator(iterator *pebble.Iterator, isReverse bool) bool {
	if isReverse {
		return iterator.Prev()
	}
	return iterator.Next()
}
