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

// echoKeySet answers each read with its key, and detaches the reads whose key ends with a digit below 2.
type echoKeySet struct{ keySet }

func (k echoKeySet) Read(key, result []byte, ticket multiraft.ReadTicket) []byte {
	if len(key) == 0 {
		return append(result, 0) // The router's probe.
	}
	if key[len(key)-1] >= '2' {
		return append(result, key...)
	}
	key = bytes.Clone(key)
	k.host.DetachRead(ticket, multiraft.DetachedRead{Rows: k.host.GetRows().NewScanSnapshot(storage.ColumnLock, nil, nil), Compute: func() []byte { return key }})
	return result
}

// readBurst is a cluster with one range, whose rounds take readDuration for each read.
type readBurst struct {
	*testCluster
	pendingCount int
	successCount int
	// roundReadCounts holds the number of reads in each round that had any.
	roundReadCounts []int
}

func startReadBurst(t *testing.T, readCount int, readDuration time.Duration) *readBurst {
	b := &readBurst{pendingCount: readCount}
	b.testCluster = startClusterWithOptions(t, 1, clusterOptions{
		nodeCount: 3, rangeCount: 1, bufferBytes: 16 << 10,
		openMachine: func(_ *testNode, host multiraft.Host) multiraft.StateMachine {
			return echoKeySet{keySet{host}}
		},
	})
	b.writeKeys(1)
	for _, node := range b.nodes {
		drawDelay := node.process.DrawJobDelay
		node.process.DrawJobDelay = func() time.Duration {
			if count := node.store.CountRoundReads(1); count > 0 && bytes.Contains(debug.Stack(), []byte("startJobGroup")) {
				b.roundReadCounts = append(b.roundReadCounts, count)
				return time.Duration(count) * readDuration
			}
			return drawDelay()
		}
	}
	for range readCount {
		key := b.newKey()
		b.sendOperation(protocol.KindRead, key, 20*time.Second, func(result []byte, err error) {
			require.NoError(t, err)
			require.Equal(t, key, result)
			b.pendingCount--
		})
	}
	return b
}

func TestSlowReadsNeitherBlockWritesNorMoveLeader(t *testing.T) {
	b := startReadBurst(t, 6000, 500*time.Microsecond)
	for b.pendingCount > 0 {
		startTime := b.world.Now()
		b.writeKeys(1)
		require.Less(t, b.world.Now()-startTime, 300*time.Millisecond)
		require.True(t, b.nodes[0].store.IsHealthy())
	}
	require.Equal(t, multiraft.MinRoundReadCount, slices.Max(b.roundReadCounts))
	require.True(t, b.nodes[0].getStatus().IsLeader)
}

func TestPartlyExecutedReadsFollowNewLeader(t *testing.T) {
	b := startReadBurst(t, 3000, 100*time.Microsecond)
	require.True(t, b.world.RunUntil(time.Second, func() bool { return len(b.roundReadCounts) == 3 }))
	b.nodes[0].store.HandOverLeaders(func(string) (int, bool) { return 0, true })
	require.True(t, b.world.RunUntil(600*time.Millisecond, func() bool { return b.pendingCount == 0 }))
	require.False(t, b.nodes[0].getStatus().IsLeader)
}

func TestFastReadsRunInGrowingRounds(t *testing.T) {
	b := startReadBurst(t, 6000, time.Microsecond)
	require.True(t, b.world.RunUntil(time.Second, func() bool { return b.pendingCount == 0 }))
	require.Equal(t, []int{256, 512, 1024, 2048, 2048, 112}, b.roundReadCounts)
}

// A replica learns the duration of its reads from its first round, which can cost it the leadership once.
func TestVerySlowReadsMoveLeaderOnlyUntilRoundsAreShort(t *testing.T) {
	for _, readDuration := range []time.Duration{2 * time.Millisecond, 4 * time.Millisecond} {
		b := startReadBurst(t, 2000, readDuration)
		for b.pendingCount > 0 {
			b.writeKeys(1)
		}
		longRounds := slices.DeleteFunc(b.roundReadCounts, func(count int) bool { return time.Duration(count)*readDuration < 300*time.Millisecond })
		require.LessOrEqual(t, len(longRounds), len(b.nodes))
	}
}
