package multiraft_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/network/protocol"
)

func (n *testNode) getStatus() (status protocol.RangeStatus) {
	n.store.VisitRanges(func(visited protocol.RangeStatus) { status = visited })
	return status
}

// startApplyLag returns a cluster whose second node stores all entries, but has stopped applying them.
func startApplyLag(t *testing.T) (c *testCluster, keys [][]byte, resume func()) {
	c = startCluster(t, 1, 3)
	keys = c.writeKeys(1)
	resume = c.nodes[1].store.SuspendApplying(1)
	return c, append(keys, c.writeKeys(50)...), resume
}

func TestLeadershipWaitsUntilTargetHasApplied(t *testing.T) {
	c, keys, resume := startApplyLag(t)
	target := c.nodes[1]
	request := protocol.AdminRequest{Action: protocol.ActionTransferLeader, Key: keys[0], Targets: []protocol.Location{target.getLocation()}}
	c.pollAdmin(request, c.client.Now()+time.Minute, func(protocol.AdminResponse, error) {})
	for range 10 {
		c.writeKeys(1)
		c.world.RunFor(20 * time.Millisecond)
		require.True(t, c.nodes[0].getStatus().IsLeader)
	}
	resume()
	require.True(t, c.world.RunUntil(time.Second, func() bool { return target.getStatus().IsLeader }))
	c.requireKeys(keys)
}

func TestFollowerThatHasAppliedWinsFailover(t *testing.T) {
	c, keys, _ := startApplyLag(t)
	c.world.RunFor(time.Millisecond)
	c.crashNode(c.nodes[0], true)
	c.requireKeys(keys)
	require.True(t, c.nodes[2].getStatus().IsLeader)
}

// The leader's last tick before it becomes idle finds a report of the follower, which expires later.
func TestIdleLeaderNoticesEndOfApplyLag(t *testing.T) {
	for reportDelay := time.Duration(0); reportDelay < 500*time.Millisecond; reportDelay += 25 * time.Millisecond {
		c := startCluster(t, 1, 3)
		c.writeKeys(300)
		c.world.RunFor(reportDelay)
		c.nodes[0].store.DeliverApplyLagReport(1, 2, 1)
		c.world.RunFor(2 * time.Second)
		require.Empty(t, c.nodes[0].getStatus().UnhealthyReplicas, "reportDelay=%s", reportDelay)
	}
}
