package storage

import (
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"github.com/kalden/kalden/internal/base/prefetch"
)

const (
	// A filter is built with room for twice its keys, at 4 to 8 keys per word. Its false positive
	// rate then grows from 0.5% to 3%.
	maxKeysPerWord = 8
	minFilterWords = 16
	// A range builds a filter after minMissCount lookups of absent keys, and one for each
	// storedBytesPerMiss of its size. The lookups have by then cost as much as the scan will.
	minMissCount       = 16
	storedBytesPerMiss = 1024
	// filterBudgetDivisor gives the memory of all filters, as a fraction of Options.CacheBytes.
	filterBudgetDivisor = 4
)

// keyFilter is a Bloom filter of all keys that a range has in ColumnData. It rejects an absent key
// with one memory access, where Pebble takes several for each level and level-0 sublevel.
type keyFilter struct {
	words    []uint64
	keyCount int
}

func (f *keyFilter) locate(hash uint64) (word *uint64, mask uint64) {
	index, _ := bits.Mul64(hash, uint64(len(f.words)))
	return &f.words[index], 1<<(hash&63) | 1<<(hash>>6&63) | 1<<(hash>>12&63) | 1<<(hash>>18&63)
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

// filterState is the filter of a Range, which has one only while it looks up absent keys.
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

// filterRegistry lists the ranges that hold a part of an engine's filter budget.
type filterRegistry struct {
	mutex         sync.Mutex
	ranges        []*Range
	reservedBytes int64
}

// isAbsent reports whether the filter proves that ColumnData lacks key.
func (r *Range) isAbsent(key []byte) bool {
	r.isUsed = true
	if r.build != nil {
		if built := r.build.result.Load(); built != nil {
			r.filter, r.unaddedHashes, r.build = built, r.build.laterHashes, nil
		}
	}
	if r.filter == nil {
		return false
	}
	if len(r.unaddedHashes) > 0 {
		r.filter.addHashes(r.unaddedHashes)
		r.unaddedHashes = r.unaddedHashes[:0]
	}
	word, mask := r.filter.locate(xxhash.Sum64(key))
	return *word&mask != mask
}

// PrefetchFilter prepares a Get of key in ColumnData.
func (r *Range) PrefetchFilter(key []byte) {
	if r.filter != nil {
		word, _ := r.filter.locate(xxhash.Sum64(key))
		prefetch.ForWrite(word)
	}
}

func (r *Range) addToFilter(key []byte) {
	if r.filter != nil {
		r.unaddedHashes = append(r.unaddedHashes, xxhash.Sum64(key))
	}
	if r.build != nil {
		r.build.laterHashes = append(r.build.laterHashes, xxhash.Sum64(key))
	}
}

// recordMiss counts a lookup that found nothing in Pebble, and starts a build once it would pay.
func (r *Range) recordMiss() {
	if r.build != nil || r.filter != nil && r.filter.keyCount < maxKeysPerWord*len(r.filter.words) {
		return
	}
	if r.missCount++; r.missCount < minMissCount || r.missCount&(r.missCount-1) != 0 {
		return
	}
	storedBytes := r.EstimateBytes()
	// A filter takes 2 bytes per key, and no row takes less than 16.
	if (r.filter != nil || int64(r.missCount)*storedBytesPerMiss >= storedBytes) && r.reserveFilter(storedBytes/8+8*minFilterWords) {
		r.startFilterBuild()
	}
}

func (r *Range) reserveFilter(byteCount int64) bool {
	registry := &r.engine.filters
	registry.mutex.Lock()
	defer registry.mutex.Unlock()
	total := registry.reservedBytes - r.reservedBytes + byteCount
	if total > r.engine.options.CacheBytes/filterBudgetDivisor {
		return false
	}
	if r.reservedBytes == 0 {
		registry.ranges = append(registry.ranges, r)
	}
	registry.reservedBytes, r.reservedBytes = total, byteCount
	return true
}

// inheritFilter copies the filter of the range that r was split from, which covers its keys.
func (r *Range) inheritFilter(parent *Range) {
	if parent.filter != nil && r.reserveFilter(8*int64(len(parent.filter.words))) {
		r.filter = &keyFilter{words: slices.Clone(parent.filter.words), keyCount: parent.filter.keyCount}
		r.unaddedHashes, r.isUsed = slices.Clone(parent.unaddedHashes), true
	}
}

func (r *Range) startFilterBuild() {
	build := &filterBuild{}
	r.build, r.missCount = build, 0
	var hashes []uint64
	r.ScanInBackground(func(key, _ []byte) { hashes = append(hashes, xxhash.Sum64(key)) }, func() {
		built := &keyFilter{words: make([]uint64, max(2*len(hashes)/maxKeysPerWord, minFilterWords))}
		built.addHashes(hashes)
		build.result.Store(built)
	})
}

// dropUnusedFilters frees the filters that no lookup has used since the last call. No call on any
// Range may be in progress.
func (e *Engine) dropUnusedFilters() {
	registry := &e.filters
	registry.ranges = slices.DeleteFunc(registry.ranges, func(r *Range) bool {
		isUnused := !r.isUsed
		if r.isUsed = false; isUnused {
			registry.reservedBytes -= r.reservedBytes
			r.filterState = filterState{}
		}
		return isUnused
	})
}
