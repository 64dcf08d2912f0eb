package sealer_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/domain/sealer"
)

func TestAttachmentKeepsTheChangeTimestampOfItsRelease(t *testing.T) {
	h := newHarness(t, 1, 1)
	h.runLoad(time.Second)
	require.NoError(t, callSealer(h, (*sealer.Sealer).PrepareBackup, &kaldenv1.PrepareBackupRequest{BackupId: 1, Attach: true, Epoch: 1}))
	h.runLoad(2 * time.Second)
	service := h.Gateways[0].Sealer
	request := &kaldenv1.ConfirmBackupRequest{BackupId: 1, Checkpoint: string(service.GetLastHead().SignedCheckpoint), ChangeTimestamp: 7}
	require.NoError(t, callSealer(h, (*sealer.Sealer).ConfirmBackup, request))
	attachment, err := runTask(h, h.Gateways[0], service.ReadAttachment)
	require.NoError(t, err)
	require.Equal(t, request.ChangeTimestamp, attachment.ChangeTimestamp)
}
