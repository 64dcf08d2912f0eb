package multiraft_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// waitUntilRecovered returns once every running store is trusted and has caught up.
func (c *testCluster) waitUntilRecovered() {
	require.True(c.t, c.world.RunUntil(10*time.Second, func() bool {
		return !slices.ContainsFunc(c.nodes, func(node *testNode) bool { return node.store != nil && node.store.IsRecovering() })
	}))
}

// measureRestart returns the simulated time, frames and bytes from a restart of node until it has caught up.
func (c *testCluster) measureRestart(node *testNode) (duration time.Duration, frameCount, byteCount int) {
	c.crashNode(node, true)
	c.world.RunFor(2 * time.Second)
	c.world.Route = func(_, _ string, frame []byte) []time.Duration {
		frameCount, byteCount = frameCount+1, byteCount+len(frame)
		return []time.Duration{time.Millisecond}
	}
	startTime := c.world.Now()
	c.startNode(node)
	c.waitUntilRecovered()
	return c.world.Now() - startTime, frameCount, byteCount
}

func TestRestartBesideLiveVotersSharesFramesAndWaitsForNoTimeout(t *testing.T) {
	c := startClusterWithOptions(t, 1, clusterOptions{nodeCount: 3, rangeCount: 1000, bufferBytes: 16 << 20})
	c.waitUntilRecovered()
	duration, frameCount, _ := c.measureRestart(c.nodes[0])
	require.Less(t, duration, 200*time.Millisecond)
	require.Less(t, frameCount, 50)
}

func BenchmarkRestartWithManyReplicas(b *testing.B) {
	c := startClusterWithOptions(b, 1, clusterOptions{nodeCount: 3, rangeCount: 10_000, bufferBytes: 16 << 20})
	c.waitUntilRecovered()
	for b.Loop() {
		duration, frameCount, byteCount := c.measureRestart(c.nodes[0])
		b.ReportMetric(duration.Seconds()*1000, "simulated-ms")
		b.ReportMetric(float64(frameCount), "frames")
		b.ReportMetric(float64(byteCount)/float64(c.rangeCount), "bytes/replica")
	}
}
