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
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/testing/simulation"
	"github.com/kalden/kalden/internal/testing/simworld"
	"github.com/kalden/kalden/internal/testing/workload"
)

// clientFailoverTime is how long the Go client waits for a silent gateway.
const clientFailoverTime = 250 * time.Millisecond

func startColocatedBench(t *testing.T, nodeCount int, settings placement.Settings) *Bench {
	bench := startBench(t, Options{
		Hardware: getHardware(3 * time.Millisecond), Seed: loadOptions.Seed, NodeCount: nodeCount, GatewayCount: 3, ColocatesGateways: true, AccountCount: 1000, Placement: settings,
	})
	runLoad(t, bench, workload.Load{Rate: *faultRate, Duration: 4 * time.Second})
	return bench
}

// listHotLeaders returns the indexes of the running nodes that lead a range which transfers write.
func (b *Bench) listHotLeaders() (indexes []int) {
	for index, node := range b.Nodes {
		if node.Process.IsAlive() && countRanges(node, func(status protocol.RangeStatus) bool {
			table := keyspace.GetTable(status.Descriptor.StartKey)
			isTail := table == keyspace.TableEvidence && slices.Equal(status.Descriptor.EndKey, table.GetEndKey())
			return status.IsLeader && (isTail || table == keyspace.TableAccount || table == keyspace.TableRequest || table == keyspace.TableOracle)
		}) > 0 {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// requireOneColocatedLeader returns the index of that node and of its gateway.
func (b *Bench) requireOneColocatedLeader(t *testing.T) int {
	t.Helper()
	indexes := b.listHotLeaders()
	require.Len(t, indexes, 1)
	require.Less(t, indexes[0], len(b.Gateways))
	return indexes[0]
}

func (b *Bench) countEvidenceRanges() int {
	return countRanges(b.Nodes[b.listHotLeaders()[0]], func(status protocol.RangeStatus) bool {
		return keyspace.GetTable(status.Descriptor.StartKey) == keyspace.TableEvidence && len(status.Descriptor.StartKey) > 1
	})
}

func TestColocatedLeaderKeepsEachNewTail(t *testing.T) {
	t.Parallel()
	for _, nodeCount := range []int{6, 12} {
		t.Run(fmt.Sprint(nodeCount), func(t *testing.T) {
			t.Parallel()
			bench := startColocatedBench(t, nodeCount, placement.Settings{MaxRangeBytes: 2 << 20})
			leaderIndex := bench.requireOneColocatedLeader(t)
			for range 12 {
				report := runLoad(t, bench, workload.Load{Rate: *faultRate, Duration: time.Second})
				require.Less(t, report.Max, 100.0)
				require.Equal(t, leaderIndex, bench.requireOneColocatedLeader(t))
			}
			require.Positive(t, bench.countEvidenceRanges(), "the tail has not split")
		})
	}
}

func TestLeaderFailsTogetherWithItsGateway(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]struct {
		detectionTime time.Duration
		inject        func(*simworld.Process)
	}{
		"killed": {3 * time.Millisecond, func(process *simworld.Process) { process.Kill(true) }},
		"silent": {clientFailoverTime, func(process *simworld.Process) { process.Kill(false) }},
	} {
		for _, nodeCount := range []int{6, 12} {
			t.Run(fmt.Sprintf("%s_%d", name, nodeCount), func(t *testing.T) {
				t.Parallel()
				bench := startColocatedBench(t, nodeCount, placement.Settings{})
				failedIndex := bench.requireOneColocatedLeader(t)
				bench.World.After(450*time.Millisecond, func() {
					fault.inject(bench.Nodes[failedIndex].Process)
					fault.inject(bench.Gateways[failedIndex].Process)
					bench.World.After(fault.detectionTime, func() { bench.client.abandonGateway(bench.client.gateways[failedIndex]) })
				})
				report := runLoad(t, bench, workload.Load{Rate: 4 * *faultRate, Duration: 1500 * time.Millisecond})
				t.Logf("max_transfer_ms=%.0f max_read_ms=%.0f leaders=%v", report.Max, report.Reads.Max, bench.listHotLeaders())
				assert.LessOrEqual(t, max(report.Max, report.Reads.Max), 500.0)
				runLoad(t, bench, workload.Load{Rate: *faultRate, Duration: 12 * time.Second})
				require.NotEqual(t, failedIndex, bench.requireOneColocatedLeader(t))
			})
		}
	}
}

func TestDegradedColocatedLeaderHandsEverythingToOneSuccessor(t *testing.T) {
	t.Parallel()
	bench := startColocatedBench(t, 12, placement.Settings{})
	slowIndex := bench.requireOneColocatedLeader(t)
	impairNode(Impairment{Delay: 25 * time.Millisecond}, Impairment{})(bench, bench.Nodes[slowIndex])
	runLoad(t, bench, workload.Load{Rate: *faultRate, Duration: 2 * time.Second})
	successorIndex := bench.requireOneColocatedLeader(t)
	require.NotEqual(t, slowIndex, successorIndex)
	impairNode(Impairment{}, Impairment{})(bench, &simulation.Node{})
	runLoad(t, bench, workload.Load{Rate: *faultRate, Duration: 10 * time.Second})
	require.Equal(t, successorIndex, bench.requireOneColocatedLeader(t))
}
