package storage

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
)

const (
	// separateFileBytes is the buffer size from which a range gets sstables of its own. Those of
	// a range with ascending keys then overlap nothing, enter the last level and are never compacted.
	separateFileBytes = 1 << 20
	flushConcurrency  = 2
)

// Flush is a set of frozen buffers.
type Flush struct {
	engine   *Engine
	buffers  []frozenBuffer
	metadata []MetadataWrite

	// mutex guards ranges, because different ranges may split concurrently.
	mutex  sync.Mutex
	ranges []*Range
}

type frozenBuffer struct {
	*buffer
	column           Column
	startKey, endKey []byte
	// isCleared means that the rows replace those of the span. Only then can buffer be empty.
	isCleared bool
	// hasTree means that the buffer's tree was complete, and so immutable, when it was frozen.
	hasTree bool
}

func (f frozenBuffer) listItems() []item {
	if !f.hasTree {
		return f.sortItems()
	}
	return f.listOrderedItems()
}

// BeginFlush freezes the buffers of ranges in O(len(ranges)). Frozen rows stay readable, and new
// writes go to a new buffer. At most one flush exists at a time. metadata must not change until
// Write returns. No call on any Range may be in progress.
func (e *Engine) BeginFlush(ranges []*Range, metadata []MetadataWrite) *Flush {
	e.dropUnusedFilters()
	flush := &Flush{engine: e, metadata: metadata}
	for _, source := range ranges {
		if source.flush == flush {
			continue
		}
		if source.flush != nil {
			panic(fmt.Sprintf("range with startKey=%x belongs to an unfinished flush", source.startKey))
		}
		flush.addRange(source)
		for index := range source.columns {
			if old := source.columns[index]; old.active != nil || old.needsClear {
				source.columns[index] = layers{frozen: old.active, scanCredit: max(old.scanCredit-1, 0), hidesStored: old.needsClear}
				rows := cmp.Or(old.active, &buffer{})
				flush.buffers = append(flush.buffers, frozenBuffer{rows, Column(index), source.startKey, source.endKey, old.needsClear, rows.isOrdered()})
			}
		}
	}
	return flush
}

func (f *Flush) addRange(member *Range) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	member.flush = f
	f.ranges = append(f.ranges, member)
}

// Write stores the buffers and the metadata atomically. It runs outside the loop.
func (f *Flush) Write() error {
	f.engine.waitForCompactions()
	groups := f.groupBuffers()
	writers := make([]tableWriter, len(groups))
	var tasks errgroup.Group
	tasks.SetLimit(flushConcurrency)
	if f.engine.options.IsDeterministic {
		tasks.SetLimit(1)
	}
	for index, group := range groups {
		writers[index].engine = f.engine
		var metadata []MetadataWrite
		if index == len(groups)-1 {
			metadata = f.metadata
		}
		tasks.Go(func() error { return writeGroup(&writers[index], group, metadata) })
	}
	err := tasks.Wait()
	if err == nil {
		var paths []string
		for _, writer := range writers {
			paths = append(paths, writer.paths...)
		}
		err = f.engine.ingestFiles(paths)
	}
	if err != nil {
		for index := range writers {
			writers[index].removeFiles()
		}
		return fmt.Errorf("flush bufferCount=%d: %w", len(f.buffers), err)
	}
	return nil
}

// groupBuffers partitions the buffers, in key order, into groups that share sstables. The last
// group, which may be empty, also takes the metadata.
func (f *Flush) groupBuffers() [][]frozenBuffer {
	slices.SortFunc(f.buffers, func(a, b frozenBuffer) int {
		if a.column != b.column {
			return int(a.column) - int(b.column)
		}
		return bytes.Compare(a.startKey, b.startKey)
	})
	var groups [][]frozenBuffer
	start, groupBytes := 0, 0
	for index, frozen := range f.buffers {
		isLarge := frozen.byteCount >= separateFileBytes
		// A large group ends with its column, so that it does not span the keys between columns. None spans the metadata.
		if index > start && (isLarge || (groupBytes >= separateFileBytes || frozen.column > columnMetadata) && frozen.column != f.buffers[start].column) {
			groups, start, groupBytes = append(groups, f.buffers[start:index]), index, 0
		}
		if groupBytes += frozen.byteCount; isLarge || groupBytes >= targetFileBytes {
			groups, start, groupBytes = append(groups, f.buffers[start:index+1]), index+1, 0
		}
	}
	return append(groups, f.buffers[start:])
}

func writeGroup(writer *tableWriter, group []frozenBuffer, metadata []MetadataWrite) error {
	stored := writer.engine.newIterator()
	defer closeIterator(stored)
	var pebbleKey []byte
	hasSought := false
	for _, frozen := range group {
		if frozen.isCleared {
			if err := writer.deleteRange(frozen.column, frozen.startKey, frozen.endKey); err != nil {
				return err
			}
		}
		items := frozen.listItems()
		for index, location := range items {
			frozen.prefetchRecord(items[min(index+prefetchDistance, len(items)-1)])
			key, value := frozen.readRecord(location)
			pebbleKey = appendPebbleKey(pebbleKey[:0], frozen.column, key)
			if value == nil {
				// A row that was created and deleted between two flushes needs no tombstone.
				// After a failed seek, all tombstones are written.
				if !hasSought || stored.Valid() && bytes.Compare(stored.Key(), pebbleKey) < 0 {
					hasSought = true
					stored.SeekGE(pebbleKey)
				}
				if stored.Error() == nil && (!stored.Valid() || !bytes.Equal(stored.Key(), pebbleKey)) {
					continue
				}
			}
			if writer.isFileFull() && !frozen.isCleared {
				if err := writer.finishFile(); err != nil {
					return err
				}
			}
			if err := writer.addRow(pebbleKey, value); err != nil {
				return err
			}
		}
	}
	if err := writer.addMetadata(metadata); err != nil {
		return err
	}
	return writer.finishFile()
}

// Finish releases the frozen buffers after Write, including from ranges split off meanwhile. No
// call on those ranges may be in progress.
func (f *Flush) Finish() {
	for _, member := range f.ranges {
		member.flush = nil
		for index := range member.columns {
			layers := &member.columns[index]
			layers.frozen, layers.hidesStored = nil, layers.needsClear
		}
	}
	f.ranges, f.buffers, f.metadata = nil, nil, nil
}
