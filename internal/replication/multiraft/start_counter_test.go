package multiraft_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/replication/multiraft"
)

func TestOriginalWithMoreLogWritesThanItsMovedCopyIsRetired(t *testing.T) {
	c := startClusterWithOptions(t, 1, clusterOptions{nodeCount: 3, voterCount: 3, rangeCount: 1, bufferBytes: 16 << 10})
	moved, peers := c.nodes[0], c.nodes[1:]
	c.writeKeys(1)
	c.waitUntilRecovered()
	var copies []*vfs.MemFS
	for _, node := range c.nodes {
		copies = append(copies, node.fs.CrashClone(vfs.CrashCloneCfg{}))
	}
	// The peers forget these writes below, so they stand for those of a node that is cut off.
	for range 50 {
		c.writeKeys(1)
	}
	c.crashNodes(c.nodes...)
	original := moved.fs
	c.world.RunFor(time.Second)
	for index, node := range c.nodes {
		node.fs = copies[index]
		c.startNode(node)
	}
	keys := c.writeKeys(1)
	c.waitUntilRecovered()

	c.crashNodes(moved, peers[0])
	moved.fs = original
	c.startNode(moved)
	c.world.RunFor(time.Second)
	require.ErrorIs(t, moved.failureCause, multiraft.ErrStoreRetired)
	require.ErrorContains(t, moved.failureCause, "has seen sync counter")
	c.startNode(peers[0])
	c.requireKeys(keys)
}
