package sealer_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/mod/sumdb/tlog"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/domain/backupsource"
	"github.com/kalden/kalden/internal/domain/sealer"
	"github.com/kalden/kalden/internal/testing/logharness"
)

func TestCheckpointOfAForkIsNeitherConfirmedNorCosigned(t *testing.T) {
	h := logharness.New(t, 1, 1)
	h.RunLoad(3 * time.Second)
	h.VerifyLog(h.Gateways[0])
	newest, forkSigner := h.Gateways[0].Sealer.GetLastHead(), h.NewSigner("fork", evidence.PurposeCheckpoints)
	require.Greater(t, newest.Tree.Size, uint64(evidence.BundleSize))
	requireResult := func(signed []byte, expectedErr error) {
		require.ErrorIs(t, logharness.CallBackup(h, (*backupsource.Service).ConfirmBackup, &kaldenv1.ConfirmBackupRequest{BackupId: 1, Checkpoint: string(signed)}), expectedErr)
		report := &kaldenv1.ReportCosigningRequest{Checkpoint: string(signed), Witnesses: []*kaldenv1.WitnessStatus{{Name: "witness"}}}
		_, err := logharness.RunTask(h, h.Gateways[0], func(task *eventloop.Task, deadline time.Duration) (any, error) {
			return h.Gateways[0].Sealer.ReportCosigning(task, report, deadline)
		})
		require.ErrorIs(t, err, expectedErr)
	}
	for _, signed := range slices.Sorted(maps.Keys(h.Heads)) {
		head := h.Heads[signed]
		requireResult(head.SignedCheckpoint, nil)
		requireResult(forkSigner.SignCheckpoint(head.Tree.Size, tlog.Hash{1}, head.Timestamp), sealer.ErrInvalidArgument)
		if head.Tree.Size < newest.Tree.Size {
			requireResult(forkSigner.SignCheckpoint(head.Tree.Size, head.Tree.ComputeRoot(nil), newest.Timestamp), sealer.ErrInvalidArgument)
		}
	}
}
