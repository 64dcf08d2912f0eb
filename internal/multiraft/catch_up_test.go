package multiraft_test

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/keyspace"
	"github.com/kalden/kalden/internal/protocol"
)

func TestReturningFollowerIsSentItsBacklogOnce(t *testing.T) {
	c := startCluster(t, 1, 3)
	follower := c.nodes[2]
	requireSuccess := func(_ []byte, err error) { require.NoError(t, err) }
	c.world.RunFor(time.Second)
	c.crashNode(follower, true)
	marker := make([]byte, 7000) // Random, so that compression leaves it unchanged.
	_, _ = rand.NewChaCha8([32]byte{}).Read(marker)
	c.sendOperation(protocol.KindWrite, append(c.newKey(), marker...), time.Second, requireSuccess)
	c.world.RunFor(time.Second)

	copyCount := 0
	c.world.Route = func(_, to string, frame []byte) []time.Duration {
		if to != follower.address {
			return []time.Duration{100 * time.Microsecond}
		}
		copyCount += bytes.Count(frame, marker)
		return []time.Duration{20 * time.Millisecond}
	}
	c.startNode(follower)
	for range 1000 {
		c.sendOperation(protocol.KindRead, c.newKey(), time.Second, requireSuccess)
		c.world.RunFor(time.Millisecond)
	}
	require.Equal(t, 1, copyCount)
}

func TestLeaderYieldsOnlyIfItsDiskIsSlowerThanOthers(t *testing.T) {
	for slowCount, isMoveExpected := range map[int]bool{1: true, 3: false} {
		c := startCluster(t, 1, 3)
		keys := c.writeKeys(1)
		describe := protocol.AdminRequest{Action: protocol.ActionDescribe, Key: keys[0]}
		require.EqualValues(t, 1, c.runAdmin(describe).Status.Leader)
		for _, node := range c.nodes[:slowCount] {
			// A job waits twice, so a log write takes 220 ms: far less than a stalled one.
			node.process.DrawJobDelay = func() time.Duration { return 110 * time.Millisecond }
		}
		for range 200 {
			c.sendOperation(protocol.KindWrite, c.newKey(), 5*time.Second, func(_ []byte, err error) { require.NoError(t, err) })
			c.world.RunFor(10 * time.Millisecond)
		}
		require.Equal(t, isMoveExpected, c.runAdmin(describe).Status.Leader != 1, "slowCount=%d", slowCount)
		c.requireKeys(keys)
	}
}

func TestFollowerIsUnhealthyUntilItHasCaughtUp(t *testing.T) {
	c := startCluster(t, 1, 3)
	describe := protocol.AdminRequest{Action: protocol.ActionDescribe, Key: c.writeKeys(1)[0]}
	follower := c.nodes[2].process
	defaultDelay := follower.DrawJobDelay
	follower.DrawJobDelay = func() time.Duration { return 300 * time.Millisecond }
	for range 300 {
		c.sendOperation(protocol.KindWrite, c.newKey(), time.Second, func(_ []byte, err error) { require.NoError(t, err) })
		c.world.RunFor(time.Millisecond)
	}
	c.world.RunFor(100 * time.Millisecond)
	require.Equal(t, []protocol.ReplicaID{3}, c.runAdmin(describe).Status.UnhealthyReplicas)
	follower.DrawJobDelay = defaultDelay
	c.world.RunFor(2 * time.Second)
	require.Empty(t, c.runAdmin(describe).Status.UnhealthyReplicas)
}

// A slow follower gets many writes at once, with splits between them. It flushes and
// compacts the first while the rest are queued, and then loses its leader.
func TestFollowerCampaignsWhileEntriesAreQueued(t *testing.T) {
	c := startCluster(t, 1, 3)
	keys := c.writeKeys(1)
	follower := c.nodes[2].process
	defaultDelay := follower.DrawJobDelay
	follower.DrawJobDelay = func() time.Duration { return 200 * time.Millisecond }
	for index := range byte(15) {
		key := append(append(keyspace.TableRequest.GetStartKey(), 0, index), make([]byte, 20<<10)...)
		c.sendOperation(protocol.KindWrite, key, time.Second, func(_ []byte, err error) { require.NoError(t, err) })
		c.world.RunFor(3 * time.Millisecond)
		c.runAdmin(protocol.AdminRequest{Action: protocol.ActionSplit, Key: append(keyspace.TableRequest.GetStartKey(), 20-index)})
	}
	c.world.RunFor(1200 * time.Millisecond)
	for _, node := range c.nodes[:2] {
		c.crashNode(node, true)
	}
	// A replica campaigns only between log writes, which equal delays would never leave room for.
	follower.DrawJobDelay = func() time.Duration { return c.world.DrawDuration(0, 100*time.Millisecond) }
	c.world.RunFor(time.Second)
	follower.DrawJobDelay = defaultDelay
	c.startNode(c.nodes[0])
	c.requireKeys(keys)
}
