package router

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/network/protocol"
)

const testRoundTrip = 4 * time.Millisecond

// setRoundTrips gives the nodes in roundTrips theirs, and the others testRoundTrip.
func (c *fakeCluster) setRoundTrips(roundTrips map[string]time.Duration) {
	c.world.Route = func(from, to string, _ []byte) []time.Duration {
		return []time.Duration{max(roundTrips[from], roundTrips[to], testRoundTrip) / 2}
	}
}

// measureReads sends readCount reads, interval apart, and returns the highest latency.
func (c *fakeCluster) measureReads(t *testing.T, readCount int, interval time.Duration) (maxLatency time.Duration) {
	t.Helper()
	pendingCount := readCount
	for range readCount {
		startTime := c.world.Now()
		c.router.Send(protocol.KindRead, c.gateway.Now()+testTimeout, &protocol.EncodedOperation{Key: makeKey(1), Done: func(_ []byte, err error) {
			require.NoError(t, err)
			pendingCount, maxLatency = pendingCount-1, max(maxLatency, c.world.Now()-startTime)
		}})
		c.world.RunFor(interval)
	}
	require.True(t, c.world.RunUntil(testTimeout, func() bool { return pendingCount == 0 }))
	return maxLatency
}

func TestTheFastestVoterConfirms(t *testing.T) {
	const readCount = 500
	cluster := newCachedCluster(t)
	for _, slowIndex := range []int{1, 2, 1} {
		cluster.setRoundTrips(map[string]time.Duration{getAddress(slowIndex): 2 * testRoundTrip})
		cluster.measureReads(t, readCount, time.Millisecond)
		cluster.nodes[slowIndex].frameCount = 0
		require.Less(t, cluster.measureReads(t, readCount, time.Millisecond), testRoundTrip*11/10)
		require.Less(t, cluster.nodes[slowIndex].frameCount, readCount/10)
	}
}

func TestAFailedVoterDelaysFewReadsAndLittle(t *testing.T) {
	for name, injectFault := range map[string]func(*fakeNode){
		"paused":   func(voter *fakeNode) { voter.process.SetPaused(true) },
		"killed":   func(voter *fakeNode) { voter.process.Kill(true) },
		"refusing": func(voter *fakeNode) { voter.confirmation = &protocol.Response{Status: protocol.StatusUnconfirmed} },
		"slow": func(voter *fakeNode) {
			voter.cluster.setRoundTrips(map[string]time.Duration{voter.process.GetName(): 100 * time.Millisecond})
		},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := newCachedCluster(t)
			cluster.setRoundTrips(map[string]time.Duration{getAddress(2): testRoundTrip * 11 / 10})
			cluster.measureReads(t, 200, time.Millisecond)
			require.Greater(t, cluster.nodes[1].frameCount, 5*cluster.nodes[2].frameCount)
			injectFault(cluster.nodes[1])
			require.Less(t, cluster.measureReads(t, 10, time.Millisecond), 3*testRoundTrip)
			require.Less(t, cluster.measureReads(t, 2000, time.Millisecond), testRoundTrip*12/10)
			require.NotContains(t, listKinds(cluster.nodes[0].requests), protocol.KindRead)
			cluster.requireIdle(t)
		})
	}
}
