package sealer_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/domain/ledger"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/testing/logharness"
	"github.com/kalden/kalden/internal/testing/testcluster"
)

func startTailChange(h *logharness.Harness, gateway *testcluster.Gateway, tailCount int) {
	gateway.Process.Post(func() {
		eventloop.Spawn(gateway.Process, func(task *eventloop.Task) {
			client := placement.Client{Loop: gateway.Process, Task: task, Sender: gateway.Router, Deadline: gateway.Process.Now() + testcluster.CallTimeout}
			require.NoError(h.T, gateway.SetTailCount(client, tailCount))
		})
	})
}

func TestLogIsCompleteAcrossChangesOfTheTailCount(t *testing.T) {
	h := logharness.New(t, 1, 2)
	active, stale := h.FindActiveGateway()
	stale.Process.SetPaused(true)
	for _, tailCount := range []int{5, 1, 3} {
		startTailChange(h, active, tailCount)
		for range 200 {
			h.StartTransfer(active, "funding", "alice")
			h.World.RunFor(20 * time.Millisecond)
		}
		require.Equal(t, tailCount, active.Transactions.GetTailSchedule().GetLatestCount())
	}
	require.Len(t, h.AcknowledgedIDs, 600)

	// The lookups start before the paused gateway has had another timestamp.
	require.Empty(t, stale.Transactions.GetTailSchedule().Changes)
	var lookups []*testcluster.Future[*kaldenv1.TransferEvidence]
	for _, transferID := range h.AcknowledgedIDs {
		lookups = append(lookups, testcluster.StartCall(stale, ledger.NewGetEvidenceCall(&kaldenv1.GetEvidenceRequest{TransferId: transferID})))
	}
	stale.Process.SetPaused(false)
	for _, lookup := range lookups {
		_, err := lookup.WaitForResult()
		require.NoError(t, err)
	}
	h.RunLoad(time.Second)
	h.VerifyLog(stale)
}
