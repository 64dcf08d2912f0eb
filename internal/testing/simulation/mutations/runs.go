package main

// Each of these bugs removes one rule of the storage's runs, of the cache that is filled from them, or of the encoding of entries.
func init() {
	const storage, mvcc = "internal/replication/storage", "internal/kv/mvcc"
	for _, bug := range []struct{ name, directory, pattern, original, replacement string }{
		{
			"detached_load_fills_outdated_account", mvcc, "^TestDetachedLoadFillsTheCacheOnlyWithACurrentAccount$",
			"shard.lossCounts[id.getStripe()] == lossCount && ",
			"",
		},
		{
			"warming_adds_outdated_account", mvcc, "^TestWarmingAddsNoOutdatedAccount$",
			"case shard.lossCounts[id.getStripe()] != *expected:",
			"",
		},
		{
			"warming_omits_frozen_period", mvcc, "^TestMissesWarmTheCache$",
			"{columns[0], frozenColumn, storage.ColumnRetained}",
			"{columns[0], storage.ColumnRetained, frozenColumn}",
		},
		{
			"run_is_not_masked_by_clearing", storage, "^TestEngineMatchesModel$",
			"if frozen.isCleared && list.maskSpan(",
			"if false && list.maskSpan(",
		},
		{
			"run_merge_prefers_older_row", storage, "^TestEngineMatchesModel$",
			"c.sources[max(firstIndex, secondIndex)].isHidden = true\n\treturn firstIndex < secondIndex",
			"c.sources[min(firstIndex, secondIndex)].isHidden = true\nreturn firstIndex > secondIndex",
		},
		{
			"run_is_removed_during_merge", storage, "^TestSpanThatIsClearedDuringAMergeStaysEmpty$",
			"return hasRows[r.id] || e.merger.isMerging(r)",
			"return hasRows[r.id]",
		},
		{
			"run_read_ignores_newest_timestamp", storage, "^TestEngineMatchesModel$",
			"if s.key = lowestKey; s.isReverse {",
			"if s.key = highestKey; s.isReverse {",
		},
		{
			"damage_omits_start_of_page", storage, "^TestDamageCoversEachRowOfTheExcisedPages$",
			"damaged.start = getPageStart(damaged.start)",
			"",
		},
		{
			"page_is_hidden_by_older_row", storage, "^TestEngineMatchesModel$",
			"layers.active.hasRowIn(keys) || ",
			"",
		},
		{
			"entry_omits_unchecked_proof", mvcc, "^TestEncodingKeepsEveryChangedOrMissingByte$",
			"!bytes.Equal(e.proof, stored[1+ed25519.SignatureSize:len(stored)-len(e.records[index])])",
			"len(stored) < len(e.records[index])",
		},
	} {
		mutations = append(mutations, mutation{bug.name, bug.directory, "", bug.original, bug.replacement})
		targetedTests[bug.name] = targetedTest{bug.directory, bug.pattern}
	}
}
