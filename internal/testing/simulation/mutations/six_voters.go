package main

// Each bug removes one safeguard of journal/six-voter-rules.md, and must fail the replay of its counterexample.
func init() {
	const rejoin, multiraft, quorum = "internal/replication/rejoin", "internal/replication/multiraft", "internal/network/quorum"
	for _, bug := range []struct{ name, directory, test, original, replacement string }{
		{"four_answers_suffice", quorum, "TestRackOnImagesWaitsBesideLaggingRack", "answered.availableCount-maxImageCount", "answered.availableCount-1"},
		{"two_trusted_answers_suffice", quorum, "TestRackOnImagesWaitsBesideLaggingRack", "max(trusted.availableCount,", "max(2*trusted.availableCount-1,"},
		{"partial_round_sets_no_floor", rejoin, "TestImageBelowItsFloor", "if m.isPassive || m.highest.IsBefore(m.floor) {", "if m.isPassive && !isPartial || m.highest.IsBefore(m.floor) {"},
		{"trusted_below_floor", multiraft, "TestImageBelowItsFloor", "r.store.handshake.isTrusted || r.rejoin == nil", "r.store.handshake.isTrusted || !r.isPassive()"},
		{"damaged_answer_counts", rejoin, "TestAnswerOfDamagedLogDoesNotCount", " || answer.Last.Index == 0", ""},
		{"only_the_asker_skips_terms", rejoin, "TestPausedLeaderCannot", "activation.VotedTerm) {\n\t\treturn m.RestartRound(view)", "activation.VotedTerm) {\nactivation.VotedTerm = m.skip.finalTerm"},
		{"live_leader_keeps_its_term", rejoin, "TestPausedCandidateCannot", "if isPartial && m.skip", "if isPartial && !m.hasLiveLeader(view) && m.skip"},
		{"skip_of_one_era", rejoin, "TestPausedCandidateCannot", "getEraStart(highestTerm, 2)", "getEraStart(highestTerm, 1)"},
		{"vote_is_not_treated_as_cast", multiraft, "TestImageDoesNotVoteTwice", "if activation.VotedTerm != 0 {", "if false {"},
		{"vote_is_repeated", multiraft, "TestVoteIsNotRepeated", " || r.hasVotedFor(message)", ""},
		{"answer_precedes_sync_of_term", multiraft, "TestPartialRoundWaitsForTheSync", "query.RoundID == 0 || query.MinTerm != 0", "query.RoundID == 0"},
		{"query_precedes_sync_of_term", multiraft, "TestPartialRoundWaitsForTheSync", "if query.MinTerm == 0 {", "if r.raiseTerm(query.MinTerm) {"},
		{"first_floor_is_kept", rejoin, "TestRepeatedPartialRoundLowersTheFloor", "if m.isPassive || m.highest.IsBefore(m.floor) {", "if m.isPassive {"},
	} {
		mutations = append(mutations, mutation{bug.name, bug.directory, "", bug.original, bug.replacement})
		targetedTests[bug.name] = targetedTest{multiraft, "^" + bug.test}
	}
}
