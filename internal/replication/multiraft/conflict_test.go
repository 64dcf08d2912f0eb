package multiraft_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/network/protocol"
)

func (c *testCluster) crashNodes(nodes ...*testNode) {
	for _, node := range nodes {
		c.crashNode(node, true)
	}
}

func (c *testCluster) restartNodes(nodes ...*testNode) {
	c.crashNodes(nodes...)
	for _, node := range nodes {
		c.startNode(node)
	}
}

func (c *testCluster) setReplicas(nodes ...*testNode) {
	c.runAdmin(newReplicaChange(nodes...))
}

func newReplicaChange(nodes ...*testNode) protocol.AdminRequest {
	request := protocol.AdminRequest{Action: protocol.ActionSetReplicas, Key: keyspace.TableRequest.GetStartKey()}
	for _, node := range nodes {
		request.Targets = append(request.Targets, node.getLocation())
	}
	return request
}

func (n *testNode) hasWait(cause protocol.WaitCause) bool {
	return slices.ContainsFunc(n.store.ListWaits(), func(wait protocol.Wait) bool { return wait.Cause == cause })
}

// forkHistory makes nodes 0 and 1 acknowledge the writes of writeLost, which node 2 lacks. Node 0 is
// then paused, and node 1 continues beside node 2 on a copy of its whole machine from before those writes.
func (c *testCluster) forkHistory(writeLost func()) {
	absent, restored, lagging := c.nodes[0], c.nodes[1], c.nodes[2]
	c.writeKeys(3)
	c.waitUntilRecovered()
	c.crashNodes(lagging)
	oldFiles := restored.fs.CrashClone(vfs.CrashCloneCfg{})
	writeLost()
	c.world.RunFor(2 * time.Second)
	absent.process.SetPaused(true)
	c.crashNodes(restored)
	restored.fs = oldFiles
	c.restartNodes(restored, lagging)
	// The logs are compacted, and the copy's counter overtakes the one that node 0 has observed.
	c.writeKeys(1000)
}

func (c *testCluster) requireStoppedRange(lostKey []byte, replicaCount int) {
	for range 3 {
		c.distributeDescriptors()
		c.world.RunFor(time.Second)
	}
	require.Equal(c.t, replicaCount, c.nodes[0].store.GetReplicaCount())
	require.Zero(c.t, c.nodes[0].store.GetStatistics().ReplicaStopCount, "a replica was overwritten or deleted")
	require.True(c.t, c.nodes[0].hasWait(protocol.CauseConflict))
	require.Error(c.t, c.executeOperation(protocol.KindRead, lostKey))
}

func TestReturningVoterKeepsLostEntriesAndStopsRange(t *testing.T) {
	for name, changeCluster := range map[string]func(*testCluster){
		"compaction": func(*testCluster) {},
		"many_elections": func(c *testCluster) {
			for index := range 20 {
				c.restartNodes(c.nodes[1+index%2])
				c.writeKeys(100)
			}
		},
		"removal":                   func(c *testCluster) { c.setReplicas(c.nodes[1:4]...) },
		"replacement_of_all_voters": func(c *testCluster) { c.setReplicas(c.nodes[3:]...) },
		"addition_after_removal": func(c *testCluster) {
			c.setReplicas(c.nodes[1:4]...)
			c.pollAdmin(newReplicaChange(c.nodes[:4]...), c.client.Now()+time.Second, func(protocol.AdminResponse, error) {})
			c.world.RunFor(time.Second)
		},
	} {
		for _, isRestarted := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/is_restarted=%t", name, isRestarted), func(t *testing.T) {
				t.Parallel()
				c := startCluster(t, 1, 6)
				var lostKey []byte
				c.forkHistory(func() { lostKey = c.writeKeys(1)[0] })
				changeCluster(c)
				c.restartNodes(c.nodes[1:]...)
				c.writeKeys(1)
				if isRestarted {
					c.restartNodes(c.nodes[0])
				} else {
					c.nodes[0].process.SetPaused(false)
				}
				c.requireStoppedRange(lostKey, 1)
			})
		}
	}
}

// The copy has no replica of the right side, and creates it from the split entry or from a snapshot.
func TestConflictIsFoundInRangeThatCopyHasForgotten(t *testing.T) {
	for _, leftWriteCount := range []int{0, 1000} {
		c := startCluster(t, 1, 3)
		absent, restored, lagging := c.nodes[0], c.nodes[1], c.nodes[2]
		c.writeKeys(1)
		c.waitUntilRecovered()
		oldFiles := restored.fs.CrashClone(vfs.CrashCloneCfg{})
		c.crashNodes(restored)
		lostKey := c.splitAndWriteLeftSide(leftWriteCount)
		c.crashNodes(lagging)
		c.restartNodes(restored)
		require.NoError(t, c.executeOperation(protocol.KindWrite, lostKey))
		c.world.RunFor(2 * time.Second)
		c.crashNodes(absent, restored)
		restored.fs = oldFiles
		for range 2 {
			c.restartNodes(restored, lagging)
			c.writeKeys(200)
		}
		c.restartNodes(absent)
		c.requireStoppedRange(lostKey, 2)
	}
}

// splitAndWriteLeftSide returns the first key of the right side.
func (c *testCluster) splitAndWriteLeftSide(writeCount int) []byte {
	splitKey := append(keyspace.TableRequest.GetStartKey(), '8')
	c.runAdmin(protocol.AdminRequest{Action: protocol.ActionSplit, Key: splitKey})
	for index := range writeCount {
		require.NoError(c.t, c.executeOperation(protocol.KindWrite, fmt.Appendf(keyspace.TableRequest.GetStartKey(), "0%d", index)))
	}
	c.world.RunFor(time.Second)
	return splitKey
}

func TestConflictOutlastsRestartsWhileItsPeerIsDown(t *testing.T) {
	c := startCluster(t, 1, 3)
	var lostKey []byte
	c.forkHistory(func() { lostKey = c.writeKeys(1)[0] })
	for range 3 { // Otherwise node 0 retires the copy, and the range lacks a majority anyway.
		c.restartNodes(c.nodes[1:]...)
		c.writeKeys(1)
	}
	c.nodes[0].process.SetPaused(false)
	c.requireStoppedRange(lostKey, 1)
	c.crashNodes(c.nodes[0])
	c.restartNodes(c.nodes[1:]...)
	c.world.RunFor(5 * time.Second)
	c.distributeDescriptors()
	require.Error(t, c.executeOperation(protocol.KindWrite, lostKey))
	require.True(t, c.nodes[1].hasWait(protocol.CauseConflict) || c.nodes[2].hasWait(protocol.CauseConflict))
}
