package main

func init() {
	mutations = append(mutations, []mutation{
		{
			"tail_change_applies_to_issued_timestamps", "internal/kv/oracle", "tail_count",
			"MinTimestamp: m.limit + 1,",
			"MinTimestamp: m.limit - uint64(clockWindow),",
		},
		{
			"oracle_does_not_save_tail_changes", "internal/kv/oracle", "",
			"return appendTailChanges(state, m.tailChanges)",
			"return state",
		},
		{
			"oracle_sends_only_first_tail_change", "internal/kv/oracle", "",
			"if knownCount >= uint64(len(m.tailChanges)) {",
			"if knownCount > 0 || len(m.tailChanges) == 0 {",
		},
		{
			"evidence_key_uses_latest_tail_count", "internal/kv/txn", "tail_count",
			"c.CountTails(startTimestamp, startTimestamp)",
			"c.GetTailSchedule().GetLatestCount()",
		},
		{
			"evidence_lookup_uses_stale_tail_count", "internal/kv/txn", "",
			"if _, knownTimestamp := c.options.Oracle.GetTailChanges(); startTimestamp <= knownTimestamp {",
			"if count := c.GetTailSchedule().GetMaxCount(startTimestamp, startTimestamp); true { done(keyspace.AppendEvidenceKey(nil, keyspace.GetTailIndex(startTimestamp, count), startTimestamp), nil); return } else {",
		},
		{
			"sealer_ignores_added_tails_in_interval", sealerDirectory, "tail_count",
			"CountTails(interval.minTimestamp, interval.maxTimestamp)",
			"CountTails(interval.minTimestamp, interval.minTimestamp)",
		},
		{
			"sealer_ignores_removed_tails_in_interval", sealerDirectory, "tail_count",
			"CountTails(interval.minTimestamp, interval.maxTimestamp)",
			"CountTails(interval.maxTimestamp, interval.maxTimestamp)",
		},
		{
			"refusal_scan_ignores_removed_tails", "internal/kv/txn", "tail_count,backup",
			"< c.CountTails(scan.MinTimestamp, scan.Timestamp)",
			"< c.CountTails(scan.Timestamp, scan.Timestamp)",
		},
	}...)
}
