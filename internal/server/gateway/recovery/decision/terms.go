package decision

// A coordinator enforces rules of terms that a range does not, and that the records of earlier releases can break
// (docs/internals/holds.md#checks-at-the-commit-timestamp). A search therefore satisfies each of them only if it can.

// assumeCommitsForTerms extends a solution of searchCommits, one event at a time, so that it also obeys those rules.
func (s *commitSearch) assumeCommitsForTerms() {
	s.isExempt, s.evaluatedCount = map[int]bool{}, 0
	for s.evaluatedCount <= maxEvaluatedEventCount {
		s.termsEndIndex = len(s.events)
		refusedIndex, account := s.findRefusal()
		if account == nil {
			return
		}
		s.termsEndIndex = refusedIndex + 1
		s.isExempt[refusedIndex] = !s.searchCommits(map[*Verdict]bool{})
	}
}

// breaksTerms reports whether the event at index must obey those rules, and does not.
func (s *commitSearch) breaksTerms(index int, account *Account) bool {
	event := &s.events[index]
	return index < s.termsEndIndex && !s.isExempt[index] && event.opened == nil && event.observation == nil && !event.requiresPurgedState && event.Add.BreaksTerms(&account.Account)
}
