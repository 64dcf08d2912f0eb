package sealer_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/domain/backupsource"
	"github.com/kalden/kalden/internal/domain/sealer"
	"github.com/kalden/kalden/internal/kv/txn"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/testing/logharness"
)

type countingSender struct {
	protocol.QueueingSender
	operationCount int
}

func (s *countingSender) Send(kind protocol.Kind, deadline time.Duration, operation protocol.Operation) {
	s.operationCount++
	s.QueueingSender.Send(kind, deadline, operation)
}

func startSealerWithStoppedBackup(h *logharness.Harness) (*sealer.Sealer, *countingSender) {
	gateway := h.Gateways[0]
	sender := &countingSender{QueueingSender: gateway.Router}
	service := h.StartExtraSealer(gateway, sealer.Options{
		RecordSigner: gateway.RecordSigner, CheckpointSigner: h.NewSigner("waiting", evidence.PurposeCheckpoints),
		Transactions: txn.NewClient(txn.Options{Loop: gateway.Process, Sender: sender, Oracle: gateway.Oracle, SignRecords: gateway.RecordSigner.SignRecords}),
	})
	_, err := logharness.RunTask(h, gateway, func(task *eventloop.Task, deadline time.Duration) (any, error) {
		return backupsource.New(service).PrepareBackup(task, &kaldenv1.PrepareBackupRequest{BackupId: 1, Epoch: 1, Attach: true}, deadline)
	})
	require.NoError(h.T, err)
	return service, sender
}

func TestCallersThatWaitForTheBackupShareTheirReads(t *testing.T) {
	const callerCount = 1000
	h := logharness.New(t, 1, 1)
	gateway := h.Gateways[0]
	service, sender := startSealerWithStoppedBackup(h)
	transferID := h.WaitForOutcome(h.StartTransfer(gateway, "funding", "alice"), kaldenv1.Outcome_COMMITTED).TransferId
	var failures []error
	for range callerCount {
		gateway.Process.Post(func() {
			eventloop.Spawn(gateway.Process, func(task *eventloop.Task) {
				_, err := service.WaitForRecord(task, transferID, gateway.Process.Now()+5*time.Second)
				failures = append(failures, err)
			})
		})
	}
	h.World.RunFor(3 * time.Second)
	require.Greater(t, sender.operationCount, callerCount)
	sender.operationCount = 0
	h.World.RunFor(2100 * time.Millisecond)
	require.Less(t, sender.operationCount, callerCount)
	require.Len(t, failures, callerCount)
	for _, err := range failures {
		require.ErrorIs(t, err, sealer.ErrBackupBehind)
	}
}

func TestReleaseEndsWaitsGraduallyAndWithoutReads(t *testing.T) {
	const callerCount = 1000
	h := logharness.New(t, 1, 1)
	gateway := h.Gateways[0]
	service, sender := startSealerWithStoppedBackup(h)
	timestamp := h.WaitForOutcome(h.StartTransfer(gateway, "funding", "alice"), kaldenv1.Outcome_COMMITTED).CommitTimestamp
	var endTimes []time.Duration
	for range callerCount {
		gateway.Process.Post(func() {
			eventloop.Spawn(gateway.Process, func(task *eventloop.Task) {
				if release, err := service.WaitForRelease(task, timestamp, gateway.Process.Now()+time.Minute); err == nil && release.Timestamp >= timestamp {
					endTimes = append(endTimes, gateway.Process.Now())
				}
			})
		})
	}
	h.World.RunFor(3 * time.Second)
	require.Empty(t, endTimes)
	sender.operationCount = 0
	_, err := logharness.RunTask(h, gateway, func(task *eventloop.Task, deadline time.Duration) (any, error) {
		return backupsource.New(service).ConfirmBackup(task, &kaldenv1.ConfirmBackupRequest{BackupId: 1, Checkpoint: string(service.GetLastHead().SignedCheckpoint)}, deadline)
	})
	require.NoError(t, err)
	h.World.RunFor(200 * time.Millisecond)
	require.Len(t, endTimes, callerCount)
	require.Less(t, sender.operationCount, callerCount/10)
	require.Greater(t, endTimes[callerCount-1]-endTimes[0], 25*time.Millisecond)
}

func TestBundleIsCachedAfterItsFirstProof(t *testing.T) {
	h := logharness.New(t, 1, 1)
	gateway := h.Gateways[0]
	transferID := h.WaitForOutcome(h.StartTransfer(gateway, "funding", "alice"), kaldenv1.Outcome_COMMITTED).TransferId
	record, err := logharness.RunTask(h, gateway, func(task *eventloop.Task, deadline time.Duration) (sealer.ReleasedRecord, error) {
		return gateway.Sealer.WaitForRecord(task, transferID, deadline)
	})
	require.NoError(t, err)
	require.False(t, gateway.Sealer.IsBundleCached(record))
	_, err = logharness.RunTask(h, gateway, func(task *eventloop.Task, deadline time.Duration) ([]byte, error) {
		return gateway.Sealer.ProveRecord(task, record, deadline)
	})
	require.NoError(t, err)
	require.True(t, gateway.Sealer.IsBundleCached(record))
}
