package storage

import (
	"fmt"
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

// iteratorSlotCount bounds the cached iterators of an Engine, however many ranges it has.
const iteratorSlotCount = 512

// iteratorSlot caches one Pebble iterator, which keeps its sstables open between reads. An
// iterator sees a fixed set of files, so every change to the set empties all slots.
type iteratorSlot struct {
	mutex      sync.Mutex
	iterator   *pebble.Iterator
	generation uint64
}

// acquiredIterator is an iterator that is out of its slot while in use.
type acquiredIterator struct {
	*pebble.Iterator
	generation uint64
}

func (s *iteratorSlot) acquireIterator(engine *Engine) acquiredIterator {
	s.mutex.Lock()
	result := acquiredIterator{s.iterator, s.generation}
	s.iterator = nil
	s.mutex.Unlock()
	if result.Iterator == nil {
		result.Iterator = engine.newIterator()
	}
	return result
}

func (s *iteratorSlot) releaseIterator(acquired acquiredIterator) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.iterator == nil && s.generation == acquired.generation {
		s.iterator = acquired.Iterator
	} else {
		closeIterator(acquired.Iterator)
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

// invalidateIterators makes later reads see the current files, and unpins obsolete ones.
func (e *Engine) invalidateIterators() {
	for index := range e.iteratorSlots {
		slot := &e.iteratorSlots[index]
		slot.mutex.Lock()
		iterator := slot.iterator
		slot.iterator = nil
		slot.generation++
		slot.mutex.Unlock()
		if iterator != nil {
			closeIterator(iterator)
		}
	}
}
