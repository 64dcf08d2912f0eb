package sealer_test

import (
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/domain/backupsource"
	"github.com/kalden/kalden/internal/domain/sealer"
	"github.com/kalden/kalden/internal/kv/txn"
	"github.com/kalden/kalden/internal/testing/logharness"
)

func TestOnlyTheRootKeysNoticeOfARestoreStopsTransfers(t *testing.T) {
	h := logharness.New(t, 1, 1)
	require.NoError(t, logharness.CallBackup(h, (*backupsource.Service).PrepareBackup, &kaldenv1.PrepareBackupRequest{BackupId: 1, Epoch: 1, Attach: true}))
	timestamp := h.Gateways[0].Sealer.GetLastHead().Timestamp
	sendNotice := func(key ed25519.PrivateKey, backupID uint64) error {
		return logharness.CallBackup(h, (*backupsource.Service).ConfirmBackup, &kaldenv1.ConfirmBackupRequest{BackupId: backupID, RestoreNotice: sealer.SignRestoreNotice(key, backupID, timestamp)})
	}
	requireOutcome := func(expected kaldenv1.Outcome) {
		h.World.RunFor(1100 * time.Millisecond)
		for _, gateway := range h.Gateways {
			h.WaitForOutcome(h.StartTransfer(gateway, "funding", "alice"), expected)
		}
	}
	require.ErrorIs(t, sendNotice(evidence.DeriveKey("another key"), 1), sealer.ErrInvalidArgument)
	require.NoError(t, sendNotice(h.RootKey, 2))
	requireOutcome(kaldenv1.Outcome_COMMITTED)
	require.NoError(t, sendNotice(h.RootKey, 1))
	requireOutcome(kaldenv1.Outcome_NOT_ATTEMPTED)
	_, err := logharness.RunTask(h, h.Gateways[0], func(task *eventloop.Task, deadline time.Duration) (txn.Result, error) {
		return eventloop.Await(task, func(done func(txn.Result, error)) {
			h.Gateways[0].Transactions.CancelRequest(txn.Digest{1}, deadline, done)
		})
	})
	require.ErrorIs(t, err, sealer.ErrSuperseded)

	require.NoError(t, logharness.CallBackup(h, (*backupsource.Service).DetachBackup, &kaldenv1.DetachBackupRequest{Epoch: 2}))
	require.NoError(t, logharness.CallBackup(h, (*backupsource.Service).PrepareBackup, &kaldenv1.PrepareBackupRequest{BackupId: 1, Epoch: 3, Attach: true}))
	require.NoError(t, sendNotice(h.RootKey, 1))
	requireOutcome(kaldenv1.Outcome_COMMITTED)
}
