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
	}...)
}
