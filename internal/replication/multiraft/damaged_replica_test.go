package multiraft_test

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/replication/multiraft"
)

const hungPath = "/data/owner.json"

func (n *testNode) injectReadError(operation errorfs.Op) error {
	if operation.Kind == n.hungKind && n.hungReads != nil && operation.Path == hungPath {
		n.hungReads <- struct{}{}
		n.hungReads <- struct{}{}
	}
	if n.areTablesUnreadable && operation.Kind == errorfs.OpFileReadAt && n.fs.PathDir(operation.Path) == rowsDirectory {
		return syscall.EIO
	}
	return nil
}

func setTablesUnreadable(isUnreadable bool, nodes ...*testNode) {
	for _, node := range nodes {
		node.areTablesUnreadable = isUnreadable
	}
}

func (c *testCluster) waitUntilDamageIsFound(nodes ...*testNode) {
	for _, node := range nodes {
		require.True(c.t, c.world.RunUntil(2*time.Minute, func() bool { return node.store.GetStatistics().RebuildingReplicaCount > 0 }))
	}
}

func TestReadErrorsOnAllNodesDiscardNothing(t *testing.T) {
	c, keys := startFlushedCluster(t, 1)
	setTablesUnreadable(true, c.nodes...)
	c.waitUntilDamageIsFound(c.nodes...)
	c.world.RunFor(300 * time.Millisecond)
	setTablesUnreadable(false, c.nodes...)
	c.requireKeys(keys)
	c.writeKeys(10)
	c.world.RunFor(5 * time.Second)
	for _, node := range c.nodes {
		require.NoError(t, node.failureCause)
	}
	require.Equal(t, 24, c.requireEqualReplicas())
}

// Only the logs of the two damaged replicas have the latest entries.
func TestTwoDamagedReplicasAreRebuiltFromLaggingVoter(t *testing.T) {
	c, keys := startFlushedCluster(t, 2)
	damaged, lagging := c.nodes[:2], c.nodes[2]
	c.crashNodes(lagging)
	keys = append(keys, c.writeKeysWithPrefix("00", 10)...)
	c.world.RunFor(time.Minute) // The entries are flushed.
	for _, node := range damaged {
		c.damageLargestTable(node, 0.05)
	}
	c.waitUntilDamageIsFound(damaged...)
	c.restartNodes(lagging)
	c.world.RunFor(10 * time.Second)
	c.crashNodes(c.nodes...)
	c.restartNodes(c.nodes...)
	c.requireKeys(keys)
	c.world.RunFor(time.Second)
	require.Equal(t, 24, c.requireEqualReplicas())
}

// The snapshot of the lagging voter ends before the log of the damaged replica begins.
func TestRebuiltReplicaDoesNotElectLaggingVoter(t *testing.T) {
	for _, isLossAccepted := range []bool{false, true} {
		c := startCluster(t, 3, 3)
		leader, damaged, lagging := c.nodes[0], c.nodes[1], c.nodes[2]
		c.writeKeys(1)
		c.waitUntilRecovered()
		c.crashNodes(lagging)
		keys := c.writeKeys(1500)
		c.crashNodes(leader)
		c.damageLargestTable(damaged, 0.05)
		c.waitUntilDamageIsFound(damaged)
		c.restartNodes(lagging)
		c.world.RunFor(10 * time.Second)
		require.Zero(t, damaged.store.GetStatistics().DamagedReplicaCount, "the last copy of some rows is kept")
		require.True(t, damaged.hasWait(protocol.CauseAbsentVoter))
		if isLossAccepted { // That of the rows, but not of the floor.
			damaged.store.GiveUpDamagedRows()
			c.world.RunFor(10 * time.Second)
			c.requireRepaired(damaged)
		}
		require.ErrorIs(t, c.executeOperation(protocol.KindRead, keys[0]), protocol.ErrDeadlineExceeded)

		c.restartNodes(leader)
		c.requireKeys(keys)
		c.world.RunFor(5 * time.Second)
		c.requireRepaired(damaged)
	}
}

// The restarted followers wait for the former leader's last entry, and their snapshots end before its log begins.
func TestDamagedLeaderWithUncommittedEntryIsRebuilt(t *testing.T) {
	c := startCluster(t, 1, 3)
	keys, damaged, followers := c.writeKeys(300), c.nodes[0], c.nodes[1:]
	c.world.RunFor(10 * time.Millisecond)
	for _, follower := range followers {
		c.crashNode(follower, false)
	}
	c.sendOperation(protocol.KindWrite, newNamedKey("00"), time.Second, func([]byte, error) {})
	c.world.RunFor(time.Minute)
	damaged.store.DropFlushedEntries(1)
	c.damageLargestTable(damaged, 0.05)
	c.waitUntilDamageIsFound(damaged)
	c.restartNodes(followers...)
	c.requireKeys(keys)
	c.world.RunFor(5 * time.Second)
	c.requireRepaired(damaged)
}

func TestCrashAtAnyMomentOfRebuildLosesNoEntry(t *testing.T) {
	for delay := time.Duration(0); delay < 200*time.Millisecond; delay += 15 * time.Millisecond {
		c, _ := startFlushedCluster(t, 3)
		leader, damaged, lagging := c.nodes[0], c.nodes[1], c.nodes[2]
		c.crashNodes(lagging)
		key := c.writeKeysWithPrefix("00", 1)[0]
		c.crashNodes(leader)
		c.damageLargestTable(damaged, 0.05)
		c.waitUntilDamageIsFound(damaged)
		c.restartNodes(lagging)
		require.True(t, c.world.RunUntil(time.Minute, func() bool { return damaged.store.GetStatistics().DamagedReplicaCount > 0 }))
		c.world.RunFor(delay)
		c.crashNodes(damaged)
		c.restartNodes(damaged)
		c.client.After(5*time.Second, func() { c.restartNodes(leader) })
		c.requireKeys([][]byte{key})
		require.NoError(t, damaged.failureCause)
	}
}

func TestStoreWithDamagedManifestRetiresOnceItsPeersAreUp(t *testing.T) {
	c, keys := startFlushedCluster(t, 4)
	damaged, absent := c.nodes[0], c.nodes[2]
	c.crashNodes(absent)
	names, err := damaged.fs.List(rowsDirectory)
	require.NoError(t, err)
	for _, name := range names {
		if strings.HasPrefix(name, "MANIFEST-") {
			file, err := damaged.fs.OpenReadWrite(rowsDirectory+"/"+name, vfs.WriteCategoryUnspecified)
			require.NoError(t, err)
			_, err = file.WriteAt([]byte("damage"), 20)
			require.NoError(t, err)
			require.NoError(t, file.Close())
		}
	}
	c.world.RunFor(time.Minute)
	require.NoError(t, damaged.failureCause)
	c.requireKeys(keys)

	c.restartNodes(absent)
	c.world.RunFor(15 * time.Second)
	require.ErrorIs(t, damaged.failureCause, multiraft.ErrStoreRetired)
	c.requireKeys(keys)
}

// copyWithoutSync copies the files under path like cp, so that a power loss drops them.
func (c *testCluster) copyWithoutSync(source, target *vfs.MemFS, path string) {
	if info, err := source.Stat(path); err == nil && info.IsDir() {
		require.NoError(c.t, target.MkdirAll(path, 0o700))
		names, err := source.List(path)
		require.NoError(c.t, err)
		for _, name := range names {
			c.copyWithoutSync(source, target, source.PathJoin(path, name))
		}
		return
	}
	content, err := source.UnsafeGetFileDataBuffer(path)
	require.NoError(c.t, err)
	file, err := target.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(c.t, err)
	_, err = file.WriteAt(content, 0)
	require.NoError(c.t, err)
	require.NoError(c.t, file.Close())
}

func TestCopiedStoreIsDurableBeforeItAcknowledges(t *testing.T) {
	c := startCluster(t, 5, 3)
	keys := c.writeKeys(500)
	c.crashNodes(c.nodes...)
	for _, node := range c.nodes {
		copied := vfs.NewCrashableMem()
		c.copyWithoutSync(node.fs, copied, "/data")
		node.fs = copied
	}
	c.restartNodes(c.nodes...)
	keys = append(keys, c.writeKeys(1)...)
	for _, node := range c.nodes {
		synced := node.fs.CrashClone(vfs.CrashCloneCfg{})
		c.crashNodes(node)
		node.fs = synced
	}
	c.restartNodes(c.nodes...)
	c.requireKeys(keys)
}

// A restored store writes its ID last, so a damaged MANIFEST can lose only that.
func TestRowsWithoutStoreIDAreRetired(t *testing.T) {
	c := startCluster(t, 6, 3)
	node, descriptor := c.nodes[0], newDescriptors(1, c.nodes)[0]
	c.crashNodes(node)
	node.fs = vfs.NewCrashableMem()
	require.ErrorIs(t, multiraft.PrefillStore(node.fs, "/data", multiraft.Manifest{Store: 1}, func(err error) { panic(err) }, func(write multiraft.WriteReplica) error {
		require.NoError(t, write(descriptor, nil, func(func([]byte) error) error { return nil }))
		return errorfs.ErrInjected
	}), errorfs.ErrInjected)
	c.startNode(node)
	require.Zero(t, node.store.GetReplicaCount())
}

func TestDamagedReplicaIsRebuiltByALeaderThatJoinedAfterItsFailure(t *testing.T) {
	c := startLostRowCluster(t)
	damaged, added, route := c.nodes[2], c.nodes[3], c.world.Route
	c.writeKeys(1500)
	c.world.RunFor(time.Minute) // The entries are flushed.
	c.world.Route = func(from, to string, frame []byte) []time.Duration {
		if from == damaged.address || to == damaged.address {
			return nil
		}
		return route(from, to, frame)
	}
	c.damageLargestTable(damaged, 0.05)
	c.waitUntilDamageIsFound(damaged)
	c.runAdmin(newReplicaChange(added, c.nodes[0], c.nodes[1], damaged))
	c.runAdmin(protocol.AdminRequest{Action: protocol.ActionTransferLeader, Key: c.key, Targets: []protocol.Location{added.getLocation()}})
	c.world.Route = route
	c.world.RunFor(10 * time.Second)
	require.Zero(t, damaged.store.GetStatistics().RebuildingReplicaCount)
	c.requireRow(damaged)
}
