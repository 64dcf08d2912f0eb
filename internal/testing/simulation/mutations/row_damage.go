package main

// Each of these bugs removes one rule of the repair of damaged rows.
func init() {
	const storage, multiraft = "internal/replication/storage", "internal/replication/multiraft"
	mutations = append(mutations, []mutation{
		{
			"damaged_rows_retire_store", storage, "damaged_rows",
			"case damaged.overlapsInterval(metadataKeys):",
			"case true:",
		},
		{
			"damaged_rows_leave_no_floor", multiraft, "damaged_rows",
			"log.recordLoss(log.getLastPosition())",
			"log.recordLoss(position{})",
		},
		{
			"damaged_rows_leave_tombstone", multiraft, "damaged_rows",
			"f.releaseRows()",
			"f.releaseRows(); f.store.tombstones[f.rangeID] = f.id",
		},
		{
			"damaged_rows_excised_while_in_use", multiraft, "damaged_rows",
			"if isDamaged(r.descriptor) {",
			"if false {",
		},
		{
			"damaged_rows_read_as_absent", storage, "damaged_rows",
			"panic(corruptRead{classifyError(err)})",
			"return",
		},
		{
			"excision_ignores_failed_seek", storage, "damaged_rows",
			"if cutFramePattern.Match(debug.Stack()) {",
			"if false {",
		},
		{
			"rebuilt_replica_discards_log", multiraft, "damaged_rows",
			"case applied.Index < log.base.Index:",
			"case true:",
		},
	}...)
	targetedTests["excision_ignores_failed_seek"] = targetedTest{storage, "^TestReadErrorAtAnyMomentOfExcisionHidesNoRow$"}
	targetedTests["rebuilt_replica_discards_log"] = targetedTest{multiraft, "^TestTwoDamagedReplicasAreRebuiltFromLaggingVoter$"}
}
