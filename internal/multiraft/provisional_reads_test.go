package multiraft_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/protocol"
)

func TestProvisionalReadWaitsForEveryCommittedEntry(t *testing.T) {
	c := startClusterWithOptions(t, 1, clusterOptions{nodeCount: 3, rangeCount: 1, bufferBytes: 1 << 20})
	keys := c.writeKeys(1)
	for range 2 { // The first read tells the router the term.
		c.requireKeys(keys)
		c.world.RunFor(time.Second)
	}
	route, _ := c.router.GetRoute(keys[0])
	resume := c.nodes[route.Leader-1].store.SuspendApplying(route.Descriptor.ID)
	// The first entry fills a round by itself.
	largeKey, lastKey := append(c.newKey(), make([]byte, 70<<10)...), c.newKey()
	for _, key := range [][]byte{largeKey, lastKey} {
		c.sendOperation(protocol.KindWrite, key, time.Minute, func(_ []byte, err error) { require.NoError(t, err) })
		c.world.RunFor(10 * time.Millisecond)
	}
	c.world.After(10*time.Millisecond, resume)
	c.requireKeys([][]byte{lastKey})
}
