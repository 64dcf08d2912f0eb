package backupsource_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/domain/backupsource"
	"github.com/kalden/kalden/internal/testing/logharness"
)

func TestAttachmentKeepsTheChangeTimestampOfItsRelease(t *testing.T) {
	h := logharness.New(t, 1, 1)
	h.RunLoad(time.Second)
	require.NoError(t, logharness.CallBackup(h, (*backupsource.Service).PrepareBackup, &kaldenv1.PrepareBackupRequest{BackupId: 1, Attach: true, Epoch: 1}))
	h.RunLoad(2 * time.Second)
	service := h.Gateways[0].Sealer
	request := &kaldenv1.ConfirmBackupRequest{BackupId: 1, Checkpoint: string(service.GetLastHead().SignedCheckpoint), ChangeTimestamp: 7}
	require.NoError(t, logharness.CallBackup(h, (*backupsource.Service).ConfirmBackup, request))
	attachment, err := logharness.RunTask(h, h.Gateways[0], service.ReadAttachment)
	require.NoError(t, err)
	require.Equal(t, request.ChangeTimestamp, attachment.ChangeTimestamp)
}
