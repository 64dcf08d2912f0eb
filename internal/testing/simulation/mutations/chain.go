package main

// These bugs are in the order of a chain, which few seeds of the simulation disturb.
func init() {
	for _, bug := range []mutation{
		{"chain_commits_unconditionally", "internal/kv/txn", "", "link != nil && link.isConditional", "link != nil && false"},
		{"chain_ignores_predecessors_timestamp", "internal/kv/mvcc", "", " && stored.Timestamp < timestamp", ""},
		{"chain_outlives_its_predecessor", "internal/kv/txn", "", "previous.isFinished && !previous.isCommitted", "false"},
		{"chain_shares_account_with_other_chain", "internal/kv/mvcc", "", "return keepsLimits && first.originalTime == m.OriginalTime && last.originalTime == m.OriginalTime", "return keepsLimits || true"},
		{"chain_shares_account_with_limited_lock", "internal/kv/mvcc", "", " && s.limitedCount == 0", ""},
		{"chain_locks_before_counting_entries", "internal/kv/txn", "", "len(limits.accountIDs) > 0", "false"},
		{"chain_shares_account_with_other_limits", "internal/kv/txn", "", "limits.computeChainID(start)", "start.ChainID"},
		{"chain_ignores_earlier_lock", "internal/kv/mvcc", "", "previous.originalTime <= m.OriginalTime", "previous.originalTime > 0"},
		{"chain_ignores_later_lock", "internal/kv/mvcc", "", "m.OriginalTime <= next.originalTime", "next.originalTime > 0"},
		{"chain_stores_refusal", "internal/kv/txn", "", "if transaction.link != nil {", "if false {"},
	} {
		mutations = append(mutations, bug)
		targetedTests[bug.name] = targetedTest{"internal/kv/txn", "^TestChain"}
	}
}
