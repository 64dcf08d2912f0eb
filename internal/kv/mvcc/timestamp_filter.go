package mvcc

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

func (f *timestampFilter) addTimestamp(timestamp uint64) {
	current, previous := &f.generations[0], &f.generations[1]
	if len(current.words) == maxFilterWordCount {
		f.floor = max(f.floor, previous.highest)
		*current, *previous = *previous, *current
		clear(current.words)
	}
	if current.words == nil {
		current.words = make(map[uint64]uint64)
	}
	current.words[timestamp/64] |= 1 << (timestamp % 64)
	current.highest = max(current.highest, timestamp)
}

func (f *timestampFilter) mayContain(timestamp uint64) bool {
	for _, generation := range f.generations {
		if timestamp <= generation.highest && generation.words[timestamp/64]&(1<<(timestamp%64)) != 0 {
			return true
		}
	}
	return timestamp <= f.floor
}
