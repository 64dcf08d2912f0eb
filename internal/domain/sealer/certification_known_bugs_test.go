//go:build knownbugs

package sealer_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/domain/sealer"
	"github.com/kalden/kalden/internal/testing/knownbug"
)

func TestKnownBugReturningGatewaySignsWithALostSealedCertificate(t *testing.T) {
	knownbug.ExpectFailure(t, "a gateway trusts a sealed certificate across a range recovery", `signs before it has read anything since the exclusion`, func(t *testing.T) {
		h := newHarness(t, 9, 1)
		exclusionCount := 0
		service := h.startExtraSealer(h.Gateways[0], sealer.Options{
			RecordSigner: h.newSigner("new", evidence.PurposeRecords), CheckpointSigner: h.newSigner("checkpoints", evidence.PurposeCheckpoints),
			CountExclusions: func() int { return exclusionCount },
		})
		h.World.RunFor(10 * time.Second)
		timestamp, _ := service.GetNewestSample()
		require.True(t, service.CanSign(timestamp))
		exclusionCount++
		require.False(t, service.CanSign(timestamp), "the gateway signs before it has read anything since the exclusion")
	})
}
