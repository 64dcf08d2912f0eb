package mvcc

import "math"

// maxFilterWordCount bounds a generation of a timestampFilter.
const maxFilterWordCount = 1 << 12

// timestampFilter is a set of timestamps that is exact above floor, which rises as the set grows.
// The timestamps of a batch are consecutive, so 64 of them share a word.
type timestampFilter struct {
	floor uint64
	// generations holds the current words and the previous ones, each with its highest timestamp.
	generations [2]struct {
		words   map[uint64]uint64
		highest uint64
	}
}

// getWordMask returns the bits of the word at index that belong to the timestamps in [first, last].
func getWordMask(index, first, last uint64) uint64 {
	return math.MaxUint64 << (max(first, index*64) % 64) & (math.MaxUint64 >> (63 - min(last, index*64+63)%64))
}

// addInterval adds the timestamps in [first, last].
func (f *timestampFilter) addInterval(first, last uint64) {
	current, previous := &f.generations[0], &f.generations[1]
	if len(current.words) >= maxFilterWordCount {
		f.floor = max(f.floor, previous.highest)
		*current, *previous = *previous, *current
		clear(current.words)
	}
	if current.words == nil {
		current.words = make(map[uint64]uint64)
	}
	for index := first / 64; index <= last/64; index++ {
		current.words[index] |= getWordMask(index, first, last)
	}
	current.highest = max(current.highest, last)
}

// mayOverlap reports whether the set may have a timestamp in [first, last].
func (f *timestampFilter) mayOverlap(first, last uint64) bool {
	for _, generation := range f.generations {
		for index := first / 64; first <= generation.highest && index <= last/64; index++ {
			if generation.words[index]&getWordMask(index, first, last) != 0 {
				return true
			}
		}
	}
	return first <= f.floor
}
