package sealer_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/domain/sealer"
	"github.com/kalden/kalden/internal/testing/logharness"
)

// newBacklog returns a cluster with 14,000 unsealed records, and the options of a sealer for them.
// The first page underestimates the density of the burst, and overestimates that of the rest.
func newBacklog(t *testing.T) (*logharness.Harness, sealer.Options) {
	t.Helper()
	h := logharness.New(t, 6, 1)
	gateway := h.Gateways[0]
	options := sealer.Options{RecordSigner: gateway.RecordSigner, CheckpointSigner: h.NewSigner("rotated", evidence.PurposeCheckpoints)}
	temporary := h.StartGateway()
	require.NoError(t, h.RevokeKey(temporary, h.StartExtraSealer(temporary, options), h.NewSigner("checkpoints", evidence.PurposeCheckpoints)))
	temporary.Process.Kill(true)
	h.World.RunFor(3 * time.Second)
	for _, transferCount := range []int{1500, 1500, 1500, 1500, 5000, 1500, 1500, 10, 0, 0, 10} {
		for range transferCount {
			h.StartTransfer(gateway, "funding", "alice")
		}
		h.World.RunFor(100 * time.Millisecond)
	}
	h.SplitTail(gateway)
	h.RunLoad(2 * time.Second)
	require.Less(t, gateway.Sealer.GetLastHead().Timestamp, h.AcknowledgedIDs[0])
	return h, options
}

func TestUnevenBacklogIsSealedCompletely(t *testing.T) {
	h, options := newBacklog(t)
	h.StartExtraSealer(h.Gateways[0], options)
	require.Greater(t, len(h.VerifyLog(h.Gateways[0])), 14_000)
}

// A head that does not advance makes every standby scan the backlog too.
func TestStandbyTakesOverWithItsFirstPage(t *testing.T) {
	h, options := newBacklog(t)
	h.World.Route = func(_, _ string, frame []byte) []time.Duration {
		if len(frame) > 100_000 {
			return []time.Duration{200 * time.Millisecond}
		}
		return []time.Duration{200 * time.Microsecond}
	}
	service := h.StartExtraSealer(h.Gateways[0], options)
	require.True(t, h.World.RunUntil(10*time.Second, service.IsActive))
	require.Less(t, service.GetLastHead().Tree.Size, uint64(7000))
	require.Greater(t, len(h.VerifyLog(h.Gateways[0])), 14_000)
}
