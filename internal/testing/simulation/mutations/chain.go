package main

// These bugs are in the order of a chain, which the seeds of the simulation do not execute.
func init() {
	for _, bug := range []mutation{
		{"chain_commits_unconditionally", "internal/kv/txn", "", "link != nil && link.isConditional", "link != nil && false"},
		{"chain_ignores_predecessors_timestamp", "internal/kv/mvcc", "", " && stored.Timestamp < timestamp", ""},
		{"chain_outlives_its_predecessor", "internal/kv/txn", "", "previous.isFinished && !previous.isCommitted", "false"},
		{"chain_stores_refusal", "internal/kv/txn", "", "if transaction.link != nil {", "if false {"},
	} {
		mutations = append(mutations, bug)
		targetedTests[bug.name] = targetedTest{"internal/kv/txn", "^TestChain"}
	}
}
