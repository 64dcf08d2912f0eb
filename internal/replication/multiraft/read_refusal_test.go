package multiraft_test

import (
	"bytes"
	"runtime/debug"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/replication/multiraft"
	"github.com/kalden/kalden/internal/replication/storage"
)

const (
	diskReadResult byte = iota + 1
	refusedResult
)

// diskKeySet detaches each read. Those whose key ends with an 'r' are refusable.
type diskKeySet struct{ keySet }

func (k diskKeySet) Read(key, result []byte, ticket multiraft.ReadTicket) []byte {
	read := multiraft.DetachedRead{Rows: k.host.GetRows().NewScanSnapshot(storage.ColumnLock, nil, nil), Compute: func() []byte { return []byte{diskReadResult} }}
	if len(key) > 0 && key[len(key)-1] == 'r' {
		read.Refusal = []byte{refusedResult}
	}
	k.host.DetachRead(ticket, read)
	return result
}

// slowDiskCluster has one range, whose leader serves slowDiskCapacity reads a second.
type slowDiskCluster struct {
	*testCluster
	latencies map[byte][]time.Duration
}

const slowDiskCapacity = 1000

func startSlowDiskCluster(t *testing.T) *slowDiskCluster {
	c := &slowDiskCluster{latencies: map[byte][]time.Duration{}, testCluster: startClusterWithOptions(t, 1, clusterOptions{
		nodeCount: 3, rangeCount: 1, bufferBytes: 16 << 10,
		openMachine: func(_ *testNode, host multiraft.Host) multiraft.StateMachine { return diskKeySet{keySet{host}} },
	})}
	c.writeKeys(1)
	leader := c.nodes[0]
	drawDelay := leader.process.DrawJobDelay
	leader.process.DrawJobDelay = func() time.Duration {
		if bytes.Contains(debug.Stack(), []byte("startDetachedReads(")) {
			return time.Second * multiraft.MaxDetachedJobCount / slowDiskCapacity
		}
		return drawDelay()
	}
	return c
}

func (c *slowDiskCluster) sendReads(count int, suffix byte, record func(result byte, latency time.Duration)) {
	for startTime := c.world.Now(); count > 0; count-- {
		c.sendOperation(protocol.KindRead, append(c.newKey(), suffix), 5*time.Second, func(result []byte, err error) {
			require.NoError(c.t, err)
			record(result[0], c.world.Now()-startTime)
		})
	}
}

// offerReads replaces c.latencies with those of the reads that end during duration.
func (c *slowDiskCluster) offerReads(readsPerSecond int, duration time.Duration) {
	const stepsPerSecond = 100
	clear(c.latencies)
	for range duration * stepsPerSecond / time.Second {
		c.sendReads(readsPerSecond/stepsPerSecond, 'r', func(result byte, latency time.Duration) { c.latencies[result] = append(c.latencies[result], latency) })
		c.world.RunFor(time.Second / stepsPerSecond)
	}
}

// A transfer needs several writes in sequence, and has a latency goal of 50 ms.
func TestSlowReadsDelayNoWriteAndTheirExcessIsRefusedEarly(t *testing.T) {
	c := startSlowDiskCluster(t)
	c.offerReads(3*slowDiskCapacity, 2*time.Second)
	for range 10 {
		internalCount := 0
		c.sendReads(20, 'i', func(result byte, latency time.Duration) {
			require.Equal(t, diskReadResult, result)
			require.Less(t, latency, 60*time.Millisecond)
			internalCount++
		})
		c.offerReads(3*slowDiskCapacity, time.Second)
		require.Equal(t, 20, internalCount)
		require.Greater(t, len(c.latencies[diskReadResult]), slowDiskCapacity*9/10)
		require.Less(t, slices.Max(c.latencies[diskReadResult]), 100*time.Millisecond)
		require.Less(t, slices.Max(c.latencies[refusedResult]), 10*time.Millisecond)
		startTime := c.world.Now()
		c.writeKeys(1)
		require.Less(t, c.world.Now()-startTime, 10*time.Millisecond)
	}
	c.offerReads(slowDiskCapacity/2, time.Second)
	c.offerReads(slowDiskCapacity/2, time.Second)
	require.Empty(t, c.latencies[refusedResult])
}

func TestBurstOfReadsIsNotRefused(t *testing.T) {
	c := startSlowDiskCluster(t)
	c.offerReads(slowDiskCapacity/2, time.Second)
	c.sendReads(slowDiskCapacity*15/100, 'r', func(result byte, _ time.Duration) { require.Equal(t, diskReadResult, result) })
	c.offerReads(slowDiskCapacity/2, 2*time.Second)
	require.Empty(t, c.latencies[refusedResult])
	require.Zero(t, c.nodes[0].store.GetStatistics().DroppedReadCount)
}
