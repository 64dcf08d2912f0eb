package multiraft_test

import (
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/replication/provenance"
	"github.com/kalden/kalden/internal/replication/provenance/provenancetest"
)

// partitionedCluster can lose frames between its nodes, and reboot them.
type partitionedCluster struct {
	*testCluster
	// isDropped selects the frames that the network loses.
	isDropped func(from, to *testNode, frame []byte) bool
}

func newPartitionedCluster(cluster *testCluster) *partitionedCluster {
	c, route := &partitionedCluster{testCluster: cluster}, cluster.world.Route
	c.healNetwork()
	c.world.Route = func(from, to string, frame []byte) []time.Duration {
		if sender, recipient := c.findNode(from), c.findNode(to); sender != nil && recipient != nil && c.isDropped(sender, recipient, frame) {
			return nil
		}
		return route(from, to, frame)
	}
	return c
}

func (c *partitionedCluster) findNode(address string) *testNode {
	if index := slices.IndexFunc(c.nodes, func(node *testNode) bool { return node.address == address }); index >= 0 {
		return c.nodes[index]
	}
	return nil
}

func (c *partitionedCluster) healNetwork() {
	c.isDropped = func(_, _ *testNode, _ []byte) bool { return false }
}

// cutLinks adds a cut between node and each of others, or all nodes if there are none.
func (c *partitionedCluster) cutLinks(node *testNode, others ...*testNode) {
	wasDropped := c.isDropped
	isOther := func(peer *testNode) bool { return len(others) == 0 || slices.Contains(others, peer) }
	c.isDropped = func(from, to *testNode, frame []byte) bool {
		return from == node && isOther(to) || to == node && isOther(from) || wasDropped(from, to, frame)
	}
}

func (c *partitionedCluster) transferLeader(node *testNode) {
	request := newReplicaChange(node)
	request.Action = protocol.ActionTransferLeader
	c.runAdmin(request)
}

// takeImage returns the disks of node, without its machine's memory.
func (c *partitionedCluster) takeImage(node *testNode) *vfs.MemFS {
	image := node.fs.CrashClone(vfs.CrashCloneCfg{})
	require.NoError(c.t, image.RemoveAll(provenancetest.VolatileFile))
	require.NoError(c.t, provenance.SyncAncestors(image, provenancetest.VolatileFile))
	return image
}

func (c *partitionedCluster) rebootNodes(nodes ...*testNode) {
	c.crashNodes(nodes...)
	for _, node := range nodes {
		node.fs = c.takeImage(node)
		c.startNode(node)
	}
}

// requireNoLoss requires that no read misses key: neither now, nor after all nodes have returned.
func (c *partitionedCluster) requireNoLoss(key []byte) {
	c.sendOperation(protocol.KindRead, key, 5*time.Second, func(result []byte, err error) {
		require.True(c.t, err != nil || result[0] == 1, "acknowledged key=%q is missing", key)
	})
	c.world.RunFor(6 * time.Second)
	c.healNetwork()
	for _, node := range c.nodes {
		if node.store == nil {
			c.startNode(node)
		}
	}
	c.requireKeys([][]byte{key})
}

func (c *partitionedCluster) drawNodes(count int, candidates ...*testNode) []*testNode {
	candidates = slices.Clone(candidates)
	c.world.GetRandom().Shuffle(len(candidates), func(i, j int) { candidates[i], candidates[j] = candidates[j], candidates[i] })
	return candidates[:count]
}

// checkedTraffic keeps writing, and checks that each read finds the latest acknowledged key.
type checkedTraffic struct {
	cluster      *testCluster
	drawKey      func() []byte
	acknowledged [][]byte
}

func (ct *checkedTraffic) runTraffic(duration time.Duration) {
	c := ct.cluster
	for endTime := c.world.Now() + duration; c.world.Now() < endTime; c.world.RunFor(c.world.DrawDuration(0, 60*time.Millisecond)) {
		key, latest := ct.drawKey(), ct.acknowledged[len(ct.acknowledged)-1]
		c.sendOperation(protocol.KindWrite, key, time.Second, func(_ []byte, err error) {
			if err == nil {
				ct.acknowledged = append(ct.acknowledged, key)
			}
		})
		c.sendOperation(protocol.KindRead, latest, time.Second, func(result []byte, err error) {
			require.True(c.t, err != nil || result[0] == 1, "acknowledged key=%q is missing", latest)
		})
	}
}
