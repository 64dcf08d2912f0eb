package simbench

import (
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/testing/simulation"
	"github.com/kalden/kalden/internal/testing/workload"
)

const (
	recoveryTime     = 2 * time.Second
	maxLatencyFactor = 1.25
	// One pause of a network interface delays 1% of the calls of 2 s, so it would decide their p99. The window
	// after recoveryTime therefore has no pauses, and the one with pauses is longer (journal/decisions/degraded-nodes.md).
	windowWithoutPauses = 2 * time.Second
	windowWithPauses    = 8 * time.Second
)

var faultRate = flag.Float64("fault-rate", 1000, "transfers per second of the tests with degraded nodes")

func impairNode(sent, received Impairment) func(*Bench, *simulation.Node) {
	return func(b *Bench, target *simulation.Node) {
		b.ImpairLinks(func(from, to string) Impairment {
			switch target.Address {
			case from:
				return sent
			case to:
				return received
			}
			return Impairment{}
		})
	}
}

// impairLink impairs only what source sends to destination.
func (b *Bench) impairLink(source, destination string, impairment Impairment) {
	b.ImpairLinks(func(from, to string) Impairment {
		if from == source && to == destination {
			return impairment
		}
		return Impairment{}
	})
}

func startStableBench(t *testing.T, nodeCount int) *Bench {
	return startStableBenchWithPlacement(t, nodeCount, placement.Settings{})
}

func startStableBenchWithPlacement(t *testing.T, nodeCount int, settings placement.Settings) *Bench {
	bench := startBench(t, Options{
		Hardware: loadOptions.Hardware, Seed: loadOptions.Seed, NodeCount: nodeCount, GatewayCount: 3, AccountCount: loadOptions.AccountCount, Placement: settings,
	})
	bench.World.RunFor(6 * time.Second)
	return bench
}

func countRanges(node *simulation.Node, matches func(protocol.RangeStatus) bool) (count int) {
	node.GetStore().VisitRanges(func(status protocol.RangeStatus) {
		if matches(status) {
			count++
		}
	})
	return count
}

func (b *Bench) findLeader(table keyspace.Table) *simulation.Node {
	return b.Nodes[slices.IndexFunc(b.Nodes, func(node *simulation.Node) bool {
		return countRanges(node, func(status protocol.RangeStatus) bool {
			return status.IsLeader && keyspace.GetTable(status.Descriptor.StartKey) == table
		}) > 0
	})]
}

func (b *Bench) countElections() (count uint64) {
	for _, node := range b.Nodes {
		count += node.GetStore().GetStatistics().ElectionCount
	}
	return count
}

// measureWithoutPauses leaves the pauses of the network interfaces enabled until shortly before warmup ends.
func measureWithoutPauses(t *testing.T, bench *Bench, warmup time.Duration) *Report {
	pauseShare := bench.network.PauseShare
	defer func() { bench.network.PauseShare = pauseShare }()
	bench.World.After(warmup-100*time.Millisecond, func() { bench.network.PauseShare = 0 })
	return runLoad(t, bench, workload.Load{Rate: *faultRate, Warmup: warmup, Duration: windowWithoutPauses})
}

func assertLatencyWithinLimit(t *testing.T, normal, degraded *Report, window string) {
	assert.LessOrEqual(t, degraded.Reads.P99, maxLatencyFactor*normal.Reads.P99, "p99 of reads %s", window)
	assert.LessOrEqual(t, degraded.P50, maxLatencyFactor*normal.P50, "p50 of transfers %s", window)
	assert.LessOrEqual(t, degraded.P99, maxLatencyFactor*normal.P99, "p99 of transfers %s", window)
}
