//go:build knownbugs

package health

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/testing/knownbug"
)

const promisedHandoverTime = 2 * time.Second

func TestKnownBugFaultAfterBriefOnesOfTwoPeersTakesOverTwoSeconds(t *testing.T) {
	knownbug.ExpectFailure(t, "the false alarms of two peers delay the degradation for a lasting fault", `the delayed node was never degraded`, func(t *testing.T) {
		c := startCluster()
		c.delayEachNode(2)
		c.sendDelays["c"] = 25 * time.Millisecond
		c.RunFor(promisedHandoverTime)
		require.True(t, c.nodes[2].wasDegraded, "the delayed node was never degraded")
	})
}

func TestKnownBugPauseInEachSecondTakesOverTwoSeconds(t *testing.T) {
	knownbug.ExpectFailure(t, "a node that pauses in each second is degraded only after up to 7 s", `the pausing node was never degraded`, func(t *testing.T) {
		c := startCluster()
		c.pauseEachSecond(0, 100*time.Millisecond)
		c.RunFor(promisedHandoverTime)
		require.True(t, c.nodes[0].wasDegraded, "the pausing node was never degraded")
	})
}

func TestKnownBugStarvedNodeKeepsItsLeadersAfterAStarvedPeerHasRecovered(t *testing.T) {
	knownbug.ExpectFailure(t, "a starved node keeps its leaders until the hold time of a peer that was starved has ended", `the starved node was never degraded`, func(t *testing.T) {
		c := startCluster()
		c.pauseNode(1, 70, 40*time.Millisecond, 3*time.Millisecond)
		c.pauseFirstNode(70, 40*time.Millisecond, 3*time.Millisecond)
		require.True(t, c.nodes[0].wasDegraded, "the starved node was never degraded")
	})
}
