package placement

import (
	"encoding/binary"
	"flag"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/replication/multiraft"
)

var (
	benchmarkNodeCount = flag.Int("nodes", 600, "nodes of BenchmarkTenYearsOfData, each with 2 TB")
	weekCount          = flag.Int("weeks", 8, "server deaths that BenchmarkTenYearsOfData simulates")
	copyMiB            = flag.Float64("copy-mib", 100, "MiB of stored data that a node sends or receives per second")
)

// BenchmarkTenYearsOfData runs placement for a cluster that has grown to 2 TB per node. Each week a cold server
// dies, is repaired and is replaced; idle time is skipped. Use -benchtime 1x.
func BenchmarkTenYearsOfData(b *testing.B) {
	for b.Loop() {
		heapBefore := measureHeap()
		m := openModel(b, vfs.Default, b.TempDir(), protocol.Timing{Scale: 5})
		m.selectSixVoters()
		m.bootstrapCluster(makeNodes(*benchmarkNodeCount, 3), BootstrapOptions{}, 1)
		m.growHistory(2e12)
		b.ReportMetric(100*m.getDoubleFailureChance(), "initial-fatal-pairs-%")
		b.ReportMetric(float64(m.copyCount), "copies-while-growing")
		m.copyCount = 0
		var repairTimes []float64
		for range *weekCount {
			cold := m.listLiveRole(RoleCold)
			dead := cold[m.world.GetRandom().IntN(len(cold))]
			repairTimes = append(repairTimes, m.measureRepair(dead, *copyMiB*(1<<20)).Minutes())
			m.runUntilIdle()
			m.addNode(makeNode(len(m.nodes), dead.Rack))
			m.runUntilIdle()
		}
		b.ReportMetric(float64(m.copyCount)/float64(*weekCount), "copies/death")
		b.ReportMetric(m.measureRepair(m.listLiveRole(RoleHotLeader)[0], *copyMiB*(1<<20)).Minutes(), "hot-repair-min")
		m.runUntilIdle()
		m.requireVoterCounts(6, 3)
		b.Log("moves:", m.moveCounts)
		slices.Sort(repairTimes)
		b.ReportMetric(repairTimes[len(repairTimes)/2], "median-repair-min")
		b.ReportMetric(repairTimes[len(repairTimes)-1], "max-repair-min")
		b.ReportMetric(m.schedulerTime.Seconds()*1000/float64(m.stepCount), "ms/scheduler-run")
		b.ReportMetric(100*m.getDoubleFailureChance(), "fatal-pairs-%")
		lowest, highest := m.getExtremes(getDataReplicaCount)
		b.ReportMetric(float64(lowest), "min-replicas")
		b.ReportMetric(float64(highest), "max-replicas")
		lowest, highest = m.getExtremes(func(store *storeState) int {
			return int((float64(store.replicaCounts[classFinal])*m.rangeBytes[classFinal] + float64(store.replicaCounts[classArchive])*m.rangeBytes[classArchive]) / 1e9)
		})
		b.ReportMetric(float64(lowest), "min-GB")
		b.ReportMetric(float64(highest), "max-GB")
		_, highest = m.getExtremes(getMaxCopysetCount)
		b.ReportMetric(float64(highest), "max-copysets")
		b.ReportMetric(float64(m.getSummary().RangeCount), "ranges")
		b.ReportMetric(measureMicroseconds(100, func() { m.machine.leader.planStep() })/1000, "ms/idle-scheduler-run")
		m.reportReadCosts(b)

		m.flushRows()
		b.ReportMetric(measureHeap()-heapBefore, "heap-MiB")
		b.ReportMetric(float64(m.engine.EstimateBytes(keyspace.TablePlacement.GetStartKey(), keyspace.TablePlacement.GetEndKey()))/(1<<20), "disk-MiB")
		b.ReportMetric(measureMicroseconds(3, m.reopenMachine)/1000, "ms/reopen")
	}
}

func (m *model) reportReadCosts(b *testing.B) {
	measureRead := func(count int, makeRequest func() request) float64 {
		var operations [][]byte
		for range count {
			operation := makeRequest()
			operation.Version = formatVersion
			operations = append(operations, protocol.EncodeJSON(operation))
		}
		return measureMicroseconds(count, func() {
			require.NotContains(b, string(m.machine.Read(operations[0], nil, multiraft.ReadTicket{})), `"error"`)
			operations = operations[1:]
		})
	}
	b.ReportMetric(measureRead(100, func() request { return request{Action: actionGetSummary} }), "us/status")
	b.ReportMetric(measureRead(5000, func() request {
		key := binary.BigEndian.AppendUint64(keyspace.GetArchiveStartKey(), m.world.GetRandom().Uint64())
		return request{Action: actionListRoutes, Key: key, Limit: lookupRouteCount}
	}), "us/lookup")
	hottest := slices.Repeat([]leaderReport{{ID: 1 << 62, StartKey: make([]byte, 17), Term: 10, Load: 100}}, hotRangeCount)
	b.ReportMetric(measureRead(5000, func() request {
		return request{Action: actionReport, Node: &m.nodes[len(m.nodes)-1].Node, Report: &report{LeaderCount: 350, Load: 800, Leaders: hottest}}
	}), "us/report")
}

func measureMicroseconds(count int, run func()) float64 {
	startTime := time.Now()
	for range count {
		run()
	}
	return time.Since(startTime).Seconds() * 1e6 / float64(count)
}

// measureHeap returns the live Go heap in MiB.
func measureHeap() float64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapAlloc) / (1 << 20)
}

// getDoubleFailureChance returns the fraction of pairs of live stores whose loss stops a range.
func (m *model) getDoubleFailureChance() float64 {
	state := m.machine.leader.getClusterState()
	fatalPairs := make(map[[2]protocol.StoreID]bool)
	for _, set := range state.copysets {
		for index, first := range set.stores {
			for _, second := range set.stores[:index] {
				if !set.template.HasQuorum(func(member protocol.Replica) bool {
					return state.isMemberHealthy(member) && member.Store != first.Store && member.Store != second.Store
				}) {
					fatalPairs[[2]protocol.StoreID{first.Store, second.Store}] = true
				}
			}
		}
	}
	liveCount := float64(countFunc(state.stores, isStoreLive))
	return float64(len(fatalPairs)) / (liveCount * (liveCount - 1) / 2)
}
