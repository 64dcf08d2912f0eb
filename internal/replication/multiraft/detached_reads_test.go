package multiraft_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/replication/multiraft"
	"github.com/kalden/kalden/internal/replication/storage"
)

// detachingKeySet answers each read from a job, and counts those jobs.
type detachingKeySet struct {
	keySet
	computedCount *int
}

func (k detachingKeySet) Read(_, result []byte, ticket multiraft.ReadTicket) []byte {
	k.host.DetachRead(ticket, multiraft.DetachedRead{Rows: k.host.GetRows().NewScanSnapshot(storage.ColumnLock, nil, nil), Compute: func() []byte {
		*k.computedCount++
		return []byte{1}
	}})
	return result
}

func TestDetachedReadsAreBoundedAndRepeated(t *testing.T) {
	const readCount, jobDelay = 2000, 5 * time.Millisecond
	computedCount, answeredCount := 0, 0
	c := startClusterWithOptions(t, 1, clusterOptions{
		nodeCount: 3, rangeCount: 1, bufferBytes: 16 << 10,
		openMachine: func(_ *testNode, host multiraft.Host) multiraft.StateMachine {
			return detachingKeySet{keySet{host}, &computedCount}
		},
	})
	key, leader := c.writeKeys(1)[0], c.nodes[0]
	leader.process.DrawJobDelay = func() time.Duration { return jobDelay }
	for range readCount {
		c.sendOperation(protocol.KindRead, key, 5*time.Second, func(_ []byte, err error) {
			require.NoError(t, err)
			answeredCount++
		})
	}
	c.world.RunFor(10 * jobDelay)
	require.Positive(t, answeredCount)
	require.LessOrEqual(t, computedCount, 10*multiraft.MaxDetachedJobCount)
	require.Positive(t, leader.store.GetStatistics().DroppedReadCount)
	require.True(t, c.world.RunUntil(5*time.Second, func() bool { return answeredCount == readCount }))
	require.Equal(t, readCount, computedCount, "a read was computed twice")
}

// replicaKeySet is a detachingKeySet that any replica may read.
type replicaKeySet struct{ detachingKeySet }

func (replicaKeySet) AllowsReplicaReads([]byte) bool { return true }

type replicaOperation struct{ protocol.EncodedOperation }

func (*replicaOperation) IsCurrent([]byte) bool { return true }

func TestFullNodeRefusesReplicaReadsAtOnce(t *testing.T) {
	const burstCount, burstSize = 3, 500
	computedCount, answeredCount := 0, 0
	c := startClusterWithOptions(t, 1, clusterOptions{
		nodeCount: 3, rangeCount: 1, bufferBytes: 16 << 10,
		openMachine: func(_ *testNode, host multiraft.Host) multiraft.StateMachine {
			return replicaKeySet{detachingKeySet{keySet{host}, &computedCount}}
		},
	})
	key, leader := c.writeKeys(1)[0], c.nodes[0]
	sendReads := func(kind protocol.Kind, readCount int, done func([]byte, error)) {
		for range readCount {
			c.router.Send(kind, c.client.Now()+time.Minute, &replicaOperation{protocol.EncodedOperation{Key: key, Payload: key, Done: done}})
		}
	}
	// Reads that only the leader answers fill its queue for 250 ms.
	leader.process.DrawJobDelay = func() time.Duration { return 5 * time.Millisecond }
	sendReads(protocol.KindRead, 1000, func([]byte, error) {})
	c.world.RunFor(40 * time.Millisecond) // The reads are detached over three rounds.
	require.Zero(t, leader.store.GetStatistics().DroppedReadCount)
	for burstIndex := range burstCount {
		sendReads(protocol.KindReplicaRead, burstSize, func(_ []byte, err error) {
			require.NoError(t, err)
			answeredCount++
		})
		c.world.RunFor(14 * time.Millisecond) // The router hedges after 15 ms.
		require.Equal(t, (burstIndex+1)*burstSize, answeredCount)
	}
	require.Positive(t, leader.store.GetStatistics().DroppedReadCount)
}

func TestWaitingReplicaReadsShareJobs(t *testing.T) {
	const readCount, jobDelay = 12 * multiraft.MaxDetachedJobCount, 2 * time.Millisecond
	computedCount := 0
	c := startClusterWithOptions(t, 1, clusterOptions{
		nodeCount: 3, rangeCount: 1, bufferBytes: 16 << 10,
		openMachine: func(_ *testNode, host multiraft.Host) multiraft.StateMachine {
			return replicaKeySet{detachingKeySet{keySet{host}, &computedCount}}
		},
	})
	key := c.writeKeys(1)[0]
	for _, node := range c.nodes {
		node.process.DrawJobDelay = func() time.Duration { return jobDelay }
	}
	for range len(c.nodes) * readCount {
		c.router.Send(protocol.KindReplicaRead, c.client.Now()+time.Minute, &replicaOperation{protocol.EncodedOperation{Key: key, Payload: key, Done: func([]byte, error) {}}})
	}
	maxCountPerDelay := 0
	for range 7 {
		previousCount := computedCount
		c.world.RunFor(jobDelay)
		maxCountPerDelay = max(maxCountPerDelay, computedCount-previousCount)
	}
	require.Greater(t, maxCountPerDelay, 2*len(c.nodes)*multiraft.MaxDetachedJobCount)
}
