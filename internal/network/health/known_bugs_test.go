//go:build knownbugs

package health

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/testing/knownbug"
)

func TestKnownBugStarvedNodeKeepsItsLeadersAfterAPeerHasRecovered(t *testing.T) {
	knownbug.ExpectFailure(t, "a node that is starved of CPU time keeps its leaders until the hold time of a recovered peer has ended", `the starved node was never degraded`, func(t *testing.T) {
		c := startCluster()
		c.sendDelays["b"] = 25 * time.Millisecond
		c.RunFor(3 * time.Second)
		clear(c.sendDelays)
		c.pauseFirstNode(70, 40*time.Millisecond, 3*time.Millisecond)
		require.True(t, c.nodes[0].wasDegraded, "the starved node was never degraded")
	})
}
