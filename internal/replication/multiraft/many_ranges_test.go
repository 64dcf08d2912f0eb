package multiraft_test

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/network/liveness"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/testing/simworld"
)

// concurrentLoop runs parallel tasks on goroutines, so that the race detector checks the shards.
type concurrentLoop struct {
	*simworld.Process
	callCount *int
}

func (l concurrentLoop) RunParallel(taskCount, _ int, runTask func(index int)) {
	*l.callCount++
	var tasks sync.WaitGroup
	for index := range taskCount {
		tasks.Go(func() { runTask(index) })
	}
	tasks.Wait()
}

// sendWrites sends batchCount batches of batchSize writes, one per millisecond, and waits for the
// results. It returns the acknowledged keys.
func (c *testCluster) sendWrites(batchCount, batchSize int) (keys [][]byte) {
	remainingCount := batchCount * batchSize
	for range batchCount {
		for range batchSize {
			key := c.newKey()
			c.sendOperation(protocol.KindWrite, key, 5*time.Second, func(_ []byte, err error) {
				if remainingCount--; err == nil {
					keys = append(keys, key)
				}
			})
		}
		c.world.RunFor(time.Millisecond)
	}
	require.True(c.t, c.world.RunUntil(time.Minute, func() bool { return remainingCount == 0 }))
	return keys
}

func TestConcurrentShardsKeepWritesThroughFailover(t *testing.T) {
	const rangeCount, batchCount, batchSize = 256, 20, 200
	c := startClusterWithOptions(t, 1, clusterOptions{nodeCount: 3, rangeCount: rangeCount, bufferBytes: 256 << 10})
	keys := c.sendWrites(batchCount, batchSize)
	c.world.After(5*time.Millisecond, func() { c.crashNode(c.nodes[0], true) })
	c.world.After(15*time.Millisecond, func() { c.startNode(c.nodes[0]) })
	keys = append(keys, c.sendWrites(batchCount, batchSize)...)
	require.Len(t, keys, 2*batchCount*batchSize)
	c.requireKeys(keys)
	c.world.RunFor(time.Second)
	require.Equal(t, 3*rangeCount, c.requireEqualReplicas())
	require.Positive(t, c.parallelCallCount)
}

func (c *testCluster) countSnapshots() (count uint64) {
	for _, node := range c.nodes {
		count += node.store.GetStatistics().SnapshotCount
	}
	return count
}

// waitUntilHealthy returns the simulated time after which no leader has an unhealthy member.
func (c *testCluster) waitUntilHealthy() time.Duration {
	startTime := c.world.Now()
	for healthyCount := 0; healthyCount < c.rangeCount; {
		require.Less(c.t, c.world.Now()-startTime, time.Minute)
		c.world.RunFor(200 * time.Millisecond)
		healthyCount = 0
		for _, node := range c.nodes {
			node.store.VisitRanges(func(status protocol.RangeStatus) {
				if status.IsLeader && len(status.UnhealthyReplicas) == 0 {
					healthyCount++
				}
			})
		}
	}
	return c.world.Now() - startTime
}

// The entries of the outage fit logBytes, and span several flushes that each exceed what is left of it.
func TestShortOutageNeedsNoSnapshot(t *testing.T) {
	c := startClusterWithOptions(t, 1, clusterOptions{nodeCount: 3, rangeCount: 30, bufferBytes: 256 << 10, logBytes: 256 << 10})
	c.sendWrites(1000, 10)
	c.crashNode(c.nodes[0], true)
	c.sendWrites(300, 10)
	c.startNode(c.nodes[0])
	c.waitUntilHealthy()
	require.Equal(t, 3*c.rangeCount, c.requireEqualReplicas())
	require.Zero(t, c.countSnapshots())
}

func TestSmallSnapshotsShareRoundTripsAndSyncs(t *testing.T) {
	const rangeCount, roundTrip = 300, 40 * time.Millisecond
	c := startClusterWithOptions(t, 1, clusterOptions{nodeCount: 3, rangeCount: rangeCount, bufferBytes: 256 << 10, logBytes: 1})
	c.world.RunFor(time.Second)
	c.crashNode(c.nodes[0], true)
	c.sendWrites(100, 100)
	c.world.Route = func(_, _ string, _ []byte) []time.Duration { return []time.Duration{roundTrip / 2} }
	c.startNode(c.nodes[0])
	firstSequence := c.nodes[0].store.GetFlushSequence()
	require.Less(t, c.waitUntilHealthy(), 30*roundTrip)
	require.EqualValues(t, rangeCount, c.countSnapshots())
	require.Less(t, c.nodes[0].store.GetFlushSequence()-firstSequence, uint64(rangeCount/10))
	require.Equal(t, 3*rangeCount, c.requireEqualReplicas())
}

// BenchmarkSparseRanges sends 150,000 writes per simulated second to 3,000 ranges, so that nearly
// each is an entry of its own. An operation is 150 writes on all three stores.
func BenchmarkSparseRanges(b *testing.B) {
	c := startClusterWithOptions(b, 1, clusterOptions{nodeCount: 3, rangeCount: 3000, bufferBytes: 64 << 20})
	c.sendWrites(200, 150)
	b.ReportAllocs()
	b.ResetTimer()
	c.sendWrites(b.N, 150)
}

// An entry is an append and a response per follower. Its commit index travels with the next entry.
func TestSparseEntriesCauseNoHeartbeats(t *testing.T) {
	const writeCount, framesPerWrite = 50, 4
	c := startCluster(t, 1, 3)
	c.writeKeys(1)
	frameCount, route := 0, c.world.Route
	c.world.Route = func(from, to string, frame []byte) []time.Duration {
		if frame[0] == protocol.FramePeer && len(frame) > 1+liveness.HeaderSize {
			frameCount++
		}
		return route(from, to, frame)
	}
	for range writeCount {
		c.world.RunFor(100 * time.Millisecond)
		c.writeKeys(1)
	}
	require.Less(t, frameCount, writeCount*(framesPerWrite+1))
}

// Beyond 32 unapplied entries a follower counts as lagging, and a returning one would stay unhealthy.
func TestFollowerOfHotRangeDoesNotWaitBehindSparseRanges(t *testing.T) {
	c := startClusterWithOptions(t, 1, clusterOptions{nodeCount: 3, rangeCount: 3000, bufferBytes: 64 << 20})
	c.sendWrites(20, 300)
	for range 300 {
		c.sendOperation(protocol.KindWrite, keyspace.TableRequest.GetStartKey(), time.Second, func([]byte, error) {})
		for range 40 {
			c.sendOperation(protocol.KindWrite, c.newKey(), time.Second, func([]byte, error) {})
		}
		c.world.RunFor(time.Millisecond)
		require.LessOrEqual(t, c.nodes[0].store.GetAppliedIndex(1), c.nodes[1].store.GetAppliedIndex(1)+32)
	}
}

func TestRestartWithBacklogBoundsJobsAndDelaysCampaigns(t *testing.T) {
	const maxJobCount = 16 * 8
	c := startClusterWithOptions(t, 1, clusterOptions{nodeCount: 3, rangeCount: 400, bufferBytes: 64 << 20})
	c.world.RunFor(time.Second)
	// The size of an entry makes a few rounds fill a job.
	for range 60 {
		for range c.rangeCount {
			c.sendOperation(protocol.KindWrite, append(c.newKey(), make([]byte, 100)...), time.Second, func([]byte, error) {})
		}
		c.world.RunFor(10 * time.Millisecond)
	}
	node := c.nodes[0]
	c.crashNode(node, true)
	c.world.RunFor(time.Second)
	c.startNode(node)
	node.process.DrawJobDelay = func() time.Duration { return 50 * time.Millisecond }
	c.world.RunUntil(time.Second, func() bool {
		require.LessOrEqual(t, node.store.CountRunningJobs(), maxJobCount)
		require.Less(t, node.store.CountCampaigns(), c.rangeCount/6)
		return false
	})
	c.waitUntilHealthy()
}
