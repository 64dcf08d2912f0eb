package sealer_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/sealer"
)

// The first page underestimates the density of the burst, and overestimates that of the rest.
func TestUnevenBacklogIsSealedCompletely(t *testing.T) {
	h := newHarness(t, 6, 1)
	gateway := h.Gateways[0]
	options := sealer.Options{RecordSigner: gateway.RecordSigner, CheckpointSigner: h.newSigner("rotated", evidence.PurposeCheckpoints)}
	temporary := h.StartGateway()
	require.NoError(t, h.revokeKey(temporary, h.startExtraSealer(temporary, options), h.newSigner("checkpoints", evidence.PurposeCheckpoints)))
	temporary.Process.Kill(true)
	h.World.RunFor(3 * time.Second)
	for _, transferCount := range []int{1500, 1500, 1500, 1500, 5000, 1500, 1500, 10, 0, 0, 10} {
		for range transferCount {
			h.startTransfer(gateway, "funding", "alice")
		}
		h.World.RunFor(100 * time.Millisecond)
	}
	h.splitTail(gateway)
	h.runLoad(2 * time.Second)
	require.Less(t, gateway.Sealer.GetLastHead().Timestamp, h.acknowledgedIDs[0])

	h.startExtraSealer(gateway, options)
	require.Greater(t, len(h.verifyLog(gateway)), 14_000)
}
