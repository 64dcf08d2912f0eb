package sealer_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/domain/sealer"
	"github.com/kalden/kalden/internal/kv/oracle"
	"github.com/kalden/kalden/internal/kv/txn"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/testing/logharness"
	"github.com/kalden/kalden/internal/testing/simworld"
	"github.com/kalden/kalden/internal/testing/testcluster"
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

// earlierRevocation is the txn.Handler of a revocation by an earlier release.
type earlierRevocation struct {
	change *evidence.KeyChange
	done   func(txn.Result, error)
}

func (r earlierRevocation) AppendEvidence(buffer []byte, startTimestamp uint64) []byte {
	stored := r.change.AppendStored(buffer, startTimestamp, "admin")
	stored[len(buffer)+1] = evidence.RecordVersion
	return stored
}

func (r earlierRevocation) Finish(result txn.Result) { r.done(result, result.Err) }

func revokeKeyWithoutAnnouncement(h *logharness.Harness, gateway *testcluster.Gateway, signer *evidence.Signer) {
	change := evidence.RevokeKey(h.RootKey, signer.GetCertificate())
	_, err := logharness.RunTask(h, gateway, func(task *eventloop.Task, deadline time.Duration) (txn.Result, error) {
		return eventloop.Await(task, func(done func(txn.Result, error)) {
			gateway.Transactions.Execute(&txn.Transaction{
				Digest: change.ComputeDigest(), Fingerprint: sealer.ComputeKeyChangeFingerprint(change),
				Deadline: deadline, Handler: earlierRevocation{change, done}, IsPresigned: true,
			})
		})
	})
	require.NoError(h.T, err)
}

func TestSealedLogDecidesOnSigningWhileRequestRangesAreDown(t *testing.T) {
	h := logharness.New(t, 9, 1)
	gateway, signer := h.Gateways[0], h.NewSigner("restarted", evidence.PurposeRecords)
	options := sealer.Options{RecordSigner: signer, CheckpointSigner: h.NewSigner("restarted checkpoints", evidence.PurposeCheckpoints)}
	startSealer := func(options sealer.Options) *sealer.Sealer {
		started := h.StartExtraSealer(gateway, options)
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
	lateTimestamp := restarted.GetLastHead().Timestamp + evidence.RevocationDelay + 1
	require.True(t, restarted.CanSign(lateTimestamp))
	restarted.GetLastHead().AnnouncedFrom = 0 // A head of wire version 3 has none.
	require.False(t, restarted.CanSign(lateTimestamp))

	revokeKeyWithoutAnnouncement(h, gateway, signer)
	h.World.RunFor(10 * time.Second)
	require.False(t, restarted.IsReady())
	require.False(t, startSealer(outageOptions).IsReady(), "the key is revoked")
}

// oracleWithFloor reports that the announcements below floorTimestamp are lost.
type oracleWithFloor struct {
	sealer.Oracle
	floorTimestamp uint64
}

func (o *oracleWithFloor) GetRevocations() oracle.Revocations {
	return oracle.Revocations{FloorTimestamp: o.floorTimestamp}
}

func TestGatewayIsNotReadyWhileItCannotSign(t *testing.T) {
	h := logharness.New(t, 9, 1)
	gateway := h.Gateways[0]
	h.World.RunFor(4 * time.Second)
	announcements := &oracleWithFloor{Oracle: gateway.Oracle}
	// This sealer extends its permission to sign only from the head, after each lookup has timed out.
	gateway.Sealer = h.StartExtraSealer(gateway, sealer.Options{
		Oracle: announcements, RecordSigner: gateway.RecordSigner, CheckpointSigner: h.NewSigner("checkpoints", evidence.PurposeCheckpoints),
		Transactions: txn.NewClient(txn.Options{Loop: gateway.Process, Sender: senderWithoutRequestRanges{gateway.Router, gateway.Process}, Oracle: gateway.Oracle}),
	})
	h.World.RunFor(5 * time.Second)
	require.NoError(t, gateway.CheckReadiness())
	announcements.floorTimestamp = gateway.Sealer.GetLastHead().Timestamp + 1
	require.ErrorContains(t, gateway.CheckReadiness(), "cannot sign")

	announcements.floorTimestamp = 0
	canSignWithoutAnnouncements := func() bool {
		gateway.Sealer.GetLastHead().AnnouncedFrom = 0 // A head of wire version 3 has none.
		timestamp, _ := gateway.Sealer.GetNewestSample()
		return gateway.Sealer.CanSign(timestamp)
	}
	require.True(t, canSignWithoutAnnouncements())
	require.NoError(t, gateway.CheckReadiness())
	gateway.StepClock(2 * time.Hour)
	require.True(t, h.World.RunUntil(2*time.Second, func() bool { return !canSignWithoutAnnouncements() }))
	require.ErrorContains(t, gateway.CheckReadiness(), "cannot sign")
}
