package main

// These bugs each remove a rule or a step of docs/internals/archive.md.
func init() {
	const archive, mvcc, txn = "internal/kv/archive", "internal/kv/mvcc", "internal/kv/txn"
	mutations = append(mutations, []mutation{
		{"attempt_ignores_archive", txn, "", "answer.isProvisional() {\n\t\ta.consultArchive", "answer.status == mvcc.StatusArchived {\n\t\ta.consultArchive"},
		{"not_found_ignores_archive", mvcc, "", "t.appendProvisional(result, StatusNotFound)", "appendStatus(result, StatusNotFound)"},
		{"lookup_ignores_frozen_period", mvcc, "", "exists && !found {", "exists && false {"},
		{"purge_clears_active_period", mvcc, "", "m.rows.ClearColumn(getPeriodColumn(p.PurgedCount))", "m.rows.ClearColumn(p.getActiveColumn())"},
		{"scan_ignores_archive", txn, "", "if err != nil || purgedID == 0 {", "if err != nil || purgedID < 1<<63 {"},
	}...)
	addTargeted := func(test targetedTest, bugs ...mutation) {
		for _, bug := range bugs {
			mutations, targetedTests[bug.name] = append(mutations, bug), test
		}
	}
	addTargeted(targetedTest{txn, "^TestScanListsEachRequestOnceDuringPasses$"},
		mutation{"scan_repeats_copied_row", txn, "", "if !bytes.Equal(cold.rows[0].Key, row.Key) {", "if true {"},
		mutation{"scan_passes_cold_page", txn, "", "isCut := len(cold.resumeKey) > 0", "isCut := false"},
		mutation{"page_skips_next_cold_range", archive, "", "rows[countRowsBelow(storedEndKey):], storedEndKey", "rows[countRowsBelow(writeEndKey)+0*len(storedEndKey):], storedEndKey"},
	)
	addTargeted(targetedTest{mvcc, "^TestColdRangeAnswersOnlyForCoveredPeriods$"},
		mutation{"cold_lookup_ignores_coverage", mvcc, "", "if t.coverage.getID(key) < purgedID {", "if false {"},
		mutation{"cold_scan_ignores_coverage", mvcc, "", "if t.coverage.getLowestID(key, scan.EndKey) < purgedID {", "if t.coverage.getID(key) < purgedID {"},
	)
	addTargeted(targetedTest{archive, "^TestNoPeriodIsPurgedAfterTheArchiveHasLostAnEarlierOne$"},
		mutation{"page_hides_lost_period", mvcc, "", "(startKey, endKey) < purgedID {\n\t\treturn appendStatus(result, StatusRejected)", "(startKey, endKey) < 0*purgedID {\nreturn appendStatus(result, StatusRejected)"},
	)
	addTargeted(targetedTest{archive, "^TestPeriodIsPurgedOnlyOnceAMajorityOfTheColdRangeHasIt$"},
		mutation{"purge_ignores_coverage", archive, "", "if err := p.confirmCoverage(); err != nil {", "if err := p.confirmCoverage(); false {"},
	)
	addTargeted(targetedTest{mvcc, "^TestPassStepsApplyOnlyInOrder$"},
		mutation{"purge_precedes_copy", mvcc, "", " || bytes.Compare(p.Cursor, m.span.EndKey) < 0 {", " {"},
		mutation{"cursor_skips_rows", mvcc, "", " || bytes.Compare(startKey, cursor) > 0 {", " {"},
		mutation{"step_of_old_period_applies", mvcc, "", "p.HasFrozen() && periodID == p.History.GetNewestID()", "p.HasFrozen()"},
	)
	addTargeted(targetedTest{simulationDirectory, "^TestColdRangeWithoutMajorityOnlyDelaysPurges$"},
		mutation{"cold_read_needs_majority", mvcc, "", "return isCold || firstCode", "return !isCold && firstCode"},
	)
	addTargeted(targetedTest{txn, "^TestArchivedOutcomesAreFinal$"},
		mutation{"archived_key_stays_locked", txn, "", "if isPrewrite && answer.status == mvcc.StatusFinal {", "if false {"},
	)
	addTargeted(targetedTest{txn, "^TestArchivedOutcomeHidesLockOfRetry$"},
		mutation{"pending_ignores_archive", mvcc, "", "return t.appendProvisional(result, StatusLocked)\n", "return appendStatus(result, StatusLocked)\n"},
	)
	addTargeted(targetedTest{txn, "^TestCancellationRepeatsLookupAfterPurge$"},
		mutation{"cancellation_uses_old_lookup", mvcc, "", "checkedID < t.periods.GetPurgedID()", "checkedID > t.periods.GetPurgedID()"},
	)
	addTargeted(targetedTest{txn, "^TestPurgedRollbackMarkStillRejectsAttempt$"},
		mutation{"prewrite_below_purged_bound", mvcc, "", "if attempt.StartTimestamp <= t.periods.PurgedBound {", "if false {"},
	)
	addTargeted(targetedTest{txn, "^TestResolverCommitsLocksOfArchivedPrimary$"},
		mutation{"check_ignores_archive", mvcc, "", "} else if start <= t.periods.PurgedBound {", "} else if false {"},
		mutation{"purged_bound_precedes_freeze", archive, "", "p.bound, err = p.fetchTimestamp()", "p.bound = timestamp"},
	)
	addTargeted(targetedTest{txn, "^TestResentDecisionFindsArchivedOutcome$"},
		mutation{"resent_cancellation_is_rejected", mvcc, "", "return t.appendProvisional(result, StatusArchived) // An", "return appendStatus(result, StatusRejected) // An"},
	)
}
