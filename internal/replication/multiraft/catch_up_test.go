package multiraft_test

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/replication/multiraft"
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
		// The leader confirms an admin request with heartbeats, whose responses each cause a probe.
		describe := protocol.AdminRequest{Action: protocol.ActionDescribe, Key: c.newKey()}
		protocol.SendAdmin(c.router, c.client.Now()+time.Second, describe, func(_ protocol.AdminResponse, err error) { require.NoError(t, err) })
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

// A slow follower has a split and many writes queued. It flushes and compacts the first of them,
// and then loses its leader.
func TestFollowerCampaignsWhileEntriesAreQueued(t *testing.T) {
	c := startClusterWithOptions(t, 1, clusterOptions{nodeCount: 3, rangeCount: 1, bufferBytes: 16 << 10, logBytes: 1})
	keys, follower := c.writeKeys(1), c.nodes[2]
	c.world.RunFor(time.Second)
	resume := follower.store.SuspendApplying(1)
	c.runAdmin(protocol.AdminRequest{Action: protocol.ActionSplit, Key: append(keyspace.TableRequest.GetStartKey(), 1)})
	for index := range byte(15) {
		// Each entry fills a round by itself.
		keys = append(keys, append(append(keyspace.TableRequest.GetStartKey(), 0, index), make([]byte, multiraft.MaxRoundBytes)...))
		require.NoError(t, c.executeOperation(protocol.KindWrite, keys[len(keys)-1]))
	}
	c.world.RunFor(time.Second)
	defaultDelay := follower.process.DrawJobDelay
	follower.process.DrawJobDelay = func() time.Duration { return 100 * time.Millisecond }
	resume()
	isFlushAhead := func() bool { return follower.store.IsFlushAheadOfRaft(1) }
	require.True(t, c.world.RunUntil(time.Second, isFlushAhead))
	for _, node := range c.nodes[:2] {
		c.crashNode(node, true)
	}
	c.world.RunFor(500 * time.Millisecond)
	require.True(t, isFlushAhead(), "the campaigns must precede the last queued entry")
	follower.process.DrawJobDelay = defaultDelay
	c.startNode(c.nodes[0])
	c.requireKeys(keys)
}

// A follower has a backlog in one range, while writes to another cause flushes.
func TestLogTruncationDoesNotRewriteCommittedBacklog(t *testing.T) {
	c := startClusterWithOptions(t, 1, clusterOptions{nodeCount: 3, rangeCount: 2, bufferBytes: 16 << 10})
	var keys [][]byte
	writeToRange := func(prefix byte, count int) {
		for range count {
			key := c.newKey()
			key[1], keys = prefix, append(keys, key)
			require.NoError(t, c.executeOperation(protocol.KindWrite, key))
		}
		c.world.RunFor(time.Second)
	}
	follower, reference := c.nodes[2], c.nodes[1]
	countSegments := func() int {
		names, err := follower.fs.List("/data/store/log")
		require.NoError(t, err)
		return len(names)
	}
	writeToRange('0', 1)
	resume := follower.store.SuspendApplying(1)
	writeToRange('0', 60)
	writeToRange('f', 1000)
	require.LessOrEqual(t, follower.store.GetStatistics().LogWrittenBytes, reference.store.GetStatistics().LogWrittenBytes)

	retainedCount := countSegments()
	resume()
	writeToRange('f', 300)
	require.Less(t, countSegments(), retainedCount/2)
	c.requireKeys(keys)
}

// Each flush follows more entries than logBytes, but the follower lacks only those of one range.
func TestLaggingRangeKeepsEntriesBesideBusyRanges(t *testing.T) {
	c := startClusterWithOptions(t, 1, clusterOptions{nodeCount: 4, rangeCount: 2, bufferBytes: 256 << 10, logBytes: 32 << 10})
	laggingKey, busyKey := keyspace.TableRequest.GetStartKey(), append(keyspace.TableRequest.GetStartKey(), 'f')
	c.replaceThirdNode(busyKey)
	c.runAdmin(protocol.AdminRequest{Action: protocol.ActionTransferLeader, Key: busyKey, Targets: []protocol.Location{c.nodes[0].getLocation()}})
	c.crashNode(c.nodes[2], true)
	previousCount := c.nodes[0].store.GetStatistics().SnapshotCount
	for index := range 5000 {
		require.NoError(t, c.executeOperation(protocol.KindWrite, busyKey))
		if index%15 == 0 {
			require.NoError(t, c.executeOperation(protocol.KindWrite, laggingKey))
		}
	}
	c.startNode(c.nodes[2])
	c.waitUntilHealthy()
	require.Equal(t, previousCount, c.nodes[0].store.GetStatistics().SnapshotCount)
}

// At 4,000 entries per second, more than 32 arrive while a follower delays its round.
func TestFollowerOfManySmallEntriesStaysCaughtUp(t *testing.T) {
	c := startClusterWithOptions(t, 1, clusterOptions{nodeCount: 3, rangeCount: 1, bufferBytes: 64 << 20})
	c.writeKeys(1)
	c.world.Route = func(_, _ string, _ []byte) []time.Duration { return []time.Duration{20 * time.Microsecond} }
	for _, node := range c.nodes {
		node.process.DrawJobDelay = func() time.Duration { return 20 * time.Microsecond }
	}
	leader, follower := c.nodes[0].store, c.nodes[1].store
	for range 1000 {
		c.sendOperation(protocol.KindWrite, c.newKey(), time.Second, func([]byte, error) {})
		c.world.RunFor(250 * time.Microsecond)
		require.LessOrEqual(t, leader.GetAppliedIndex(1), follower.GetAppliedIndex(1)+32)
	}
	require.Greater(t, leader.GetAppliedIndex(1), uint64(900))
}
