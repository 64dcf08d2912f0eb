package storage

import (
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// slowReadDuration exceeds a read from the page cache, which costs less than starting a goroutine for it.
	slowReadDuration = 50 * time.Microsecond
	maxReaderCount   = 16
)

// ReadConcurrently calls read for each index below count. Once the calls have waited for the disk, the others run
// on several goroutines, and so do those of the next call if these have waited too. read may use rows only for Get and the scans, and no other state of its caller.
func (r *Range) ReadConcurrently(count int, read func(rows *Range, index int)) {
	nextIndex := 0
	for startTime := time.Now(); nextIndex < count && (!r.areReadsSlow || nextIndex == count-1); nextIndex++ {
		read(r, nextIndex)
		r.areReadsSlow = time.Since(startTime) > slowReadDuration*time.Duration(nextIndex+2) && !r.engine.options.IsDeterministic
	}
	if nextIndex < count {
		r.readInViews(nextIndex, count, read)
	}
}

func (r *Range) readInViews(startIndex, endIndex int, read func(rows *Range, index int)) {
	for _, column := range dataColumns {
		r.columns[column].active.updateIndexes()
		r.columns[column].frozen.updateIndexes()
	}
	var takenCount atomic.Int64
	startTime := time.Now()
	var readers errgroup.Group
	for readerIndex := range min(endIndex-startIndex, maxReaderCount) {
		view := r.newReadView(readerIndex)
		readers.Go(func() error {
			return CatchCorruption(func() {
				for index := startIndex + int(takenCount.Add(1)) - 1; index < endIndex; index = startIndex + int(takenCount.Add(1)) - 1 {
					read(view, index)
				}
			})
		})
	}
	if err := readers.Wait(); err != nil {
		panic(corruptRead{err})
	}
	r.areReadsSlow = time.Since(startTime) > slowReadDuration*time.Duration(2+(endIndex-startIndex)/maxReaderCount)
}

// updateIndexes makes later reads of b free of writes, until its next row.
func (b *buffer) updateIndexes() {
	if b != nil {
		b.updateTree()
		b.updateHashTable()
	}
}

// newReadView returns a Range that shares the buffers of r, but no iterator, key filter or scratch memory.
func (r *Range) newReadView(readerIndex int) *Range {
	slotIndex := 2 * (r.lineage*maxReaderCount + uint64(readerIndex)) % viewSlotCount
	return &Range{
		engine: r.engine, startKey: r.startKey, endKey: r.endKey, columns: r.columns, isReadView: true,
		getSlot: &r.engine.viewSlots[slotIndex], scanSlot: &r.engine.viewSlots[slotIndex+1],
	}
}
