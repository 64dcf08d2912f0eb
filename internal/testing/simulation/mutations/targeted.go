package main

import (
	"context"
	"fmt"
	"regexp"
)

// targetedTest selects the tests of the package in directory whose names match pattern.
type targetedTest struct{ directory, pattern string }

// targetedTests maps the name of a mutation to the test that must fail with it, in place of a seed.
// A bug belongs here if under 1 seed in 30 exposes it: any commit changes all seeds, and could let it survive them.
var targetedTests = map[string]targetedTest{
	"anchor_ignored":                        {simulationDirectory, "^TestOldCopyWaitsForAbsentVoter$/data_device"},
	"backup_attaches_with_old_checkpoint":   {simulationDirectory, "^TestPausedAttachmentKeepsLaterRelease$"},
	"campaign_below_floor":                  {"internal/replication/multiraft", "^TestDamagedLogDoesNotElectLaggingReplica$"},
	"clock_not_copied_at_restart":           {simulationDirectory, "^TestOneRunningVoterKeepsTheLedgerClock$"},
	"clock_set_by_minority":                 {simulationDirectory, "^TestOutageOfAllVotersNeedsAMajorityOfClocks$"},
	"damaged_rows_leave_no_floor":           {"internal/replication/multiraft", "^TestRebuiltReplicaDoesNotElectLaggingVoter$"},
	"damaged_rows_read_as_absent":           {"internal/replication/storage", "^TestReadsReportDamagedBlock$"},
	"fence_is_not_used":                     {simulationDirectory, "^TestSimulationEndsOnlyDocumentedWaits$/valid_fence"},
	"floor_is_not_durable":                  {"internal/replication/multiraft", "^TestDamagedLogDoesNotElectLaggingReplica$"},
	"account_read_ahead_is_reused":          {"internal/kv/mvcc", "^TestReadAheadNeverYields"},
	"account_scan_omits_frozen_rows":        {"internal/kv/mvcc", "^TestScanListsEachAccountOnce"},
	"lookup_ignores_queue":                  {"internal/kv/mvcc", "^TestLookupReportsQueuedPrewriteUnlessRowIsFinal$"},
	"missing_anchor_is_trusted":             {simulationDirectory, "^TestOldCopyWaitsForAbsentVoter$/new_machine"},
	"no_floor_after_loss":                   {"internal/replication/multiraft", "^TestReplicaRefusesCandidatesBelowItsLostEntries$"},
	"old_disk_votes":                        {simulationDirectory, "^TestOldDiskDoesNotVoteWithLaggingReplica$"},
	"oracle_sends_only_first_tail_change":   {"internal/kv/oracle", "^TestTailCountOfADeliveredTimestampIsFinal$"},
	"oracle_does_not_save_tail_changes":     {"internal/kv/oracle", "^TestTailCountOfADeliveredTimestampIsFinal$"},
	"evidence_lookup_uses_stale_tail_count": {sealerDirectory, "^TestLogIsCompleteAcrossChangesOfTheTailCount$"},
	"provisional_read_needs_no_quorum":      {"internal/kv/router", "^TestProvisionalResultNeedsQuorumOfTheLeadersConfiguration$"},
	"read_ignores_unproposed_writes":        {"internal/replication/multiraft", "^TestSequenceIsNotReleasedWhileItsWriteIsQueuedOrProposed$"},
	"sealer_does_not_close_tail":            {"internal/kv/mvcc", "^TestClosedBoundIsInheritedAndScanWaitsForLocksBelowIt$"},
	"sealer_overlap_skips_unread_intervals": {sealerDirectory, "^TestEveryHeadIsThePrefixAtItsTimestamp$"},
	"single_segment_header":                 {"internal/replication/raftlog", "^TestDamageWithinOnePageLosesOnlyItsContent$"},
	"vote_below_floor":                      {"internal/replication/multiraft", "^TestReplicaRefusesCandidatesBelowItsLostEntries$"},
}

var testFailurePattern = regexp.MustCompile(`--- FAIL: (\w+)`)

func init() {
	mutations = append(mutations, progressMutations...)
	for _, bug := range progressMutations {
		targetedTests[bug.name] = targetedTest{"internal/kv/txn", "^TestContention"}
	}
}

// requireTestFailure requires the targeted test of bug to fail with it. `go test ./...` requires it to pass without.
func (r *runner) requireTestFailure(ctx context.Context, bug mutation) (evidence string, err error) {
	test := targetedTests[bug.name]
	output, err := runTest(ctx, r.binaries[test.directory], test.directory, bug.name, 2, "-test.run="+test.pattern, "-test.timeout=10m", "-test.failfast")
	failure := testFailurePattern.FindStringSubmatch(output)
	if err == nil || failure == nil {
		return "", fmt.Errorf("no test with pattern=%q failed:\n%s", test.pattern, output)
	}
	return failure[1], nil
}
