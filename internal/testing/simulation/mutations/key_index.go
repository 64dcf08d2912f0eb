package main

// Each of these bugs lets the key index report an archived request key as new, or lose what it has stored.
func init() {
	const keyIndex, mvcc = "internal/kv/keyindex", "internal/kv/mvcc"
	mutations = append(mutations, []mutation{
		{
			"key_index_omits_uncommitted_requests", mvcc, "split",
			"if RequestState(row[0]).IsFinal() {\n\t\t\t\taddKey(key)",
			"if RequestState(row[0]) == RequestCommitted {\n\t\t\t\taddKey(key)",
		},
		{
			"key_index_scans_active_period", mvcc, "split",
			"m.rows.ScanInBackground(column, func(key, row []byte) {",
			"column = m.periods.getActiveColumn()\nm.rows.ScanInBackground(column, func(key, row []byte) {",
		},
		{
			"key_index_answers_other_operation", mvcc, "split",
			"r.refineResult(result, r.lookups[lookupIndex])",
			"r.refineResult(result, r.lookups[0])",
		},
		{
			"key_index_skips_read", keyIndex, "split",
			"read.lookup.isMatch = buffer.containsPrefix(read.lookup.prefix)",
			"read.lookup.isMatch = false",
		},
	}...)
	for _, targeted := range []struct{ name, test, original, replacement string }{
		{
			"key_index_behind_is_trusted", "TestIndexThatIsBehindProvesNothing",
			"return lookup.periodID >= purgedID && ",
			"return ",
		},
		{
			"key_index_ignores_block_checksum", "TestDamageIsDetectedAndRepaired",
			"if err == nil && buffer.hasValidChecksum(f.seed+uint32(index)) {",
			"if err == nil {",
		},
		{
			"key_index_trusts_failed_read", "TestDamageIsDetectedAndRepaired",
			"read.lookup.periodID = 0",
			"read.lookup.isMatch = false",
		},
		{
			"key_index_accepts_misplaced_block", "TestDamageIsDetectedAndRepaired/misplaced",
			"return crc32.Update(seed, castagnoliTable, b[:checksumOffset])",
			"return crc32.Update(1, castagnoliTable, b[:checksumOffset])",
		},
		{
			"key_index_ignores_footer_checksum", "TestDamageIsDetectedAndRepaired",
			"if binary.BigEndian.Uint32(footer.ReadRest()) != crc32.Checksum(tail[:len(tail)-4], castagnoliTable) {",
			"if false {",
		},
		{
			"key_index_accepts_foreign_file", "TestFilesOfAnotherStoreAreDeleted",
			"if version != formatVersion || storeID != d.storeID {",
			"if version != formatVersion {",
		},
		{
			"key_index_skips_period", "TestLostMiddleFileStaysUncovered",
			" || added.firstPeriod > current.getPeriodCount() || ",
			" || ",
		},
		{
			"key_index_copy_omits_older_runs", "TestEmptyStoreCopiesFromPeer",
			"for runs[0].periodCount <= requested.firstPeriod {",
			"for len(runs) > 1 {",
		},
		{
			"key_index_peer_behind_serves", "TestPeerThatIsBehindServesNothing",
			"if runs == nil || runs.getPeriodCount() < requested.periodCount || ",
			"if runs == nil || runs.getPeriodCount() <= requested.firstPeriod || ",
		},
		{
			"key_index_keeps_lost_period", "TestPeriodOfLostEntriesIsReplaced",
			" || x.isExcluded(member) {",
			" {",
		},
		{
			"key_index_trusts_lost_period", "TestLostPeriodWithHigherIDProvesNothing",
			"r.history.Load().containsID(lookup.periodID)",
			"r.history.Load().containsID(purgedID)",
		},
		{
			"key_index_extends_lost_period", "TestPeriodOfLostEntriesIsReplaced",
			"(extended == nil || r.history.Load().containsID(extended.getPeriodID()))",
			"len(extended) >= 0",
		},
		{
			"key_index_serves_lost_period", "TestPeriodOfLostEntriesIsReplaced",
			" && history.containsID(runs.getPeriodID())",
			"",
		},
		{
			"key_index_merge_drops_new_run", "TestPeriodThatArrivesDuringMergeIsKept",
			"added := x.getPartitions().findPartition(whole.start)[len(merged):]",
			"added := partition{}\noutput.periodCount = x.getPartitions().findPartition(whole.start).getPeriodCount()",
		},
		{
			"key_index_file_is_not_synced", "TestPowerLossKeepsStoredPeriods",
			"err = errors.Join(err, w.output.Sync(), w.output.Close(), d.syncPath(d.path))",
			"err = errors.Join(err, w.output.Close(), d.syncPath(d.path))",
		},
	} {
		mutations = append(mutations, mutation{targeted.name, keyIndex, "", targeted.original, targeted.replacement})
		targetedTests[targeted.name] = targetedTest{keyIndex, "^" + targeted.test + "$"}
	}
}
