package sealer_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/domain/sealer"
)

// prepareBackup attaches backup 1, unless the epoch has changed.
func (h *harness) prepareBackup(t *testing.T) *kaldenv1.PrepareBackupResponse {
	prepared, err := runTask(h, h.Gateways[0], func(task *eventloop.Task, deadline time.Duration) (*kaldenv1.PrepareBackupResponse, error) {
		return h.Gateways[0].Sealer.PrepareBackup(task, &kaldenv1.PrepareBackupRequest{BackupId: 1, Epoch: 1, Attach: true, Wait: true}, deadline)
	})
	require.NoError(t, err)
	return prepared
}

func TestLossRecordIsKeptUntilItsRepairIsConfirmed(t *testing.T) {
	h := newHarness(t, 1, 1)
	for _, step := range []struct {
		request  *kaldenv1.ConfirmBackupRequest
		expected string
	}{
		{&kaldenv1.ConfirmBackupRequest{BackupId: 1, LossRecord: []byte("lost")}, "lost"},
		{&kaldenv1.ConfirmBackupRequest{BackupId: 2, LossRecord: []byte("of another backup")}, "lost"},
		{&kaldenv1.ConfirmBackupRequest{BackupId: 1}, "lost"},
		{&kaldenv1.ConfirmBackupRequest{BackupId: 1, RepairedLossRecord: []byte("lost")}, ""},
	} {
		step.request.Checkpoint = h.prepareBackup(t).Checkpoint.Checkpoint
		require.NoError(t, callSealer(h, (*sealer.Sealer).ConfirmBackup, step.request))
		require.Equal(t, step.expected, string(h.prepareBackup(t).LossRecord))
	}
}
