package main

// testedBug is a mutation that must fail a test whose name starts with testPrefix.
type testedBug struct{ name, directory, testPrefix, original, replacement string }

func addTestedBugs(testDirectory string, bugs []testedBug) {
	for _, bug := range bugs {
		mutations = append(mutations, mutation{bug.name, bug.directory, "", bug.original, bug.replacement})
		targetedTests[bug.name] = targetedTest{testDirectory, "^" + bug.testPrefix}
	}
}

// Each bug removes one safeguard of journal/decisions/six-voter-rules.md or journal/decisions/trusted-disks.md.
func init() {
	const rejoin, multiraft, quorum = "internal/replication/rejoin", "internal/replication/multiraft", "internal/network/quorum"
	addTestedBugs(multiraft, []testedBug{
		{"four_answers_suffice", quorum, "TestRackOnImagesWaitsBesideLaggingRack", "answered.availableCount-maxImageCount", "answered.availableCount-1"},
		{"two_trusted_answers_suffice", quorum, "TestRackOnImagesWaitsBesideLaggingRack", "max(trusted.availableCount,", "max(2*trusted.availableCount-1,"},
		{"partial_round_sets_no_floor", rejoin, "TestImageBelowItsFloor", "if m.isPassive || m.highest.IsBefore(m.floor) {", "if m.isPassive && !isPartial || m.highest.IsBefore(m.floor) {"},
		{"trusted_below_floor", multiraft, "TestImageBelowItsFloor", "r.isDiskTrusted() || r.rejoin == nil", "r.isDiskTrusted() || !r.isPassive()"},
		{"damaged_answer_counts", rejoin, "TestAnswerOfDamagedLogDoesNotCount", " || answer.Last.Index == 0", ""},
		{"only_the_asker_skips_terms", rejoin, "TestPausedLeaderCannot", "activation.VotedTerm) {\n\t\treturn m.RestartRound(view)", "activation.VotedTerm) {\nactivation.VotedTerm = m.skip.finalTerm"},
		{"live_leader_keeps_its_term", rejoin, "TestPausedCandidateCannot", "if isPartial && m.skip", "if isPartial && !m.hasLiveLeader(view) && m.skip"},
		{"skip_of_one_era", rejoin, "TestPausedCandidateCannot", "getEraStart(highestTerm, 2)", "getEraStart(highestTerm, 1)"},
		{"vote_is_not_treated_as_cast", multiraft, "TestImageDoesNotVoteTwice", "if activation.VotedTerm != 0 {", "if false {"},
		{"vote_is_repeated", multiraft, "TestVoteIsNotRepeated", " || r.hasVotedFor(message)", ""},
		{"answer_precedes_sync_of_term", multiraft, "TestPartialRoundWaitsForTheSync", "query.RoundID == 0 || query.MinTerm != 0", "query.RoundID == 0"},
		{"query_precedes_sync_of_term", multiraft, "TestPartialRoundWaitsForTheSync", "if query.MinTerm == 0 {", "if r.raiseTerm(query.MinTerm) {"},
		{"first_floor_is_kept", rejoin, "TestRepeatedPartialRoundLowersTheFloor", "if m.isPassive || m.highest.IsBefore(m.floor) {", "if m.isPassive {"},
		{"missing_voter_gets_no_snapshot", rejoin, "TestSixVotersResumeBesideVoterThatMissedSplit", "if m.shouldOfferSnapshot(", "if false && m.shouldOfferSnapshot("},
		{"partial_rounds_are_not_used", rejoin, "TestSixVotersResumeAfter", "return ms.hasWaited && ", "return false && "},
		{"catch_up_is_not_recorded", multiraft, "TestCaughtUpReplicasOfUntrusted", "\ts.handshake.recordCatchUps()\n", ""},
		{"catch_up_outlasts_older_disk", multiraft, "TestCatchUpIsVoidOnAnOlderDisk", "if isInherited && isLastWriteRecorded {", "if isInherited {"},
		{"catch_up_precedes_floor", multiraft, "TestImageBelowItsFloorIsUntrusted", "r.rejoin == nil && r.log.pendingSkipCount == 0", "!r.isPassive()"},
		{"repeated_split_passes_trust", multiraft, "TestRepeatedSplitPassesNoTrust", "found && r.applied.Index <= catchUp.AppliedIndex", "catchUp.AppliedIndex < 0"},
		{"confirmation_outlasts_reboot", multiraft, "TestTrustedDisksResume", "slices.Contains(query.TrustedIncarnations, s.monitor.GetIncarnation())", "len(query.TrustedIncarnations) > 0"},
		{"operator_overrides_evidence_of_copy", multiraft, "TestTrustedDisksOverrideNo", ` && state.CopyEvidence == ""`, ""},
		{"reboot_erases_evidence_of_copy", multiraft, "TestTrustedDisksOverrideNo", "h.anchor.MarkAsCopy()", ""},
	})
	addTestedBugs(rejoin, []testedBug{
		{"skip_omits_an_era", rejoin, "TestFinalTermExceeds", "getEraStart(lowestTerm, 1)", "getEraStart(lowestTerm, 2)"},
		{"era_begins_without_quorum", rejoin, "TestFinalTermExceeds", "getEraStart(highestTerm, 0)", "getEraStart(highestTerm, 1)"},
	})
	const recovery = "internal/server/gateway/recovery"
	addTestedBugs(simulationDirectory, []testedBug{
		{"majority_of_answers_suffices", quorum, "TestSixVotersLoseNothingWithRackOnImages", "answered.availableCount-maxImageCount", "answered.availableCount"},
		{"rebooted_survivor_is_trusted", recovery, "TestRebootedSurvivorOfSix", " && replica.IsTrusted", ""},
		{"reads_of_complete_ranges_show_no_commit", recovery, "TestUnansweredCommitIsPartOfTheLoss", " || s.hasIncompleteArchive()) &&", ") &&"},
		{"recovery_raises_no_fence", recovery, "TestDelayedPrewriteAndCommitApplyNoPart", "mvcc.AppendRaiseFence(nil, key, c.scope.bound)", "mvcc.AppendRaiseFence(nil, key, 1)"},
		{"two_survivors_are_lossless", recovery, "TestRebootedSurvivorOfSix", " || !lost.CoversEveryQuorum(isTrusted, isTrusted)", " || !slices.ContainsFunc(lost.Replicas, isTrusted)"},
		{
			"lossless_force_drops_uncommitted_entries", multiraft, "TestThreeTrustedSurvivorsOfSix",
			"\tl := r.log\n\tkeptIndex, term", "l := r.log\nif command.Lossless != nil { command.KeptIndex = 0 }\nkeptIndex, term",
		},
	})
}
