package main

// These bugs each remove a part of the rules in docs/internals/reads.md.
func init() {
	mutations = append(mutations, []mutation{
		{
			"unnumbered_entry_aliases_lock", "internal/kv/mvcc", "",
			"entry.Details = bytes.Clone(entry.Details)",
			"",
		},
		{
			"cached_page_hides_new_entries", "internal/kv/mvcc", "",
			"hasReachedPage := page.sequenceNumber == newestNumber",
			"hasReachedPage := page.sequenceNumber != 0",
		},
		{
			"speculation_ignores_oracle", "internal/kv/txn", "",
			"c.watch.LatestCommit <= max(c.knownTimestamp, seen.AppliedCommit)",
			"true",
		},
		{
			"speculation_uses_later_timestamp", "internal/kv/txn", "",
			"max(c.knownTimestamp, seen.AppliedCommit)",
			"max(c.knownTimestamp, seen.AppliedCommit, c.timestamp-100_000)",
		},
		{
			"speculation_shows_later_commit", "internal/kv/txn", "",
			" || seen.HighestCommit > c.timestamp",
			"",
		},
		{
			"speculation_ignores_locks", "internal/kv/mvcc", "",
			"if t.blockOnAccount(wait, target, timestamp, ignoredStart, policy.bound) {",
			"if !policy.isSpeculative && t.blockOnAccount(wait, target, timestamp, ignoredStart, policy.bound) {",
		},
		{
			"commit_table_omits_account", "internal/kv/txn", "",
			"GetCommitTimestamp(client.writes,",
			"GetCommitTimestamp(client.writes[:min(len(rows), 2)],",
		},
		{
			"commit_table_without_floor", "internal/kv/oracle", "leader_transfer",
			"commitTable{floor: m.limit}",
			"commitTable{floor: 1}",
		},
		{
			"commit_table_reads_first", "internal/kv/oracle", "",
			"if !leader.commits.recordWrites(request.writtenHashes, request.writeDetails, first, request.count) {",
			"defer leader.commits.recordWrites(request.writtenHashes, request.writeDetails, first, request.count)\nif false {",
		},
		{
			"commit_table_keeps_last_sequence", "internal/kv/oracle", "",
			"max(written.highestSequence, sequence)",
			"sequence",
		},
		{
			"verdict_not_counted", "internal/kv/mvcc", "",
			"		held.queuedCommit = commit\n",
			"",
		},
		{
			"verdict_counted_twice", "internal/kv/mvcc", "",
			" && !target.hasCommit(commit)",
			"",
		},
		{
			"verdict_counted_early", "internal/kv/mvcc", "",
			"a.sumQueuedCommits(timestamp)",
			"a.sumQueuedCommits(maxTimestamp)",
		},
		{
			"bound_ignores_floor", "internal/kv/mvcc", "leader_transfer",
			" && startTimestamp > b.Floor",
			"",
		},
		{
			"bound_excludes_highest_sequence", "internal/kv/mvcc", "",
			"sequence > b.HighestSequence",
			"sequence >= b.HighestSequence",
		},
	}...)
}
