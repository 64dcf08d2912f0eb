package multiraft_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/network/protocol"
)

const testRoundTrip = 20 * time.Millisecond

// startDistantCluster returns a cluster whose first node leads, and in which a frame to a process takes getDelay.
func startDistantCluster(t *testing.T, getDelay func(to string) time.Duration) *testCluster {
	c := startClusterWithOptions(t, 1, clusterOptions{nodeCount: 3, rangeCount: 1, bufferBytes: 64 << 20})
	c.writeKeys(1)
	c.world.RunFor(time.Second)
	c.world.Transmit = func(_, to string, _ []byte, deliver func()) { c.world.After(getDelay(to), deliver) }
	require.True(t, c.nodes[0].getStatus().IsLeader)
	return c
}

func getUniformDelay(string) time.Duration { return testRoundTrip / 2 }

// startWrites sends a write every interval from now on, and collects their latencies.
func (c *testCluster) startWrites(interval time.Duration) *[]time.Duration {
	var latencies []time.Duration
	eventloop.Repeat(c.client, interval, func() {
		startTime := c.world.Now()
		c.sendOperation(protocol.KindWrite, c.newKey(), 5*time.Second, func(_ []byte, err error) {
			require.NoError(c.t, err)
			latencies = append(latencies, c.world.Now()-startTime)
		})
	})
	return &latencies
}

func TestWritesWaitLittleForEarlierEntriesAndEntriesGrowWithLoad(t *testing.T) {
	const roundTripCount = 25
	for _, interval := range []time.Duration{3 * time.Millisecond, 500 * time.Microsecond, 50 * time.Microsecond} {
		c := startDistantCluster(t, getUniformDelay)
		latencies := c.startWrites(interval)
		c.world.RunFor(10 * testRoundTrip)
		firstIndex := c.nodes[0].store.GetAppliedIndex(1)
		*latencies = nil
		c.world.RunFor(roundTripCount * testRoundTrip)
		require.Less(t, slices.Max(*latencies), 2*testRoundTrip+testRoundTrip/5, "interval=%s", interval)
		require.Less(t, c.nodes[0].store.GetAppliedIndex(1)-firstIndex, uint64(20*roundTripCount), "interval=%s", interval)
	}
}

// The near follower commits many entries during one round trip to the distant one.
func TestDistantFollowerReceivesLeadershipUnderLoad(t *testing.T) {
	c := startDistantCluster(t, func(to string) time.Duration {
		if to == "node-2" {
			return 8 * time.Millisecond
		}
		return 500 * time.Microsecond
	})
	c.startWrites(200 * time.Microsecond)
	c.world.RunFor(200 * time.Millisecond)
	request := protocol.AdminRequest{Action: protocol.ActionTransferLeader, Key: c.newKey(), Targets: []protocol.Location{c.nodes[2].getLocation()}}
	c.pollAdmin(request, c.client.Now()+time.Minute, func(protocol.AdminResponse, error) {})
	require.True(t, c.world.RunUntil(time.Second, func() bool { return c.nodes[2].getStatus().IsLeader }))
}
