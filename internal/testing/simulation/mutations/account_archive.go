package main

// These bugs each remove a rule by which accounts are loaded, or read beside the archive.
func init() {
	mutations = append(mutations, []mutation{
		{
			"account_retains_older_entry", "internal/kv/mvcc", "node_kill,cluster_kill",
			"bytes.HasPrefix(key, c.accountKey) {\n",
			"bytes.HasPrefix(key, c.accountKey) {\nolder, _ := decodeStoredEntry(key, row)\nc.newest = older.getHead()\n",
		},
		{
			"account_retains_rest_of_page", "internal/kv/mvcc", "",
			"bytes.Compare(accountKey, c.startKey) < 0 || ",
			"",
		},
		{
			"account_miss_ignores_frozen_period", "internal/kv/mvcc", "node_kill,cluster_kill",
			"needsMore && offset <= s.periods.Active-s.periods.PurgedCount",
			"needsMore && (offset == 0 || high != maxTimestamp && offset <= s.periods.Active-s.periods.PurgedCount)",
		},
		{
			"account_past_balance_is_retained", "internal/kv/mvcc", "",
			" && retained.commitTimestamp <= timestamp",
			"",
		},
		{
			"account_past_balance_ignores_archive", "internal/kv/mvcc", "",
			"!isRetained || retained.commitTimestamp != 0 || splitTimestamp != 0",
			"isRetained && splitTimestamp != 0",
		},
		{
			"account_statement_overlaps_archive", "internal/kv/mvcc", "",
			"next.ArchivedHigh = min(next.ArchivedHigh, entry.CommitTimestamp-1); p.isFirst",
			"next.ArchivedHigh = min(next.ArchivedHigh, entry.CommitTimestamp); p.isFirst",
		},
		{
			"account_statement_ends_in_archive", "internal/kv/mvcc", "",
			"next.ResumeTimestamp = next.ArchivedHigh + 1",
			"next.ResumeTimestamp = 0",
		},
		{
			"account_statement_skips_cold_range", "internal/kv/txn", "split",
			"case cold.ResumeTimestamp == 0:",
			"case true:",
		},
		{
			"account_scan_omits_frozen_rows", "internal/kv/mvcc", "",
			"t.mergeColumns(storage.ColumnData, storage.ColumnRetained, startKey, endKey, visit)",
			"t.rows.Scan(storage.ColumnRetained, startKey, endKey, visit)",
		},
		{
			"account_read_ahead_is_reused", "internal/kv/mvcc", "",
			"		t.prepared.removeLink(&target.indexLink)\n",
			"		stale := target\n		target = t.newAccount(hash, key)\n		target.setState(appendAccountState(nil, stale.head, stale.row))\n",
		},
	}...)
}
