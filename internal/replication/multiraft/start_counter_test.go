package multiraft_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/network/protocol"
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

// The lagging voter has a slow disk, and crashes as soon as the copy has caught up.
func TestOriginalOfMovedDirectoryFormsNoMajorityWithLaggingVoter(t *testing.T) {
	for _, isolatedStartCount := range []int{0, 3} {
		c := startCluster(t, 1, 3)
		absent, moved, lagging := c.nodes[0], c.nodes[1], c.nodes[2]
		c.writeKeys(1)
		c.waitUntilRecovered()
		c.crashNodes(moved)
		c.world.RunFor(2 * time.Second)
		original := moved.fs
		moved.fs = c.copyWithoutAnchor(moved)
		lagging.delayJobs("startLogWrite", 200*time.Millisecond)
		c.startNode(moved)
		c.waitUntilRecovered()
		c.crashNodes(lagging)
		keys := c.writeKeys(1)
		c.crashNodes(absent, moved)

		moved.fs = original
		for range isolatedStartCount {
			c.restartNodes(moved)
			c.world.RunFor(100 * time.Millisecond)
			c.crashNodes(moved)
		}
		c.restartNodes(moved, lagging)
		c.world.RunFor(2 * time.Second)
		require.ErrorContains(t, moved.failureCause, "has seen sync counter", "isolatedStartCount=%d", isolatedStartCount)
		c.startNode(absent)
		c.requireKeys(keys)
	}
}

func TestExclusionIsDurableWhenItIsConfirmed(t *testing.T) {
	c := startCluster(t, 1, 3)
	node, lostStores := c.nodes[0], []protocol.StoreID{3}
	c.waitUntilRecovered()
	c.crashNodes(c.nodes[2])
	c.world.RunFor(2 * time.Second)
	isConfirmed := false
	node.process.Post(func() {
		node.store.HandleRecoveryQuery(protocol.RecoveryQuery{AbandonedStores: lostStores})
		node.store.RunAfterExclusionSync(func() { isConfirmed = true })
	})
	require.True(t, c.world.RunUntil(100*time.Millisecond, func() bool { return isConfirmed }))
	c.crashNodes(c.nodes...)
	c.restartNodes(node)
	require.Equal(t, lostStores, node.store.ListAbandonedStores())
}
