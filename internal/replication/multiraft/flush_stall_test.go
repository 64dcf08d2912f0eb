package multiraft_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLeadershipLeavesStoreWhoseFlushHangs(t *testing.T) {
	c := startCluster(t, 3, 3)
	keys, hung := c.writeKeys(5), c.nodes[0]
	require.True(t, hung.getStatus().IsLeader)
	require.True(t, hung.store.SuspendFlushing())
	for range 1000 {
		startTime := c.world.Now()
		keys = append(keys, c.writeKeys(1)...)
		require.Less(t, c.world.Now()-startTime, 700*time.Millisecond)
		c.world.RunFor(5 * time.Millisecond)
	}
	require.False(t, hung.store.IsHealthy())
	c.requireKeys(keys)
}

func TestIdleStoreWhoseFlushHangsBecomesUnhealthy(t *testing.T) {
	c := startCluster(t, 3, 3)
	keys, hung := c.writeKeys(5), c.nodes[0]
	require.True(t, hung.store.SuspendFlushing())
	c.world.RunFor(time.Minute)
	require.True(t, hung.store.IsHealthy())
	c.world.RunFor(2 * time.Minute)
	require.False(t, hung.store.IsHealthy())
	c.requireKeys(keys)
}

func TestLeadershipLeavesStoreWhoseRoundHangs(t *testing.T) {
	c := startCluster(t, 3, 3)
	keys, hung := c.writeKeys(5), c.nodes[0]
	require.True(t, hung.getStatus().IsLeader)
	hung.delayJobs("startJobGroup", 5*time.Second)
	startTime := c.world.Now()
	keys = append(keys, c.writeKeys(1)...)
	require.Less(t, c.world.Now()-startTime, 700*time.Millisecond)
	require.True(t, hung.store.IsHealthy())
	c.world.RunFor(3 * time.Second)
	require.False(t, hung.store.IsHealthy())
	c.world.RunFor(1600 * time.Millisecond)
	require.True(t, hung.store.IsHealthy())
	c.requireKeys(keys)
}
