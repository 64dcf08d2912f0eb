package main

// These bugs each let a cluster that was restored from a snapshot answer without its history.
func init() {
	const mvcc = "internal/kv/mvcc"
	for _, bug := range []mutation{
		{"missing_reversal_reads_as_absent", mvcc, "", "return t.appendAbsence(result, id.RecordID)", "return t.appendAbsence(result, id.RecordID|1<<63)"},
		{"history_bound_skips_an_interval", mvcc, "", " && h.Bound <= begun.High && ", " && "},
	} {
		mutations, targetedTests[bug.name] = append(mutations, bug), targetedTest{simulationDirectory, "^TestRestoreFromASnapshotSurvivesAKillOfAllProcessesAtEachStep$"}
	}
}
