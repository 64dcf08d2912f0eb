package storage

import (
	"cmp"
	"slices"

	"github.com/kalden/kalden/internal/base/prefetch"
)

// prefetchDistance is how many items ahead a pass in key order loads records.
const prefetchDistance = 16

// sortItems returns the latest item of each key, in key order. It does not use the indexes, so it
// can run beside the reads of a buffer that is no longer written.
func (b *buffer) sortItems() []item {
	sorted := slices.Clone(b.items)
	comparisonCount := 0
	slices.SortFunc(sorted, func(first, second item) int {
		if comparisonCount++; comparisonCount%yieldComparisonCount == 0 {
			yieldToJobs()
		}
		return first.comparePrefix(second)
	})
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
