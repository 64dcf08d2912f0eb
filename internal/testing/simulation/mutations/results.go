package main

func init() {
	mutations = append(mutations, mutation{
		"reused_key_hides_commit", "internal/kv/txn", "gateway_crash",
		"OriginalOutcome: original.Outcome,",
		"OriginalOutcome: OutcomeRefused,",
	})
}
