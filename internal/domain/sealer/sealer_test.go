package sealer_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/domain/sealer"
	"github.com/kalden/kalden/internal/kv/txn"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/testing/logharness"
)

// timestampRequestTime is long enough to send a request to the oracle, and shorter than its round trip.
const timestampRequestTime = 350 * time.Microsecond

// The spending transfer starts before the bound and commits after a credit that starts after the
// bound. Sealing by start timestamp would release a checkpoint in which alice is overdrawn.
func TestTransferThatSpendsALaterCreditIsCarriedForward(t *testing.T) {
	for _, crashesSealer := range []bool{false, true} {
		t.Run(fmt.Sprintf("crashesSealer=%t", crashesSealer), func(t *testing.T) {
			h := logharness.New(t, 1, 1)
			h.World.RunFor(11 * time.Second) // The standby stops prefetching, so its next transfer waits for a start timestamp.
			active, standby := h.FindActiveGateway()
			waitForNextHead := func() *sealer.Head {
				previous := active.Sealer.GetLastHead()
				require.True(t, h.World.RunUntil(2*time.Second, func() bool { return active.Sealer.GetLastHead() != previous }))
				return active.Sealer.GetLastHead()
			}
			// An idle sealer draws a timestamp once a second, and uses it as the bound of the next round.
			waitForNextHead()
			h.World.RunFor(900 * time.Millisecond)
			spending := h.StartTransfer(standby, "alice", "bob")
			h.World.RunFor(timestampRequestTime)
			standby.Process.SetPaused(true)
			waitForNextHead()
			h.World.RunFor(50 * time.Millisecond) // The gateway prefetches start timestamps above the bound.
			credit := h.WaitForOutcome(h.StartTransfer(active, "funding", "alice"), kaldenv1.Outcome_COMMITTED)
			h.World.RunFor(20 * time.Millisecond) // The credit's secondary commits.
			standby.Process.SetPaused(false)
			h.WaitForOutcome(spending, kaldenv1.Outcome_COMMITTED)

			head := waitForNextHead()
			require.IsIncreasing(t, []uint64{spending.TransferId, head.Timestamp, credit.TransferId, credit.CommitTimestamp, spending.CommitTimestamp})
			require.Equal(t, spending.TransferId, head.RescanTimestamp)
			require.NotContains(t, head.PartialBundle, spending.TransferId)
			if crashesSealer {
				active.Process.Kill(true)
			}
			transferIDs := h.VerifyLog(standby)
			require.Equal(t, []uint64{credit.TransferId, spending.TransferId}, transferIDs[len(transferIDs)-2:])
		})
	}
}

func TestAttemptBelowTheBoundStartsAgain(t *testing.T) {
	h := logharness.New(t, 2, 1)
	h.World.RunFor(3 * time.Second)
	active, standby := h.FindActiveGateway()
	result := h.StartTransfer(standby, "funding", "alice")
	h.World.RunFor(timestampRequestTime)
	standby.Process.SetPaused(true)
	h.World.RunFor(3 * time.Second)
	bound := active.Sealer.GetLastHead().Timestamp
	standby.Process.SetPaused(false)
	require.Greater(t, h.WaitForOutcome(result, kaldenv1.Outcome_COMMITTED).TransferId, bound)
	h.VerifyLog(active)
}

// Sealers with very short timeouts and occasional slow jobs consider each other overdue, so their
// rounds overlap.
func TestSimultaneousRoundsReleaseOneHistory(t *testing.T) {
	h := logharness.New(t, 3, 1)
	for _, gateway := range h.Gateways {
		gateway.Process.DrawJobDelay = func() time.Duration {
			if h.World.GetRandom().IntN(10) == 0 {
				return h.World.DrawDuration(0, 400*time.Millisecond)
			}
			return 0
		}
		gateway.Sealer = h.StartExtraSealer(gateway, sealer.Options{
			Timing:       protocol.Timing{Scale: 0.1},
			RecordSigner: gateway.RecordSigner, CheckpointSigner: h.NewSigner("checkpoints", evidence.PurposeCheckpoints),
		})
	}
	h.RunLoad(6 * time.Second)
	sealerIDs := map[uint64]bool{}
	for _, head := range h.Heads {
		sealerIDs[head.SealerID] = true
	}
	require.GreaterOrEqual(t, len(sealerIDs), 3)
	h.VerifyLog(h.Gateways[0])
}

func TestReceipts(t *testing.T) {
	h := logharness.New(t, 4, 1)
	gateway := h.Gateways[1]
	buildReceipt := func(transferID uint64) ([]byte, error) {
		return logharness.RunTask(h, gateway, func(task *eventloop.Task, deadline time.Duration) ([]byte, error) {
			return gateway.Sealer.BuildReceipt(task, transferID, deadline)
		})
	}
	h.RunLoad(6 * time.Second)
	unsealedID := h.WaitForOutcome(h.StartTransfer(gateway, "funding", "bob"), kaldenv1.Outcome_COMMITTED).TransferId
	_, err := buildReceipt(unsealedID)
	require.NoError(t, err)
	_, err = buildReceipt(unsealedID + 1)
	require.ErrorIs(t, err, txn.ErrNotFound)

	transferIDs := h.VerifyLog(gateway)
	for _, index := range []int{0, 4, 255, 256, 511, 512, 1023, 1024, len(transferIDs) - 1} {
		encoded, err := buildReceipt(transferIDs[index])
		require.NoError(t, err)
		receipt, err := evidence.OpenReceipt(encoded, evidence.GetPublicKey(h.RootKey))
		require.NoError(t, err)
		require.EqualValues(t, index, receipt.Index)
		require.Equal(t, transferIDs[index], receipt.Leaf.TransferID)
	}
}

// The revocation stops all sealers, which leaves a backlog for one with a new key and small rounds.
func TestNewCheckpointKeyCatchesUpAfterRevocation(t *testing.T) {
	h := logharness.New(t, 5, 3)
	gateway := h.Gateways[0]
	oldKey := h.NewSigner("checkpoints", evidence.PurposeCheckpoints)
	require.ErrorContains(t, h.RevokeKey(gateway, gateway.Sealer, oldKey), "is in use by gateway")

	options := sealer.Options{RecordSigner: gateway.RecordSigner, CheckpointSigner: h.NewSigner("rotated", evidence.PurposeCheckpoints), MaxRoundSize: 30}
	temporary := h.StartGateway()
	require.NoError(t, h.RevokeKey(temporary, h.StartExtraSealer(temporary, options), oldKey))
	temporary.Process.Kill(true)
	for range 6 {
		h.RunLoad(time.Second)
		h.SplitTail(gateway)
	}
	stalledHead := gateway.Sealer.GetLastHead()
	require.Less(t, stalledHead.Timestamp, h.AcknowledgedIDs[0])
	require.True(t, gateway.Sealer.HasRevokedCheckpointKey())

	rotated := h.StartExtraSealer(gateway, options)
	observer := h.StartExtraSealer(h.Gateways[1], sealer.Options{RecordSigner: gateway.RecordSigner, CheckpointSigner: oldKey})
	var treeSizes []uint64
	for endTime := h.World.Now() + 3*time.Second; h.World.Now() < endTime; {
		head, err := logharness.RunTask(h, h.Gateways[1], observer.ReadHead)
		require.NoError(t, err)
		h.Heads[string(head.SignedCheckpoint)], treeSizes = head, append(treeSizes, head.Tree.Size)
	}
	require.Greater(t, len(slices.Compact(treeSizes)), 5, "the backlog was not sealed in several rounds")
	require.True(t, observer.HasRevokedCheckpointKey())
	require.False(t, rotated.HasRevokedCheckpointKey())
	h.VerifyLog(gateway)
}

func TestGatewayStopsSigningWithARevokedKey(t *testing.T) {
	h := logharness.New(t, 6, 1)
	revoked, other := h.Gateways[0], h.Gateways[1]
	for range 2 {
		require.NoError(t, h.RevokeKey(other, other.Sealer, revoked.RecordSigner))
	}
	require.ErrorIs(t, h.RevokeKey(other, other.Sealer, h.NewSigner("unknown", evidence.PurposeRecords)), txn.ErrNotFound)
	h.RunLoad(1500 * time.Millisecond)
	require.False(t, revoked.Sealer.IsReady())
	h.WaitForOutcome(h.StartTransfer(revoked, "funding", "bob"), kaldenv1.Outcome_NOT_ATTEMPTED)
	h.VerifyLog(other)
}

func TestPausedGatewayCannotSignLongAfterARevocation(t *testing.T) {
	h := logharness.New(t, 7, 1)
	revoked, other := h.Gateways[0], h.Gateways[1]
	revoked.Process.SetPaused(true)
	require.NoError(t, h.RevokeKey(other, other.Sealer, revoked.RecordSigner))
	other.StepClock(2 * time.Duration(evidence.RevocationDelay))
	h.World.RunFor(10 * time.Second)
	result := h.StartTransfer(revoked, "funding", "bob")
	revoked.Process.SetPaused(false)
	h.WaitForOutcome(result, kaldenv1.Outcome_NOT_ATTEMPTED)
	h.WaitForOutcome(h.StartTransfer(other, "funding", "bob"), kaldenv1.Outcome_COMMITTED)
	h.VerifyLog(other)
}

func TestMisconfiguredGatewayNeverSigns(t *testing.T) {
	h := logharness.New(t, 8, 1)
	gateway, otherRoot := h.Gateways[0], evidence.DeriveKey("other bank")
	checkpointSigner := h.NewSigner("checkpoints", evidence.PurposeCheckpoints)
	foreignCheckpointSigner := evidence.CertifyKey(otherRoot, otherRoot, evidence.PurposeCheckpoints, "foreign")
	for name, options := range map[string]sealer.Options{
		"foreign root": {
			RecordSigner: evidence.CertifyKey(otherRoot, evidence.DeriveKey("foreign"), evidence.PurposeRecords, "foreign"), CheckpointSigner: foreignCheckpointSigner,
		},
		"foreign checkpoint key":     {RecordSigner: gateway.RecordSigner, CheckpointSigner: foreignCheckpointSigner},
		"checkpoint key for records": {RecordSigner: h.NewSigner("checkpoints", evidence.PurposeRecords), CheckpointSigner: checkpointSigner},
		"other tail count": {
			RecordSigner: gateway.RecordSigner, CheckpointSigner: checkpointSigner,
			Transactions: txn.NewClient(txn.Options{Loop: gateway.Process, Sender: gateway.Router, Oracle: gateway.Oracle, TailCount: 2}),
		},
	} {
		require.False(t, h.World.RunUntil(2*time.Second, h.StartExtraSealer(gateway, options).IsReady), name)
	}
	h.VerifyLog(gateway)
}
