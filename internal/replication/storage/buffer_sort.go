package storage

import (
	"cmp"
	"math/bits"
	"slices"

	"github.com/kalden/kalden/internal/base/prefetch"
)

const (
	// Up to maxComparisonSortCount items are sorted by comparisons, and more by their next radixBits.
	maxComparisonSortCount = 12
	radixBits              = 10
	// prefetchDistance is how many items ahead a pass in key order loads records.
	prefetchDistance = 16
)

// sortItems returns the latest item of each key, in key order. It does not use the indexes, so it
// can run beside the reads of a buffer that is no longer written.
func (b *buffer) sortItems() []item {
	sorted := slices.Clone(b.items)
	sortByPrefix(sorted, make([]item, len(sorted)))
	compareKeys := func(first, second item) int {
		key, _ := b.readRecord(second)
		return b.compareKey(first, key)
	}
	keptCount, prefetchedCount := 0, 0
	for start, end := 0, 0; start < len(sorted); start = end {
		for end < len(sorted) && sorted[end].comparePrefix(sorted[start]) == 0 {
			end++
		}
		run := sorted[start:end]
		if len(run) > 1 {
			for prefetchedCount = max(prefetchedCount, start); prefetchedCount < min(end+prefetchDistance, len(sorted)); prefetchedCount++ {
				b.prefetchRecord(sorted[prefetchedCount])
			}
			slices.SortFunc(run, func(first, second item) int {
				return cmp.Or(compareKeys(first, second), cmp.Compare(second.location, first.location))
			})
			run = slices.CompactFunc(run, func(first, second item) bool { return compareKeys(first, second) == 0 })
		}
		keptCount += copy(sorted[keptCount:], run)
	}
	return sorted[:keptCount]
}

func (b *buffer) prefetchRecord(location item) { prefetch.ForRead(b.getRecordBytes(location), 64) }

// sortByPrefix is a stable radix sort from the most significant bit in which the items differ.
// scratch has the length of items.
func sortByPrefix(items, scratch []item) {
	if len(items) <= maxComparisonSortCount {
		slices.SortStableFunc(items, item.comparePrefix)
		return
	}
	if len(items) >= yieldSortCount {
		yieldToJobs()
	}
	var difference, tailDifference uint64
	for _, other := range items {
		difference |= other.prefix ^ items[0].prefix
		tailDifference |= uint64(other.prefixTail ^ items[0].prefixTail)
	}
	usesTail := difference == 0
	if usesTail {
		if difference = tailDifference; difference == 0 {
			return
		}
	}
	digitBits := min(radixBits, bits.Len(uint(len(items))))
	shift, mask := max(bits.Len64(difference)-digitBits, 0), uint64(1)<<digitBits-1
	getDigit := func(sorted item) uint64 {
		if usesTail {
			return uint64(sorted.prefixTail) >> shift & mask
		}
		return sorted.prefix >> shift & mask
	}
	offsets := make([]int32, 1<<radixBits)[:mask+1]
	for _, counted := range items {
		offsets[getDigit(counted)]++
	}
	var total int32
	for digit, count := range offsets {
		offsets[digit], total = total, total+count
	}
	for _, moved := range items {
		digit := getDigit(moved)
		scratch[offsets[digit]] = moved
		offsets[digit]++
	}
	copy(items, scratch)
	var start int32
	for _, end := range offsets {
		if end-start > 1 {
			sortByPrefix(items[start:end], scratch[start:end])
		}
		start = end
	}
}
