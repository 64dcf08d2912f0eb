package main

// These bugs each let a cluster that was restored from a snapshot answer without its history.
func init() {
	const mvcc = "internal/kv/mvcc"
	for _, bug := range []mutation{
		{"missing_reversal_reads_as_absent", mvcc, "", "return t.appendAbsence(result, id.RecordID)", "return t.appendAbsence(result, id.RecordID|1<<63)"},
		{"history_bound_skips_an_interval", mvcc, "", " && h.Bound <= begun.High && ", " && "},
		{"x_request", mvcc, "", "\treturn t.appendAbsence(result, 0)\n}\n\n// scanArchivedRows", "\treturn t.appendAbsence(result, 1<<63)\n}\n\n// scanArchivedRows"},
		{"x_entries", mvcc, "", "; !mayLackEntries {", "; !mayLackEntries || true {"},
		{"x_cursor", mvcc, "", " && bytes.Compare(begun.Cursor, span.EndKey) >= 0", ""},
		{"x_keys", "internal/operations/restore", "", "range b.snapshot.KeyRuns {", "range b.snapshot.KeyRuns[1:] {"},
	} {
		mutations, targetedTests[bug.name] = append(mutations, bug), targetedTest{simulationDirectory, "^TestRestoreFromASnapshotSurvivesAKillOfAllProcessesAtEachStep$"}
	}
	mutations, targetedTests["x_locks"] = append(mutations, mutation{"x_locks", mvcc, "", "return min(m.getTimestampBelowLocks(), m.periods.PurgedBound)", "return m.periods.PurgedBound"}), targetedTest{simulationDirectory, "^TestRecoveryOfColdRange"}
}
