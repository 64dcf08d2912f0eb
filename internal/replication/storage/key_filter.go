package storage

import (
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/base/prefetch"
)

const (
	// A filter is built with room for twice its keys, at 2 to 4 keys per word. Its false positive
	// rate then grows from 0.05% to 0.4%. A false positive seeks in every run.
	maxKeysPerWord = 4
	minFilterWords = 16
	// A range builds a filter after minMissCount lookups of absent keys, and one seek in a run or in the base for each
	// storedBytesPerMiss of its size. The lookups have by then cost as much as the scan will.
	minMissCount       = 16
	storedBytesPerMiss = 1024
	// filterBudgetDivisor gives the memory of all filters, as a fraction of Options.CacheBytes.
	filterBudgetDivisor = 4
)

// keyFilter is a Bloom filter of all keys that a range has in one column. It rejects an absent key
// with one memory access, where Pebble takes several for each level and level-0 sublevel.
type keyFilter struct {
	words    []uint64
	keyCount int
}

func newKeyFilter(keyCount int) *keyFilter {
	return &keyFilter{words: make([]uint64, max(2*keyCount/maxKeysPerWord, minFilterWords))}
}

func (f *keyFilter) locate(hash uint64) (word *uint64, mask uint64) {
	index, _ := bits.Mul64(hash, uint64(len(f.words)))
	return &f.words[index], 1<<(hash&63) | 1<<(hash>>6&63) | 1<<(hash>>12&63) | 1<<(hash>>18&63) | 1<<(hash>>24&63) | 1<<(hash>>30&63)
}

func (f *keyFilter) addHashes(hashes []uint64) {
	for _, hash := range hashes {
		word, mask := f.locate(hash)
		*word |= mask
	}
	f.keyCount += len(hashes)
}

// filterBuild is a scan, in the background, for the next filter of a range.
type filterBuild struct {
	result atomic.Pointer[keyFilter]
	// laterHashes are those of the keys written since the scan's snapshot.
	laterHashes []uint64
}

// filterState is the filter of one column of a Range, which has one only while it looks up absent keys.
// A nil filterState rejects no key.
type filterState struct {
	filter *keyFilter
	build  *filterBuild
	// unaddedHashes are added before the next lookup, in one loop whose cache misses overlap.
	unaddedHashes []uint64
	missCount     int
	// reservedBytes counts against the engine's budget. isUsed is cleared by each flush.
	reservedBytes int64
	isUsed        bool
}

// filterRegistry lists the filters that hold a part of an engine's filter budget.
type filterRegistry struct {
	mutex         sync.Mutex
	states        []*filterState
	reservedBytes int64
}

// isAbsent reports whether the filter proves that the column lacks key.
func (f *filterState) isAbsent(key []byte) bool {
	if f == nil {
		return false
	}
	f.isUsed = true
	if f.build != nil {
		if built := f.build.result.Load(); built != nil {
			f.filter, f.unaddedHashes, f.build = built, f.build.laterHashes, nil
		}
	}
	if f.filter == nil {
		return false
	}
	if len(f.unaddedHashes) > 0 {
		f.filter.addHashes(f.unaddedHashes)
		f.unaddedHashes = f.unaddedHashes[:0]
	}
	word, mask := f.filter.locate(xxhash.Sum64(key))
	return *word&mask != mask
}

// AddFilterLines adds the cache lines that a Get of key in any column reads first.
func (r *Range) AddFilterLines(lines *prefetch.List, key []byte) {
	for _, state := range r.filters {
		if state != nil && state.filter != nil {
			word, _ := state.filter.locate(xxhash.Sum64(key))
			prefetch.AddLine(lines, word)
		}
	}
}

func (f *filterState) addKey(key []byte) {
	if f != nil && f.filter != nil {
		f.unaddedHashes = append(f.unaddedHashes, xxhash.Sum64(key))
	}
	if f != nil && f.build != nil {
		f.build.laterHashes = append(f.build.laterHashes, xxhash.Sum64(key))
	}
}

// clearKeys sizes the filter for as many keys as it had, so that a column that is filled again needs no build.
func (f *filterState) clearKeys() {
	if f != nil {
		if f.build, f.unaddedHashes = nil, nil; f.filter != nil {
			f.filter = newKeyFilter(min(f.filter.keyCount, len(f.filter.words)*maxKeysPerWord/2))
		}
	}
}

// retainClearedFilters keeps the filter of a cleared column while the range looks up keys in another. Building it
// again as the column fills would scan each row twice.
func (r *Range) retainClearedFilters() {
	for _, f := range r.filters {
		if f != nil && f.filter != nil && f.filter.keyCount == 0 {
			f.isUsed = true
		}
	}
}

// recordMiss counts a lookup that found nothing in Pebble, and starts a build once it would pay.
func (r *Range) recordMiss(column Column) {
	if r.isReadView || keyspace.GetTable(r.startKey) == keyspace.TableAccount || keyspace.IsArchiveKey(r.startKey) { // Their runs have resident filters.
		return
	}
	if r.filters[column] == nil {
		r.filters[column] = &filterState{}
	}
	f := r.filters[column]
	if f.build != nil || f.filter != nil && f.filter.keyCount < maxKeysPerWord*len(f.filter.words) {
		return
	}
	if f.missCount++; f.missCount < minMissCount || f.missCount&(f.missCount-1) != 0 {
		return
	}
	storedBytes := r.EstimateColumnBytes(column)
	runs, _ := r.engine.runs.Load().findRuns(column, r.startKey)
	// A filter takes 4 bytes per key, and no request row takes less than 32.
	if (f.filter != nil || int64(f.missCount*(1+len(runs)))*storedBytesPerMiss >= storedBytes) && r.engine.reserveFilter(f, storedBytes/8+8*minFilterWords) {
		r.startFilterBuild(column)
	}
}

func (e *Engine) reserveFilter(f *filterState, byteCount int64) bool {
	registry := &e.filters
	registry.mutex.Lock()
	defer registry.mutex.Unlock()
	total := registry.reservedBytes - f.reservedBytes + byteCount
	if total > e.options.CacheBytes/filterBudgetDivisor {
		return false
	}
	if f.reservedBytes == 0 {
		registry.states = append(registry.states, f)
	}
	registry.reservedBytes, f.reservedBytes = total, byteCount
	return true
}

// inheritFilters copies the filters of the range that r was split from, which cover its keys.
func (r *Range) inheritFilters(parent *Range) {
	for column, source := range parent.filters {
		if source == nil || source.filter == nil {
			continue
		}
		if f := (&filterState{isUsed: true}); r.engine.reserveFilter(f, 8*int64(len(source.filter.words))) {
			f.filter = &keyFilter{words: slices.Clone(source.filter.words), keyCount: source.filter.keyCount}
			f.unaddedHashes, r.filters[column] = slices.Clone(source.unaddedHashes), f
		}
	}
}

func (r *Range) startFilterBuild(column Column) {
	build := &filterBuild{}
	r.filters[column].build, r.filters[column].missCount = build, 0
	var hashes []uint64
	r.ScanInBackground(column, func(key, _ []byte) { hashes = append(hashes, xxhash.Sum64(key)) }, func(isComplete bool) {
		if isComplete {
			built := newKeyFilter(len(hashes))
			built.addHashes(hashes)
			build.result.Store(built)
		}
	})
}

// dropUnusedFilters frees the filters that no lookup has used since the last call. No call on any
// Range may be in progress.
func (e *Engine) dropUnusedFilters() {
	registry := &e.filters
	registry.states = slices.DeleteFunc(registry.states, func(f *filterState) bool {
		isUnused := !f.isUsed
		if f.isUsed = false; isUnused {
			registry.reservedBytes -= f.reservedBytes
			*f = filterState{}
		}
		return isUnused
	})
}
