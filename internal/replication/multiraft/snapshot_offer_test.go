package multiraft_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/network/quorum"
	"github.com/kalden/kalden/internal/network/transport"
)

// A slow follower is offered snapshots while it also receives the entries on both sides of their
// indexes. Some last parts are staged while a round that passes the snapshot is running.
// Rows that go back are fatal once the log has been compacted up to the round's entries.
func TestSnapshotDoesNotReplaceRowsOfRunningRound(t *testing.T) {
	for seed := range uint64(20) {
		c := startCluster(t, seed, 3)
		leader, follower := c.nodes[0], c.nodes[2]
		keys := c.writeKeys(1)
		follower.process.DrawJobDelay = func() time.Duration {
			return c.world.DrawDuration(0, 60*time.Millisecond) >> c.world.GetRandom().IntN(4)
		}
		var highestIndex uint64
		hasGoneBack := func() bool {
			highestIndex = max(highestIndex, follower.store.GetAppliedIndex(1))
			return follower.store.GetAppliedIndex(1) < highestIndex
		}
		// One row keeps the snapshots short, and its size takes the rounds off the loop.
		key := append(keyspace.TableRequest.GetStartKey(), make([]byte, 3<<10)...)
		for range 100 {
			c.sendOperation(protocol.KindWrite, key, time.Second, func([]byte, error) {})
			require.False(t, c.world.RunUntil(c.world.DrawDuration(time.Millisecond, 30*time.Millisecond), hasGoneBack), "seed=%d", seed)
			leader.store.OfferSnapshot(1, 3)
		}
		c.world.RunFor(time.Second)

		require.NoError(t, follower.failureCause, "seed=%d", seed)
		c.requireKeys(keys)
		require.Equal(t, 3, c.requireEqualReplicas())
	}
}

// The leader takes the reply that a snapshot is not needed for an acknowledgement of its index, which
// a follower can have applied before its log is synced.
func TestSnapshotIsDeclinedOnlyOnceItsIndexIsDurable(t *testing.T) {
	c := startCluster(t, 1, 3)
	leader, follower := c.nodes[0], c.nodes[2]
	keys := c.writeKeys(1)
	c.world.RunFor(time.Second)
	follower.process.DrawJobDelay = func() time.Duration { return time.Minute }
	keys = append(keys, c.writeKeys(1)...)
	// The offer is lost, and repeated after the next append has told the follower of the commit.
	follower.process.Handler = frameFilter{follower.store, func(string) bool { return true }}
	leader.store.OfferSnapshot(1, 3)
	c.world.RunFor(time.Millisecond)
	follower.process.Handler = follower.store
	keys = append(keys, c.writeKeys(1)...)
	c.world.RunFor(500 * time.Millisecond)

	c.crashNode(follower, true)
	c.startNode(follower)
	c.world.RunFor(time.Second)
	require.NoError(t, follower.failureCause)
	c.requireKeys(keys)
	require.Equal(t, 3, c.requireEqualReplicas())
}

// frameFilter drops the frames for which isDropped returns true on their arrival.
type frameFilter struct {
	transport.Handler
	isDropped func(peer string) bool
}

func (f frameFilter) HandleFrame(peer string, frame []byte) {
	if !f.isDropped(peer) {
		f.Handler.HandleFrame(peer, frame)
	}
}

// The leader is lost when only the demoted replica knows that the joint configuration has ended. The
// voters still need its vote, but it has the longest log and cannot campaign.
func TestDemotedReplicaUnblocksElection(t *testing.T) {
	c := startCluster(t, 1, 4)
	leader, demoted, voters := c.nodes[0], c.nodes[2], []*testNode{c.nodes[1], c.nodes[3]}
	keys := c.writeKeys(10)
	getDescriptor := func(node *testNode) (descriptor *protocol.Descriptor) {
		node.store.VisitRanges(func(status protocol.RangeStatus) { descriptor = status.Descriptor })
		return descriptor
	}
	hasAppliedDemotion := func(node *testNode) bool {
		member, _ := getDescriptor(node).FindStore(demoted.store.GetID())
		return member.Role == quorum.RoleLearner
	}
	// The leader applies an entry before the voters hear of its commit.
	c.world.Route = func(from, to string, _ []byte) []time.Duration {
		if from == leader.address && to != demoted.address {
			return []time.Duration{5 * time.Millisecond}
		}
		return []time.Duration{100 * time.Microsecond}
	}
	isLeaderCutOff := false
	for _, voter := range voters {
		voter.process.Handler = frameFilter{voter.store, func(peer string) bool { return isLeaderCutOff && peer == leader.address }}
	}
	targets := []protocol.Location{leader.getLocation(), voters[0].getLocation(), voters[1].getLocation()}
	request := protocol.AdminRequest{Action: protocol.ActionSetReplicas, Key: keys[0], Targets: targets}
	c.pollAdmin(request, c.client.Now()+time.Second, func(protocol.AdminResponse, error) {})
	require.True(t, c.world.RunUntil(time.Second, func() bool { return hasAppliedDemotion(leader) }))
	isLeaderCutOff = true
	c.sendOperation(protocol.KindWrite, c.newKey(), 100*time.Millisecond, func([]byte, error) {})
	c.world.RunFor(100 * time.Millisecond)
	c.crashNode(leader, true)
	require.True(t, hasAppliedDemotion(demoted))
	for _, voter := range voters {
		require.True(t, getDescriptor(voter).IsJoint(), voter.address)
	}

	c.requireKeys(keys)
}
