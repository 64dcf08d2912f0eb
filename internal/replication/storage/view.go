package storage

import (
	"bytes"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// viewSlotCount bounds the cached views of an Engine, however many ranges it has.
const viewSlotCount = 512

// view is the flushed rows at one moment: an iterator, which pins a set of sstables, and the runs among them.
// One goroutine at a time may use it.
type view struct {
	iterator *pebble.Iterator
	runs     *runList
	preloads *atomic.Pointer[preloadTable]
	// hasBaseAccounts tells for each column whether its base has rows of the account table, once isBaseExamined.
	hasBaseAccounts, isBaseExamined [columnLimit]bool
	// generation is that of the slot from which the view was acquired.
	generation uint64
	// fileReadCount and tableReadCount are complete while isCountingReads is set.
	fileReadCount, tableReadCount uint64
	isCountingReads               bool
	// The remaining fields are reused between calls.
	cursor                                         storedCursor
	base                                           baseReader
	probe                                          filterProbe
	pebbleKey, boundKey, rowKeys, resumeKey, value []byte
}

// newView relies on a run being ingested before a list names it, and deleted only after a list omits it.
func (e *Engine) newView() *view {
	for {
		runs := e.runs.Load()
		iterator := e.newIterator()
		if e.runs.Load() == runs {
			return &view{iterator: iterator, runs: runs, preloads: &e.preloads}
		}
		closeIterator(iterator)
	}
}

func (v *view) closeView() { closeIterator(v.iterator) }

// getValue returns nil if the row is absent. The value is valid until the next use of v.
func (v *view) getValue(column Column, key []byte) ([]byte, error) {
	runs, _ := v.runs.findRuns(column, key)
	preloaded := v.findPreloaded(column, key)
	runs = runs[min(preloaded.absentCount, len(runs)):]
	if len(runs) > 0 && preloaded.key != nil && bytes.Equal(preloaded.key, key) {
		return preloaded.value, nil
	}
	v.probe.setKey(key)
	keys := v.copyPointKeys(key)
	for index := range runs {
		if value, found, err := v.readFirstValue(v.newRunSource(&runs[index], keys, &v.probe, false)); found || err != nil {
			return value, err
		}
	}
	return v.getBaseValue(column, key)
}

// copyPointKeys returns the interval that has only key, in v.rowKeys.
func (v *view) copyPointKeys(key []byte) keyInterval {
	v.rowKeys = append(append(v.rowKeys[:0], key...), 0)
	return keyInterval{v.rowKeys[:len(key)], v.rowKeys}
}

// readFirstValue closes rows, which may be nil. The value of a tombstone is nil.
func (v *view) readFirstValue(rows *source) (value []byte, found bool, err error) {
	err = rows.visitRows(func(_, stored []byte) bool {
		if found = true; stored != nil {
			v.value = append(slices.Grow(v.value[:0], 1), stored...)
			value = v.value
		}
		return false
	})
	return value, found, err
}

// mayHaveBaseRow is false for a key of the account table if the base of column has none of its rows, as
// in a store that has received no snapshot. It moves the iterator.
func (v *view) mayHaveBaseRow(column Column, key []byte) bool {
	if region, _ := findRegion(column, key); region != accountRegion {
		return true
	}
	if !v.isBaseExamined[column] {
		v.iterator.SetBounds(appendPebbleKey(nil, column, regions[accountRegion].start), appendPebbleKey(nil, column, regions[accountRegion].end))
		v.hasBaseAccounts[column], v.isBaseExamined[column] = v.iterator.First() || v.iterator.Error() != nil, true
	}
	return v.hasBaseAccounts[column]
}

// getBaseValue returns nil if the row is absent. Unlike DB.Get, a prefix seek uses the Bloom filters of the last level.
func (v *view) getBaseValue(column Column, key []byte) ([]byte, error) {
	if !v.mayHaveBaseRow(column, key) {
		return nil, nil
	}
	v.pebbleKey = appendPebbleKey(v.pebbleKey[:0], column, key)
	defer v.countIteratorRead(v.iterator)
	if v.iterator.SetBounds(nil, nil); !v.iterator.SeekPrefixGE(v.pebbleKey) || !bytes.Equal(v.iterator.Key(), v.pebbleKey) {
		return nil, v.iterator.Error()
	}
	value, err := v.iterator.ValueAndErr()
	if value == nil && err == nil {
		value = []byte{}
	}
	return value, err
}

// viewSlot caches one view, which keeps its sstables open between reads. Every change to the set of
// sstables empties all slots.
type viewSlot struct {
	mutex      sync.Mutex
	view       *view
	generation uint64
}

// acquireView takes the view out of its slot while it is in use.
func (s *viewSlot) acquireView(engine *Engine) *view {
	s.mutex.Lock()
	result, generation := s.view, s.generation
	s.view = nil
	s.mutex.Unlock()
	if result == nil {
		result = engine.newView()
		result.generation = generation
	}
	return result
}

func (s *viewSlot) releaseView(acquired *view) {
	if !s.returnView(acquired) {
		acquired.closeView()
	}
}

// returnView reports whether the slot has taken the view back.
func (s *viewSlot) returnView(acquired *view) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isTaken := s.view == nil && s.generation == acquired.generation
	if isTaken {
		s.view = acquired
	}
	return isTaken
}

func (e *Engine) newIterator() *pebble.Iterator {
	iterator, err := e.database.NewIter(&pebble.IterOptions{UseL6Filters: true})
	if err != nil {
		e.reportFailure(fmt.Errorf("create iterator: %w", err))
	}
	return iterator
}

// closeIterator discards the result of Close, which repeats an error that a read has reported.
func closeIterator(iterator *pebble.Iterator) { _ = iterator.Close() }

// invalidateViews makes later reads see the current files, and unpins obsolete ones.
func (e *Engine) invalidateViews() {
	for index := range e.viewSlots {
		slot := &e.viewSlots[index]
		slot.mutex.Lock()
		cached := slot.view
		slot.view = nil
		slot.generation++
		slot.mutex.Unlock()
		if cached != nil {
			cached.closeView()
		}
	}
}
