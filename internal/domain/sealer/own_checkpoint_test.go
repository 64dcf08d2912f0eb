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
	"github.com/kalden/kalden/internal/domain/sealer"
)

// callSealer runs a method of the first gateway's sealer.
func callSealer[Request, Response any](h *harness, method func(*sealer.Sealer, *eventloop.Task, Request, time.Duration) (Response, error), request Request) error {
	_, err := runTask(h, h.Gateways[0], func(task *eventloop.Task, deadline time.Duration) (Response, error) {
		return method(h.Gateways[0].Sealer, task, request, deadline)
	})
	return err
}

func TestCheckpointOfAForkIsNeitherConfirmedNorCosigned(t *testing.T) {
	h := newHarness(t, 1, 1)
	h.runLoad(3 * time.Second)
	h.verifyLog(h.Gateways[0])
	newest, forkSigner := h.Gateways[0].Sealer.GetLastHead(), h.newSigner("fork", evidence.PurposeCheckpoints)
	require.Greater(t, newest.Tree.Size, uint64(evidence.BundleSize))
	requireResult := func(signed []byte, expectedErr error) {
		require.ErrorIs(t, callSealer(h, (*sealer.Sealer).ConfirmBackup, &kaldenv1.ConfirmBackupRequest{BackupId: 1, Checkpoint: string(signed)}), expectedErr)
		report := &kaldenv1.ReportCosigningRequest{Checkpoint: string(signed), Witnesses: []*kaldenv1.WitnessStatus{{Name: "witness"}}}
		require.ErrorIs(t, callSealer(h, (*sealer.Sealer).ReportCosigning, report), expectedErr)
	}
	for _, signed := range slices.Sorted(maps.Keys(h.heads)) {
		head := h.heads[signed]
		requireResult(head.SignedCheckpoint, nil)
		requireResult(forkSigner.SignCheckpoint(head.Tree.Size, tlog.Hash{1}, head.Timestamp), sealer.ErrInvalidArgument)
		if head.Tree.Size < newest.Tree.Size {
			requireResult(forkSigner.SignCheckpoint(head.Tree.Size, head.Tree.ComputeRoot(nil), newest.Timestamp), sealer.ErrInvalidArgument)
		}
	}
}
