//go:build knownbugs

package multiraft_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/testing/knownbug"
)

// A transfer needs several writes in sequence, and has a latency goal of 50 ms.
func TestKnownBugWritesWaitForSlowReads(t *testing.T) {
	knownbug.ExpectFailure(t, "each write of a range waits for a round of its slow reads", `is not less than`, func(t *testing.T) {
		const capacity = 500
		b := startReadBurst(t, 0, time.Second/capacity)
		var latencies []time.Duration
		for range 10 {
			b.offerReads(2*capacity, time.Second)
			startTime := b.world.Now()
			b.writeKeys(1)
			latencies = append(latencies, b.world.Now()-startTime)
		}
		for _, latency := range latencies {
			require.Less(t, latency, 50*time.Millisecond, "latencies=%s", latencies)
		}
	})
}
