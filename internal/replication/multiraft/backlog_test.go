package multiraft_test

import (
	"math/rand/v2"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"time"
	"weak"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/network/transport"
	"github.com/kalden/kalden/internal/replication/multiraft"
)

// slowKeySet stores nothing, and takes applyDuration for each write.
type slowKeySet struct {
	keySet
	node          *testNode
	applyDuration func(*testNode) time.Duration
}

func (k slowKeySet) Apply(_, result []byte) []byte {
	k.node.process.AddJobTime(k.applyDuration(k.node))
	return append(result, 1)
}

const backlogBufferBytes = 16 << 20

func TestSlowFollowerBoundsTheUnappliedEntriesOfAllRanges(t *testing.T) {
	peakBytes := measurePeakBacklog(t, 16, 32<<10, 8)
	require.Greater(t, peakBytes, backlogBufferBytes/2, "the follower has not fallen behind")
	require.Less(t, peakBytes, 3*backlogBufferBytes/2)
}

func TestSharesOfManyRangesDoNotRaiseTheBoundOfUnappliedEntries(t *testing.T) {
	t.Parallel()
	const rangeCount, writeBytes = 1024, 8 << 10
	peakBytes := measurePeakBacklog(t, rangeCount, writeBytes, 48)
	require.Greater(t, peakBytes, backlogBufferBytes, "the follower has not fallen behind")
	// A range that has applied all committed entries accepts the next message, which commits its uncommitted one.
	require.Less(t, peakBytes, 2*backlogBufferBytes+2*rangeCount*writeBytes)
}

// measurePeakBacklog sends writeCount writes every 5 ms for a second, and returns the most unapplied bytes of a slow follower.
func measurePeakBacklog(t *testing.T, rangeCount, writeBytes, writeCount int) int {
	random := rand.NewChaCha8([32]byte{})
	var slowNode *testNode
	c := startClusterWithOptions(t, 1, clusterOptions{
		nodeCount: 3, rangeCount: rangeCount, bufferBytes: backlogBufferBytes,
		openMachine: func(node *testNode, host multiraft.Host) multiraft.StateMachine {
			return slowKeySet{keySet{host}, node, func(node *testNode) time.Duration {
				return map[*testNode]time.Duration{slowNode: 40 * time.Millisecond}[node]
			}}
		},
	})
	c.world.RunFor(time.Second)
	c.nodes[0].store.HandOverLeaders(func(string) (int, bool) { return 0, true })
	c.world.RunFor(time.Second)
	slowNode = c.nodes[0]
	peakBytes, payload := 0, make([]byte, writeBytes)
	for range 200 {
		for range writeCount {
			_, _ = random.Read(payload) // Entries are compressed.
			c.router.Send(protocol.KindWrite, c.client.Now()+time.Second, &protocol.EncodedOperation{Key: c.newKey(), Payload: slices.Clone(payload), Done: func([]byte, error) {}})
		}
		c.world.RunFor(5 * time.Millisecond)
		peakBytes = max(peakBytes, slowNode.store.MeasureUnappliedBytes())
	}
	slowNode = nil
	c.waitUntilHealthy()
	return peakBytes
}

// frameWatcher passes on a copy of each large frame, and keeps a weak pointer to it.
type frameWatcher struct {
	transport.Handler
	frames *[]weak.Pointer[byte]
}

func (w frameWatcher) HandleFrame(peer string, frame []byte) {
	if len(frame) > 1<<10 {
		frame = slices.Clone(frame)
		*w.frames = append(*w.frames, weak.Make(&frame[0]))
	}
	w.Handler.HandleFrame(peer, frame)
}

func TestRetainedEntriesKeepNoFrameInMemory(t *testing.T) {
	const writeCount = 100
	c := startClusterWithOptions(t, 1, clusterOptions{nodeCount: 3, rangeCount: 1, bufferBytes: 16 << 20})
	c.writeKeys(1)
	var frames []weak.Pointer[byte]
	follower := c.nodes[1]
	follower.process.Handler = frameWatcher{follower.process.Handler, &frames}
	random, payload := rand.NewChaCha8([32]byte{}), make([]byte, 4<<10)
	for range writeCount {
		_, _ = random.Read(payload) // Entries are compressed.
		require.NoError(t, c.executeOperation(protocol.KindWrite, append(c.newKey(), payload...)))
	}
	c.world.RunFor(time.Second)
	runtime.GC()
	require.GreaterOrEqual(t, len(frames), writeCount)
	liveFrames := slices.DeleteFunc(frames, func(frame weak.Pointer[byte]) bool { return frame.Value() == nil })
	require.Less(t, len(liveFrames), writeCount/10)
	runtime.KeepAlive(c)
}

func TestFollowerBoundsTheOutcomesOfAllRanges(t *testing.T) {
	const rangeCount, outcomeBytes = 64, 32 << 10
	c := startClusterWithOptions(t, 1, clusterOptions{
		nodeCount: 3, rangeCount: rangeCount, bufferBytes: 1 << 20,
		openMachine: func(_ *testNode, host multiraft.Host) multiraft.StateMachine {
			return uncachedKeySet{keySet{host}, new(atomic.Int64), new(atomic.Int64)}
		},
	})
	follower, heldBytes := c.nodes[1], 0
	for index := range uint64(40) {
		c.writeKeys(1) // An idle store has no ticks.
		follower.process.Post(func() { heldBytes = follower.store.DeliverOutcomes(1<<20+index, make([]byte, outcomeBytes)) })
		c.world.RunFor(100 * time.Millisecond)
	}
	require.InDelta(t, 16<<20, heldBytes, 2*rangeCount*outcomeBytes)
}
