//go:build long

package simbench

import (
	"flag"
	"log/slog"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/testing/faults"
	"github.com/kalden/kalden/internal/testing/simworld"
	"github.com/kalden/kalden/internal/testing/workload"
)

var (
	contendedLoadTime  = flag.Duration("contended-load-time", 15*time.Minute, "measured load of TestLeadersSettleOnContendedMachines")
	contendedNodeCount = flag.Int("contended-nodes", 6, "cluster size of that test")
	meanEpisodeTime    = flag.Duration("episode-time", 3*time.Second, "mean time for which a contended machine keeps its share of stolen time")
)

// leaderEvent matches the log lines of degradations and moves, and captures their cause.
var leaderEvent = regexp.MustCompile(`(?:node is degraded.* cause|moved range.* reason)=("[^"]*"|\S+)`)

const meanStealTime = 16 * time.Millisecond

// stealTime pauses the processes of one machine together, for a share of the time that changes in episodes.
func (b *Bench) stealTime(processes []*simworld.Process) {
	var share float64
	var episodeEndTime time.Duration
	var startPause func()
	setPaused := func(isPaused bool) {
		for _, process := range processes {
			process.SetPaused(isPaused)
		}
	}
	startPause = func() {
		if b.World.Now() >= episodeEndTime {
			share = faults.DrawElement(b.World.GetRandom(), 0.02, 0.02, 0.05, 0.05, 0.1, 0.25, 0.5)
			episodeEndTime = b.World.Now() + b.network.drawExponential(float64(*meanEpisodeTime))
		}
		setPaused(true)
		b.World.After(min(b.network.drawExponential(float64(meanStealTime)), 4*meanStealTime), func() {
			setPaused(false)
			b.World.After(b.network.drawExponential(float64(meanStealTime)*(1-share)/share), startPause)
		})
	}
	startPause()
}

func TestLeadersLeaveANodeThatPausesEachSecond(t *testing.T) {
	t.Parallel()
	bench := startStableBench(t, 6)
	load := workload.Load{Rate: *faultRate, Duration: windowWithPauses}
	normal := runLoad(t, bench, load)
	target := bench.findLeader(keyspace.TableEvidence)
	for second := range time.Duration(20) {
		bench.World.After(second*time.Second, func() { target.Process.SetPaused(true) })
		bench.World.After(second*time.Second+100*time.Millisecond, func() { target.Process.SetPaused(false) })
	}
	load.Warmup = 7 * time.Second
	require.LessOrEqual(t, runLoad(t, bench, load).P99, maxLatencyFactor*normal.P99)
	require.Zero(t, countRanges(target, isLeader))
}

// Every machine loses from 2% to half of its time, so none is better than another for long.
func TestLeadersSettleOnContendedMachines(t *testing.T) {
	t.Parallel()
	var logs strings.Builder
	options := loadOptions
	options.NodeCount, options.MachineCount, options.GatewayCount, options.AccountCount = *contendedNodeCount, 0, 3, 1000
	options.OmitsIndexer, options.Logger = true, slog.New(slog.NewTextHandler(&logs, nil))
	bench := startBench(t, options)
	machines := make([][]*simworld.Process, len(bench.Nodes)+len(bench.Gateways))
	for index, node := range bench.Nodes {
		machines[index] = append(machines[index], node.Process)
	}
	for index, gateway := range bench.Gateways {
		if gateway.NodeName == "" {
			index += len(bench.Nodes)
		}
		machines[index] = append(machines[index], gateway.Process)
	}
	for _, processes := range machines {
		bench.stealTime(processes)
	}
	load := workload.Load{Rate: *faultRate / 5, Duration: time.Minute}
	runLoad(t, bench, load)
	logs.Reset()
	firstCount := bench.countElections()
	load.Duration = *contendedLoadTime
	report := runLoad(t, bench, load)
	electionRate := float64(bench.countElections()-firstCount) / contendedLoadTime.Minutes()
	eventCounts := make(map[string]int)
	for _, match := range leaderEvent.FindAllStringSubmatch(logs.String(), -1) {
		eventCounts[match[1]]++
	}
	t.Logf("elections_per_minute=%.1f p50=%.0f p99=%.0f causes=%v", electionRate, report.P50, report.P99, eventCounts)
	// Without the memory of false alarms, the rate is 1 to 1.6 (journal/decisions/settled-leaders.md).
	require.LessOrEqual(t, float64(strings.Count(logs.String(), "node is degraded"))/contendedLoadTime.Minutes(), 0.6, "degradations per minute")
}
