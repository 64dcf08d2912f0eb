package sealer_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/domain/sealer"
	"github.com/kalden/kalden/internal/kv/oracle"
	"github.com/kalden/kalden/internal/kv/txn"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/testing/logharness"
	"github.com/kalden/kalden/internal/testing/testcluster"
)

// loseAnnouncements applies the operation of a range recovery to the oracle. It must run on the loop of gateway.
func loseAnnouncements(gateway *testcluster.Gateway) {
	gateway.Router.Send(protocol.KindWrite, gateway.Process.Now()+time.Second, &protocol.EncodedOperation{
		Key: keyspace.TableOracle.GetStartKey(), Payload: oracle.EncodeRecovery(0, nil), Done: func([]byte, error) {},
	})
}

func TestNoRecordCommitsAfterTheRevocationOfItsKey(t *testing.T) {
	for seed := range uint64(4) {
		h := logharness.New(t, seed, 1)
		revoked, other := h.Gateways[0], h.Gateways[1]
		for delay := time.Duration(0); delay < 100*time.Millisecond; delay += 200 * time.Microsecond {
			h.World.After(delay, func() { h.StartTransfer(revoked, "funding", "alice") })
		}
		h.World.RunFor(40 * time.Millisecond)
		require.NoError(t, h.RevokeKey(other, other.Sealer, revoked.RecordSigner))
		h.WaitForOutcome(h.StartTransfer(revoked, "funding", "bob"), kaldenv1.Outcome_NOT_ATTEMPTED)
		require.NotEmpty(t, h.AcknowledgedIDs)
		require.ErrorContains(t, revoked.CheckReadiness(), "revoked")
		h.VerifyLog(other)
	}
}

func TestPausedGatewayCommitsNothingAfterARevocation(t *testing.T) {
	for _, isAnnouncementLost := range []bool{false, true} {
		h := logharness.New(t, 7, 1)
		revoked, other := h.Gateways[0], h.Gateways[1]
		h.World.RunFor(3 * time.Second)
		revoked.Process.SetPaused(true)
		require.NoError(t, h.RevokeKey(other, other.Sealer, revoked.RecordSigner))
		if isAnnouncementLost {
			other.Process.Post(func() { loseAnnouncements(other) })
			h.World.RunFor(100 * time.Millisecond)
		}
		result := h.StartTransfer(revoked, "funding", "bob")
		revoked.Process.SetPaused(false)
		h.WaitForOutcome(result, kaldenv1.Outcome_NOT_ATTEMPTED)
		h.World.RunFor(3 * time.Second)
		h.WaitForOutcome(h.StartTransfer(other, "funding", "bob"), kaldenv1.Outcome_COMMITTED)
		h.VerifyLog(other)
	}
}

// forgetfulOracle loses the announcement of keyID once, when the sealer has first seen it.
type forgetfulOracle struct {
	*oracle.Client
	gateway *testcluster.Gateway
	keyID   evidence.KeyID
}

func (o *forgetfulOracle) GetRevocations() oracle.Revocations {
	known := o.Client.GetRevocations()
	if known.HasKey(uint64(o.keyID)) {
		o.keyID = 0
		loseAnnouncements(o.gateway)
	}
	return known
}

func TestRevocationDoesNotCommitWithoutItsAnnouncement(t *testing.T) {
	h := logharness.New(t, 7, 1)
	target, other := h.Gateways[0], h.Gateways[1]
	service := h.StartExtraSealer(other, sealer.Options{
		Oracle:       &forgetfulOracle{other.Oracle, other, target.RecordSigner.GetKeyID()},
		RecordSigner: other.RecordSigner, CheckpointSigner: h.NewSigner("checkpoints", evidence.PurposeCheckpoints),
	})
	require.ErrorIs(t, h.RevokeKey(other, service, target.RecordSigner), txn.ErrCannotSign)
	require.NoError(t, h.RevokeKey(other, service, target.RecordSigner))
	h.VerifyLog(other)
}

func TestOnlyPastRecordsOfARevokedKeyAreEndorsed(t *testing.T) {
	h := logharness.New(t, 7, 1)
	target, other := h.Gateways[0], h.Gateways[1]
	past := h.WaitForOutcome(h.StartTransfer(target, "funding", "bob"), kaldenv1.Outcome_COMMITTED).CommitTimestamp
	endorseRecords := func(timestamp uint64) error {
		_, err := logharness.RunTask(h, other, func(task *eventloop.Task, deadline time.Duration) (txn.Result, error) {
			return other.Sealer.RevokeKey(task, evidence.EndorseRecords(h.RootKey, target.RecordSigner.GetCertificate(), timestamp), "admin", deadline)
		})
		return err
	}
	require.ErrorContains(t, endorseRecords(past), "is not revoked")
	require.NoError(t, h.RevokeKey(other, other.Sealer, target.RecordSigner))
	require.ErrorIs(t, endorseRecords(past+uint64(time.Hour)), txn.ErrFutureTimestamp)
	for _, timestamp := range []uint64{past - 1, past, past} {
		require.NoError(t, endorseRecords(timestamp))
	}
	h.VerifyLog(other)
}
