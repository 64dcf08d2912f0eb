package multiraft_test

import (
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/replication/multiraft"
)

// requireRebuilt checks that node runs a new store, and makes that store a member again.
func (c *testCluster) requireRebuilt(node *testNode, oldID protocol.StoreID, keys [][]byte) {
	c.world.RunFor(2 * time.Second)
	require.NotEqual(c.t, oldID, node.store.GetID())
	require.Zero(c.t, node.store.GetReplicaCount())
	var targets []protocol.Location
	for _, member := range c.nodes {
		targets = append(targets, member.getLocation())
	}
	c.runAdmin(protocol.AdminRequest{Action: protocol.ActionSetReplicas, Key: keys[0], Targets: targets})
	require.Equal(c.t, 3, c.requireEqualReplicas())
	c.requireKeys(keys)
}

func TestOldDiskRetiresBeforeItVotes(t *testing.T) {
	c := startCluster(t, 1, 3)
	leader, restored, lagging := c.nodes[0], c.nodes[1], c.nodes[2]
	c.writeKeys(10)
	oldID, oldDisk := restored.store.GetID(), restored.fs.CrashClone(vfs.CrashCloneCfg{})
	defaultRoute := c.world.Route
	c.world.Route = func(from, to string, frame []byte) []time.Duration {
		if from == leader.address && to == lagging.address {
			return nil
		}
		return defaultRoute(from, to, frame)
	}
	keys := c.writeKeys(10)
	c.world.RunFor(time.Second)

	// The two survivors both lack the keys. Together they would elect a leader that lost them.
	c.crashNode(leader, true)
	c.crashNode(restored, true)
	c.world.Route, restored.fs = defaultRoute, oldDisk
	c.startNode(restored)
	err := c.executeOperation(protocol.KindRead, keys[9])
	require.ErrorIs(t, err, protocol.ErrDeadlineExceeded)
	require.ErrorIs(t, restored.failureCause, multiraft.ErrStoreRetired)

	c.startNode(leader)
	c.requireRebuilt(restored, oldID, keys)
	names, err := restored.fs.List("/data")
	require.NoError(t, err)
	require.True(t, slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, "retired-") }))
}

func TestDamagedDiskBecomesNewStore(t *testing.T) {
	replaceWithOld := func(name string) func(*testing.T, *vfs.MemFS, *vfs.MemFS) {
		return func(t *testing.T, fs, oldDisk *vfs.MemFS) {
			require.NoError(t, fs.RemoveAll(name))
			_, err := vfs.Clone(oldDisk, fs, name, name, vfs.CloneSync)
			require.NoError(t, err)
		}
	}
	remove := func(name string) func(*testing.T, *vfs.MemFS, *vfs.MemFS) {
		return func(t *testing.T, fs, _ *vfs.MemFS) { require.NoError(t, fs.RemoveAll(name)) }
	}
	for name, damage := range map[string]func(t *testing.T, fs, oldDisk *vfs.MemFS){
		"empty directory": remove("/data"),
		"missing log":     remove("/data/store/log"),
		"missing rows":    remove("/data/store/rows"),
		"old log":         replaceWithOld("/data/store/log"),
		"old rows":        replaceWithOld("/data/store/rows"),
		"overwritten log": func(t *testing.T, fs, _ *vfs.MemFS) {
			names, err := fs.List("/data/store/log")
			require.NoError(t, err)
			for _, name := range names {
				file, err := fs.OpenReadWrite("/data/store/log/"+name, vfs.WriteCategoryUnspecified)
				require.NoError(t, err)
				_, err = io.WriteString(file, strings.Repeat("x", 6000))
				require.NoError(t, err)
				require.NoError(t, file.Close())
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 2, 3)
			node := c.nodes[1]
			keys := c.writeKeys(150)
			oldID, oldDisk := node.store.GetID(), node.fs.CrashClone(vfs.CrashCloneCfg{})
			keys = append(keys, c.writeKeys(400)...)
			c.crashNode(node, true)
			damage(t, node.fs, oldDisk)
			c.startNode(node)
			c.requireRebuilt(node, oldID, keys)
		})
	}
}

func TestLeadershipLeavesFailedStore(t *testing.T) {
	for name, fail := range map[string]func(*testCluster, *testNode){
		"killed": func(c *testCluster, node *testNode) { c.crashNode(node, true) },
		"paused": func(_ *testCluster, node *testNode) { node.process.SetPaused(true) },
		"cut off from gateways": func(c *testCluster, node *testNode) {
			c.startHealthMonitors()
			defaultRoute := c.world.Route
			c.world.Route = func(from, to string, frame []byte) []time.Duration {
				if from == c.client.GetName() && to == node.address {
					return nil
				}
				return defaultRoute(from, to, frame)
			}
		},
		"receives nothing": func(c *testCluster, node *testNode) {
			defaultRoute := c.world.Route
			c.world.Route = func(from, to string, frame []byte) []time.Duration {
				if to == node.address {
					return nil
				}
				return defaultRoute(from, to, frame)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 3, 3)
			keys := c.writeKeys(5)
			describe := protocol.AdminRequest{Action: protocol.ActionDescribe, Key: keys[0]}
			require.EqualValues(t, 1, c.runAdmin(describe).Status.Leader)
			fail(c, c.nodes[0])
			startTime := c.world.Now()
			keys = append(keys, c.writeKeys(1)...)
			t.Logf("simulated stall: %v", c.world.Now()-startTime)
			require.NotEqualValues(t, 1, c.runAdmin(describe).Status.Leader)
			c.requireKeys(keys)
		})
	}
}

func TestLogIsTruncated(t *testing.T) {
	c := startCluster(t, 4, 3)
	keys := c.writeKeys(3000)
	for _, node := range c.nodes {
		names, err := node.fs.List("/data/store/log")
		require.NoError(t, err)
		require.Less(t, len(names), 100, "3,000 synced batches fill 750 segments")
		c.crashNode(node, false)
	}
	for _, node := range c.nodes {
		c.startNode(node)
	}
	c.requireKeys(keys)
}

func TestChecksumSurvivesLostReport(t *testing.T) {
	c := startCluster(t, 5, 3)
	keys := c.writeKeys(1)
	c.world.RunFor(time.Second)
	// The loss ends before the node counts as down, which would exclude it from the answer.
	defaultRoute, healTime := c.world.Route, c.world.Now()+150*time.Millisecond
	c.world.Route = func(from, to string, frame []byte) []time.Duration {
		if from == c.nodes[2].address && c.world.Now() < healTime {
			return nil
		}
		return defaultRoute(from, to, frame)
	}
	var response protocol.AdminResponse
	request := protocol.AdminRequest{Action: protocol.ActionChecksum, Key: keys[0]}
	protocol.SendAdmin(c.router, c.client.Now()+5*time.Second, request, func(answer protocol.AdminResponse, err error) {
		require.NoError(t, err)
		response = answer
	})
	c.world.RunFor(6 * time.Second)
	require.Len(t, response.Checksums, 3)
}
