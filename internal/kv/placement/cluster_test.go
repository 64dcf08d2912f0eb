package placement_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/domain/ledger"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/network/protocol"
)

var placementKey = keyspace.TablePlacement.GetStartKey()

func (c *cluster) getTailKey() []byte {
	return keyspace.AppendEvidenceKey(nil, 0, uint64(c.process.GetWallTime().UnixNano()))
}

func (c *cluster) isSpreadOverRacks() bool {
	return !slices.ContainsFunc(c.listDescriptors(), func(descriptor *protocol.Descriptor) bool { return c.countRacks(descriptor) != 3 })
}

func TestDestroyedPlacementLeaderIsReplacedAfterTimeout(t *testing.T) {
	c := startCluster(t, 6, placement.Settings{ReplaceAfter: 4 * time.Second})
	c.postTransfers(50)
	before, destroyed := c.listDescriptors(), c.findLeader(placementKey)
	c.stopNodes(destroyed)
	c.world.RunFor(time.Second)
	summary := callAdmin(c, placement.Client.GetSummary)
	require.Equal(t, 5, summary.LiveNodeCount)
	require.Equal(t, c.getNodeStatus(destroyed).ReplicaCount, summary.UnderReplicatedRangeCount)
	require.Zero(t, summary.UnavailableRangeCount)
	c.world.RunFor(2 * time.Second)
	require.Equal(t, before, c.listDescriptors())

	c.waitUntil("the node has no replicas", func() bool {
		c.postTransfers(5)
		return c.getNodeStatus(destroyed).ReplicaCount == 0
	})
	c.waitUntilHealthy(5)
	require.True(t, c.isSpreadOverRacks())
	c.requireConsistentData()

	c.startNode(destroyed)
	c.waitUntil("the returned node has only its new replicas", func() bool {
		replicaCount := c.getNodeStatus(destroyed).ReplicaCount
		return replicaCount > 0 && replicaCount == destroyed.Store.GetReplicaCount()
	})
}

func TestEmptyDiskIsRebuiltAtOnceInThreeNodes(t *testing.T) {
	c := startCluster(t, 3, placement.Settings{ReplaceAfter: time.Hour})
	for _, emptied := range c.nodes {
		c.postTransfers(20)
		c.stopNodes(emptied)
		emptied.fileSystem = vfs.NewMem()
		c.startNode(emptied)
		c.waitUntil("the new store is registered", func() bool { return c.getNodeStatus(emptied).Store == emptied.Store.GetID() })
		c.waitUntilHealthy(3)
		require.Equal(t, len(c.listDescriptors()), emptied.Store.GetReplicaCount())
	}
	c.requireConsistentData()
}

func TestJoiningNodesReceiveReplicasLeadersAndSystemVoters(t *testing.T) {
	c := startCluster(t, 3, placement.Settings{HotVoterCount: 3})
	for range 3 {
		c.startNode(c.createNode())
	}
	c.waitUntilHealthy(6)
	c.waitUntil("the new nodes have their share", func() bool {
		c.postTransfers(2)
		return !slices.ContainsFunc(c.nodes[3:], func(joined *testNode) bool {
			status := c.getNodeStatus(joined)
			return status.ReplicaCount < 6 || status.LeaderCount == 0
		})
	})
	c.waitUntilHealthy(6)
	require.Len(t, c.describeRange(placementKey).Descriptor.Replicas, 5)
	require.Len(t, c.describeRange(keyspace.TableOracle.GetStartKey()).Descriptor.Replicas, 5)
	require.True(t, c.isSpreadOverRacks())
	c.requireConsistentData()
}

func TestClusterGrowsToSixVotersUnderLoadAndSurvivesTwoDeaths(t *testing.T) {
	c := startCluster(t, 3, placement.Settings{})
	for range 3 {
		c.startNode(c.createNode())
	}
	c.waitUntil("every range has six voters", func() bool {
		c.postTransfers(2)
		return !slices.ContainsFunc(c.listDescriptors(), func(descriptor *protocol.Descriptor) bool {
			return descriptor.CountVoters() != 6 || descriptor.IsJoint()
		})
	})
	c.waitUntilHealthy(6)
	c.requireConsistentData()
	c.stopNodes(c.nodes[0], c.nodes[1])
	c.postTransfers(20)
}

func TestDrainKeepsReplicasAndDecommissionRemovesThem(t *testing.T) {
	c := startCluster(t, 4, placement.Settings{})
	leaving := c.findLeader(placementKey)
	checkDrain := func(names ...string) *placement.NodeCheck {
		return callAdmin(c, func(client placement.Client) (*placement.NodeCheck, error) {
			return client.CheckNodeChange(placement.NodeChange{Names: names, State: placement.StateDraining})
		})
	}
	require.Zero(t, checkDrain(leaving.identity.Name).BlockingRangeCount)
	require.Zero(t, checkDrain("node-1", "node-4").BlockingRangeCount, "both are in rack a")
	require.Len(t, checkDrain("node-2", "node-3").BlockingRanges, len(c.listDescriptors()))

	replicaCount := leaving.Store.GetReplicaCount()
	c.setNodeState(leaving, placement.StateDraining)
	c.waitUntil("the node has no leaders", func() bool { return c.getNodeStatus(leaving).LeaderCount == 0 })
	leaving.Store.VisitRanges(func(status protocol.RangeStatus) { require.False(t, status.IsLeader) })
	require.Equal(t, replicaCount, leaving.Store.GetReplicaCount())

	c.setNodeState(leaving, placement.StateDecommissioning)
	c.waitUntil("the node has no replicas", func() bool {
		c.postTransfers(2)
		return leaving.Store.GetReplicaCount() == 0
	})
	c.stopNodes(leaving)
	c.waitUntilHealthy(3)
	c.requireConsistentData()
}

func TestLostRackIsRestoredLateAndMovedBack(t *testing.T) {
	c := startCluster(t, 6, placement.Settings{ReplaceAfter: time.Second, ReplaceRackAfter: 6 * time.Second})
	c.postTransfers(20)
	before, rack := c.listDescriptors(), []*testNode{c.nodes[0], c.nodes[3]}
	c.stopNodes(rack...)
	c.world.RunFor(12 * time.Second)
	require.Equal(t, before, c.listDescriptors())
	c.postTransfers(20)
	for _, node := range rack {
		c.setNodeState(node, placement.StateDecommissioning)
	}
	c.waitUntilHealthy(4)
	c.requireConsistentData()

	for _, node := range rack {
		c.startNode(node)
		c.setNodeState(node, placement.StateActive)
	}
	c.waitUntil("every range is in three racks", c.isSpreadOverRacks)
	c.waitUntilHealthy(6)
	c.requireConsistentData()
}

func TestAbandonedLearnerIsRemoved(t *testing.T) {
	c := startCluster(t, 3, placement.Settings{})
	descriptor := c.describeRange(keyspace.TableRequest.GetStartKey()).Descriptor
	targets := []protocol.Location{{Store: 99, Address: "absent:7400"}}
	for _, replica := range descriptor.Replicas {
		targets = append(targets, replica.Location)
	}
	callAdmin(c, func(client placement.Client) (protocol.AdminResponse, error) {
		return client.SendAdmin(protocol.AdminRequest{Action: protocol.ActionSetReplicas, Key: descriptor.StartKey, Targets: targets, Generation: descriptor.Generation})
	})
	c.waitUntil("the learner is removed", func() bool {
		return c.describeRange(descriptor.StartKey).Descriptor.Generation == descriptor.Generation+2
	})
	require.Equal(t, descriptor.Replicas, c.describeRange(descriptor.StartKey).Descriptor.Replicas)
}

func TestTailSplitsAheadOfItsKeysAndMovesWhileEmpty(t *testing.T) {
	c := startCluster(t, 6, placement.Settings{MaxRangeBytes: 64 << 10})
	c.world.RunFor(4 * time.Second)
	oldTail, oldLeader := c.describeRange(c.getTailKey()).Descriptor, c.findLeader(c.getTailKey())
	var splitKey []byte
	c.waitUntil("the tail has split", func() bool {
		c.postTransfers(50)
		splitKey = c.describeRange(oldTail.StartKey).Descriptor.EndKey
		return !bytes.Equal(splitKey, oldTail.EndKey)
	})
	c.waitUntil("the new tail has another leader", func() bool { return c.findLeader(splitKey) != oldLeader })
	c.waitUntilHealthy(6)
	require.Positive(t, bytes.Compare(splitKey, c.getTailKey()), "the new tail moved before its first key")
	c.world.RunFor(2 * time.Second)
	c.postTransfers(10)
	require.NotEqual(t, oldTail.ID, c.describeRange(c.getTailKey()).Descriptor.ID)
	c.requireConsistentData()
}

func TestLongHistorySplitsWhilePlacementIsDown(t *testing.T) {
	c := startCluster(t, 3, placement.Settings{MaxRangeBytes: 16 << 10})
	// With its only voter on a fourth node, placement can stop without any other range.
	host := c.createNode()
	c.startNode(host)
	c.waitUntil("placement is on the fourth node", func() bool {
		status := c.describeRange(placementKey)
		return callAdmin(c, func(client placement.Client) (protocol.AdminResponse, error) {
			return client.SendAdmin(protocol.AdminRequest{
				Action: protocol.ActionSetReplicas, Key: placementKey, Generation: status.Descriptor.Generation,
				Targets: []protocol.Location{{Store: host.Store.GetID(), Address: host.identity.Address}},
			})
		}).IsDone
	})
	c.stopNodes(host)

	merchantKey := keyspace.AppendAccountKey(nil, merchantID)
	c.waitUntil("the merchant's history has split", func() bool {
		c.postTransfers(100)
		return bytes.HasPrefix(c.describeRange(merchantKey).Descriptor.EndKey, merchantKey)
	})
	c.startNode(host)
	c.waitUntil("the directory has the split", func() bool {
		return slices.ContainsFunc(c.listDescriptors(), func(descriptor *protocol.Descriptor) bool { return bytes.HasPrefix(descriptor.EndKey, merchantKey) })
	})
	c.waitUntilHealthy(4)
	c.requireConsistentData()
}

func TestBalancedClusterMakesNoMovesAfterOperatorTransfers(t *testing.T) {
	c := startCluster(t, 3, placement.Settings{})
	descriptors, target := c.listDescriptors(), c.nodes[0].identity.GetLocation()
	for _, descriptor := range descriptors {
		oldLeader := c.findLeader(descriptor.StartKey)
		callAdmin(c, func(client placement.Client) (protocol.RangeStatus, error) {
			require.NoError(t, client.HoldLeaders(oldLeader.identity.Store, target.Store))
			return client.CompleteAdmin(protocol.AdminRequest{Action: protocol.ActionTransferLeader, Key: descriptor.StartKey, Targets: []protocol.Location{target}})
		})
	}
	c.world.RunFor(15 * time.Second)
	require.Equal(t, len(descriptors), c.getNodeStatus(c.nodes[0]).LeaderCount)
	require.Equal(t, descriptors, c.listDescriptors())
}

func TestHotRangeSplitsOnceBetweenTwoHotAccountsOfABusyNode(t *testing.T) {
	c := startCluster(t, 3, placement.Settings{SplitOperationRate: 50, NodeOperationRate: 200})
	merchantKey := keyspace.AppendAccountKey(nil, merchantID)
	parent, rangeCount := c.describeRange(merchantKey).Descriptor, len(c.listDescriptors())
	neighbourID := merchantID
	for index := 0; neighbourID == merchantID || !parent.ContainsKey(keyspace.AppendAccountKey(nil, neighbourID)); index++ {
		neighbourID = fmt.Sprint("neighbour-", index)
	}
	runCall(c, ledger.NewOpenAccountCall("test", &kaldenv1.OpenAccountRequest{Id: neighbourID, Currency: "EUR"}))
	readFor := func(duration, interval time.Duration) {
		for deadline := c.world.Now() + duration; c.world.Now() < deadline; c.world.RunFor(interval) {
			runCall(c, ledger.NewReadBalancesCall(&kaldenv1.ReadBalancesRequest{AccountIds: []string{merchantID, neighbourID}}))
			runCall(c, ledger.NewGetAccountCall(&kaldenv1.GetAccountRequest{Id: merchantID}))
		}
	}
	readFor(25*time.Second, 40*time.Millisecond)
	require.Len(t, c.listDescriptors(), rangeCount, "the node is far from its limit")
	readFor(8*time.Second, 10*time.Millisecond)
	require.Len(t, c.listDescriptors(), rangeCount, "a short burst does not split")
	readFor(25*time.Second, 10*time.Millisecond)
	require.False(t, c.describeRange(merchantKey).Descriptor.ContainsKey(keyspace.AppendAccountKey(nil, neighbourID)))
	require.Len(t, c.listDescriptors(), rangeCount+1, "a single account cannot be divided")
}

func TestTailLeavesAndAvoidsNodeWhoseTimersRunLate(t *testing.T) {
	c := startCluster(t, 3, placement.Settings{})
	slow := c.findLeader(c.getTailKey())
	c.waitUntil("the tail has another leader", func() bool {
		c.postTransfers(5)
		for range 10 {
			slow.process.SetPaused(true)
			c.world.RunFor(40 * time.Millisecond)
			slow.process.SetPaused(false)
			c.world.RunFor(5 * time.Millisecond)
		}
		return c.findLeader(c.getTailKey()) != slow
	})
	c.requireConsistentData()

	// The slow node is the first voter. Placement's leader is killed first, and its successor must know of the overload.
	require.Same(t, slow, c.findNode(c.describeRange(c.getTailKey()).Descriptor.Replicas[0].Address))
	for _, key := range [][]byte{placementKey, c.getTailKey()} {
		c.world.RunFor(2 * time.Second)
		killed := c.findLeader(key)
		c.stopNodes(killed)
		require.NotSame(t, slow, c.findLeader(c.getTailKey()))
		c.startNode(killed)
	}
}
