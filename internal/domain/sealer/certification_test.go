package sealer_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/domain/sealer"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/kv/txn"
	"github.com/kalden/kalden/internal/network/protocol"
)

// senderWithStoppedSealing also fails the scans of the evidence tails, as a lock does that only the unavailable request range can decide.
type senderWithStoppedSealing struct {
	senderWithoutRequestRanges
	// hasLostTails also fails the reads of single records.
	hasLostTails bool
}

func (s senderWithStoppedSealing) Send(kind protocol.Kind, deadline time.Duration, operation protocol.Operation) {
	isRecordRead := bytes.Equal(operation.AppendTo(nil), mvcc.AppendReadEvidence(nil, operation.GetKey()))
	if keyspace.GetTable(operation.GetKey()) == keyspace.TableEvidence && (s.hasLostTails || !isRecordRead) {
		s.process.After(deadline-s.process.Now(), func() { operation.Complete(nil, protocol.ErrDeadlineExceeded) })
	} else {
		s.senderWithoutRequestRanges.Send(kind, deadline, operation)
	}
}

func TestGatewayWithUnsealedCertificatesBecomesReady(t *testing.T) {
	h := newHarness(t, 9, 1)
	gateway, stopped := h.Gateways[0], h.Gateways[1]
	newOptions := func(name string) sealer.Options {
		return sealer.Options{RecordSigner: h.newSigner(name, evidence.PurposeRecords), CheckpointSigner: h.newSigner(name+" checkpoints", evidence.PurposeCheckpoints)}
	}
	hasLostTails := false
	isReadyInOutage := func(options sealer.Options) bool {
		options.Transactions = txn.NewClient(txn.Options{
			Loop: gateway.Process, Sender: senderWithStoppedSealing{senderWithoutRequestRanges{gateway.Router, gateway.Process}, hasLostTails},
			Oracle: gateway.Oracle, SignRecords: options.RecordSigner.SignRecords,
		})
		return h.World.RunUntil(30*time.Second, h.startExtraSealer(gateway, options).IsReady)
	}
	// After this revocation, only the sealers in the process of stopped can seal.
	sealedOptions, unsealedOptions := newOptions("sealed"), newOptions("unsealed")
	previous := h.startExtraSealer(stopped, sealedOptions)
	h.World.RunFor(5 * time.Second)
	require.NoError(t, h.revokeKey(stopped, previous, h.newSigner("checkpoints", evidence.PurposeCheckpoints)))
	h.World.RunFor(10 * time.Second)
	require.True(t, h.World.RunUntil(time.Second, h.startExtraSealer(stopped, unsealedOptions).IsReady), "the certificates have not committed")
	stopped.Process.Kill(true)
	require.True(t, isReadyInOutage(sealedOptions), "a gateway with sealed certificates must become ready")
	require.True(t, isReadyInOutage(unsealedOptions), "the restarted gateway is unready")
	recoveredOptions := unsealedOptions
	recoveredOptions.CountExclusions = func() int { return 2 }
	require.False(t, isReadyInOutage(recoveredOptions), "a range recovery may lose the certificates")
	require.False(t, isReadyInOutage(newOptions("new")), "the keys have no certificate")
	hasLostTails = true
	require.False(t, isReadyInOutage(unsealedOptions), "the records of the certificates may be lost")
	require.True(t, isReadyInOutage(sealedOptions), "a gateway with sealed certificates needs no tail")
}

// The derived row of the certificate outlasts the revocation, and the oracle reports no announcement of that.
func TestGatewayWithARevokedKeyStaysUnreadyInAnOutage(t *testing.T) {
	h := newHarness(t, 9, 1)
	gateway := h.Gateways[0]
	options := sealer.Options{RecordSigner: h.newSigner("revoked", evidence.PurposeRecords), CheckpointSigner: h.newSigner("checkpoints", evidence.PurposeCheckpoints)}
	require.True(t, h.World.RunUntil(5*time.Second, h.startExtraSealer(gateway, options).IsReady))
	h.revokeKeyWithoutAnnouncement(gateway, options.RecordSigner)
	h.World.RunFor(10 * time.Second)
	options.Transactions = txn.NewClient(txn.Options{Loop: gateway.Process, Sender: senderWithoutRequestRanges{gateway.Router, gateway.Process}, Oracle: gateway.Oracle})
	require.False(t, h.World.RunUntil(30*time.Second, h.startExtraSealer(gateway, options).IsReady))
}

func TestExclusionSuspendsSigningOnlyWithAnUnsealedCertificate(t *testing.T) {
	h := newHarness(t, 9, 1)
	gateway, exclusionCount := h.Gateways[0], 0
	// The first process has a new signing key, and the second only a new checkpoint key.
	for _, checkpointName := range []string{"checkpoints", "new checkpoints"} {
		service := h.startExtraSealer(gateway, sealer.Options{
			RecordSigner: h.newSigner("new", evidence.PurposeRecords), CheckpointSigner: h.newSigner(checkpointName, evidence.PurposeCheckpoints),
			CountExclusions: func() int { return exclusionCount },
		})
		require.True(t, h.World.RunUntil(5*time.Second, service.IsReady))
		exclusionCount++
		require.False(t, service.IsReady(), "checkpoint_name=%q", checkpointName)
		require.True(t, h.World.RunUntil(2*time.Second, service.IsReady))
		h.World.RunFor(10 * time.Second)
		exclusionCount++
		require.True(t, service.IsReady())
	}
}
