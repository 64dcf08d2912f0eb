package txn

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func skipWithoutSharedPrimary(t *testing.T) {
	if !sharesPrimary {
		t.Skip("sharesPrimary=false")
	}
}

func newGroupingGateway(c *cluster) *gateway {
	c.groupingDelay = 2 * time.Millisecond
	defer func() { c.groupingDelay = 0 }()
	return c.newGateway()
}

func (m message) isMemberCommit() bool {
	batch, ok := m.sent.(*rangeBatch)
	return ok && batch.bitmap != nil
}

func TestGroupDropsRefusedAndReplayedMembers(t *testing.T) {
	skipWithoutSharedPrimary(t)
	c, g := newFundedCluster(t)
	grouping := newGroupingGateway(c)
	first, second := grouping.startCall(newTransfer("1", "a", "b", 10)), grouping.startCall(newTransfer("2", "a", "b", 20))
	refused, replayed := grouping.startCall(newTransfer("3", "c", "b", 1)), grouping.startCall(newTransfer("fund", "mint", "a", 100))
	require.NotEqual(t, c.requireOutcome(OutcomeCommitted, first).Timestamp, c.requireOutcome(OutcomeCommitted, second).Timestamp)
	c.requireOutcome(OutcomeRefused, refused)
	require.True(t, c.requireOutcome(OutcomeCommitted, replayed).IsReplayed)
	require.Len(t, replayed.first.group.members, 2)
	g.requireBalances(70, 30, 0)
}

func TestAcknowledgedMemberIsFinalWhileItsRequestRowIsLocked(t *testing.T) {
	skipWithoutSharedPrimary(t)
	c, g := newFundedCluster(t)
	grouping := newGroupingGateway(c)
	c.holdMessages(message.isMemberCommit)
	grouping.startCall(newTransfer("1", "a", "b", 10))
	member := newTransfer("2", "a", "b", 20)
	expected := grouping.runCall(OutcomeCommitted, member)
	grouping.process.Kill(true)
	require.Equal(t, 8, c.getLockCount())
	require.Equal(t, expected, requireCall(g, g.LookUpRequest, member.Digest))
	require.Equal(t, expected, requireCall(g, g.CancelRequest, member.Digest))
	g.requireBalances(70, 30, 0)
}

func TestUnresponsiveAccountDelaysOtherMembersUntilStragglerTimeout(t *testing.T) {
	skipWithoutSharedPrimary(t)
	c, _ := newFundedCluster(t)
	grouping := newGroupingGateway(c)
	grouping.options.FindRangeID = func([]byte) uint64 { return 0 }
	c.holdMessages(func(sent message) bool { return sent.isForAccount("c") })
	startTime := c.world.Now()
	grouping.startCall(newTransfer("1", "mint", "c", 10))
	grouping.runCall(OutcomeCommitted, newTransfer("2", "a", "b", 20))
	require.InDelta(t, stragglerTimeout, c.world.Now()-startTime, float64(10*time.Millisecond))
}
