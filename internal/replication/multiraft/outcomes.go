package multiraft

import (
	"slices"

	"github.com/kalden/kalden/internal/base/codec"
)

const (
	// minOutcomeCount is the number of operations from which sending an entry's outcomes reduces CPU time.
	minOutcomeCount = 4
	// maxOutcomeEntryCount bounds the outcomes that a follower holds for entries it has not applied.
	maxOutcomeEntryCount = 256
)

// entryOutcomes holds the first result byte of each operation of the committed entry at index.
type entryOutcomes struct {
	index    uint64
	outcomes []byte
}

func (r *replica) sendOutcomes() {
	for _, unsent := range r.unsentOutcomes {
		body := append(codec.AppendUvarint(nil, unsent.index), unsent.outcomes...)
		for _, m := range r.members {
			r.sendMessage(m, messageOutcomes, body)
		}
	}
	r.unsentOutcomes = clearSlice(r.unsentOutcomes)
}

func (r *replica) handleOutcomes(body []byte) {
	reader := codec.NewReader(body)
	received := entryOutcomes{index: reader.ReadUvarint(), outcomes: reader.ReadRest()}
	if received.index > r.applied.index && len(r.outcomes) < maxOutcomeEntryCount {
		r.outcomes = append(r.outcomes, received)
	}
}

// takeOutcomes returns the outcomes of the entry at index, or nil, and drops those of earlier entries.
func (r *replica) takeOutcomes(index uint64) (outcomes []byte) {
	r.outcomes = slices.DeleteFunc(r.outcomes, func(held entryOutcomes) bool {
		if held.index == index {
			outcomes = held.outcomes
		}
		return held.index <= index
	})
	return outcomes
}
