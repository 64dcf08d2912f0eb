package simbench

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/testing/workload"
)

func TestFramesAndSyncsPerTransferStayLevel(t *testing.T) {
	const rate = 25_000
	measureCluster := func(nodeCount int) (report *Report) {
		// Only the report outlives the subtest.
		require.True(t, t.Run(strconv.Itoa(nodeCount), func(t *testing.T) {
			bench := startBench(t, Options{Hardware: VirtualMachines, NodeCount: nodeCount, MachineCount: 75, GatewayCount: 4})
			bench.World.RunFor(6 * time.Second) // The scheduler moves nothing before the nodes are stable.
			report = runLoad(t, bench, workload.Load{Rate: rate, Warmup: 200 * time.Millisecond, Duration: 600 * time.Millisecond})
		}))
		return report
	}
	// Nine nodes have two hot copysets. From 15 nodes on there is a third, and then nothing more.
	smallest, base := measureCluster(9), measureCluster(15)
	require.LessOrEqual(t, base.GatewayFrames, 1.5*smallest.GatewayFrames)
	require.LessOrEqual(t, base.RaftFrames, 1.5*smallest.RaftFrames)
	require.LessOrEqual(t, base.Entries, 1.5*smallest.Entries)
	for _, nodeCount := range []int{75, 600} {
		report := measureCluster(nodeCount)
		require.LessOrEqual(t, report.GatewayFrames, 1.15*base.GatewayFrames)
		require.LessOrEqual(t, report.RaftFrames, 1.15*base.RaftFrames)
		require.LessOrEqual(t, report.Entries, 1.15*base.Entries)
		require.LessOrEqual(t, report.Syncs, min(1.15*base.Syncs, 1.15*12/9*smallest.Syncs))
		require.LessOrEqual(t, report.P50, 1.15*smallest.P50)
	}
}

// countHashedNodes returns the number of nodes that hold account or request ranges.
func (b *Bench) countHashedNodes() (count int) {
	for _, node := range b.Nodes {
		holdsRange := false
		node.GetStore().VisitRanges(func(status protocol.RangeStatus) {
			table := keyspace.GetTable(status.Descriptor.StartKey)
			holdsRange = holdsRange || table == keyspace.TableAccount || table == keyspace.TableRequest
		})
		if holdsRange {
			count++
		}
	}
	return count
}

func TestHotSetConvergesGrowsAndSurvivesARackUnderLoad(t *testing.T) {
	const nodeCount = 36
	bench := startBench(t, Options{
		Hardware: VirtualMachines, NodeCount: nodeCount, GatewayCount: 2, AccountCount: 1000,
		Bootstrap: placement.BootstrapOptions{MinHotCopysets: nodeCount}, Placement: placement.Settings{NodeOperationRate: 60, MaxRangeBytes: 256 << 10},
	})
	require.Equal(t, nodeCount, bench.countHashedNodes())
	runLoad(t, bench, workload.Load{Rate: 20, Duration: 15 * time.Second})
	require.Equal(t, 9, bench.countHashedNodes())
	runLoad(t, bench, workload.Load{Rate: 80, Duration: 20 * time.Second})
	grownCount := bench.countHashedNodes()
	require.Greater(t, grownCount, 9)

	for _, node := range bench.Nodes {
		if node.Rack == bench.Nodes[0].Rack {
			node.Process.SetPaused(true)
			bench.World.After(8*time.Second, func() { node.Process.SetPaused(false) })
		}
	}
	runLoad(t, bench, workload.Load{Rate: 40, Duration: 14 * time.Second})
	require.Equal(t, grownCount, bench.countHashedNodes())
}
