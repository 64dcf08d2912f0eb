package storage

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kalden/kalden/internal/base/codec"
)

// snapshotVersion is the first byte of the first chunk. Rows follow in ascending order, each as
// the column byte and the length-prefixed key and value. No row spans two chunks.
const snapshotVersion = 1

// Snapshot is an immutable view of a range. One goroutine at a time may use it, outside the loop.
type Snapshot struct {
	engine           *Engine
	stored           *view
	startKey, endKey []byte
	columns          [columnLimit]layers
	// scanColumn is the column that Scan reads.
	scanColumn Column
	// NewAccountSnapshot sets slot, from which it has taken stored, and copiedBytes.
	slot        *viewSlot
	copiedBytes int

	// The next chunk starts at nextKey of nextColumn. Before the first chunk nextColumn is zero.
	nextColumn Column
	nextKey    []byte
}

// NewSnapshot returns an immutable view of all rows, buffered ones included. It does no I/O.
func (r *Range) NewSnapshot() *Snapshot {
	return r.newSnapshot(rangeColumns[:], r.startKey, r.endKey, (*buffer).newView)
}

// NewScanSnapshot returns an immutable view of the rows of column in [startKey, endKey), clipped to the span,
// for a Scan outside the range's own work. It costs time in proportion to the buffered rows in it.
func (r *Range) NewScanSnapshot(column Column, startKey, endKey []byte) *Snapshot {
	startKey, endKey = r.clipBounds(bytes.Clone(startKey), bytes.Clone(endKey))
	r.columns[column].scanCredit = maxScanCredit
	return r.newSnapshot([]Column{column}, startKey, endKey, func(source *buffer) *buffer { return source.newOrderedView(startKey, endKey) })
}

// NewFrozenSnapshot is NewScanSnapshot for a column that is no longer written. It takes constant time.
func (r *Range) NewFrozenSnapshot(column Column, startKey, endKey []byte) *Snapshot {
	startKey, endKey = r.clipBounds(bytes.Clone(startKey), bytes.Clone(endKey))
	return r.newSnapshot([]Column{column}, startKey, endKey, (*buffer).getSharedView)
}

// Scan is Range.Scan of all rows in a view of one column.
func (s *Snapshot) Scan(visit func(key, value []byte) bool) { s.ScanFrom(s.startKey, visit) }

// ScanFrom is Scan from startKey on, which must not be below the start of the view.
func (s *Snapshot) ScanFrom(startKey []byte, visit func(key, value []byte) bool) {
	if err := s.scanRows(s.scanColumn, startKey, visit); err != nil {
		s.engine.abortRead(err)
	}
}

// ScanInBackground calls visit for each present row of column, and then finish, on any goroutine.
// isComplete is false if the rows are damaged.
func (r *Range) ScanInBackground(column Column, visit func(key, value []byte), finish func(isComplete bool)) {
	engine, rows := r.engine, r.NewFrozenSnapshot(column, nil, nil)
	engine.runInBackground(func() {
		engine.scanSlots <- struct{}{}
		err := CatchCorruption(func() {
			rows.Scan(func(key, value []byte) bool {
				visit(key, value)
				return true
			})
		})
		rows.Close()
		finish(err == nil)
		<-engine.scanSlots
	})
}

func (r *Range) newSnapshot(columns []Column, startKey, endKey []byte, newView func(*buffer) *buffer) *Snapshot {
	snapshot := &Snapshot{engine: r.engine, stored: r.engine.newView(), startKey: startKey, endKey: endKey, scanColumn: columns[0]}
	for _, column := range columns {
		source := r.columns[column]
		snapshot.columns[column] = layers{
			active: newView(source.active), frozen: newView(source.frozen), activePages: source.activePages, frozenPages: source.frozenPages, hidesStored: source.hidesStored,
		}
	}
	r.engine.resources.Store(snapshot, snapshot.releaseView)
	return snapshot
}

func (s *Snapshot) releaseView() {
	s.stored.closeView()
	s.stored = nil
	s.engine.waitForFileDeletions()
}

func (s *Snapshot) scanRows(column Column, startKey []byte, visit func(key, value []byte) bool) error {
	err := pebble.ErrClosed
	if s.stored != nil {
		err = s.columns[column].scanRows(s.stored, column, startKey, s.endKey, false, newYieldingVisitor(visit))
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
	for ; s.nextColumn < columnLimit; s.nextColumn, s.nextKey = s.nextColumn+1, s.startKey {
		if s.nextColumn == columnMetadata {
			continue
		}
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

// CutChunkHeader returns the rows of a snapshot's first chunk, with which it can continue another snapshot of lower keys.
func CutChunkHeader(chunk []byte) []byte { return bytes.TrimPrefix(chunk, []byte{snapshotVersion}) }

// medianSampleCount bounds the keys of one column among which FindMedianKey chooses.
const medianSampleCount = 4096

// keySample stands for byteCount bytes of consecutive rows, which start at key.
type keySample struct {
	key       []byte
	byteCount int
}

// sampleColumn returns samples of about equal size that cover all rows of column.
func (s *Snapshot) sampleColumn(column Column) (samples []keySample, err error) {
	sampleBytes := 0
	err = s.scanRows(column, s.startKey, func(key, value []byte) bool {
		if len(samples) == medianSampleCount {
			for index := range medianSampleCount / 2 {
				samples[index] = keySample{samples[2*index].key, samples[2*index].byteCount + samples[2*index+1].byteCount}
			}
			samples, sampleBytes = samples[:medianSampleCount/2], max(2*sampleBytes, len(key)+len(value))
		}
		if len(samples) == 0 || samples[len(samples)-1].byteCount >= sampleBytes {
			samples = append(samples, keySample{key: bytes.Clone(key)})
		}
		samples[len(samples)-1].byteCount += len(key) + len(value)
		return true
	})
	return samples, err
}

// FindMedianKey returns a key that about halves the bytes of all columns but ColumnLock, or nil if
// they have under two keys. The result is never the first key.
func (s *Snapshot) FindMedianKey() (median []byte, err error) {
	var samples []keySample
	for _, column := range dataColumns {
		columnSamples, err := s.sampleColumn(column)
		if err != nil {
			return nil, err
		}
		samples = append(samples, columnSamples...)
	}
	slices.SortFunc(samples, func(a, b keySample) int { return bytes.Compare(a.key, b.key) })
	totalBytes, precedingBytes := 0, 0
	for _, sample := range samples {
		totalBytes += sample.byteCount
	}
	for _, sample := range samples {
		if !bytes.Equal(sample.key, samples[0].key) {
			if median = sample.key; 2*precedingBytes >= totalBytes {
				break
			}
		}
		precedingBytes += sample.byteCount
	}
	return median, nil
}

// Close releases the view in the background. Releasing the last reference to compacted sstables
// evicts their blocks from the cache, which can take 200 ms.
func (s *Snapshot) Close() {
	if slot := s.slot; slot != nil && s.stored != nil {
		defer s.engine.recordExtraReads(s.stored.tableReadCount)
		if s.stored.isCountingReads, s.slot = false, nil; slot.returnView(s.stored) {
			s.engine.resources.Delete(s)
			s.stored = nil
			return
		}
	}
	s.engine.runInBackground(func() { s.engine.releaseResource(s) })
}
