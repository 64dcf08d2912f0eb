//go:build long

package simbench

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/archive"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/testing/workload"
)

// runWithBothVoterCounts runs test for each placement.Settings.HotVoterCount. These tests are not parallel:
// together their live heap reaches the memory limit of TestMain, and the garbage collector then runs continuously.
func runWithBothVoterCounts(t *testing.T, test func(t *testing.T, voterCount int)) {
	for _, voterCount := range []int{3, 6} {
		t.Run(strconv.Itoa(voterCount)+"_voters", func(t *testing.T) { test(t, voterCount) })
	}
}

func TestFramesAndSyncsPerTransferStayLevel(t *testing.T) {
	runWithBothVoterCounts(t, testFramesAndSyncs)
}

func testFramesAndSyncs(t *testing.T, voterCount int) {
	// The scheduler returns the leaders of a hot follower 8 s after the nodes have become stable. At the start of the load,
	// a random subset of the gateways suspends its cohorts for 500 ms, which doubles their frames.
	const idleDuration, warmup = 16 * time.Second, 2200 * time.Millisecond
	// TestKnownBugThirdCopysetAddsOverHalfOfTheFrames measures that start, and has the indexer too.
	measureCluster := func(nodeCount int, omitsCohorts bool) *Report {
		options := Options{NodeCount: nodeCount, OmitsCohorts: omitsCohorts, OmitsIndexer: true, Placement: placement.Settings{HotVoterCount: voterCount}}
		return measurePeakLoad(t, options, idleDuration, warmup)
	}
	// The smallest cluster has two hot copysets. The next has a third, and larger ones have no more.
	smallest, base := measureCluster(3*voterCount, true), measureCluster(5*voterCount, true)
	require.LessOrEqual(t, base.GatewayFrames, 1.5*smallest.GatewayFrames)
	require.LessOrEqual(t, base.RaftFrames, 1.5*smallest.RaftFrames)
	require.LessOrEqual(t, base.Entries, 1.5*smallest.Entries)
	// Cohorts save frames in both, but more in the smallest, so those ratios do not hold with them.
	// They must not raise the cost of the third copyset, which keeps its limit per transfer.
	smallestWithoutCohorts, baseWithoutCohorts := smallest, base
	smallest, base = measureCluster(3*voterCount, false), measureCluster(5*voterCount, false)
	require.Less(t, base.GatewayFrames, baseWithoutCohorts.GatewayFrames)
	require.Less(t, base.RaftFrames, baseWithoutCohorts.RaftFrames)
	require.Less(t, base.Entries, baseWithoutCohorts.Entries)
	require.LessOrEqual(t, base.GatewayFrames-smallest.GatewayFrames, 0.5*smallestWithoutCohorts.GatewayFrames)
	require.LessOrEqual(t, base.RaftFrames-smallest.RaftFrames, 0.5*smallestWithoutCohorts.RaftFrames)
	require.LessOrEqual(t, base.Entries-smallest.Entries, 0.5*smallestWithoutCohorts.Entries)
	for _, nodeCount := range []int{75, 600} {
		report := measureCluster(nodeCount, false)
		require.LessOrEqual(t, report.GatewayFrames, 1.15*base.GatewayFrames)
		require.LessOrEqual(t, report.RaftFrames, 1.15*base.RaftFrames)
		require.LessOrEqual(t, report.Entries, 1.15*base.Entries)
		require.LessOrEqual(t, report.Syncs, min(1.15*base.Syncs, 1.05*12/9*smallest.Syncs))
		require.LessOrEqual(t, report.P50, 1.15*smallest.P50)
	}
}

// Without cohorts, the start of a load has no random suspensions of them.
func TestFramesAndSyncsStayLevelAtTheStartOfALoad(t *testing.T) {
	runWithBothVoterCounts(t, func(t *testing.T, voterCount int) {
		measureCluster := func(nodeCount int) *Report {
			options := Options{NodeCount: nodeCount, OmitsCohorts: true, OmitsIndexer: true, Placement: placement.Settings{HotVoterCount: voterCount}}
			return measurePeakLoad(t, options, 16*time.Second, 200*time.Millisecond)
		}
		base, large := measureCluster(5*voterCount), measureCluster(600)
		require.LessOrEqual(t, large.GatewayFrames, 1.15*base.GatewayFrames)
		require.LessOrEqual(t, large.RaftFrames, 1.15*base.RaftFrames)
		require.LessOrEqual(t, large.Entries, 1.15*base.Entries)
		require.LessOrEqual(t, large.Syncs, 1.15*base.Syncs)
		require.LessOrEqual(t, large.P50, 1.15*base.P50)
	})
}

func TestHotSetConvergesGrowsAndSurvivesARackUnderLoad(t *testing.T) {
	runWithBothVoterCounts(t, testHotSetGrowth)
}

func testHotSetGrowth(t *testing.T, voterCount int) {
	// The reports of the nodes are load too, so all rates grow with their number.
	nodeCount, rateFactor := 12*voterCount, float64(voterCount)/3
	bench := startBench(t, Options{
		Hardware: VirtualMachines, NodeCount: nodeCount, GatewayCount: 2, AccountCount: 1000,
		Bootstrap: placement.BootstrapOptions{MinHotCopysets: nodeCount, RangesPerTable: 36},
		Placement: placement.Settings{NodeOperationRate: 60 * rateFactor, MaxRangeBytes: 256 << 10, HotVoterCount: voterCount},
	})
	require.Equal(t, nodeCount, bench.countHashedNodes())
	runLoad(t, bench, workload.Load{Rate: 20 * rateFactor, Duration: time.Duration(5*voterCount) * time.Second})
	require.Equal(t, 3*voterCount, bench.countHashedNodes())
	runLoad(t, bench, workload.Load{Rate: 80 * rateFactor, Duration: 20 * time.Second})
	grownCount := bench.countHashedNodes()
	require.Greater(t, grownCount, 3*voterCount)

	for _, node := range bench.Nodes {
		if node.Rack == bench.Nodes[0].Rack {
			node.Process.SetPaused(true)
			bench.World.After(8*time.Second, func() { node.Process.SetPaused(false) })
		}
	}
	runLoad(t, bench, workload.Load{Rate: 40 * rateFactor, Duration: 14 * time.Second})
	require.Equal(t, grownCount, bench.countHashedNodes())
}

func TestRisingLoadSpreadsOverAllNodes(t *testing.T) { runWithBothVoterCounts(t, testRisingLoad) }

// The rates are those of nodes with 8 CPUs, divided by 4,000.
func testRisingLoad(t *testing.T, voterCount int) {
	nodeCount := 4 * voterCount
	bench := startBench(t, Options{
		Hardware: VirtualMachines, NodeCount: nodeCount, GatewayCount: 1, AccountCount: 200, Workload: "uniform",
		Placement: placement.Settings{NodeOperationRate: 50, HotVoterCount: voterCount}, MaxTailRate: 30, Archive: archive.Settings{PeriodBytes: 16 << 10},
	})
	getTailCount := func() int { return bench.Gateways[0].Transactions.GetTailSchedule().GetLatestCount() }
	runLoad(t, bench, workload.Load{Rate: 20, Duration: 10 * time.Second})
	require.Equal(t, 2*voterCount, bench.countHashedNodes())
	require.Equal(t, 1, getTailCount())
	runLoad(t, bench, workload.Load{Rate: 90, Duration: 30 * time.Second})
	require.Equal(t, 12, getTailCount())
	for _, node := range bench.Nodes {
		var hashedCount, tailCount, archiveCount int
		node.GetStore().VisitRanges(func(status protocol.RangeStatus) {
			switch key := status.Descriptor.StartKey; keyspace.GetTable(key) {
			case keyspace.TableAccount, keyspace.TableRequest:
				hashedCount++
			case keyspace.TableEvidence:
				tailCount++
			case keyspace.TableJournal:
				if !keyspace.IsIndexKey(key) {
					archiveCount++
				}
			}
		})
		require.InDelta(t, 9, hashedCount, 1, "node=%s", node.Name)
		require.InDelta(t, 3, tailCount, 1, "node=%s", node.Name)
		require.InDelta(t, 6, archiveCount, 3, "node=%s", node.Name)
	}
}

// The nodes have capacity to spare, so only the tails spread the hot set.
func TestTailsAndHotSetShrinkAfterAPeak(t *testing.T) {
	t.Parallel()
	const nodeCount, shrinkAfter = 9, 8 * time.Second
	bench := startBench(t, Options{
		Hardware: VirtualMachines, NodeCount: nodeCount, GatewayCount: 2, AccountCount: 50, Workload: "uniform",
		Placement: placement.Settings{ShrinkAfter: shrinkAfter}, MaxTailRate: 30, TailShrinkAfter: shrinkAfter,
	})
	gateway := bench.Gateways[0]
	newClient := func(task *eventloop.Task) placement.Client {
		return placement.Client{Loop: gateway.Process, Task: task, Sender: gateway.Router, Deadline: gateway.Process.Now() + time.Minute}
	}
	// Simulated gateways have no Admin service, which makes these announcements.
	eventloop.Spawn(gateway.Process, func(task *eventloop.Task) {
		for ; ; task.Sleep(placement.AnnouncementInterval) {
			schedule := gateway.Transactions.GetTailSchedule()
			tails := placement.TailCount{Count: schedule.GetLatestCount(), ChangeCount: len(schedule.Changes)}
			_, err := newClient(task).AnnounceGateway(placement.Gateway{Name: "gateway", Tails: tails})
			assert.NoError(t, err)
		}
	})
	requireCounts := func(rate float64, duration time.Duration, tailCount, hashedNodeCount int) {
		t.Helper()
		runLoad(t, bench, workload.Load{Rate: rate, Duration: duration})
		require.Equal(t, tailCount, gateway.Transactions.GetTailSchedule().GetLatestCount())
		require.Equal(t, hashedNodeCount, bench.countHashedNodes())
	}
	requireCounts(95, 25*time.Second, nodeCount, nodeCount)
	requireCounts(5, 6*shrinkAfter, 1, 6)

	// The count returns to that of an operator, and never falls below it.
	eventloop.Spawn(gateway.Process, func(task *eventloop.Task) { assert.NoError(t, gateway.SetTailCount(newClient(task), 2)) })
	requireCounts(95, 25*time.Second, nodeCount, nodeCount)
	requireCounts(5, 6*shrinkAfter, 2, 6)
}
