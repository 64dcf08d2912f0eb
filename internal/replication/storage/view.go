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
	// filters were loaded before the view was created. Later ones can omit sstables that it still reads.
	filters  runFilterSet
	preloads *atomic.Pointer[preloadTable]
	// accountBases tells for each column whether its base has rows of the account table, once that is known.
	accountBases [columnLimit]filterVerdict
	// generation is that of the slot from which the view was acquired.
	generation uint64
	// The remaining fields are reused between calls.
	cursor                                storedCursor
	scanner                               blockScanner
	pebbleKey, boundKey, resumeKey, value []byte
}

// newView relies on a run being ingested before a list names it, and deleted only after a list omits it.
func (e *Engine) newView() *view {
	for {
		filters, runs := e.runFilters.getSet(), e.runs.Load()
		iterator := e.newIterator()
		if e.runs.Load() == runs {
			created := &view{iterator: iterator, runs: runs, filters: filters, preloads: &e.preloads}
			created.scanner.buffers.Init(blockBufferCount)
			return created
		}
		closeIterator(iterator)
	}
}

func (v *view) closeView() {
	closeIterator(v.iterator)
	v.scanner.buffers.Release()
}

// getValue returns nil if the row is absent. The value is valid until the next use of v.
func (v *view) getValue(column Column, key []byte) ([]byte, error) {
	runs, _ := v.runs.findRuns(column, key)
	preloaded := v.findPreloaded(column, key)
	runs = runs[min(preloaded.absentCount, len(runs)):]
	if len(runs) > 0 && preloaded.key != nil && bytes.Equal(preloaded.key, key) {
		return preloaded.value, nil
	}
	for _, r := range runs {
		v.pebbleKey = appendRunKey(v.pebbleKey[:0], r.id, key)
		if value, found, err := v.getRunValue(r.id); found || err != nil {
			return value, err
		}
	}
	verdict := v.testBase(column, key)
	v.pebbleKey = appendPebbleKey(v.pebbleKey[:0], column, key)
	value, found, err := v.seekExactly(verdict)
	if found && value == nil {
		value = []byte{}
	}
	return value, err
}

// getRunValue looks up v.pebbleKey in a run. The value of a tombstone is nil.
func (v *view) getRunValue(runID uint64) (value []byte, found bool, err error) {
	v.boundKey = append(append(v.boundKey[:0], v.pebbleKey...), 0)
	if v.scanAccount(runID, v.pebbleKey, v.boundKey, func(_, stored []byte) bool {
		if found = true; stored != nil {
			v.value = append(slices.Grow(v.value[:0], 1), stored...)
			value = v.value
		}
		return false
	}) {
		return value, found, nil
	}
	value, found, err = v.seekExactly(v.filters.testAccount(runID, v.pebbleKey))
	return decodeRunValue(value), found, err
}

// testBase yields verdictAbsent for a key of the account table if the base of column has none of its rows, as
// in a store that has received no snapshot. It moves the iterator.
func (v *view) testBase(column Column, key []byte) filterVerdict {
	if region, _ := findRegion(column, key); region != accountRegion {
		return verdictUnknown
	}
	if v.accountBases[column] == verdictUnknown {
		v.iterator.SetBounds(appendPebbleKey(nil, column, regions[accountRegion].start), appendPebbleKey(nil, column, regions[accountRegion].end))
		if v.accountBases[column] = verdictAbsent; v.iterator.First() || v.iterator.Error() != nil {
			v.accountBases[column] = verdictRead
		}
	}
	if v.accountBases[column] == verdictAbsent {
		return verdictAbsent
	}
	return verdictUnknown
}

func (v *view) hasBaseRow(column Column, key []byte) (bool, error) {
	verdict := v.testBase(column, key)
	v.pebbleKey = appendPebbleKey(v.pebbleKey[:0], column, key)
	_, found, err := v.seekExactly(verdict)
	return found, err
}

// seekExactly looks up v.pebbleKey. Unlike DB.Get, a prefix seek uses the Bloom filters of the last level.
func (v *view) seekExactly(verdict filterVerdict) (value []byte, found bool, err error) {
	switch verdict {
	case verdictAbsent:
		return nil, false, nil
	case verdictRead:
		v.boundKey = append(append(v.boundKey[:0], v.pebbleKey...), 0)
		v.iterator.SetBounds(v.pebbleKey, v.boundKey)
		found = v.iterator.First()
	default:
		v.iterator.SetBounds(nil, nil)
		found = v.iterator.SeekPrefixGE(v.pebbleKey) && bytes.Equal(v.iterator.Key(), v.pebbleKey)
	}
	if !found {
		return nil, false, v.iterator.Error()
	}
	value, err = v.iterator.ValueAndErr()
	return value, err == nil, err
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
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.view == nil && s.generation == acquired.generation {
		s.view = acquired
	} else {
		acquired.closeView()
	}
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
