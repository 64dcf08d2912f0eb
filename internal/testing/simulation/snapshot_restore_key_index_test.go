package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/keyindex"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/replication/multiraft"
)

// startWithOneKeyIndex returns a cluster without history in which the leader has lost its key index, and one follower is down.
func startWithOneKeyIndex(t *testing.T, prepareLeader func(*Node)) (_ *restoreStepTest, leader *Node) {
	c := startRestoreStepTest(t)
	c.writeLedger()
	c.replaceCluster(nil)
	require.NoError(t, c.waitForRepair())
	leader, downNode := c.Nodes[0], c.Nodes[1]
	c.killNode(leader, true)
	c.killNode(downNode, true)
	files := leader.disk.files
	require.NoError(t, files.RemoveAll(files.PathJoin(multiraft.GetStoreDirectory(files, dataDirectory), keyindex.DirectoryName)))
	c.startNode(leader)
	require.True(t, c.World.RunUntil(stageTimeout, func() bool { return leader.opened != nil }))
	c.Nodes[2].GetKeyIndex().SetVerified(false) // It has not read the status of the archive repair.
	prepareLeader(leader)
	c.World.RunFor(5 * time.Second)
	require.NoError(t, runTask(c.run, stageTimeout, func(_ *Gateway, admin placement.Client) error {
		_, err := admin.CompleteAdmin(protocol.AdminRequest{
			Action: protocol.ActionTransferLeader, Key: keyspace.TableRequest.GetStartKey(), Targets: []protocol.Location{leader.GetLocation()},
		})
		return err
	}))
	c.World.RunFor(time.Second)
	return c, leader
}

func TestLeaderWithoutKeyIndexUsesThatOfAFollower(t *testing.T) {
	// No unverified peer serves a copy to a node that rebuilds its index.
	c, leader := startWithOneKeyIndex(t, func(leader *Node) { leader.GetKeyIndex().RequireRebuild() })
	for range 20 {
		c.requireOutcome(kaldenv1.Outcome_COMMITTED, newFinalTransfer(c.drawKey(), "bank", "shop", 1))
	}
	require.Zero(t, leader.GetKeyIndex().GetStatistics().AbsentCount)
	require.NotZero(t, leader.GetKeyIndex().GetStatistics().UncoveredCount)
}

func TestKeyIndexIsCopiedFromItsOnlyReplicaWithoutTheHistory(t *testing.T) {
	c, leader := startWithOneKeyIndex(t, func(*Node) {})
	c.World.RunFor(30 * time.Second)
	require.Zero(t, leader.GetKeyIndex().GetStatistics().IncompleteReplicaCount)
	c.requireOutcome(kaldenv1.Outcome_COMMITTED, newFinalTransfer(c.drawKey(), "bank", "shop", 1))
}

// slowCopyTest moves the request range of a cluster without history. The real index of a large ledger takes hours to copy.
type slowCopyTest struct {
	*restoreStepTest
	isCopyDelayed, isMoved bool
}

// prepareSlowCopy adds nodes that can replace the first replacedCount voters.
func prepareSlowCopy(t *testing.T, replacedCount int) (_ *slowCopyTest, targets []protocol.Location) {
	c := &slowCopyTest{restoreStepTest: startRestoreStepTest(t), isCopyDelayed: true}
	c.writeLedger()
	c.replaceCluster(nil)
	require.NoError(t, c.waitForRepair())
	c.isLayoutPinned = true
	for range replacedCount {
		c.startNode(c.addNode())
		c.World.RunFor(time.Second)
	}
	for _, n := range c.Nodes[replacedCount:] {
		targets = append(targets, n.GetLocation())
	}
	route := c.World.Route
	c.World.Route = func(from, to string, frame []byte) []time.Duration {
		if c.isCopyDelayed && len(frame) > 0 && frame[0] == protocol.FrameKeyIndex && slices.ContainsFunc(c.Nodes[3:], func(added *Node) bool { return added.Address == to }) {
			return nil
		}
		return route(from, to, frame)
	}
	return c, targets
}

// startSlowCopy replaces the first replacedCount voters.
func startSlowCopy(t *testing.T, replacedCount int) *slowCopyTest {
	c, targets := prepareSlowCopy(t, replacedCount)
	c.runOperator(time.Hour, func(_ *Gateway, admin placement.Client) {
		c.isMoved = moveRange(admin, keyspace.TableRequest.GetStartKey(), targets) == nil
	})
	c.World.RunFor(30 * time.Second)
	return c
}

func (c *slowCopyTest) requireMoveAfterCopy() {
	c.requireOutcome(kaldenv1.Outcome_COMMITTED, newFinalTransfer(c.drawKey(), "bank", "shop", 1))
	require.False(c.t, c.isMoved)
	c.isCopyDelayed = false
	require.True(c.t, c.World.RunUntil(stageTimeout, func() bool { return c.isMoved }))
	c.requireOutcome(kaldenv1.Outcome_COMMITTED, newFinalTransfer(c.drawKey(), "bank", "shop", 1))
	c.World.RunFor(30 * time.Second)
	require.NoError(c.t, c.checkKeyIndexes())
}

func TestRangeThatMovesFasterThanItsKeyIndexKeepsItsFormerVotersAcrossRestarts(t *testing.T) {
	c := startSlowCopy(t, 3)
	for _, n := range c.Nodes[:3] {
		c.killNode(n, true)
		c.World.RunFor(5 * time.Second)
		c.startNode(n)
		c.World.RunFor(5 * time.Second)
	}
	c.requireMoveAfterCopy()
}

func TestMoveWaitsWhileOnlyOneVoterHasTheKeyIndex(t *testing.T) {
	startSlowCopy(t, 2).requireMoveAfterCopy()
}

func TestMoveOfOneVoterDoesNotWaitForItsKeyIndex(t *testing.T) {
	require.True(t, startSlowCopy(t, 1).isMoved)
}

func TestKeptLearnerDelaysNoReplacementOfAVoter(t *testing.T) {
	c, targets := prepareSlowCopy(t, 2)
	c.runOperator(time.Minute, func(_ *Gateway, admin placement.Client) {
		_ = moveRange(admin, keyspace.TableRequest.GetStartKey(), targets)
	})
	c.World.RunFor(70 * time.Second)
	c.isLayoutPinned = false
	c.World.RunFor(10 * time.Second) // Placement continues the move.
	describeRange := func() (descriptor *protocol.Descriptor) {
		c.visitReplicas(func(_ *Node, status protocol.RangeStatus) {
			if status.IsLeader && keyspace.GetTable(status.Descriptor.StartKey) == keyspace.TableRequest {
				descriptor = status.Descriptor
			}
		})
		return descriptor
	}
	require.Len(t, describeRange().Replicas, 5)
	lost, lostStore := c.Nodes[4], c.Nodes[4].Store
	require.NoError(t, c.RestartNode(lost, true))
	require.True(t, c.World.RunUntil(time.Minute, func() bool {
		descriptor := describeRange()
		if descriptor == nil {
			return false
		}
		member, isMember := descriptor.FindStore(lostStore)
		return !isMember || !member.Role.CanVote()
	}))
}
