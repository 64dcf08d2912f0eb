package multiraft_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/network/protocol"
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

func TestSlowFollowerBoundsTheUnappliedEntriesOfAllRanges(t *testing.T) {
	const bufferBytes, writeBytes = 16 << 20, 32 << 10
	random := rand.NewChaCha8([32]byte{})
	var slowNode *testNode
	c := startClusterWithOptions(t, 1, clusterOptions{
		nodeCount: 3, rangeCount: 16, bufferBytes: bufferBytes,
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
		for range 8 {
			_, _ = random.Read(payload) // Entries are compressed.
			c.router.Send(protocol.KindWrite, c.client.Now()+time.Second, &protocol.EncodedOperation{Key: c.newKey(), Payload: slices.Clone(payload), Done: func([]byte, error) {}})
		}
		c.world.RunFor(5 * time.Millisecond)
		peakBytes = max(peakBytes, slowNode.store.MeasureUnappliedBytes())
	}
	require.Greater(t, peakBytes, bufferBytes/2, "the follower has not fallen behind")
	require.Less(t, peakBytes, 3*bufferBytes/2)
	slowNode = nil
	c.waitUntilHealthy()
}
