package backup_test

import (
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/domain/backupsource"
	"github.com/kalden/kalden/internal/operations/backup"
	"github.com/kalden/kalden/internal/operations/backup/backuptest"
)

// pacingRecorder records whether the last call of each method was unpaced. It needs a writer with one worker.
type pacingRecorder struct {
	*backuptest.Cluster
	isUnpaced map[string]bool
}

func (r *pacingRecorder) recordCall(ctx context.Context, method string) {
	headers, _ := metadata.FromOutgoingContext(ctx)
	r.isUnpaced[method] = slices.Contains(headers.Get(backupsource.UnpacedHeader), "true")
}

func (r *pacingRecorder) ReadBackupLeaves(ctx context.Context, request *kaldenv1.ReadBackupLeavesRequest, _ ...grpc.CallOption) (*kaldenv1.ReadBackupLeavesResponse, error) {
	r.recordCall(ctx, "leaves")
	return r.Cluster.ReadBackupLeaves(ctx, request)
}

func (r *pacingRecorder) ScanUncommittedRequests(
	ctx context.Context, scan *kaldenv1.ScanUncommittedRequestsRequest, _ ...grpc.CallOption,
) (*kaldenv1.ScanUncommittedRequestsResponse, error) {
	r.recordCall(ctx, "requests")
	return r.Cluster.ScanUncommittedRequests(ctx, scan)
}

func TestOnlyTheFirstRoundAndRepairsYieldToTransfers(t *testing.T) {
	cluster, store := &pacingRecorder{backuptest.NewCluster(3), map[string]bool{}}, backuptest.NewStore(t)
	runNewWriter := func() {
		clear(cluster.isUnpaced)
		writer := cluster.NewWriter(store)
		writer.Service, writer.WorkerCount = cluster, 1
		_, err := writer.RunRound(t.Context(), backup.RoundOptions{})
		require.NoError(t, err)
	}
	for _, isUnpaced := range []bool{false, true} {
		cluster.AddTransfers(300)
		runNewWriter()
		require.Equal(t, map[string]bool{"leaves": isUnpaced, "requests": isUnpaced}, cluster.isUnpaced)
	}
	require.NoError(t, store.RemoveAll("tile/entries/000"))
	runNewWriter()
	require.Equal(t, map[string]bool{"leaves": false}, cluster.isUnpaced)
}
