package multiraft_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/network/protocol"
)

// replaceThirdNode moves the range of key from the third node to the fourth.
func (c *testCluster) replaceThirdNode(key []byte) {
	targets := []protocol.Location{c.nodes[0].getLocation(), c.nodes[1].getLocation(), c.nodes[3].getLocation()}
	c.runAdmin(protocol.AdminRequest{Action: protocol.ActionSetReplicas, Key: key, Targets: targets})
	c.world.RunFor(time.Second)
}

func TestSnapshotAndDeletionFlushNoReplica(t *testing.T) {
	c := startCluster(t, 1, 4)
	c.replaceThirdNode(c.writeKeys(5)[0])
	require.Zero(t, c.nodes[2].store.GetReplicaCount())
	require.Zero(t, c.nodes[2].store.GetStatistics().FlushCount+c.nodes[3].store.GetStatistics().FlushCount)
}

// The stored parent would otherwise still claim the rows that the deletion has removed.
func TestDeletionFlushesPrecedingSplit(t *testing.T) {
	c := startCluster(t, 1, 4)
	splitKey, leaving := append(keyspace.TableRequest.GetStartKey(), '8'), c.nodes[2]
	c.writeKeys(5)
	c.runAdmin(protocol.AdminRequest{Action: protocol.ActionSplit, Key: splitKey})
	c.replaceThirdNode(splitKey)
	c.crashNode(leaving, true)
	c.startNode(leaving)
	require.Equal(t, splitKey, leaving.getStatus().Descriptor.EndKey)
}

// The replaced replica has unflushed rows, and stays registered until its log is durable.
func TestFlushDoesNotOverwriteInstalledSnapshot(t *testing.T) {
	c := startCluster(t, 1, 3)
	follower := c.nodes[2]
	c.writeKeys(5)
	c.world.RunFor(time.Second)
	follower.process.Handler = frameFilter{follower.store, func(string) bool { return true }}
	c.writeKeys(1000)
	c.world.RunFor(time.Second)
	follower.process.Handler = follower.store
	snapshotIndex := c.nodes[0].store.GetAppliedIndex(1)
	for follower.store.GetAppliedIndex(1) < snapshotIndex {
		follower.process.Post(func() { follower.store.FlushBeforeReopening(1) })
		c.world.RunFor(20 * time.Microsecond)
	}
	c.world.RunFor(time.Second)
	c.crashNode(follower, true)
	c.startNode(follower)
	require.Equal(t, 1, follower.store.GetReplicaCount())
	require.Equal(t, snapshotIndex, follower.store.GetAppliedIndex(1))
}
