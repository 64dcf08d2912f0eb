package storage

import (
	"bytes"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kalden/kalden/internal/base/codec"
)

// snapshotVersion is the first byte of the first chunk. Rows follow in ascending order, each as
// the column byte and the length-prefixed key and value. No row spans two chunks.
const snapshotVersion = 1

// Snapshot is an immutable view of a range. One goroutine at a time may use it, outside the loop.
type Snapshot struct {
	engine           *Engine
	iterator         *pebble.Iterator
	startKey, endKey []byte
	columns          [columnCount]layers

	// The next chunk starts at nextKey of nextColumn. Before the first chunk nextColumn is zero.
	nextColumn Column
	nextKey    []byte
}

// NewSnapshot returns an immutable view of all rows, buffered ones included. It does no I/O.
func (r *Range) NewSnapshot() *Snapshot {
	return r.newSnapshot(r.startKey, r.endKey, (*buffer).newView)
}

// NewScanSnapshot returns an immutable view of the rows in [startKey, endKey), clipped to the span,
// for a Scan outside the range's own work. It costs time in proportion to the buffered rows in it.
func (r *Range) NewScanSnapshot(startKey, endKey []byte) *Snapshot {
	startKey, endKey = r.clipBounds(bytes.Clone(startKey), bytes.Clone(endKey))
	r.columns[0].scanCredit = maxScanCredit
	return r.newSnapshot(startKey, endKey, func(source *buffer) *buffer { return source.newOrderedView(startKey, endKey) })
}

// Scan is Range.Scan of all rows of ColumnData in the view.
func (s *Snapshot) Scan(visit func(key, value []byte) bool) {
	if err := s.scanRows(ColumnData, s.startKey, visit); err != nil {
		s.engine.abortRead(err)
	}
}

// ScanInBackground calls visit for each present row of ColumnData, and then finish, on any goroutine.
// It omits finish if the rows are damaged.
func (r *Range) ScanInBackground(visit func(key, value []byte), finish func()) {
	engine, rows := r.engine, r.NewSnapshot()
	engine.runInBackground(func() {
		engine.scanSlots <- struct{}{}
		err := CatchCorruption(func() {
			rows.Scan(func(key, value []byte) bool {
				visit(key, value)
				return true
			})
		})
		if rows.Close(); err == nil {
			finish()
		}
		<-engine.scanSlots
	})
}

func (r *Range) newSnapshot(startKey, endKey []byte, newView func(*buffer) *buffer) *Snapshot {
	snapshot := &Snapshot{engine: r.engine, iterator: r.engine.newIterator(), startKey: startKey, endKey: endKey}
	for index, source := range r.columns {
		snapshot.columns[index] = layers{active: newView(source.active), frozen: newView(source.frozen)}
	}
	r.engine.resources.Store(snapshot, func() {
		closeIterator(snapshot.iterator)
		snapshot.iterator = nil
		snapshot.engine.waitForFileDeletions()
	})
	return snapshot
}

func (s *Snapshot) scanRows(column Column, startKey []byte, visit func(key, value []byte) bool) error {
	err := pebble.ErrClosed
	if s.iterator != nil {
		lower, upper := appendPebbleKey(nil, column, startKey), appendPebbleKey(nil, column, s.endKey)
		err = s.columns[column-ColumnData].scanRows(s.iterator, lower, upper, false, newYieldingVisitor(visit))
	}
	if err != nil {
		return fmt.Errorf("read snapshot column=%d startKey=%x: %w", column, startKey, classifyError(err))
	}
	return nil
}

// AppendChunk appends about maxBytes of the next rows. The concatenation of all chunks depends
// only on the rows.
func (s *Snapshot) AppendChunk(buffer []byte, maxBytes int) (extended []byte, isLast bool, err error) {
	offset := len(buffer)
	if s.nextColumn == 0 {
		buffer = append(buffer, snapshotVersion)
		s.nextColumn, s.nextKey = ColumnData, s.startKey
	}
	for ; s.nextColumn < columnMetadata; s.nextColumn, s.nextKey = s.nextColumn+1, s.startKey {
		isFull := false
		err := s.scanRows(s.nextColumn, s.nextKey, func(key, value []byte) bool {
			if isFull = len(buffer)-offset >= max(maxBytes, 1); isFull {
				s.nextKey = bytes.Clone(key)
			} else {
				buffer = codec.AppendBytes(codec.AppendBytes(append(buffer, byte(s.nextColumn)), key), value)
			}
			return !isFull
		})
		if err != nil || isFull {
			return buffer, false, err
		}
	}
	return buffer, true, nil
}

// FindMedianKey returns the key of ColumnData that halves its bytes, or nil if it has under two
// rows. The result is never the first key.
func (s *Snapshot) FindMedianKey() ([]byte, error) {
	totalBytes := 0
	err := s.scanRows(ColumnData, s.startKey, func(key, value []byte) bool {
		totalBytes += len(key) + len(value)
		return true
	})
	if err != nil {
		return nil, err
	}
	var median []byte
	precedingBytes := 0
	err = s.scanRows(ColumnData, s.startKey, func(key, value []byte) bool {
		if precedingBytes > 0 {
			median = append(median[:0], key...)
			if 2*precedingBytes >= totalBytes {
				return false
			}
		}
		precedingBytes += len(key) + len(value)
		return true
	})
	return median, err
}

// Close releases the view in the background. Releasing the last reference to compacted sstables
// evicts their blocks from the cache, which can take 200 ms.
func (s *Snapshot) Close() { s.engine.runInBackground(func() { s.engine.releaseResource(s) }) }
