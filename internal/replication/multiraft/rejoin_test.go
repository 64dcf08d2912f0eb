package multiraft_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/network/protocol"
)

// waitUntilRecovered returns once every running store is trusted and has caught up.
func (c *testCluster) waitUntilRecovered() {
	require.True(c.t, c.world.RunUntil(10*time.Second, func() bool {
		return !slices.ContainsFunc(c.nodes, func(node *testNode) bool { return node.store != nil && node.store.IsRecovering() })
	}))
}

// forceLongestLog continues the only range, which must have lost entries, from one replica, and returns its node.
func (c *testCluster) forceLongestLog() (survivor *testNode) {
	var command protocol.ForceCommand
	for _, node := range c.nodes {
		if node.store == nil {
			continue
		}
		answer := node.store.HandleRecoveryQuery(protocol.RecoveryQuery{Survey: &protocol.ReplicaSurvey{LacksQuorum: true}})
		replica := answer.Replicas[0]
		if slices.ContainsFunc(replica.Waits, func(wait protocol.Wait) bool { return wait.Cause == protocol.CauseLostEntries }) {
			command.BlockedStores = append(command.BlockedStores, answer.Store)
		}
		if replica.LastIndex > command.KeptIndex {
			survivor, command.Store, command.Term, command.KeptIndex = node, answer.Store, replica.Term, replica.LastIndex
			command.RangeID, command.EndKey, command.Newest = replica.Descriptor.ID, replica.Descriptor.EndKey, replica.Descriptor
		}
	}
	query := protocol.RecoveryQuery{ForceCommands: []protocol.ForceCommand{command}}
	survivor.process.Post(func() { survivor.store.HandleRecoveryQuery(query) })
	return survivor
}

// measureRestart returns the simulated time, frames and bytes from a restart of node until it has caught up.
func (c *testCluster) measureRestart(node *testNode) (duration time.Duration, frameCount, byteCount int) {
	c.crashNode(node, true)
	c.world.RunFor(2 * time.Second)
	c.world.Route = func(_, _ string, frame []byte) []time.Duration {
		frameCount, byteCount = frameCount+1, byteCount+len(frame)
		return []time.Duration{time.Millisecond}
	}
	startTime := c.world.Now()
	c.startNode(node)
	c.waitUntilRecovered()
	return c.world.Now() - startTime, frameCount, byteCount
}

func TestRestartBesideLiveVotersSharesFramesAndWaitsForNoTimeout(t *testing.T) {
	c := startClusterWithOptions(t, 1, clusterOptions{nodeCount: 3, rangeCount: 1000, bufferBytes: 16 << 20})
	c.waitUntilRecovered()
	duration, frameCount, _ := c.measureRestart(c.nodes[0])
	require.Less(t, duration, 200*time.Millisecond)
	require.Less(t, frameCount, 50)
}

// Nodes 0 and 1 have acknowledged an entry that node 2 lacks. Node 0 loses it, and node 1 is absent or loses it too.
func TestOperatorAcceptsLossOfDamagedEntry(t *testing.T) {
	for _, isAbsent := range []bool{true, false} {
		c := startCluster(t, 1, 3)
		keptKeys := c.writeKeys(3)
		c.world.RunFor(time.Second)
		c.crashNode(c.nodes[2], true)
		lostKey := c.writeKeys(1)[0]
		for _, node := range c.nodes[:2] {
			c.crashNode(node, true)
			c.damageLoggedKey(node, lostKey)
		}
		c.startNode(c.nodes[0])
		c.startNode(c.nodes[2])
		query := protocol.RecoveryQuery{AbandonedStores: []protocol.StoreID{2}}
		if !isAbsent {
			c.startNode(c.nodes[1])
			query.AbandonedStores = nil
		}
		require.Error(t, c.executeOperation(protocol.KindRead, lostKey))
		expected := protocol.Wait{Awaited: c.nodes[0].getLocation(), Cause: protocol.CauseLostEntries, RangeCount: 1}
		if isAbsent {
			expected.Awaited, expected.Cause = protocol.Location{Store: 2, Address: c.nodes[1].address}, protocol.CauseAbsentVoter
		}
		require.Equal(t, []protocol.Wait{expected}, c.nodes[0].store.ListWaits())
		c.nodes[0].process.Post(func() { c.nodes[0].store.HandleRecoveryQuery(query) })
		require.Error(t, c.executeOperation(protocol.KindRead, lostKey), "only a force may give entries up")
		c.forceLongestLog()
		c.requireKeys(append(keptKeys, c.writeKeys(1)...))
		c.waitUntilRecovered()
	}
}

// Two of the four former voters are no majority of the joint configuration.
func TestIdleRangeRemembersEndOfJointConfiguration(t *testing.T) {
	c := startClusterWithOptions(t, 1, clusterOptions{nodeCount: 6, voterCount: 4, rangeCount: 1, bufferBytes: 16 << 10})
	keys := c.writeKeys(1)
	c.waitUntilRecovered()
	c.setReplicas(c.nodes...)
	c.world.RunFor(2 * time.Second)
	c.crashNodes(c.nodes...)
	c.restartNodes(c.nodes[2:]...)
	c.requireKeys(keys)
}

func BenchmarkRestartWithManyReplicas(b *testing.B) {
	c := startClusterWithOptions(b, 1, clusterOptions{nodeCount: 3, rangeCount: 10_000, bufferBytes: 16 << 20})
	c.waitUntilRecovered()
	for b.Loop() {
		duration, frameCount, byteCount := c.measureRestart(c.nodes[0])
		b.ReportMetric(duration.Seconds()*1000, "simulated-ms")
		b.ReportMetric(float64(frameCount), "frames")
		b.ReportMetric(float64(byteCount)/float64(c.rangeCount), "bytes/replica")
	}
}
