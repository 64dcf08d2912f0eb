package storage

import (
	"cmp"
	"fmt"
	"sync"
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
	// isCleared means that the rows replace those of the span.
	isCleared bool
	// hasTree means that the buffer is a shared view, or that its tree was complete, and so immutable, when it was frozen.
	hasTree bool
	// pages is older than buffer.
	pages pageBatches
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
			if old := source.columns[index]; old.active != nil || len(old.activePages) > 0 || old.needsClear {
				source.columns[index] = layers{frozen: old.active, frozenPages: old.activePages, scanCredit: max(old.scanCredit-1, 0), hidesStored: old.needsClear}
				rows := cmp.Or(old.active, &buffer{})
				hasTree := rows.isOrdered()
				if !hasTree && rows.sharedView != nil {
					rows, hasTree = rows.sharedView, true
				}
				flush.buffers = append(flush.buffers, frozenBuffer{rows, Column(index), source.startKey, source.endKey, old.needsClear, hasTree, old.activePages})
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

// Finish releases the frozen buffers after Write, including from ranges split off meanwhile. No
// call on those ranges may be in progress.
func (f *Flush) Finish() {
	for _, member := range f.ranges {
		member.flush = nil
		for index := range member.columns {
			layers := &member.columns[index]
			layers.frozen, layers.frozenPages, layers.hidesStored = nil, nil, layers.needsClear
		}
	}
	f.ranges, f.buffers, f.metadata = nil, nil, nil
}
