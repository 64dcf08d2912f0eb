package multiraft_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// startHungRead returns once a read of a file of node hangs, outside any round.
func (c *testCluster) startHungRead(node *testNode) (endRead func()) {
	file, err := node.store.GetFS().Open(hungPath)
	require.NoError(c.t, err)
	return c.startHungOperation(node, errorfs.OpFileReadAt, func() error {
		_, err := file.ReadAt(make([]byte, 1), 0)
		return err
	})
}

// startHungOperation returns once operation, which is of kind and uses hungPath, hangs.
func (c *testCluster) startHungOperation(node *testNode, kind errorfs.OpKind, operation func() error) (endOperation func()) {
	node.hungKind, node.hungReads = kind, make(chan struct{})
	ended := make(chan error)
	go func() { ended <- operation() }()
	<-node.hungReads
	return func() {
		<-node.hungReads
		require.NoError(c.t, <-ended)
	}
}

func TestStoreWithHungReadIsSilentUnlessItsRangesNeedIt(t *testing.T) {
	c := startCluster(t, 3, 3)
	keys, hung, absent := c.writeKeys(5), c.nodes[0], c.nodes[2]
	c.crashNodes(absent)
	endRead := c.startHungRead(hung)
	c.world.RunFor(10 * time.Second)
	keys = append(keys, c.writeKeys(1)...)
	require.True(t, hung.store.IsFlushOverdue(), "the node must become degraded")
	require.False(t, hung.getStatus().IsLeader)

	c.restartNodes(absent)
	c.world.RunFor(5 * time.Second)
	require.False(t, hung.store.IsHealthy())
	c.requireKeys(keys)

	require.False(t, c.world.RunUntil(2*time.Minute, hung.store.IsHealthy))

	endRead()
	c.world.RunFor(2 * time.Second)
	require.True(t, hung.store.IsHealthy())
}

func TestSilentStoreReturnsWhenItsRangesLoseTheirQuorum(t *testing.T) {
	for _, isOtherNodeHung := range []bool{false, true} {
		c := startCluster(t, 3, 3)
		keys := c.writeKeys(5)
		t.Cleanup(c.startHungRead(c.nodes[0]))
		if isOtherNodeHung {
			t.Cleanup(c.startHungRead(c.nodes[2]))
		} else {
			c.client.After(10*time.Second, func() { c.crashNodes(c.nodes[2]) })
		}
		for range 100 {
			c.world.RunFor(time.Second)
			keys = append(keys, c.writeKeys(1)...)
		}
		c.requireKeys(keys)
	}
}

func TestHungOperationOnDirectorySilencesStore(t *testing.T) {
	for kind, operation := range map[errorfs.OpKind]func(vfs.FS) error{
		errorfs.OpStat: func(files vfs.FS) error {
			_, err := files.Stat(hungPath)
			return err
		},
		errorfs.OpRemove: func(files vfs.FS) error { return files.Remove(hungPath) },
		errorfs.OpRename: func(files vfs.FS) error { return files.Rename(hungPath, hungPath+".new") },
		errorfs.OpFileSync: func(files vfs.FS) error {
			directory, err := files.OpenDir(hungPath)
			if err != nil {
				return err
			}
			return directory.Sync()
		},
	} {
		c := startCluster(t, 3, 3)
		keys, hung := c.writeKeys(5), c.nodes[0]
		t.Cleanup(c.startHungOperation(hung, kind, func() error { return operation(hung.store.GetFS()) }))
		require.True(t, c.world.RunUntil(3*time.Minute, func() bool { return !hung.store.IsHealthy() }), "kind=%v", kind)
		c.requireKeys(keys)
	}
}
