package admin_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/server/gateway/admin"
	"github.com/kalden/kalden/internal/testing/testcluster"
)

func TestStatusShowsSkewAndTrueLagWhileTimestampsAreAhead(t *testing.T) {
	cluster := testcluster.Start(t, 1)
	target := cluster.Gateways[0]
	collectStatus := func() (status *kaldenv1.ClusterStatus) {
		target.Process.Post(func() {
			eventloop.Spawn(target.Process, func(task *eventloop.Task) {
				status = admin.CollectStatus(target.Core, placement.Client{Loop: target.Process, Task: task, Sender: target.Router, Deadline: target.Process.Now() + time.Minute})
			})
		})
		require.True(t, cluster.World.RunUntil(time.Minute, func() bool { return status != nil }))
		return status
	}
	target.StepClock(time.Hour)
	target.StepClock(-time.Hour)
	cluster.Nodes[1].ClockOffset = 3 * time.Hour
	cluster.World.RunFor(16 * time.Second)
	status := collectStatus()
	require.True(t, status.Clock.IsSet)
	skewByNode := map[string]float64{}
	for _, voter := range status.Clock.Voters {
		skewByNode[voter.Node] = float64(voter.SkewMs) / 1000
	}
	require.InDeltaMapValues(t, map[string]float64{"node-1": 3586, "node-2": 3586 - 3*3600, "node-3": 3586}, skewByNode, 1.5)
	require.InDelta(t, 2000, status.SealingLagMs, 1100)

	// Without the oracle, and with a wrong clock of its own, the gateway still measures the lag.
	for _, node := range cluster.Nodes {
		node.SetPaused(true)
	}
	target.Process.ClockOffset = -24 * time.Hour
	cluster.World.RunFor(time.Minute)
	laterStatus := collectStatus()
	require.Nil(t, laterStatus.Clock)
	require.InDelta(t, 60_000, laterStatus.SealingLagMs-status.SealingLagMs, 1000)
}
