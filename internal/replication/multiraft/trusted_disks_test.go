package multiraft_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/replication/multiraft"
	"github.com/kalden/kalden/internal/replication/provenance/provenancetest"
)

func (n *testNode) sendRecoveryQuery(query protocol.RecoveryQuery) {
	store := n.store
	n.process.Post(func() { store.HandleRecoveryQuery(query) })
}

func trustDisks(nodes ...*testNode) {
	for _, node := range nodes {
		node.sendRecoveryQuery(protocol.RecoveryQuery{TrustedIncarnations: []uint64{node.store.GetIncarnation()}})
	}
}

func TestTrustedDisksResumeEachMajorityUntilTheNextReboot(t *testing.T) {
	for voterCount, deadCount := range map[int]int{3: 1, 5: 2, 6: 2} {
		c := newPartitionedCluster(startClusterWithOptions(t, 1, clusterOptions{nodeCount: voterCount, voterCount: voterCount, rangeCount: 6, bufferBytes: 16 << 10}))
		keys, survivors := c.writeKeys(20), c.nodes[deadCount:]
		c.waitUntilRecovered()
		c.crashNodes(c.nodes...)
		var delayed protocol.RecoveryQuery
		for range 2 {
			c.rebootNodes(survivors...)
			for _, node := range survivors {
				node.sendRecoveryQuery(delayed)
			}
			require.Error(t, c.executeOperation(protocol.KindRead, keys[0]), "voterCount=%d", voterCount)
			c.restartNodes(survivors[0]) // It has not joined when the confirmation arrives.
			trustDisks(survivors...)
			c.requireResumption(keys)
			for _, node := range survivors {
				delayed.TrustedIncarnations = append(delayed.TrustedIncarnations, node.store.GetIncarnation())
			}
			c.restartNodes(survivors...)
			c.requireResumption(keys)
		}
	}
}

// Nodes 0 and 1 acknowledge a key that node 2 lacks. Node 1 loses it, and node 0 is absent.
func TestTrustedDisksOverrideNoEvidenceOfLostEntries(t *testing.T) {
	for name, loseKey := range map[string]func(c *partitionedCluster, node *testNode, image *vfs.MemFS, key []byte){
		"copy without an anchor": func(_ *partitionedCluster, node *testNode, image *vfs.MemFS, _ []byte) {
			require.NoError(t, image.Remove(provenancetest.AnchorFile))
			node.fs = image
		},
		"image behind the volatile anchor": func(_ *partitionedCluster, node *testNode, image *vfs.MemFS, _ []byte) {
			require.NoError(t, vfs.CopyAcrossFS(node.fs, provenancetest.VolatileFile, image, provenancetest.VolatileFile))
			node.fs = image
		},
		"damaged log": func(c *partitionedCluster, node *testNode, _ *vfs.MemFS, key []byte) {
			node.fs = c.takeImage(node)
			c.damageLoggedKey(node, key)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newPartitionedCluster(startCluster(t, 1, 3))
			absent, restored, lagging := c.nodes[0], c.nodes[1], c.nodes[2]
			c.waitUntilRecovered()
			c.crashNodes(lagging)
			image := c.takeImage(restored)
			key := c.writeKeys(1)[0]
			c.crashNodes(c.nodes...)
			loseKey(c, restored, image, key)
			for range 2 { // The evidence must outlast a reboot.
				c.restartNodes(restored, lagging)
				trustDisks(restored, lagging)
				require.Error(t, c.executeOperation(protocol.KindRead, key))
				c.rebootNodes(restored)
			}
			c.requireWaitUntilReturn(key, restored, absent)
		})
	}
}

func TestTrustedImageIsStillRetiredByAnObserver(t *testing.T) {
	c := newPartitionedCluster(startCluster(t, 1, 3))
	restored := c.nodes[1]
	c.waitUntilRecovered()
	image := c.takeImage(restored)
	c.writeKeys(5)
	c.world.RunFor(time.Second) // Node 2 observes the sync counter.
	c.crashNodes(c.nodes[:2]...)
	restored.fs = image
	c.cutLinks(restored)
	c.startNode(restored)
	trustDisks(restored)
	c.world.RunFor(time.Second)
	require.True(t, restored.store.IsTrusted())
	c.healNetwork()
	c.world.RunFor(time.Second)
	require.ErrorIs(t, restored.failureCause, multiraft.ErrStoreRetired)
}
