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

func (a *applier) sendOutcomes() {
	for _, unsent := range a.unsentOutcomes {
		body := append(codec.AppendUvarint(nil, unsent.index), unsent.outcomes...)
		for _, m := range a.replica.membership.members {
			a.replica.sendMessage(m, messageOutcomes, body)
		}
	}
	a.unsentOutcomes = clearSlice(a.unsentOutcomes)
}

func (a *applier) handleOutcomes(body []byte) {
	reader := codec.NewReader(body)
	received := entryOutcomes{index: reader.ReadUvarint(), outcomes: reader.ReadRest()}
	if received.index > a.replica.applied.index && len(a.outcomes) < maxOutcomeEntryCount {
		a.outcomes = append(a.outcomes, received)
	}
}

// takeOutcomes returns the outcomes of the entry at index, or nil, and drops those of earlier entries.
func (a *applier) takeOutcomes(index uint64) (outcomes []byte) {
	a.outcomes = slices.DeleteFunc(a.outcomes, func(held entryOutcomes) bool {
		if held.index == index {
			outcomes = held.outcomes
		}
		return held.index <= index
	})
	return outcomes
}
