//go:build long

package simbench

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/network/health"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/network/quorum"
	"github.com/kalden/kalden/internal/testing/simulation"
	"github.com/kalden/kalden/internal/testing/simworld"
	"github.com/kalden/kalden/internal/testing/workload"
)

type degradation struct {
	name          string
	expectedCause health.Cause
	inject        func(*Bench, *simulation.Node)
}

// limitDisk assumes three operations for a write with a sync.
func limitDisk(operationsPerSecond time.Duration) func(*Bench, *simulation.Node) {
	return func(_ *Bench, target *simulation.Node) { target.ExtraSyncTime = 3 * time.Second / operationsPerSecond }
}

// stealProcessCPU lets process run for 3 ms at a time, which adds about 12 ms to its mean round trip.
func stealProcessCPU(b *Bench, process *simworld.Process) {
	process.SetPaused(true)
	b.World.After(b.World.DrawDuration(15*time.Millisecond, 35*time.Millisecond), func() {
		process.SetPaused(false)
		b.World.After(3*time.Millisecond, func() { stealProcessCPU(b, process) })
	})
}

func stealCPU(b *Bench, target *simulation.Node) { stealProcessCPU(b, target.Process) }

// cutRacks separates the rack of target from the next one. The gateways are in the racks of the first nodes.
func cutRacks(b *Bench, target *simulation.Node) {
	racks := map[string]string{}
	for index, node := range b.Nodes {
		if racks[node.Address] = node.Rack; index < len(b.Gateways) {
			racks[b.Gateways[index].Process.GetName()] = node.Rack
		}
	}
	otherRack := b.Nodes[(slices.Index(b.Nodes, target)+1)%len(b.Nodes)].Rack
	b.ImpairLinks(func(from, to string) Impairment {
		return Impairment{IsCut: racks[from] == target.Rack && racks[to] == otherRack || racks[from] == otherRack && racks[to] == target.Rack}
	})
}

func impairResponsesToOneGateway(impairment Impairment) func(*Bench, *simulation.Node) {
	return func(b *Bench, target *simulation.Node) {
		b.impairLink(target.Address, b.Gateways[0].Process.GetName(), impairment)
	}
}

func impairRequestsOfOneGateway(impairment Impairment) func(*Bench, *simulation.Node) {
	return func(b *Bench, target *simulation.Node) {
		b.impairLink(b.Gateways[0].Process.GetName(), target.Address, impairment)
	}
}

// delayFollowers delays what target sends to as few other voters of the tail, which it leads, as delay every quorum.
func delayFollowers(b *Bench, target *simulation.Node) {
	var members []protocol.Replica
	target.GetStore().VisitRanges(func(status protocol.RangeStatus) {
		if status.IsLeader && keyspace.GetTable(status.Descriptor.StartKey) == keyspace.TableEvidence {
			followers := slices.DeleteFunc(slices.Clone(status.Descriptor.Replicas), func(member protocol.Replica) bool { return member.ID == status.Leader })
			members = followers[:quorum.CountToleratedFailures(status.Descriptor.CountVoters())+1]
		}
	})
	b.ImpairLinks(func(from, to string) Impairment {
		if from == target.Address && slices.ContainsFunc(members, func(member protocol.Replica) bool { return member.Address == to }) {
			return Impairment{Delay: 25 * time.Millisecond}
		}
		return Impairment{}
	})
}

var sendLate = impairNode(Impairment{Delay: 25 * time.Millisecond}, Impairment{})

var degradations = []degradation{
	{"sends_late", health.CauseDelay, sendLate},
	{"receives_late", health.CauseDelay, impairNode(Impairment{}, Impairment{Delay: 12 * time.Millisecond})},
	{"loses_sent_packets", health.CauseLoss, impairNode(Impairment{LossRate: 0.02}, Impairment{})},
	{"loses_received_packets", health.CauseLoss, impairNode(Impairment{}, Impairment{LossRate: 0.02})},
	{"disk_150_iops", health.CauseDisk, limitDisk(150)},
	{"disk_40_iops", health.CauseDisk, limitDisk(40)},
	{"cpu_steal", health.CauseCPU, stealCPU},
	{"racks_cut", health.CauseUnreachable, cutRacks},
	{"responses_to_one_gateway_cut", health.CauseUnreachable, impairResponsesToOneGateway(Impairment{IsCut: true})},
	{"responses_to_one_gateway_late", health.CauseGatewayLink, impairResponsesToOneGateway(Impairment{Delay: 25 * time.Millisecond})},
	{"requests_of_one_gateway_lost", health.CauseGatewayLink, impairRequestsOfOneGateway(Impairment{LossRate: 0.05})},
}

func isLeader(status protocol.RangeStatus) bool { return status.IsLeader }

func measureWithPauses(t *testing.T, bench *Bench) *Report {
	return runLoad(t, bench, workload.Load{Rate: *faultRate, Warmup: 500 * time.Millisecond, Duration: windowWithPauses})
}

// requireRecovery compares the latency from recoveryTime after the fault began with that before it.
// normalWithPauses is the result of measureWithPauses on an equal cluster without the fault.
func requireRecovery(t *testing.T, bench *Bench, target *simulation.Node, fault degradation, normalWithPauses *Report) {
	normal := measureWithoutPauses(t, bench, 500*time.Millisecond)
	for _, node := range bench.Nodes {
		require.Zero(t, node.GetHealth(), node.Name)
	}
	fault.inject(bench, target)
	var handoverTime time.Duration
	for elapsed := time.Duration(0); elapsed < 2*recoveryTime; elapsed += 50 * time.Millisecond {
		bench.World.After(elapsed, func() {
			if countRanges(target, isLeader) > 0 {
				handoverTime = elapsed + 50*time.Millisecond
			}
		})
	}
	degraded := measureWithoutPauses(t, bench, recoveryTime)
	assert.Equal(t, fault.expectedCause, target.GetHealth().Cause)
	for _, gateway := range bench.Gateways {
		assert.NoError(t, gateway.CheckReadiness())
	}
	t.Logf("handover=%s", handoverTime)
	assert.LessOrEqual(t, handoverTime, recoveryTime)
	assertLatencyWithinLimit(t, normal, degraded, "without pauses")
	assertLatencyWithinLimit(t, normalWithPauses, measureWithPauses(t, bench), "with pauses")
}

func TestLatencyRecoversWhileNodeIsDegraded(t *testing.T) {
	t.Parallel()
	normalWithPauses := measureWithPauses(t, startStableBench(t, 9))
	for index, fault := range degradations {
		t.Run(fault.name, func(t *testing.T) {
			t.Parallel()
			bench := startStableBench(t, 9)
			roles := []keyspace.Table{keyspace.TableEvidence, keyspace.TableOracle, keyspace.TableAccount}
			requireRecovery(t, bench, bench.findLeader(roles[(index+int(loadOptions.Seed))%len(roles)]), fault, normalWithPauses)
		})
	}
}

func TestLeaderLeavesSlowLinksToItsFollowers(t *testing.T) {
	t.Parallel()
	bench := startStableBench(t, 9)
	normalWithPauses := measureWithPauses(t, bench)
	requireRecovery(t, bench, bench.findLeader(keyspace.TableEvidence), degradation{expectedCause: health.CauseQuorumLinks, inject: delayFollowers}, normalWithPauses)
}

func TestLeadersLeaveHungFlushBeforeBuffersAreFull(t *testing.T) {
	t.Parallel()
	bench := startBench(t, Options{Hardware: loadOptions.Hardware, NodeCount: 3, GatewayCount: 2, AccountCount: 1000, MemoryBytes: 24 << 20})
	bench.World.RunFor(6 * time.Second)
	hung := bench.findLeader(keyspace.TableEvidence)
	hung.RowSyncResumeTime = bench.World.Now() + time.Hour
	for range 10 {
		require.Less(t, runLoad(t, bench, workload.Load{Rate: 1000, Duration: time.Second}).P99, 100.0)
	}
	require.Equal(t, health.CauseDisk, hung.GetHealth().Cause)
	require.False(t, hung.GetStore().IsHealthy(), "the buffers have filled")
}

func TestDegradedNodeHandsOverWhilePlacementIsDown(t *testing.T) {
	t.Parallel()
	bench := startStableBench(t, 24)
	normalWithPauses, pausedCount := measureWithPauses(t, bench), 0
	for _, node := range bench.Nodes {
		countTables := func(tables ...keyspace.Table) int {
			return countRanges(node, func(status protocol.RangeStatus) bool {
				return slices.Contains(tables, keyspace.GetTable(status.Descriptor.StartKey))
			})
		}
		if countTables(keyspace.TablePlacement) > 0 && countTables(keyspace.TableAccount, keyspace.TableEvidence) == 0 {
			node.Process.SetPaused(true)
			pausedCount++
		}
	}
	require.GreaterOrEqual(t, pausedCount, 3)
	requireRecovery(t, bench, bench.findLeader(keyspace.TableEvidence), degradations[0], normalWithPauses)
}

func TestNoLeaderMovesIfEveryNodeIsSlow(t *testing.T) {
	t.Parallel()
	bench := startStableBench(t, 9)
	load := workload.Load{Rate: 100, Duration: 20 * time.Second}
	runLoad(t, bench, load) // Placement balances the leaders.
	electionCount := bench.countElections()
	bench.ImpairLinks(func(_, _ string) Impairment { return Impairment{Delay: 10 * time.Millisecond} })
	for _, node := range bench.Nodes {
		limitDisk(150)(bench, node)
		stealCPU(bench, node)
	}
	runLoad(t, bench, load)
	for _, node := range bench.Nodes {
		require.Zero(t, node.GetHealth(), node.Name)
		require.Empty(t, node.ListDegradedLinks(), node.Name)
	}
	for _, gateway := range bench.Gateways {
		require.Zero(t, gateway.Health.GetStatus())
	}
	require.Equal(t, electionCount, bench.countElections())
}

func TestRecoveredNodeLeadsAgainOnlyAfterProbation(t *testing.T) {
	t.Parallel()
	bench := startStableBench(t, 3)
	target := bench.findLeader(keyspace.TableOracle)
	sendLate(bench, target)
	runLoad(t, bench, workload.Load{Rate: 100, Duration: recoveryTime})
	electionCount := target.GetStore().GetStatistics().ElectionCount
	impairNode(Impairment{}, Impairment{})(bench, target)
	runLoad(t, bench, workload.Load{Rate: 100, Duration: 15 * time.Second})
	bench.World.RunFor(40 * time.Second)
	require.Equal(t, health.Status{Severity: health.SeverityProbation}, target.GetHealth())
	require.Zero(t, countRanges(target, isLeader))
	require.Equal(t, electionCount, target.GetStore().GetStatistics().ElectionCount)
	bench.World.RunFor(time.Minute)
	require.Positive(t, countRanges(target, isLeader))
}

func TestHotNodeThatStaysDegradedIsReplaced(t *testing.T) {
	t.Parallel()
	for voterCount, hashedNodeCount := range map[int]int{3: 9, 6: 12} {
		t.Run(fmt.Sprint(voterCount, "_voters"), func(t *testing.T) { testDegradedNodeReplacement(t, voterCount, hashedNodeCount) })
	}
}

func testDegradedNodeReplacement(t *testing.T, voterCount, hashedNodeCount int) {
	t.Parallel()
	bench := startStableBenchWithPlacement(t, 18, placement.Settings{HotVoterCount: voterCount})
	require.Equal(t, hashedNodeCount, bench.countHashedNodes())
	target := bench.findLeader(keyspace.TableAccount)
	isAccountRange := func(status protocol.RangeStatus) bool {
		return keyspace.GetTable(status.Descriptor.StartKey) == keyspace.TableAccount
	}
	sendLate(bench, target)
	runLoad(t, bench, workload.Load{Rate: 50, Duration: 55 * time.Second})
	require.Positive(t, countRanges(target, isAccountRange))
	runLoad(t, bench, workload.Load{Rate: 50, Duration: 20 * time.Second})
	require.Zero(t, countRanges(target, isAccountRange))
	require.Equal(t, hashedNodeCount, bench.countHashedNodes())
}
