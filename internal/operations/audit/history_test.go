package audit

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
)

func (c *fakeCluster) CountHistoryRecords(context.Context, *kaldenv1.AuditScanRequest, ...grpc.CallOption) (*kaldenv1.CountHistoryRecordsResponse, error) {
	return &kaldenv1.CountHistoryRecordsResponse{}, nil
}

// restoredCluster has two records before its snapshot in the log, and storedCount in the evidence table, one per page.
type restoredCluster struct {
	*fakeCluster
	storedCount int
}

func (c restoredCluster) CountHistoryRecords(_ context.Context, scan *kaldenv1.AuditScanRequest, _ ...grpc.CallOption) (*kaldenv1.CountHistoryRecordsResponse, error) {
	page, nextToken := getPage(make([]int, c.storedCount), func(int) string { return "a" }, scan)
	return &kaldenv1.CountHistoryRecordsResponse{RecordCount: uint64(len(page)), SnapshotTreeSize: 2, NextPageToken: nextToken}, nil
}

func TestRecordOfTheHistoryThatTheLogLacksIsReported(t *testing.T) {
	for storedCount, expected := range map[int][]string{
		2: {}, 3: {"the evidence table has 3 records up to the snapshot from which the cluster was restored, but the log has 2"},
	} {
		cluster, options := newFakeCluster()
		options.Client, options.Concurrency = restoredCluster{cluster, storedCount}, 2
		report, err := Run(t.Context(), options)
		require.NoError(t, err)
		require.Equal(t, expected, report.Problems)
	}
}

// countedCluster is a keyedCluster whose history is that of counter.
type countedCluster struct {
	*keyedCluster
	counter kaldenv1.EvidenceClient
}

func (c countedCluster) CountHistoryRecords(ctx context.Context, scan *kaldenv1.AuditScanRequest, _ ...grpc.CallOption) (*kaldenv1.CountHistoryRecordsResponse, error) {
	return c.counter.CountHistoryRecords(ctx, scan)
}

func TestEachCycleCountsTheHistory(t *testing.T) {
	t.Parallel()
	cluster, options := startIncrementalAudits(t)
	options.Client = countedCluster{cluster, restoredCluster{cluster.fakeCluster, 3}}
	require.Empty(t, runAudits(t, options, testCycleLength-1))
	require.Contains(t, runAudits(t, options, 1), "the evidence table has 3 records")
}

func TestHistoryThatAnEarlierReleaseHasWaivedIsCounted(t *testing.T) {
	t.Parallel()
	cluster, options := startIncrementalAudits(t)
	saved, err := readState(options.StatePath)
	require.NoError(t, err)
	saved.IsHistoryDue = true
	require.NoError(t, saved.writeToFile(options.StatePath))
	options.Client = countedCluster{cluster, restoredCluster{cluster.fakeCluster, 3}}
	require.Contains(t, runAudits(t, options, 1), "the evidence table has 3 records")
	options.Client = cluster
	require.Empty(t, runAudits(t, options, 1))
	options.Client = countedCluster{cluster, restoredCluster{cluster.fakeCluster, 3}}
	require.Empty(t, runAudits(t, options, 1), "a completed count must clear is_history_due")
}
