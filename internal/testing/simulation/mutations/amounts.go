package main

// These bugs each remove a rule of partial reversals, hold updates or blocked amounts.
func init() {
	const mvccDirectory, ledgerDirectory = "internal/kv/mvcc", "internal/domain/ledger"
	mutations = append(mutations, []mutation{
		{"amounts_reversal_ignores_earlier_ones", ledgerDirectory, "", "clear(s.remaining)\n\tcopy(s.remaining, remaining)", "if remaining == nil { clear(s.remaining) }"},
		{"amounts_reversal_search_ends_early", ledgerDirectory, "", "state.count == absentIndex ||", "absentIndex != math.MaxUint64 ||"},
		{"amounts_hold_increase_skips_account", ledgerDirectory, "", "update.Released != 0 {", "update.Released > 0 {"},
		{"amounts_hold_change_drops_update", ledgerDirectory, "", " UpdatedAmount: h.UpdatedAmount,", ""},
		{"amounts_blocked_is_spendable", mvccDirectory, "", "return minimum + blocked", "return minimum"},
		{"amounts_blocked_is_not_stored", mvccDirectory, "", "if t.Blocked != 0 {", "if false {"},
		{"amounts_block_keeps_overdraft", "internal/kv/txn", "", "case blocked != 0 && minimum != 0 &&", "case false && minimum != 0 &&"},
		{"amounts_blocked_account_closes", "internal/kv/txn", "", "case blocked != 0 && m.SetsStatus &&", "case false && m.SetsStatus &&"},
		{"amounts_marked_debit_commits", "internal/kv/txn", "", "mvcc.MaySpendBlockedAmount(answer.payload)", "false"},
	}...)
	targetedTests["amounts_blocked_is_spendable"] = targetedTest{mvccDirectory, "^TestRangeAdmitsNoDebitOfABlockedAmount$"}
	targetedTests["amounts_marked_debit_commits"] = targetedTest{"internal/kv/txn", "^TestBlockedAmountSuspendsTheOverdraftOfAnEarlierRelease$"}
	targetedTests["amounts_blocked_account_closes"] = targetedTest{ledgerDirectory, "^TestAccountClosesOnlyWithoutABlockedAmount$"}
}
