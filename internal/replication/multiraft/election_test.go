package multiraft_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/network/protocol"
)

// A leader whose term is not durable could, after a power loss, lead the same term a second time.
func TestCandidateLeadsOnlyAfterItsTermIsDurable(t *testing.T) {
	const writeDelay = 100 * time.Millisecond
	c := startCluster(t, 1, 3)
	key, candidate := c.writeKeys(1)[0], c.nodes[1]
	c.world.RunFor(time.Second)
	isLeader := func() (isLeader bool) {
		candidate.store.VisitRanges(func(status protocol.RangeStatus) { isLeader = status.IsLeader })
		return isLeader
	}
	candidate.process.DrawJobDelay = func() time.Duration { return writeDelay }
	request := protocol.AdminRequest{Action: protocol.ActionTransferLeader, Key: key, Targets: []protocol.Location{candidate.getLocation()}}
	protocol.SendAdmin(c.router, c.client.Now()+time.Second, request, func(protocol.AdminResponse, error) {})
	require.False(t, c.world.RunUntil(writeDelay, isLeader), "the candidate leads before its disk has written the term")
	c.requireKeys(c.writeKeys(1))
}

// startClusterWithSkippedSplit leaves node 2 to get the left side of a split as a snapshot. Only a snapshot
// can then give it the right side, whose election needs its vote.
func startClusterWithSkippedSplit(t *testing.T) (*testCluster, [][]byte) {
	c := startCluster(t, 2, 3)
	c.writeKeys(1)
	c.waitUntilRecovered()
	c.crashNode(c.nodes[2], true)
	c.runAdmin(protocol.AdminRequest{Action: protocol.ActionSplit, Key: append(keyspace.TableRequest.GetStartKey(), '8')})
	keys := c.writeKeys(1000)
	c.crashNode(c.nodes[0], true)
	c.startNode(c.nodes[2])
	return c, keys
}

func TestVoterThatSkippedSplitIsCreatedWithoutLeader(t *testing.T) {
	c, keys := startClusterWithSkippedSplit(t)
	c.requireKeys(keys)
}

// The right side's election has failed several times when a snapshot creates the voter that it needs.
func TestElectionFollowsSnapshotWithoutBackoff(t *testing.T) {
	c, keys := startClusterWithSkippedSplit(t)
	require.True(t, c.world.RunUntil(10*time.Second, func() bool { return c.nodes[2].store.GetReplicaCount() == 2 }))
	c.world.RunFor(50 * time.Millisecond)
	c.nodes[1].store.VisitRanges(func(status protocol.RangeStatus) {
		require.True(t, status.IsLeader, "range_id=%d", status.Descriptor.ID)
	})
	c.requireKeys(keys)
}

// The paused leader receives its successor's first append and its disconnect in one batch.
func TestDeposedLeaderForgetsSuccessorThatFailsInTheSameBatch(t *testing.T) {
	c := startCluster(t, 3, 3)
	keys, deposed, successor := c.writeKeys(1), c.nodes[0], c.nodes[1]
	c.world.RunFor(time.Second)
	getStatus := func() (status protocol.RangeStatus) {
		successor.store.VisitRanges(func(visited protocol.RangeStatus) { status = visited })
		return status
	}
	firstTerm := getStatus().Term
	request := protocol.AdminRequest{Action: protocol.ActionTransferLeader, Key: keys[0], Targets: []protocol.Location{successor.getLocation()}}
	protocol.SendAdmin(c.router, c.client.Now()+10*time.Millisecond, request, func(protocol.AdminResponse, error) {})
	require.True(t, c.world.RunUntil(time.Second, func() bool { return getStatus().Term > firstTerm }))
	deposed.process.SetPaused(true)
	require.True(t, c.world.RunUntil(time.Second, func() bool { return getStatus().IsLeader }))
	c.world.RunFor(10 * time.Millisecond)
	c.crashNode(successor, true)
	c.world.RunFor(10 * time.Millisecond)
	deposed.process.SetPaused(false)
	c.requireKeys(append(keys, c.writeKeys(1)...))
}

// The leader accepts no writes during a transfer, and abandons one only after 500 ms.
func TestTransferContinuesOnceTargetHasAppliedMembershipChange(t *testing.T) {
	c := startCluster(t, 1, 4)
	keys, target := c.writeKeys(1), c.nodes[1]
	resume := target.store.SuspendApplying(1)
	voters := []protocol.Location{c.nodes[0].getLocation(), target.getLocation(), c.nodes[2].getLocation(), c.nodes[3].getLocation()}
	c.runAdmin(protocol.AdminRequest{Action: protocol.ActionSetReplicas, Key: keys[0], Targets: voters})
	transfer := protocol.AdminRequest{Action: protocol.ActionTransferLeader, Key: keys[0], Targets: voters[1:2]}
	protocol.SendAdmin(c.router, c.client.Now()+time.Second, transfer, func(_ protocol.AdminResponse, err error) { require.NoError(t, err) })
	c.world.RunFor(10 * time.Millisecond)
	require.True(t, c.nodes[0].getStatus().IsLeader)

	target.process.Post(resume)
	startTime := c.world.Now()
	keys = append(keys, c.writeKeys(1)...)
	require.Less(t, c.world.Now()-startTime, 30*time.Millisecond)
	require.True(t, target.getStatus().IsLeader)
	c.requireKeys(keys)
}

func TestWritesResumeOnceTargetOfTransferHasFailed(t *testing.T) {
	for closesConnections, maxStall := range map[bool]time.Duration{true: 30 * time.Millisecond, false: 200 * time.Millisecond} {
		c := startCluster(t, 1, 3)
		keys, target := c.writeKeys(10), c.nodes[1]
		c.waitUntilRecovered()
		keys = append(keys, c.writeKeys(10)...)
		transfer := protocol.AdminRequest{Action: protocol.ActionTransferLeader, Key: keys[0], Targets: []protocol.Location{target.getLocation()}}
		target.process.SetPaused(true)
		protocol.SendAdmin(c.router, c.client.Now()+time.Second, transfer, func(protocol.AdminResponse, error) {})
		c.world.RunFor(10 * time.Millisecond)
		c.crashNode(target, closesConnections)
		startTime := c.world.Now()
		keys = append(keys, c.writeKeys(1)...)
		require.Less(t, c.world.Now()-startTime, maxStall, "closesConnections=%t", closesConnections)
		c.requireKeys(keys)
	}
}
