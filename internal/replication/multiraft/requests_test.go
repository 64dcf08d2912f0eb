package multiraft_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/network/protocol"
)

// Of the 32 entries of small operations, 17 have one, 8 have two, 6 have three and the last has four.
func TestEntriesInFlightAreBounded(t *testing.T) {
	for operationBytes, expectedOperationCount := range map[int]int{5000: 55, 33 << 10: 32} {
		c := startClusterWithOptions(t, 1, clusterOptions{nodeCount: 3, rangeCount: 1, bufferBytes: 4 << 20})
		c.writeKeys(1)
		c.nodes[1].process.Silence()
		c.nodes[2].process.Silence()
		previousBytes := c.nodes[0].store.GetStatistics().LogWrittenBytes
		for index := range 70 {
			key := c.newKey()
			for len(key) < operationBytes {
				key = append(key, byte(c.world.GetRandom().Uint32()))
			}
			c.world.After(time.Duration(index)*time.Millisecond, func() { c.sendOperation(protocol.KindWrite, key, time.Second, func([]byte, error) {}) })
		}
		c.world.RunFor(150 * time.Millisecond)
		require.Equal(t, expectedOperationCount, int(c.nodes[0].store.GetStatistics().LogWrittenBytes-previousBytes)/operationBytes)
	}
}

// A read of a key that ends with largeResultSuffix returns largeResultRepeatCount copies of the key.
const (
	largeResultSuffix      = "/large"
	largeResultRepeatCount = 1000
)

// The transport drops a frame above its size limit, and would drop every repetition of it too.
func TestLargeResultsOfOneRequestArriveInBoundedFrames(t *testing.T) {
	const readCount, frameLimitBytes = 400, 1 << 20
	c := startCluster(t, 1, 3)
	c.writeKeys(1)
	route := c.world.Route
	c.world.Route = func(from, to string, frame []byte) []time.Duration {
		require.LessOrEqual(t, len(frame), frameLimitBytes)
		return route(from, to, frame)
	}
	completedCount := 0
	for range readCount {
		key := append(c.newKey(), largeResultSuffix...)
		c.sendOperation(protocol.KindRead, key, time.Second, func(result []byte, err error) {
			require.NoError(t, err)
			require.Equal(t, bytes.Repeat(key, largeResultRepeatCount), result)
			completedCount++
		})
	}
	require.True(t, c.world.RunUntil(time.Minute, func() bool { return completedCount == readCount }))
}
