package simbench

import (
	"flag"
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/testing/simulation"
	"github.com/kalden/kalden/internal/testing/workload"
)

const defaultPauseLoadTime = 10 * time.Second

var (
	failoverTrialCount = flag.Uint64("failover-trials", 1, "trials of each role and fault in TestFailoverStall")
	pauseLoadTime      = flag.Duration("pause-load-time", defaultPauseLoadTime, "length of the load of TestNoElectionWhileMachinesPause")
)

func getHardware(roundTrip time.Duration) Hardware {
	hardware := VirtualMachines
	hardware.RoundTrip = roundTrip
	return hardware
}

// measureFailover returns the longest time without a commit of the merchant, whose transfers need
// the oracle, the tail and its own range, and the highest latency of any transfer.
func measureFailover(t *testing.T, seed uint64, table keyspace.Table, fail func(*simulation.Node)) (stall, maxLatency time.Duration) {
	bench := startBench(t, Options{Hardware: getHardware(3 * time.Millisecond), Seed: seed, NodeCount: 5, GatewayCount: 2, AccountCount: 1000})
	bench.World.RunFor(3 * time.Second)
	faultTime := bench.World.DrawDuration(400*time.Millisecond, 500*time.Millisecond)
	bench.World.After(faultTime, func() { fail(bench.findLeader(table)) })
	lastCommitTime := faultTime
	runLoad(t, bench, workload.Load{Rate: 4 * *faultRate, Duration: time.Second, OnResult: func(result workload.Result) {
		if result.Transfer == nil || result.Completed < faultTime {
			return
		}
		if maxLatency = max(maxLatency, result.Completed-result.Scheduled); result.IsMerchant && result.Transfer.CommitTimestamp != 0 {
			stall, lastCommitTime = max(stall, result.Completed-lastCommitTime), result.Completed
		}
	}})
	require.Greater(t, lastCommitTime, 900*time.Millisecond)
	return stall, maxLatency
}

func TestFailoverStall(t *testing.T) {
	t.Parallel()
	faults := []struct {
		name     string
		maxStall time.Duration
		inject   func(*simulation.Node)
	}{
		{"killed", 60 * time.Millisecond, func(target *simulation.Node) { target.Process.Kill(true) }},
		{"silent", 200 * time.Millisecond, func(target *simulation.Node) { target.Process.SetPaused(true) }},
	}
	for _, table := range []keyspace.Table{keyspace.TableAccount, keyspace.TableRequest, keyspace.TableEvidence, keyspace.TableOracle, keyspace.TablePlacement} {
		for _, fault := range faults {
			t.Run(fmt.Sprintf("%s_%s", table, fault.name), func(t *testing.T) {
				t.Parallel()
				var worstStall, worstLatency time.Duration
				for trial := range *failoverTrialCount {
					stall, maxLatency := measureFailover(t, loadOptions.Seed+trial*10+uint64(table), table, fault.inject)
					worstStall, worstLatency = max(worstStall, stall), max(worstLatency, maxLatency)
				}
				t.Logf("%s: stall=%s max_latency=%s", t.Name(), worstStall, worstLatency)
				assert.LessOrEqual(t, worstStall, fault.maxStall)
				// This also covers the ranges that only some transfers need. The allowance is about two normal transfers.
				assert.LessOrEqual(t, worstLatency, fault.maxStall+50*time.Millisecond)
			})
		}
	}
}

// pauseRepeatedly pauses target for 10 to 99 ms, about every two seconds.
func pauseRepeatedly(b *Bench, target *simulation.Node) {
	b.World.After(b.World.DrawDuration(200*time.Millisecond, 4*time.Second), func() {
		target.Process.SetPaused(true)
		b.World.After(b.World.DrawDuration(10*time.Millisecond, 99*time.Millisecond), func() {
			target.Process.SetPaused(false)
			pauseRepeatedly(b, target)
		})
	})
}

func TestNoElectionWhileMachinesPause(t *testing.T) {
	t.Parallel()
	// At a low rate only heartbeats and probes show that a leader is alive.
	for _, rate := range []float64{20, *faultRate} {
		for _, roundTrip := range []time.Duration{time.Millisecond, 8 * time.Millisecond} {
			t.Run(fmt.Sprintf("rate_%.0f_round_trip_%s", rate, roundTrip), func(t *testing.T) {
				t.Parallel()
				var logs strings.Builder
				bench := startBench(t, Options{
					Hardware: getHardware(roundTrip), Seed: loadOptions.Seed, NodeCount: 5, GatewayCount: 2, AccountCount: 1000,
					Logger: slog.New(slog.NewTextHandler(&logs, nil)),
				})
				runLoad(t, bench, workload.Load{Rate: rate, Duration: 20 * time.Second}) // Placement balances the leaders for this rate.
				// The first archive pass splits a range after about 15 s, and a leader can move some seconds later.
				electionCount := uint64(0)
				for waitCount := 0; electionCount != bench.countElections(); waitCount++ {
					require.Less(t, waitCount, 5, "leaders keep moving without any pause")
					electionCount = bench.countElections()
					runLoad(t, bench, workload.Load{Rate: rate, Duration: 8 * time.Second})
				}
				logs.Reset()
				for _, node := range bench.Nodes {
					pauseRepeatedly(bench, node)
				}
				runLoad(t, bench, workload.Load{Rate: rate, Duration: *pauseLoadTime})
				require.NotRegexp(t, "is_planned=false|node is degraded", logs.String())
				// A longer load also makes placement split ranges and move leaders. Each explains one election.
				maxElectionCount := electionCount
				if *pauseLoadTime > defaultPauseLoadTime {
					maxElectionCount += uint64(strings.Count(logs.String(), " new_range_id=") + strings.Count(logs.String(), `msg="moved range"`))
				}
				require.LessOrEqual(t, bench.countElections(), maxElectionCount)
				t.Logf("election_count=%d\n%s", bench.countElections()-electionCount, &logs)
			})
		}
	}
}
