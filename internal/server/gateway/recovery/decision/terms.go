package decision

import (
	"maps"

	"github.com/kalden/kalden/internal/kv/mvcc"
)

// A coordinator enforces rules of terms that a range does not, and that the records of earlier releases can break
// (docs/internals/holds.md#checks-at-the-commit-timestamp). A search therefore satisfies each of them only if it can.

// assumeCommitsForTerms changes a solution of searchCommits, one event at a time, so that it also obeys those rules.
// required has the part of assumed that no search has chosen.
func (s *commitSearch) assumeCommitsForTerms(required map[mvcc.Digest]*Verdict) {
	s.isExempt, s.evaluatedCount = map[int]bool{}, 0
	for s.evaluatedCount <= maxEvaluatedEventCount {
		s.termsEndIndex = len(s.events)
		refusedIndex, account := s.findRefusal()
		if account == nil {
			return
		}
		s.termsEndIndex = refusedIndex + 1
		s.isExempt[refusedIndex] = !s.searchCommits(map[*Verdict]bool{}) && !s.replaceCommits(required)
	}
}

// replaceCommits repeats the search from required, because a chosen commit can itself break a rule. If it fails, assumed is unchanged.
func (s *commitSearch) replaceCommits(required map[mvcc.Digest]*Verdict) (isFound bool) {
	previous := s.assumed
	s.assumed = maps.Clone(required)
	if isFound = s.searchCommits(map[*Verdict]bool{}); !isFound {
		s.assumed = previous
	}
	return isFound
}

// breaksTerms reports whether the event at index must obey those rules, and does not.
func (s *commitSearch) breaksTerms(index int, account *Account) bool {
	event := &s.events[index]
	return index < s.termsEndIndex && !s.isExempt[index] && event.opened == nil && event.observation == nil && !event.requiresPurgedState && event.Add.BreaksTerms(&account.Account)
}
