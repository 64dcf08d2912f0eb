package multiraft_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/network/protocol"
)

func (c *testCluster) requireIdle(isIdle bool) {
	for _, node := range c.nodes {
		require.Equal(c.t, isIdle, node.store.IsIdle(), node.address)
	}
}

func (c *testCluster) countElections() (count uint64) {
	for _, node := range c.nodes {
		count += node.store.GetStatistics().ElectionCount
	}
	return count
}

// sendLoad writes 100 keys per second for duration.
func (c *testCluster) sendLoad(duration time.Duration) {
	for endTime := c.world.Now() + duration; c.world.Now() < endTime; c.world.RunFor(10 * time.Millisecond) {
		c.writeKeys(1)
	}
}

func TestIdleStoresSendOneFramePerPeerAndSecond(t *testing.T) {
	const secondCount, pairCount = 20, 6
	c := startCluster(t, 1, 3)
	c.writeKeys(1)
	c.world.RunFor(5 * time.Second)
	frameCount, route := 0, c.world.Route
	c.world.Route = func(from, to string, frame []byte) []time.Duration {
		frameCount++
		return route(from, to, frame)
	}
	c.world.RunFor(secondCount * time.Second)
	c.requireIdle(true)
	require.LessOrEqual(t, frameCount, secondCount*pairCount)
}

func TestChangesOfHeartbeatRateCauseNoElection(t *testing.T) {
	c := startCluster(t, 1, 3)
	c.writeKeys(1)
	electionCount := c.countElections()
	for range 20 {
		c.sendLoad(c.world.DrawDuration(time.Second, 2*time.Second))
		c.requireIdle(false)
		c.world.RunFor(c.world.DrawDuration(time.Second, 6*time.Second))
	}
	c.world.RunFor(5 * time.Second)
	c.requireIdle(true)
	require.Equal(t, electionCount, c.countElections())
}

// All durations are simulated.
func TestSilentLeaderIsReplaced(t *testing.T) {
	for name, test := range map[string]struct{ idleDuration, maxStall time.Duration }{
		"under_load": {0, 400 * time.Millisecond},
		"while_idle": {10 * time.Second, 500 * time.Millisecond},
	} {
		for seed := range uint64(10) {
			t.Run(fmt.Sprint(name, "/", seed), func(t *testing.T) {
				c := startCluster(t, seed, 3)
				c.sendLoad(c.world.DrawDuration(3*time.Second, 4*time.Second))
				c.world.RunFor(test.idleDuration + c.world.DrawDuration(0, test.idleDuration/10))
				c.requireIdle(test.idleDuration > 0)
				c.nodes[0].store.VisitRanges(func(status protocol.RangeStatus) { require.True(t, status.IsLeader) })
				c.nodes[0].process.SetPaused(true)
				startTime := c.world.Now()
				c.writeKeys(1)
				require.LessOrEqual(t, c.world.Now()-startTime, test.maxStall)
			})
		}
	}
}

func TestIdleStoresReplaceSilentLeaderWithoutRequests(t *testing.T) {
	c := startCluster(t, 1, 3)
	c.writeKeys(1)
	c.world.RunFor(10 * time.Second)
	electionCount := c.countElections()
	c.nodes[0].process.SetPaused(true)
	require.True(t, c.world.RunUntil(7*time.Second, func() bool { return c.countElections() > electionCount }))
}
