package multiraft_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/keyspace"
	"github.com/kalden/kalden/internal/protocol"
	"github.com/kalden/kalden/internal/transport"
)

// A slow follower receives a snapshot and the entries on both sides of its index. For some offsets,
// the last part is staged while the round that applies those entries is running.
func TestSnapshotDoesNotReplaceRowsOfRunningRound(t *testing.T) {
	const jobDelay = 30 * time.Millisecond
	for offset := time.Duration(0); offset < 2*jobDelay; offset += jobDelay / 6 {
		c := startCluster(t, 1, 3)
		leader, follower := c.nodes[0], c.nodes[2]
		var keys [][]byte
		// Keys descend, so the snapshot begins with its largest row and has two parts with rows.
		writeKey := func(paddingBytes int) {
			key := append(append(keyspace.TableRequest.GetStartKey(), byte(100-len(keys))), make([]byte, paddingBytes)...)
			require.NoError(t, c.executeOperation(protocol.KindWrite, key))
			keys = append(keys, key)
		}
		writeKey(0)
		c.world.RunFor(time.Second)
		follower.process.DrawJobDelay = func() time.Duration { return jobDelay }
		// The first write occupies the follower's log, so that the next two share a batch and a round.
		writeKey(0)
		c.world.RunFor(offset)
		writeKey(5 << 10)
		leader.store.OfferSnapshot(1, 3)
		installTime := c.world.Now() + 4*jobDelay
		// This entry exceeds LogBytes, so the flush that follows its round compacts the log.
		writeKey(40 << 10)
		writeKey(0) // Its append tells the follower that the previous entry is committed.
		// Two more batches leave the log unsynced, so that the replica is still stopped after that flush.
		c.world.RunFor(installTime - jobDelay/2 - c.world.Now())
		for range 2 {
			writeKey(0)
			c.world.RunFor(jobDelay / 10)
		}
		c.world.RunFor(2 * time.Second)

		require.NoError(t, follower.failureCause, "offset=%s", offset)
		c.requireKeys(keys)
		require.Equal(t, 3, c.requireEqualReplicas())
	}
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
		return member.Role == protocol.RoleLearner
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
