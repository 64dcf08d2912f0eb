package main

// These bugs each break a rule of the checker for searches, or for the external IDs of statements.
func init() {
	const searchDirectory = "internal/domain/search"
	mutations = append(mutations, []mutation{
		{"search_totals_swap_sides", searchDirectory, "", "t.findRow(posting.DebitAccountID, posting.Currency).Debits, t.findRow(posting.CreditAccountID, posting.Currency).Credits",
			"t.findRow(posting.CreditAccountID, posting.Currency).Debits, t.findRow(posting.DebitAccountID, posting.Currency).Credits"},
		{"search_is_always_stale", searchDirectory, "", "list.timestamp, request.GetAllowStale(),", "list.timestamp, true,"},
		{"search_page_takes_new_snapshot", searchDirectory, "", "cmp.Or(list.timestamp, head.Timestamp)", "head.Timestamp"},
		{"search_ends_after_first_page", searchDirectory, "", "attempt.encodeToken(lastMember))", "attempt.encodeToken(lastMember[:0]))"},
		{"search_holds_omit_held_amount", searchDirectory, "", " Held: accounts[0].Held,", ""},
		{"search_accounts_show_the_present", searchDirectory, "", "accounts, err := reader.ReadAccounts(accountIDs)", "present := reader; present.Timestamp = 0; accounts, err := present.ReadAccounts(accountIDs)"},
		{"statement_omits_external_id", "internal/domain/ledger", "", `entry.ExternalId = d.readText(reader, "")`, `d.readText(reader, "")`},
	}...)
}
