package proofs_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/domain/proofs"
)

func (h *harness) prepareForLoss(safeTimestamp uint64) {
	_, err := runTask(h, func(task *eventloop.Task, deadline time.Duration) (any, error) {
		return nil, h.gateway.Proofs.PrepareForLoss(task, h.gateway.Transactions, safeTimestamp, deadline)
	})
	require.NoError(h.t, err)
}

func TestLossOfTheNewestRootsRecordRequestsAnother(t *testing.T) {
	h := newHarness(t, 1)
	h.postPayments(1)
	lost := h.publishState(proofs.Request{})
	_, err := runTask(h, func(task *eventloop.Task, _ time.Duration) (any, error) {
		return nil, h.gateway.Proofs.LoseNewestRecord(task)
	})
	require.NoError(t, err)
	_, _, err = h.proveStatement(proofs.Query{AccountID: "merchant"})
	require.ErrorIs(t, err, proofs.ErrRootUnavailable)

	h.prepareForLoss(lost.CutoffTimestamp)
	h.gateway.Process.Post(h.gateway.Proofs.StartPolling)
	h.World.RunFor(10 * time.Second)
	_, _, err = h.proveStatement(proofs.Query{AccountID: "merchant"})
	require.NoError(t, err)
	require.Equal(t, lost.RebuildTimestamp, h.gateway.Proofs.GetLastHead().Newest.RebuildTimestamp)
}

// The head's survivor has missed the first root, but another range has its chunks and the merchant's progress.
func TestRowsOfALostSecretAreNotUsed(t *testing.T) {
	for _, isRotated := range []bool{true, false} {
		h := newHarness(t, 1)
		h.postPayments(2100)
		_, err := runTask(h, func(task *eventloop.Task, _ time.Duration) (any, error) {
			return nil, h.gateway.Proofs.BuildWithLostSecret(task, proofs.Root{Slot: 1, IsRotated: isRotated}, "merchant")
		})
		require.NoError(t, err)
		h.prepareForLoss(0)
		cutoff := h.publishState(proofs.Request{}).CutoffTimestamp
		require.Equal(t, 1, h.countVerifiedRoots())
		_, entries, err := h.proveStatement(proofs.Query{AccountID: "merchant"})
		require.NoError(t, err)
		_, _, err = h.proveStatement(proofs.Query{AccountID: "merchant", MinTimestamp: entries[1500].CommitTimestamp, MaxTimestamp: cutoff})
		require.NoError(t, err)
	}
}

func TestRootThatIsDroppedBeforeItsReleaseIsNotCommitted(t *testing.T) {
	h := newHarness(t, 1)
	h.gateway.Process.Post(h.gateway.Proofs.StartPolling)
	_, err := runTask(h, func(task *eventloop.Task, deadline time.Duration) (proofs.Publication, error) {
		return h.gateway.Proofs.Publish(task, proofs.Request{}, 0, deadline)
	})
	require.NoError(t, err)
	require.True(t, h.World.RunUntil(time.Minute, func() bool { return h.gateway.Proofs.GetLastHead().Pending.CutoffTimestamp != 0 }))
	h.prepareForLoss(0)
	h.World.RunFor(15 * time.Second)
	require.Equal(t, 1, h.countVerifiedRoots())
}
