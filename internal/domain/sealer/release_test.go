package sealer_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/domain/sealer"
	"github.com/kalden/kalden/internal/kv/txn"
	"github.com/kalden/kalden/internal/network/protocol"
)

type countingSender struct {
	protocol.QueueingSender
	operationCount int
}

func (s *countingSender) Send(kind protocol.Kind, deadline time.Duration, operation protocol.Operation) {
	s.operationCount++
	s.QueueingSender.Send(kind, deadline, operation)
}

func TestCallersThatWaitForTheBackupShareTheirReads(t *testing.T) {
	const callerCount = 1000
	h := newHarness(t, 1, 1)
	gateway := h.Gateways[0]
	sender := &countingSender{QueueingSender: gateway.Router}
	service := h.startExtraSealer(gateway, sealer.Options{
		RecordSigner: gateway.RecordSigner, CheckpointSigner: h.newSigner("waiting", evidence.PurposeCheckpoints),
		Transactions: txn.NewClient(txn.Options{Loop: gateway.Process, Sender: sender, Oracle: gateway.Oracle, SignRecords: gateway.RecordSigner.SignRecords}),
	})
	_, err := runTask(h, gateway, func(task *eventloop.Task, deadline time.Duration) (any, error) {
		return service.PrepareBackup(task, &kaldenv1.PrepareBackupRequest{BackupId: 1, Epoch: 1, Attach: true}, deadline)
	})
	require.NoError(t, err)
	transferID := h.waitForOutcome(h.startTransfer(gateway, "funding", "alice"), kaldenv1.Outcome_COMMITTED).TransferId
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
