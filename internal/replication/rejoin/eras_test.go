package rejoin

import (
	"math/bits"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	// The first imageCount voters can forget their terms. The next one restarts without forgetting.
	imageCount, restartingCount = 2, 3
	maxRestartCount             = 3
)

// eraState has six voters, whose terms are all the first of an era.
type eraState struct {
	eras   [6]uint8
	askers [restartingCount]eraAsker
	// highestEra is the highest that any query has had. Each query stays deliverable forever.
	highestEra, restartCount uint8
}

type eraAsker struct {
	isPassive bool
	// forgottenEra was eraState.highestEra at the restart.
	forgottenEra, requestedEra, finalEra uint8
}

// TestFinalTermExceedsEveryEarlierTerm searches all orders of restarts, delayed queries and partial rounds.
func TestFinalTermExceedsEveryEarlierTerm(t *testing.T) {
	pending, isVisited := []eraState{{}}, map[eraState]bool{}
	visit := func(next eraState) {
		if slices.Sort(next.eras[restartingCount:]); !isVisited[next] {
			isVisited[next], pending = true, append(pending, next)
		}
	}
	for ; len(pending) > 0; pending = pending[1:] {
		current := pending[0]
		for index, era := range current.eras {
			if next := current; era < current.highestEra {
				next.eras[index]++
				visit(next)
			}
		}
		for index := range current.askers {
			current.visitRestart(index, visit)
			current.visitRounds(t, index, visit)
		}
	}
	t.Logf("state_count=%d", len(isVisited))
}

func (s eraState) visitRestart(index int, visit func(eraState)) {
	if s.restartCount++; s.restartCount > maxRestartCount {
		return
	}
	if s.askers[index] = (eraAsker{isPassive: true, forgottenEra: s.highestEra}); index < imageCount {
		s.eras[index] = 0
	}
	visit(s)
}

// visitRounds takes each set of five voters, and each with three that are not passive.
func (s eraState) visitRounds(t *testing.T, askerIndex int, visit func(eraState)) {
	asker := s.askers[askerIndex]
	for senders := uint(0); senders < 1<<len(s.eras) && asker.isPassive; senders++ {
		lowestEra, highestEra, trustedCount := s.eras[askerIndex], s.eras[askerIndex], 0
		for index, era := range s.eras {
			if senders>>index&1 == 0 {
				continue
			}
			if lowestEra, highestEra = min(lowestEra, era), max(highestEra, era); index >= restartingCount || !s.askers[index].isPassive {
				trustedCount++
			}
		}
		if senders>>askerIndex&1 == 0 || bits.OnesCount(senders) < 5 && trustedCount < 3 || lowestEra < asker.requestedEra {
			continue
		}
		next, skip := s, termSkip{finalTerm: uint64(asker.finalEra) * TermsPerEra}
		if skip.advanceTerm(uint64(lowestEra)*TermsPerEra, uint64(highestEra)*TermsPerEra) {
			requestedEra := uint8(skip.requestedTerm / TermsPerEra)
			next.askers[askerIndex].requestedEra, next.askers[askerIndex].finalEra = requestedEra, uint8(skip.finalTerm/TermsPerEra)
			next.eras[askerIndex], next.highestEra = max(s.eras[askerIndex], requestedEra), max(s.highestEra, requestedEra)
		} else if next.askers[askerIndex] = (eraAsker{}); lowestEra <= asker.forgottenEra {
			require.Failf(t, "a counted voter is in a forgotten era", "askerIndex=%d senders=%06b state=%+v", askerIndex, senders, s)
		}
		visit(next)
	}
}
