package backup_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/operations/backup"
)

// slowlySealingCluster has one unsealed transfer, which started at startTimestamp.
type slowlySealingCluster struct {
	stalledCluster
	startTimestamp uint64
	isUndecided    bool
}

func (c *slowlySealingCluster) ScanUnsealed(_ context.Context, scan *kaldenv1.ScanUnsealedRequest, _ ...grpc.CallOption) (*kaldenv1.ScanUnsealedResponse, error) {
	switch {
	case scan.MinTimestamp > c.startTimestamp:
		return &kaldenv1.ScanUnsealedResponse{}, nil
	case c.isUndecided:
		return &kaldenv1.ScanUnsealedResponse{UndecidedTimestamps: []uint64{c.startTimestamp}}, nil
	}
	return &kaldenv1.ScanUnsealedResponse{Leaves: c.leaves[len(c.leaves)-1:]}, nil
}

func TestBackupWithUnsealedOutcomesIsAttestedUnlessThatLosesOne(t *testing.T) {
	for _, isUndecided := range []bool{false, true} {
		c := newAttestingCluster(t)
		slow := &slowlySealingCluster{stalledCluster: stalledCluster{mockCluster: c.mockCluster, signedCheckpoint: c.signCheckpoint()}, startTimestamp: c.timestamp + 1}
		c.service, c.hasRevokedKey = slow, true
		writer := c.startWriter(t)
		c.hasRevokedKey = false
		c.addTransfers(1)
		c.timestamp += uint64(4 * time.Second)
		expected, err := writer.RunRound(t.Context(), backup.RoundOptions{})
		require.NoError(t, err)

		slow.isUndecided = isUndecided
		_, err = writer.RunScanStep(t.Context())
		require.NoError(t, err)
		_, err = writer.RunRound(t.Context(), backup.RoundOptions{})
		require.NoError(t, err)
		options := c.newVerifyOptions(c.store)
		options.AllowsUnattested = isUndecided
		report, err := backup.Verify(t.Context(), options, t.TempDir())
		require.NoError(t, err, "isUndecided=%t", isUndecided)
		require.EqualValues(t, 1, report.TransferCount, "isUndecided=%t", isUndecided)
		require.Equal(t, expected.Timestamp, report.Timestamp, "isUndecided=%t", isUndecided)
	}
}
