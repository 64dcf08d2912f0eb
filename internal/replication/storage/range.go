package storage

import (
	"bytes"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/kalden/kalden/internal/base/invariant"
)

// Range is the rows of one range: a write-back buffer over Pebble. It is not safe for concurrent
// use, but different Ranges are independent. Keys must be inside its span. Read it within CatchCorruption.
type Range struct {
	engine           *Engine
	startKey, endKey []byte
	columns          [columnLimit]layers
	lineage          uint64
	filters          [columnLimit]*filterState
	// flush owns the frozen buffers, if any.
	flush *Flush
	// isReadView marks a copy that ReadConcurrently or Snapshot.GetRows has made.
	isReadView bool
	// isMemoryOnly is set during TryInMemory. hasSkippedFiles means that a read has then needed a file.
	isMemoryOnly, hasSkippedFiles bool
	// areReadsSlow means that the latest reads of ReadConcurrently have waited for the disk.
	areReadsSlow bool
	// getSlot and scanSlot are shared with other ranges.
	getSlot, scanSlot *viewSlot
	// resident is nil unless KeepResident has been called.
	resident *residentRows
	// storedValue is reused between calls.
	storedValue []byte
}

// OpenRange returns the rows in [startKey, endKey), with an empty buffer. It does no I/O.
func (e *Engine) OpenRange(startKey, endKey []byte) *Range {
	number := e.openedRangeCount.Add(1)
	index := 2 * number % viewSlotCount
	return &Range{
		engine: e, lineage: number, startKey: bytes.Clone(startKey), endKey: bytes.Clone(endKey),
		getSlot: &e.viewSlots[index], scanSlot: &e.viewSlots[index+1],
	}
}

// GetLineage returns a number that is new for each OpenRange and that both sides of a split keep.
// Within one lineage, a row changes only through Set and Delete.
func (r *Range) GetLineage() uint64 { return r.lineage }

// Get returns the value of key, which is valid until the next call on r. It is fast for absent keys.
func (r *Range) Get(column Column, key []byte) (value []byte, found bool) {
	if r.resident.holdsColumn(column) {
		return r.resident.getValue(key)
	}
	if r.retainClearedFilters(); r.filters[column].isAbsent(key) {
		return nil, false
	}
	layers := &r.columns[column]
	if value, found = layers.active.getValue(key); !found {
		value, found = layers.frozen.getValue(key)
	}
	if found || layers.hidesStored && !layers.hasPages() {
		return value, value != nil
	}
	if r.isMemoryOnly {
		r.storedValue = append(append(r.storedValue[:0], key...), 0)
		r.skipFiles(column, r.storedValue[:len(key)], r.storedValue)
		return nil, false
	}
	stored := r.getSlot.acquireView(r.engine)
	value, err := layers.getUnbufferedValue(stored, column, key)
	if found = value != nil; found {
		r.storedValue = append(r.storedValue[:0], value...)
		value = r.storedValue
	}
	r.getSlot.releaseView(stored)
	if err != nil {
		r.engine.abortRead(fmt.Errorf("get column=%d key=%x: %w", column, string(key), err))
	}
	if !found && column != ColumnLock {
		r.recordMiss(column)
	}
	return value, found
}

// Set copies key and value into the buffer.
func (r *Range) Set(column Column, key, value []byte) { r.putRow(column, key, value, false) }

// Delete removes key.
func (r *Range) Delete(column Column, key []byte) { r.putRow(column, key, nil, true) }

// ClearColumn removes all rows of column in constant time. The next flush of r makes that durable.
func (r *Range) ClearColumn(column Column) {
	r.columns[column] = layers{scanCredit: r.columns[column].scanCredit, needsClear: true, hidesStored: true}
	r.filters[column].clearKeys()
}

func (r *Range) putRow(column Column, key, value []byte, isTombstone bool) {
	if bytes.Compare(key, r.startKey) < 0 || bytes.Compare(key, r.endKey) >= 0 {
		invariant.Failf("key=%x is outside startKey=%x endKey=%x", string(key), r.startKey, r.endKey)
	}
	if r.resident.holdsColumn(column) {
		r.resident.putRow(key, value, isTombstone)
	}
	r.filters[column].addKey(key)
	layers := &r.columns[column]
	if layers.active == nil {
		layers.active = &buffer{}
	}
	if layers.active.putRow(key, value, isTombstone); layers.scanCredit > 0 {
		layers.active.updateTree()
	}
}

// Scan calls visit for the rows in [startKey, endKey), clipped to the span, in ascending order
// until visit returns false. An empty endKey means the end of the span. The arguments are valid
// during the call, and visit must not use r.
func (r *Range) Scan(column Column, startKey, endKey []byte, visit func(key, value []byte) bool) {
	r.scanRows(column, startKey, endKey, scanForward, visit)
}

// ScanPrepended is Scan of keys that are written in descending order. It reads Pebble only if the
// buffers, which hold the lowest of them, do not satisfy visit, and then only as many runs as visit needs.
func (r *Range) ScanPrepended(column Column, startKey, endKey []byte, visit func(key, value []byte) bool) {
	var lastKey []byte
	needsMore := true
	r.scanRows(column, startKey, endKey, scanBuffers, func(key, value []byte) bool {
		lastKey, needsMore = key, visit(key, value)
		return needsMore
	})
	if needsMore {
		if lastKey != nil {
			startKey = append(slices.Clip(lastKey), 0)
		}
		r.scanRows(column, startKey, endKey, scanNewestFirst, visit)
	}
}

type scanMode uint8

const (
	scanForward scanMode = iota
	scanBackward
	// scanBuffers is scanForward without Pebble.
	scanBuffers
	// scanNewestFirst continues a scanBuffers of ScanPrepended.
	scanNewestFirst
)

// ScanReverse is Scan in descending order.
func (r *Range) ScanReverse(column Column, startKey, endKey []byte, visit func(key, value []byte) bool) {
	r.scanRows(column, startKey, endKey, scanBackward, visit)
}

func (r *Range) clipBounds(startKey, endKey []byte) (clippedStart, clippedEnd []byte) {
	if bytes.Compare(startKey, r.startKey) < 0 {
		startKey = r.startKey
	}
	if len(endKey) == 0 || bytes.Compare(endKey, r.endKey) > 0 {
		endKey = r.endKey
	}
	return startKey, endKey
}

func (r *Range) scanRows(column Column, startKey, endKey []byte, mode scanMode, visit func(key, value []byte) bool) {
	startKey, endKey = r.clipBounds(startKey, endKey)
	if bytes.Compare(startKey, endKey) >= 0 {
		return
	}
	if r.resident.holdsColumn(column) && mode == scanForward {
		r.resident.scanRows(startKey, endKey, visit)
		return
	}
	r.columns[column].scanCredit = maxScanCredit
	var stored *view
	if mode != scanBuffers && r.isMemoryOnly {
		if r.skipFiles(column, startKey, endKey); mode == scanNewestFirst {
			return
		}
	} else if mode != scanBuffers {
		stored = r.scanSlot.acquireView(r.engine)
		defer r.scanSlot.releaseView(stored)
	}
	var err error
	if mode == scanNewestFirst {
		err = r.columns[column].scanPrepended(stored, column, startKey, endKey, visit)
	} else {
		err = r.columns[column].scanRows(stored, column, startKey, endKey, mode == scanBackward, visit)
	}
	if err != nil {
		r.engine.abortRead(fmt.Errorf("scan column=%d startKey=%x endKey=%x: %w", column, string(startKey), string(endKey), err))
	}
}

// GetBufferedBytes returns the memory used by rows written since the last BeginFlush.
func (r *Range) GetBufferedBytes() int {
	total := 0
	for index := range r.columns {
		total += r.columns[index].getActiveBytes()
	}
	return total
}

// EstimateBytes estimates the size of the rows, flushed and buffered.
func (r *Range) EstimateBytes() (byteCount int64) {
	for _, column := range dataColumns {
		byteCount += r.EstimateColumnBytes(column)
	}
	return byteCount
}

// EstimateBytesInBackground stores the result of EstimateBytes later, because that reads an index block of each run.
func (r *Range) EstimateBytesInBackground(result *atomic.Int64) {
	bufferedBytes := int64(r.GetBufferedBytes() - r.columns[ColumnLock].getActiveBytes())
	stored := &Range{engine: r.engine, startKey: r.startKey, endKey: r.endKey}
	for _, column := range dataColumns {
		stored.columns[column].hidesStored = r.columns[column].hidesStored
	}
	r.engine.runInBackground(func() { result.Store(bufferedBytes + stored.EstimateBytes()) })
}

// EstimateColumnBytes is EstimateBytes of one column. The result differs between replicas.
func (r *Range) EstimateColumnBytes(column Column) (byteCount int64) {
	layers := &r.columns[column]
	if !layers.hidesStored {
		byteCount = int64(r.engine.estimateColumnBytes(column, r.startKey, r.endKey))
	}
	return byteCount + int64(layers.getActiveBytes())
}

// Split shrinks r to end at key, and returns the rest, with its buffered rows, as a new Range.
func (r *Range) Split(key []byte) *Range {
	right := r.engine.OpenRange(key, r.endKey)
	r.endKey, right.lineage = right.startKey, r.lineage
	for index := range r.columns {
		left := &r.columns[index]
		side := &right.columns[index]
		side.scanCredit, side.needsClear, side.hidesStored = left.scanCredit, left.needsClear, left.hidesStored
		left.active, side.active = left.active.splitAt(key)
		side.activePages, side.frozenPages = left.activePages.findBatches(keyInterval{right.startKey, right.endKey}), left.frozenPages
		left.activePages = left.activePages.findBatches(keyInterval{r.startKey, r.endKey})
		if left.frozen != nil && left.frozen.isOrdered() {
			side.frozen = left.frozen.newOrderedView(key, right.endKey)
		} else {
			side.frozen = left.frozen.newView()
		}
	}
	right.inheritFilters(r)
	if r.flush != nil {
		r.flush.addRange(right)
	}
	return right
}

// Fork returns, in constant time, a Range that holds the rows written since the last BeginFlush and
// none that are written later. Its only use is to replace r in the next BeginFlush.
func (r *Range) Fork() *Range {
	forked := &Range{engine: r.engine, startKey: r.startKey, endKey: r.endKey}
	for index, source := range r.columns {
		forked.columns[index] = layers{active: source.active.newView(), activePages: source.activePages, needsClear: source.needsClear}
	}
	return forked
}

// Close discards the buffer. A flush that has begun is unaffected.
func (r *Range) Close() { r.columns, r.resident = [columnLimit]layers{}, nil }
