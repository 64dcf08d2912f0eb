package multiraft_test

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/liveness"
	"github.com/kalden/kalden/internal/protocol"
	"github.com/kalden/kalden/internal/simworld"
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
