package sealer_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/domain/ledger"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/testing/testcluster"
)

func (h *harness) startTailChange(gateway *testcluster.Gateway, tailCount int) {
	gateway.Process.Post(func() {
		eventloop.Spawn(gateway.Process, func(task *eventloop.Task) {
			client := placement.Client{Loop: gateway.Process, Task: task, Sender: gateway.Router, Deadline: gateway.Process.Now() + testcluster.CallTimeout}
			require.NoError(h.t, gateway.SetTailCount(client, tailCount))
		})
	})
}

func TestLogIsCompleteAcrossChangesOfTheTailCount(t *testing.T) {
	h := newHarness(t, 1, 2)
	active, stale := h.findActiveGateway()
	stale.Process.SetPaused(true)
	for _, tailCount := range []int{5, 1, 3} {
		h.startTailChange(active, tailCount)
		for range 200 {
			h.startTransfer(active, "funding", "alice")
			h.World.RunFor(20 * time.Millisecond)
		}
		require.Equal(t, tailCount, active.Transactions.GetTailSchedule().GetLatestCount())
	}
	require.Len(t, h.acknowledgedIDs, 600)

	// The lookups start before the paused gateway has had another timestamp.
	require.Empty(t, stale.Transactions.GetTailSchedule().Changes)
	var lookups []*testcluster.Future[*kaldenv1.TransferEvidence]
	for _, transferID := range h.acknowledgedIDs {
		lookups = append(lookups, testcluster.StartCall(stale, ledger.NewGetEvidenceCall(&kaldenv1.GetEvidenceRequest{TransferId: transferID})))
	}
	stale.Process.SetPaused(false)
	for _, lookup := range lookups {
		_, err := lookup.WaitForResult()
		require.NoError(t, err)
	}
	h.runLoad(time.Second)
	h.verifyLog(stale)
}
