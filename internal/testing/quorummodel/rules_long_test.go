//go:build long

package quorummodel

import "testing"

func TestSafetyWithAndWithoutRaisedTerms(t *testing.T) {
	t.Parallel()
	runScenarios(t, newCorrectedModel(), []scenario{
		{"corrected rule", func(*model) {}, noViolation},
		{"no raised terms", func(m *model) { m.raisesTerms = false }, lostEntry},
		{"no raised terms after a power cut", func(m *model) { m.raisesTerms, m.restoreStopsLeaders = false, true }, noViolation},
		{"no raised terms with one restore", func(m *model) { m.raisesTerms, m.restoreLimit = false, 1 }, noViolation},
		{"repeated votes with one restore", func(m *model) { m.repeatsVotes, m.restoreLimit = true, 1 }, noViolation},
		{"restarts", func(m *model) { m.restartsProcesses = true }, noViolation},
		{"discarded rounds after a power cut", func(m *model) {
			m.discardsRounds, m.restoreStopsLeaders, m.excludesRackCandidates = true, true, true
		}, noViolation},
		{"interleaved answers with one restore of a follower", func(m *model) {
			m.interleavesAnswers, m.excludesRackCandidates, m.restoreLimit = true, true, 1
		}, noViolation},
	})
}

func TestWeakenedRulesHaveCounterexamples(t *testing.T) {
	t.Parallel()
	base := newCorrectedModel()
	base.excludesRackCandidates = true
	runScenarios(t, base, []scenario{
		{"five answers without raised terms", func(m *model) { m.raisesTerms, m.trustedAnswerCount = false, voterCount }, lostEntry},
		{"three trusted answers without raised terms", func(m *model) {
			m.raisesTerms, m.answerCount, m.repeatedAnswerCount = false, voterCount, voterCount
		}, lostEntry},
		{"four answers after a power cut", func(m *model) { m.answerCount, m.restoreStopsLeaders = 4, true }, lostEntry},
		{"four answers in a repeated round", func(m *model) { m.repeatedAnswerCount = 4 }, lostEntry},
		{"two trusted answers", func(m *model) { m.trustedAnswerCount = 2 }, lostEntry},
		{"no floor", func(m *model) { m.omitsFloor = true }, lostEntry},
		{"trusted below the floor", func(m *model) { m.trustsBelowFloor = true }, lostEntry},
		{"catch-up recorded below the floor", func(m *model) { m.restartsProcesses, m.recordsCatchUpBelowFloor = true, true }, lostEntry},
		{"skip of one term", func(m *model) { m.skipsOneTerm = true }, lostEntry},
		{"live leader keeps its term", func(m *model) { m.keepsLiveLeader = true }, lostEntry},
		{"second vote in the highest answered term", func(m *model) { m.omitsVotedTerm = true }, twoLeaders},
	})
}
