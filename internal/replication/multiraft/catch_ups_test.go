package multiraft_test

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/replication/multiraft"
	"github.com/kalden/kalden/internal/replication/provenance"
	"github.com/kalden/kalden/internal/replication/provenance/provenancetest"
)

// startUntrustedSixVoterTest lists a range for each store that it lacks. Like a waiting one, that keeps a rebooted store untrusted.
func startUntrustedSixVoterTest(t *testing.T) *sixVoterTest {
	c := startSixVoterTest(t)
	for _, node := range c.nodes {
		node.listedRangeIDs = []protocol.RangeID{0}
	}
	return c
}

func (c *sixVoterTest) waitUntilCaughtUp(names string, rangeID protocol.RangeID) {
	require.True(c.t, c.world.RunUntil(5*time.Second, func() bool {
		return !slices.ContainsFunc(c.listNodes(names), func(node *testNode) bool { return !node.store.HasCaughtUp(rangeID) })
	}), "one of the replicas %s of range_id=%d has not caught up", names, rangeID)
	c.world.RunFor(200 * time.Millisecond)
}

// requireNoRead requires that the read of key fails, and that key is intact once all nodes have returned.
func (c *sixVoterTest) requireNoRead(key []byte) {
	for _, node := range c.nodes {
		node.listedRangeIDs = nil
	}
	c.requireWait(key)
}

func TestCaughtUpReplicasOfUntrustedStoresRestartBesideTwoDead(t *testing.T) {
	c := startUntrustedSixVoterTest(t)
	c.crashNodes(c.nodes...)
	c.rebootNodes(c.listNodes("ABCDE")...)
	c.waitUntilCaughtUp("ABCDE", 1)
	c.crashNodes(c.getNode('E'))
	var keys [][]byte
	for index, names := range []string{"AB", "ABCD", "BC"} {
		splitKey := newNamedKey("cba"[index : index+1])
		c.restartNodes(c.listNodes(names)...)
		c.runAdmin(protocol.AdminRequest{Action: protocol.ActionSplit, Key: splitKey})
		keys = slices.Concat(keys, c.writeKeys(20))
		c.requireKeys(keys)
		require.False(t, c.getNode('B').store.IsTrusted())
	}
	c.crashNodes(c.nodes...)
	c.rebootNodes(c.listNodes("ABCD")...)
	require.Error(t, c.executeOperation(protocol.KindRead, keys[0]), "a catch-up has outlasted a reboot")
}

// A and B catch up, and their disks are then set back while their machines keep running.
func TestCatchUpIsVoidOnAnOlderDisk(t *testing.T) {
	c := startUntrustedSixVoterTest(t)
	c.rebootNodes(c.listNodes("AB")...)
	c.waitUntilCaughtUp("AB", 1)
	for _, node := range c.listNodes("AB") {
		c.images[node] = c.takeImage(node)
	}
	c.crashNodes(c.listNodes("EF")...)
	key := c.writeKeys(1)[0]
	c.crashNodes(c.nodes...)
	c.restartNodes(c.listNodes("EF")...)
	for _, node := range c.listNodes("AB") {
		memory, err := provenance.ReadFile(node.fs, provenancetest.VolatileFile)
		require.NoError(t, err)
		node.fs = c.images[node]
		file, err := provenancetest.NewOptions(node.address, node.fs).VolatileFS.OpenReadWrite(provenancetest.VolatileFile, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.WriteAt(memory, 0)
		require.NoError(t, err)
		require.NoError(t, file.Close())
	}
	// The first start must also void the catch-up for the second.
	c.startUnobserved(c.listNodes("AB")...)
	c.world.RunFor(500 * time.Millisecond)
	c.startUnobserved(c.listNodes("AB")...)
	c.requireNoRead(key)
}

// C gives the restored replicas their floor, and dies before they have reached it.
func TestImageBelowItsFloorIsUntrustedAfterRestart(t *testing.T) {
	c := startUntrustedSixVoterTest(t)
	c.crashNodes(c.listNodes("EF")...)
	key := c.writeKeys(1)[0]
	c.crashNodes(c.nodes...)
	c.dropRaftMessages("C", "ABEF")
	c.restartNodes(c.listNodes("CEF")...)
	c.restoreImages("AB")
	c.waitUntilActive("AB")
	c.world.RunFor(200 * time.Millisecond)
	c.crashNodes(c.getNode('C'))
	c.startUnobserved(c.listNodes("AB")...)
	c.requireNoRead(key)
}

// The images of A and B precede a split. They catch up in its left side only, and apply the split again after a restart.
func TestRepeatedSplitPassesNoTrustToItsRightSide(t *testing.T) {
	c := startUntrustedSixVoterTest(t)
	splitKey := newNamedKey("8")
	c.runAdmin(protocol.AdminRequest{Action: protocol.ActionSplit, Key: splitKey})
	c.splitCount++
	rightID := c.runAdmin(protocol.AdminRequest{Action: protocol.ActionDescribe, Key: splitKey}).Status.Descriptor.ID
	c.crashNodes(c.listNodes("EF")...)
	key := c.writeKeysWithPrefix("f", 1)[0]
	c.crashNodes(c.nodes...)
	c.isDropped = func(from, _ *testNode, frame []byte) bool {
		return from == c.getNode('C') && multiraft.HasMessageOfRange(frame, rightID)
	}
	c.restartNodes(c.listNodes("CEF")...)
	c.restoreImages("AB")
	c.waitUntilCaughtUp("AB", 1)
	require.True(t, c.getNode('A').store.IsPassive(rightID))
	c.crashNodes(c.getNode('C'))
	c.startUnobserved(c.listNodes("AB")...)
	c.requireKeys(c.writeKeysWithPrefix("0", 1))
	c.requireNoRead(key)
}
