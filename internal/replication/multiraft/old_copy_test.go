package multiraft_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/network/quorum"
	"github.com/kalden/kalden/internal/replication/multiraft"
	"github.com/kalden/kalden/internal/replication/provenance/provenancetest"
)

// copyWithoutAnchor returns files on which the store is untrusted.
func (c *testCluster) copyWithoutAnchor(node *testNode) *vfs.MemFS {
	files := node.fs.CrashClone(vfs.CrashCloneCfg{})
	require.NoError(c.t, files.Remove(provenancetest.AnchorFile))
	return files
}

// restoreUnobservedCopy restarts node on files, beside peers of which none has seen its later counters.
func (c *testCluster) restoreUnobservedCopy(node *testNode, files *vfs.MemFS, peers ...*testNode) {
	c.crashNodes(node)
	c.world.RunFor(10 * time.Millisecond)
	for _, peer := range peers {
		if peer.store == nil {
			c.startNode(peer)
		}
		peer.store.ForgetObservedCounters()
	}
	node.fs = files
	c.startNode(node)
}

// requireWaitUntilReturn requires that key is unreadable until absent return, and intact afterwards.
func (c *testCluster) requireWaitUntilReturn(key []byte, restored *testNode, absent ...*testNode) {
	require.Error(c.t, c.executeOperation(protocol.KindRead, key))
	require.True(c.t, restored.hasWait(protocol.CauseAbsentVoter))
	c.restartNodes(absent...)
	for _, node := range absent {
		node.store.ForgetObservedCounters()
	}
	c.requireKeys([][]byte{key})
	c.waitUntilRecovered()
	require.NoError(c.t, restored.failureCause)
}

func TestOldCopyFormsNoMajorityOfFiveVoters(t *testing.T) {
	c := startClusterWithOptions(t, 1, clusterOptions{nodeCount: 5, voterCount: 5, rangeCount: 1, bufferBytes: 16 << 10})
	c.writeKeys(1)
	c.waitUntilRecovered()
	c.crashNodes(c.nodes[3:]...)
	oldFiles := c.copyWithoutAnchor(c.nodes[2])
	key := c.writeKeys(1)[0]
	c.crashNodes(c.nodes...)
	c.restoreUnobservedCopy(c.nodes[2], oldFiles, c.nodes[3:]...)
	c.requireWaitUntilReturn(key, c.nodes[2], c.nodes[:2]...)
}

func TestFiveVotersRecoverFromPowerLossWithoutTwo(t *testing.T) {
	for _, hasUntrustedStore := range []bool{false, true} {
		c := startClusterWithOptions(t, 1, clusterOptions{nodeCount: 5, voterCount: 5, rangeCount: 5, bufferBytes: 16 << 10})
		keys := c.writeKeys(20)
		c.waitUntilRecovered()
		c.crashNodes(c.nodes...)
		c.restartNodes(c.nodes[2:]...)
		if hasUntrustedStore {
			c.restoreUnobservedCopy(c.nodes[1], c.copyWithoutAnchor(c.nodes[1]))
		}
		startTime := c.world.Now()
		c.requireKeys(keys)
		require.Less(t, c.world.Now()-startTime, 2*time.Second)
	}
}

// The copy and node 2 are a majority of the former voters, and neither knows of the change.
func TestOldCopyFromBeforeJointConfigurationWaits(t *testing.T) {
	for _, expectedRole := range []quorum.Role{quorum.RoleIncoming, quorum.RoleVoter} {
		c := startCluster(t, 1, 4)
		c.writeKeys(1)
		c.waitUntilRecovered()
		c.crashNodes(c.nodes[2])
		oldFiles := c.copyWithoutAnchor(c.nodes[1])
		key := c.writeKeys(1)[0]
		c.pollAdmin(newReplicaChange(c.nodes[0], c.nodes[1], c.nodes[3]), c.client.Now()+time.Second, func(protocol.AdminResponse, error) {})
		require.True(t, c.world.RunUntil(time.Second, func() (hasRole bool) {
			c.nodes[0].store.VisitRanges(func(status protocol.RangeStatus) {
				added, isMember := status.Descriptor.FindStore(c.nodes[3].store.GetID())
				hasRole = isMember && added.Role == expectedRole
			})
			return hasRole
		}))
		c.crashNodes(c.nodes...)
		c.restoreUnobservedCopy(c.nodes[1], oldFiles, c.nodes[2])
		c.requireWaitUntilReturn(key, c.nodes[1], c.nodes[0], c.nodes[3])
	}
}

// The copy creates the right side from the split entry, or from a snapshot.
func TestRangeThatOldCopyHasForgottenWaits(t *testing.T) {
	for _, leftWriteCount := range []int{0, 1000} {
		c := startCluster(t, 1, 4)
		absent, restored, lagging := c.nodes[0], c.nodes[1], c.nodes[2]
		c.writeKeys(1)
		c.waitUntilRecovered()
		oldFiles := c.copyWithoutAnchor(restored)
		key := c.splitAndWriteLeftSide(leftWriteCount)
		c.setReplicas(c.nodes[1:]...) // The left side does not wait for node 0.
		restored.store.VisitRanges(func(status protocol.RangeStatus) {
			restored.listedRangeIDs = append(restored.listedRangeIDs, status.Descriptor.ID)
		})
		c.crashNodes(lagging)
		require.NoError(t, c.executeOperation(protocol.KindWrite, key))
		c.crashNodes(c.nodes...)
		c.restoreUnobservedCopy(restored, oldFiles, c.nodes[2:]...)
		require.True(t, c.world.RunUntil(10*time.Second, func() bool { return restored.store.GetReplicaCount() == 2 }))
		c.requireWaitUntilReturn(key, restored, absent)
	}
}

func TestLeaderRevealsForgottenAcknowledgement(t *testing.T) {
	c := startCluster(t, 1, 3)
	c.writeKeys(1)
	c.waitUntilRecovered()
	oldFiles := c.nodes[2].fs.CrashClone(vfs.CrashCloneCfg{})
	keys := c.writeKeys(3)
	c.restoreUnobservedCopy(c.nodes[2], oldFiles, c.nodes[:2]...)
	c.world.RunFor(time.Second)
	require.ErrorIs(t, c.nodes[2].failureCause, multiraft.ErrStoreRetired)
	require.ErrorContains(t, c.nodes[2].failureCause, "holds an acknowledgement")
	c.requireKeys(keys)
}
