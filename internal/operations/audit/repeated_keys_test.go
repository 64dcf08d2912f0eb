package audit

import (
	"context"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
)

type clusterWithCopies struct {
	*fakeCluster
	copies []*kaldenv1.AuditRequest
}

func (c clusterWithCopies) ScanRequestCopies(context.Context, *kaldenv1.AuditScanRequest, ...grpc.CallOption) (*kaldenv1.ScanRequestsResponse, error) {
	return &kaldenv1.ScanRequestsResponse{Requests: c.copies}, nil
}

func TestRepeatedKeyIsListedAndPassesOnlyIfAcceptedAndStored(t *testing.T) {
	cluster, options := newFakeCluster()
	committed := cluster.requests[2]
	cancelled := &kaldenv1.AuditRequest{RequestDigest: committed.RequestDigest, Outcome: kaldenv1.Outcome_CANCELLED, TransferId: 45, CommitTimestamp: 45}
	options.Client = clusterWithCopies{cluster, []*kaldenv1.AuditRequest{cancelled}}
	for _, stored := range []*kaldenv1.AuditRequest{committed, cancelled} {
		for _, options.AcceptsRepeatedKeys = range []bool{false, true} {
			cluster.requests[2] = stored
			report, err := Run(t.Context(), options)
			require.NoError(t, err)
			require.Equal(t, options.AcceptsRepeatedKeys, report.IsConsistent, report.Problems)
			require.Equal(t, []RepeatedKey{{"1d" + strings.Repeat("0", 30), []RepeatedOutcome{
				{"COMMITTED", 29, 30, stored == committed}, {"CANCELLED", 45, 45, stored == cancelled},
			}}}, report.RepeatedKeys)
		}
	}
	// The key has no row, and then another key lacks its row.
	for _, lostIndex := range []int{2, 3} {
		intact := slices.Clone(cluster.requests)
		cluster.requests = slices.Delete(cluster.requests, lostIndex, lostIndex+1)
		report, err := Run(t.Context(), options)
		require.NoError(t, err)
		require.Contains(t, strings.Join(report.Problems, "\n"), "is in the log but not in the request table")
		cluster.requests = intact
	}
}
