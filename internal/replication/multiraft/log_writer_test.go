package multiraft_test

import (
	"bytes"
	"runtime/debug"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// delayJobs delays the jobs that the function with functionName starts.
func (node *testNode) delayJobs(functionName string, delay time.Duration) {
	node.delayJobsWhile(functionName, delay, func() bool { return true })
}

func (node *testNode) delayJobsWhile(functionName string, delay time.Duration, isDelayed func() bool) {
	drawDelay := node.process.DrawJobDelay
	node.process.DrawJobDelay = func() time.Duration {
		if bytes.Contains(debug.Stack(), []byte(functionName)) && isDelayed() {
			return delay
		}
		return drawDelay()
	}
}

func TestWriteDoesNotWaitForSlowDiskOfLeader(t *testing.T) {
	c := startDistantCluster(t, getUniformDelay)
	c.nodes[0].delayJobs("startLogWrite", 2*testRoundTrip)
	startTime := c.world.Now()
	keys := c.writeKeys(1)
	require.Less(t, c.world.Now()-startTime, 2*testRoundTrip+testRoundTrip/5)
	c.crashNode(c.nodes[0], true)
	c.crashNode(c.nodes[1], true)
	c.startNode(c.nodes[0])
	c.requireKeys(keys)
}

func TestWriteWaitsForDiskOfLeaderWhileFollowerIsDown(t *testing.T) {
	c := startDistantCluster(t, getUniformDelay)
	c.crashNode(c.nodes[1], true)
	c.nodes[0].delayJobs("startLogWrite", 2*testRoundTrip)
	startTime := c.world.Now()
	c.writeKeys(1)
	require.Greater(t, c.world.Now()-startTime, 3*testRoundTrip)
}

func TestLeadershipLeavesStalledDiskWithoutDelayingWrites(t *testing.T) {
	c := startCluster(t, 3, 3)
	keys := c.writeKeys(5)
	require.True(t, c.nodes[0].getStatus().IsLeader)
	c.nodes[0].delayJobs("startLogWrite", time.Hour)
	for range 100 {
		startTime := c.world.Now()
		keys = append(keys, c.writeKeys(1)...)
		require.Less(t, c.world.Now()-startTime, 20*time.Millisecond)
		c.world.RunFor(15 * time.Millisecond)
	}
	require.True(t, c.nodes[1].getStatus().IsLeader || c.nodes[2].getStatus().IsLeader)
	c.requireKeys(keys)
}
