package backup_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/operations/backup"
	"github.com/kalden/kalden/internal/operations/backup/backuptest"
	"github.com/kalden/kalden/internal/operations/restore"
)

// slowlySealingCluster has one unsealed transfer, which started at startTimestamp.
type slowlySealingCluster struct {
	backuptest.StalledCluster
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
	return &kaldenv1.ScanUnsealedResponse{Leaves: c.Leaves[len(c.Leaves)-1:]}, nil
}

func TestBackupWithUnsealedOutcomesIsAttestedUnlessThatLosesOne(t *testing.T) {
	for _, isUndecided := range []bool{false, true} {
		c := backuptest.NewAttestingCluster(t)
		slow := &slowlySealingCluster{StalledCluster: backuptest.StalledCluster{Cluster: c.Cluster, SignedCheckpoint: c.SignCheckpoint()}, startTimestamp: c.Timestamp + 1}
		c.Service, c.HasRevokedKey = slow, true
		writer := c.StartWriter(t)
		c.HasRevokedKey = false
		c.AddTransfers(1)
		c.Timestamp += uint64(4 * time.Second)
		expected, err := writer.RunRound(t.Context(), backup.RoundOptions{})
		require.NoError(t, err)

		slow.isUndecided = isUndecided
		_, err = writer.RunScanStep(t.Context())
		require.NoError(t, err)
		_, err = writer.RunRound(t.Context(), backup.RoundOptions{})
		require.NoError(t, err)
		options := c.NewVerifyOptions(c.Store)
		options.AllowsUnattested = isUndecided
		report, err := restore.Verify(t.Context(), options, t.TempDir())
		require.NoError(t, err, "isUndecided=%t", isUndecided)
		require.EqualValues(t, 1, report.TransferCount, "isUndecided=%t", isUndecided)
		require.Equal(t, expected.Timestamp, report.Timestamp, "isUndecided=%t", isUndecided)
	}
}
