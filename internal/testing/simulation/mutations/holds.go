package main

// These bugs each remove a rule of holds, account updates, reversals or imports.
func init() {
	const mvccDirectory, ledgerDirectory = "internal/kv/mvcc", "internal/domain/ledger"
	mutations = append(mutations, []mutation{
		{"hold_cell_ignores_version", mvccDirectory, "", "if !t.isKnownToSucceed && !t.hasCellVersion(key, expectedVersion, absenceBound) {", "if _ = absenceBound; false {"},
		{"hold_cell_read_ignores_archive", "internal/kv/txn", "", "if answer.err != nil || purgedID == 0 {", "if true {"},
		{"hold_is_spendable", mvccDirectory, "", "unheld, minimum := a.balance-a.held, a.getDebitFloor()", "unheld, minimum := a.balance, a.getDebitFloor()"},
		{"hold_is_captured_after_deadline", ledgerDirectory, "", "case hold.State == holdPending && !isDue:", "case hold.State == holdPending: drafted, refusal.MinStartTimestamp = draftPending(hold), math.MaxUint64; case false:"},
		{"hold_attempt_ignores_deadline", ledgerDirectory, "", "draftPending(hold), hold.id.DueTimestamp", "draftPending(hold), math.MaxUint64"},
		{"hold_expiry_passes_pending_holds", ledgerDirectory, "", "max(shard.floor, min(end, sealedTimestamp))", "end + uint64(time.Hour)"},
		{"hold_archive_drops_terms", mvccDirectory, "", "row[:len(row)-len(tail)]...), terms...)", "row[:len(row)-len(tail)]...), terms[:0]...)"},
		{"hold_update_ignores_locks", mvccDirectory, "", "case m.IsUpdate() && lockCount > 0:", "case false:"},
		{"hold_update_lock_admits_adds", mvccDirectory, "", "case sums.updateCount > 0:", "case false:"},
		{"hold_imports_share_account", mvccDirectory, "", "m.OriginalTime != 0 && lockCount > 0 && (", "false && ("},
		{"hold_forced_debit_ignores_locks", mvccDirectory, "", "case f.isForced && f.debitSum == f.forcedSum:", "case f.isForced:"},
		{"hold_cell_ignores_purge", mvccDirectory, "", " && t.periods.PurgedBound <= absenceBound", ""},
		{"hold_update_has_no_barrier", mvccDirectory, "", "case sums.barrierCount > 0:", "case false:"},
		{"hold_change_ignores_claim", ledgerDirectory, "", "case mustYield && drafted.record != nil:", "case mustYield && false:"},
		{"hold_ignores_later_credit_status", "internal/kv/txn", "", "(m.IsCheck || m.Blocked != 0 ||", "(m.Blocked != 0 ||"},
	}...)
	for name, pattern := range map[string]string{
		"hold_forced_debit_ignores_locks": "^TestForcedDebitWaitsOnlyForUnforcedDebits$",
		"hold_cell_ignores_purge":         "^TestArchivedCellIsNeverWrittenAgain$",
		"hold_update_has_no_barrier":      "^TestUpdateDrainsTheAccount$",
	} {
		targetedTests[name] = targetedTest{mvccDirectory, pattern}
	}
	targetedTests["hold_change_ignores_claim"] = targetedTest{ledgerDirectory, "^TestPartialReversalsStarveNoOtherReversal$"}
	targetedTests["hold_ignores_later_credit_status"] = targetedTest{"internal/kv/txn", "^TestHoldDependsOnTheStatusAtItsCommitTimestamp$"}
}
