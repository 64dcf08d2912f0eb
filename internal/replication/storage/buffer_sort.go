package storage

import (
	"bytes"
	"cmp"
	"math/bits"
	"slices"

	"github.com/kalden/kalden/internal/base/prefetch"
)

// prefetchDistance is how many items ahead a pass in key order loads records.
const prefetchDistance = 16

const (
	// A pass of sortByPrefix distributes items by up to maxDigitBits bits, unless they are at most maxInsertionCount.
	maxDigitBits      = 10
	maxInsertionCount = 24
)

// sortByPrefix is a stable radix sort, from the first bit in which the prefixes differ. scratch is as long as items.
func sortByPrefix(items, scratch []item) {
	if len(items) <= maxInsertionCount {
		for count := 1; count < len(items); count++ {
			inserted, index := items[count], count
			for ; index > 0 && inserted.comparePrefix(items[index-1]) < 0; index-- {
				items[index] = items[index-1]
			}
			items[index] = inserted
		}
		return
	}
	var difference item
	for _, other := range items {
		difference.prefix |= other.prefix ^ items[0].prefix
		difference.prefixTail |= other.prefixTail ^ items[0].prefixTail
	}
	if difference == (item{}) {
		return
	}
	equalBits := bits.LeadingZeros64(difference.prefix)
	if difference.prefix == 0 {
		equalBits += bits.LeadingZeros32(difference.prefixTail)
	}
	digitBits := min(bits.Len(uint(len(items)))-2, maxDigitBits)
	getDigit := func(i item) uint64 {
		// A shift by 64 or more yields zero, and so does one by a negative count, which has wrapped around.
		shift, tail := uint(equalBits), uint64(i.prefixTail)<<32
		return (i.prefix<<shift | tail>>(64-shift) | tail<<(shift-64)) >> (64 - digitBits)
	}
	var offsets [1 << maxDigitBits]int32
	for _, counted := range items {
		offsets[getDigit(counted)]++
	}
	total := int32(0)
	for digit, count := range offsets[:1<<digitBits] {
		offsets[digit], total = total, total+count
	}
	for _, moved := range items {
		digit := getDigit(moved)
		scratch[offsets[digit]] = moved
		offsets[digit]++
	}
	for start := 0; start < len(items); start += cloneStepCount {
		copy(items[start:], scratch[start:min(start+cloneStepCount, len(items))])
	}
	start := int32(0)
	for _, end := range offsets[:1<<digitBits] {
		if start/yieldItemCount != end/yieldItemCount {
			yieldToJobs()
		}
		sortByPrefix(items[start:end], scratch[start:end])
		start = end
	}
}

// sortItems returns the latest item of each key, in key order. It does not use the indexes, so it
// can run beside the reads of a buffer that is no longer written.
func (b *buffer) sortItems() []item {
	sorted := cloneItems(b.items, len(b.items))
	sortByPrefix(sorted, make([]item, len(sorted)))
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
			run = b.sortByKey(run)
		}
		keptCount += copy(sorted[keptCount:], run)
	}
	return sorted[:keptCount]
}

// sortByKey is sortItems of items in write order. They are usually the entries of one account, whose keys descend.
func (b *buffer) sortByKey(items []item) []item {
	compareKeys := func(first, second item) int {
		key, _ := b.readRecord(second)
		return b.compareKey(first, key)
	}
	slices.Reverse(items)
	previousKey, _ := b.readRecord(items[0])
	for _, next := range items[1:] {
		key, _ := b.readRecord(next)
		if bytes.Compare(previousKey, key) >= 0 {
			slices.SortFunc(items, func(first, second item) int {
				return cmp.Or(compareKeys(first, second), cmp.Compare(second.location, first.location))
			})
			return slices.CompactFunc(items, func(first, second item) bool { return compareKeys(first, second) == 0 })
		}
		previousKey = key
	}
	return items
}

func (b *buffer) prefetchRecord(location item) { prefetch.ForRead(b.getRecordBytes(location), 64) }
