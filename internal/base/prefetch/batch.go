package prefetch

import "unsafe"

// chunkLength is the number of items whose cache misses ForBatch overlaps.
const chunkLength = 16

// Target is an item of a batch that can prefetch the memory that its next step uses.
type Target interface {
	// PrefetchSelf must not read the receiver. PrefetchReferences follows it, and may.
	PrefetchSelf()
	PrefetchReferences()
}

// ForBatch is called before each item is processed, in ascending order of index. It prefetches those
// of the next items for which getValue returns a Target.
func ForBatch[Item any](items []Item, index int, getValue func(*Item) any) {
	if index%chunkLength != 0 || len(items)-index < 2 {
		return
	}
	var buffer [chunkLength]Target
	targets := buffer[:0]
	for endIndex := min(index+chunkLength, len(items)); index < endIndex; index++ {
		if target, isTarget := getValue(&items[index]).(Target); isTarget {
			target.PrefetchSelf()
			targets = append(targets, target)
		}
	}
	for _, target := range targets {
		target.PrefetchReferences()
	}
}

// ForString loads the start of text.
func ForString(text string) { loadShared(unsafe.Pointer(unsafe.StringData(text)), 1) }
