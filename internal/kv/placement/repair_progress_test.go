package placement_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/kv/placement"
)

func TestSummaryReportsStartAndEndOfARepair(t *testing.T) {
	c := startCluster(t, 6, placement.Settings{ReplaceAfter: 4 * time.Second})
	getRepair := func() *placement.RepairStatus { return callAdmin(c, placement.Client.GetSummary).Repair }
	destroyed := c.findLeader(placementKey)
	replicaCount := c.getNodeStatus(destroyed).ReplicaCount
	c.stopNodes(destroyed)
	c.world.RunFor(2 * time.Second)
	require.Nil(t, getRepair())

	c.waitUntil("the repair starts", func() bool { return getRepair() != nil })
	require.True(t, getRepair().IsRunning)
	c.waitUntil("the repair ends", func() bool { return !getRepair().IsRunning })
	require.Zero(t, c.getNodeStatus(destroyed).ReplicaCount)
	ended := getRepair()
	require.GreaterOrEqual(t, ended.CompletedMoveCount, replicaCount)
	require.Positive(t, ended.Duration)

	c.world.RunFor(time.Second)
	require.Equal(t, ended.Duration, getRepair().Duration)
	require.GreaterOrEqual(t, getRepair().EndAge, time.Second)
}
