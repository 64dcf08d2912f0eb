package sealer_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/domain/sealer"
	"github.com/kalden/kalden/internal/kv/txn"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/network/versions"
	"github.com/kalden/kalden/internal/testing/simworld"
)

// senderWithoutRequestRanges fails every operation on a request row at its deadline.
type senderWithoutRequestRanges struct {
	protocol.QueueingSender
	process *simworld.Process
}

func (s senderWithoutRequestRanges) Send(kind protocol.Kind, deadline time.Duration, operation protocol.Operation) {
	if keyspace.GetTable(operation.GetKey()) != keyspace.TableRequest {
		s.QueueingSender.Send(kind, deadline, operation)
		return
	}
	s.process.After(deadline-s.process.Now(), func() { operation.Complete(nil, protocol.ErrDeadlineExceeded) })
}

func (s senderWithoutRequestRanges) SendQueued(deadline time.Duration, _ uint64, operation protocol.QueuedOperation) {
	s.Send(protocol.KindWrite, deadline, operation)
}

func TestSealedLogDecidesOnSigningWhileRequestRangesAreDown(t *testing.T) {
	h := newHarnessWithVersion(t, 9, 1, versions.Oldest)
	gateway, signer := h.Gateways[0], h.newSigner("restarted", evidence.PurposeRecords)
	options := sealer.Options{RecordSigner: signer, CheckpointSigner: h.newSigner("restarted checkpoints", evidence.PurposeCheckpoints)}
	startSealer := func(options sealer.Options) *sealer.Sealer {
		started := h.startExtraSealer(gateway, options)
		h.World.RunFor(6 * time.Second)
		return started
	}
	outageOptions := options
	outageOptions.Transactions = txn.NewClient(txn.Options{
		Loop: gateway.Process, Sender: senderWithoutRequestRanges{gateway.Router, gateway.Process}, Oracle: gateway.Oracle, SignRecords: signer.SignRecords,
	})
	require.False(t, startSealer(outageOptions).IsReady(), "the key has no certificate in the log")
	require.True(t, startSealer(options).IsReady())
	restarted := startSealer(outageOptions)
	require.True(t, restarted.IsReady())
	require.False(t, restarted.CanSign(restarted.GetLastHead().Timestamp+evidence.RevocationDelay+1))

	gateway.Version.ObserveVersion(versions.SafetyChecks)
	require.NoError(t, h.revokeKey(gateway, gateway.Sealer, signer))
	h.World.RunFor(10 * time.Second)
	require.False(t, restarted.IsReady())
	require.False(t, startSealer(outageOptions).IsReady(), "the key is revoked")
}

func TestGatewayIsNotReadyWhileItCannotSign(t *testing.T) {
	h := newHarnessWithVersion(t, 9, 1, versions.Oldest)
	gateway := h.Gateways[0]
	h.World.RunFor(4 * time.Second)
	// This sealer extends its permission to sign only from the head, after each lookup has timed out.
	gateway.Sealer = h.startExtraSealer(gateway, sealer.Options{
		RecordSigner: gateway.RecordSigner, CheckpointSigner: h.newSigner("checkpoints", evidence.PurposeCheckpoints),
		Transactions: txn.NewClient(txn.Options{Loop: gateway.Process, Sender: senderWithoutRequestRanges{gateway.Router, gateway.Process}, Oracle: gateway.Oracle}),
	})
	h.World.RunFor(5 * time.Second)
	require.NoError(t, gateway.CheckReadiness())
	gateway.StepClock(2 * time.Hour)
	require.True(t, h.World.RunUntil(2*time.Second, func() bool {
		timestamp, _ := gateway.Sealer.GetNewestSample()
		return !gateway.Sealer.CanSign(timestamp)
	}))
	require.ErrorContains(t, gateway.CheckReadiness(), "cannot sign")
}
