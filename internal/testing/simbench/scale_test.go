package simbench

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/testing/workload"
)

func TestFramesAndSyncsPerTransferStayLevel(t *testing.T) {
	const rate, idleRate = 25_000, 5
	measureCluster := func(nodeCount int) (report *Report) {
		// Only the report outlives the subtest.
		require.True(t, t.Run(strconv.Itoa(nodeCount), func(t *testing.T) {
			bench := startBench(t, Options{Hardware: VirtualMachines, NodeCount: nodeCount, MachineCount: 75, GatewayCount: 4})
			bench.World.RunFor(6 * time.Second) // The scheduler moves nothing before the nodes are stable.
			idle := runLoad(t, bench, workload.Load{Rate: idleRate, Duration: 1200 * time.Millisecond})
			report = runLoad(t, bench, workload.Load{Rate: rate, Warmup: 200 * time.Millisecond, Duration: 600 * time.Millisecond})
			// The nodes' reports to placement, every 600 ms, are no cost of transfers.
			report.PeerFrames -= idle.PeerFrames * idleRate / rate
		}))
		return report
	}
	base := measureCluster(9)
	for _, nodeCount := range []int{75, 600} {
		report := measureCluster(nodeCount)
		require.LessOrEqual(t, report.GatewayFrames, 1.15*base.GatewayFrames)
		require.LessOrEqual(t, report.PeerFrames, 1.15*base.PeerFrames)
		require.LessOrEqual(t, report.Entries, 1.15*base.Entries)
		require.LessOrEqual(t, report.Syncs, 12.0/9*base.Syncs, "the tail has three nodes of its own")
		require.LessOrEqual(t, report.P50, 1.15*base.P50)
	}
}
