package multiraft_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/network/protocol"
)

func TestProvisionalReadWaitsForEveryCommittedEntry(t *testing.T) {
	c := startClusterWithOptions(t, 1, clusterOptions{nodeCount: 3, rangeCount: 1, bufferBytes: 1 << 20})
	keys := c.writeKeys(1)
	for range 2 { // The first read tells the router the term.
		c.requireKeys(keys)
		c.world.RunFor(time.Second)
	}
	route, _ := c.router.GetRoute(keys[0])
	resume := c.nodes[route.Leader-1].store.SuspendApplying(route.Descriptor.ID)
	// The first entry fills a round by itself.
	largeKey, lastKey := append(c.newKey(), make([]byte, 70<<10)...), c.newKey()
	for _, key := range [][]byte{largeKey, lastKey} {
		c.sendOperation(protocol.KindWrite, key, time.Minute, func(_ []byte, err error) { require.NoError(t, err) })
		c.world.RunFor(10 * time.Millisecond)
	}
	c.world.After(10*time.Millisecond, resume)
	c.requireKeys([][]byte{lastKey})
}

// responseRecorder keeps the statuses of the responses that it receives.
type responseRecorder struct{ statuses []protocol.Status }

func (r *responseRecorder) HandleFrame(_ string, frame []byte) {
	for reader := codec.NewReader(frame[1:]); reader.Len() > 0; {
		r.statuses = append(r.statuses, protocol.ReadResponse(&reader).Status)
	}
}

func (*responseRecorder) HandleDisconnect(string) {}

func TestOnlyATrueClaimIsSupported(t *testing.T) {
	c := startCluster(t, 1, 3)
	key := c.writeKeys(1)[0]
	c.world.RunFor(time.Second)
	leader, follower, status := c.nodes[0], c.nodes[1], c.nodes[0].getStatus()
	sender, recorder := c.world.NewProcess("gateway/claims"), &responseRecorder{}
	sender.Handler = recorder
	requireStatus := func(expected protocol.Status, target *testNode, kind protocol.Kind, claim protocol.Claim) {
		t.Helper()
		request := protocol.Request{RangeID: 1, Epoch: 1, Kind: kind, Claim: claim, Operations: codec.AppendBytes(nil, key)}
		sender.Send(target.address, request.AppendTo(protocol.BeginRequestFrame(nil, 1)))
		recorder.statuses = nil
		c.world.RunFor(10 * time.Millisecond)
		require.Equal(t, []protocol.Status{expected}, recorder.statuses)
	}
	claim := protocol.Claim{Leader: status.Leader, Term: status.Term, Generation: status.Descriptor.Generation}
	requireStatus(protocol.StatusOK, leader, protocol.KindProvisionalRead, claim)
	requireStatus(protocol.StatusConfirmed, follower, protocol.KindConfirm, claim)

	earlierTerm, earlierGeneration, otherLeader := claim, claim, claim
	earlierTerm.Term--
	earlierGeneration.Generation--
	otherLeader.Leader++
	for _, falseClaim := range []protocol.Claim{earlierTerm, earlierGeneration, otherLeader} {
		requireStatus(protocol.StatusUnconfirmed, leader, protocol.KindProvisionalRead, falseClaim)
	}
	requireStatus(protocol.StatusUnconfirmed, follower, protocol.KindProvisionalRead, otherLeader)
	requireStatus(protocol.StatusUnconfirmed, follower, protocol.KindConfirm, earlierTerm)

	// Only the leader may know that the disk of the restarted follower is an old copy.
	c.crashNode(follower, true)
	c.startNode(follower)
	follower.process.Handler = frameFilter{follower.store, func(peer string) bool { return peer == leader.address }}
	require.True(t, c.world.RunUntil(time.Minute, follower.store.IsHealthy))
	require.Equal(t, claim.Term, follower.getStatus().Term)
	requireStatus(protocol.StatusUnconfirmed, follower, protocol.KindConfirm, claim)
}
