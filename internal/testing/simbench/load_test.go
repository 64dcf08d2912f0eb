package simbench

import (
	"flag"
	"os"
	"runtime/debug"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/testing/workload"
)

var (
	nodeCounts  = flag.String("nodes", "9", "comma-separated cluster sizes of TestLoad")
	loadOptions = Options{Hardware: VirtualMachines}
	offeredLoad workload.Load
)

func TestMain(m *testing.M) {
	flag.Uint64Var(&loadOptions.Seed, "seed", 0, "seed of TestLoad and of measurePeakLoad")
	flag.IntVar(&loadOptions.GatewayCount, "gateways", 4, "number of gateways")
	flag.BoolVar(&loadOptions.ColocatesGateways, "colocate-gateways", false, "run each gateway of TestLoad beside a node")
	flag.IntVar(&loadOptions.MachineCount, "machines", 75, "most machines that the nodes share, a multiple of 3")
	flag.IntVar(&loadOptions.Bootstrap.RangesPerTable, "ranges", 0, "initial account ranges, and request ranges (0: the default)")
	flag.IntVar(&loadOptions.AccountCount, "accounts", 10_000, "number of funded accounts")
	flag.StringVar(&loadOptions.Workload, "workload", "mixed", "mixed, peak, uniform or hot")
	flag.DurationVar(&loadOptions.RoundTrip, "round-trip", VirtualMachines.RoundTrip, "mean round trip between machines")
	flag.Float64Var(&loadOptions.JitterShare, "jitter-share", VirtualMachines.JitterShare, "fraction of the round trip that is random")
	flag.DurationVar(&loadOptions.SyncTime, "sync-time", VirtualMachines.SyncTime, "duration of a sync")
	flag.DurationVar(&loadOptions.PacketCost, "packet-cost", VirtualMachines.PacketCost, "time of a network interface per packet")
	flag.Float64Var(&loadOptions.PauseShare, "pause-share", VirtualMachines.PauseShare, "fraction of the time for which an interface pauses")
	flag.BoolVar(&loadOptions.SeparatesFrames, "separate-frames", false, "never merge queued frames into one packet")
	flag.Float64Var(&offeredLoad.Rate, "rate", 25_000, "transfers per second")
	flag.DurationVar(&offeredLoad.Warmup, "warmup", 300*time.Millisecond, "load before the measurement")
	flag.DurationVar(&offeredLoad.Duration, "duration", 500*time.Millisecond, "length of the measurement")
	debug.SetGCPercent(300)
	debug.SetMemoryLimit(48 << 30) // The parallel tests would otherwise grow to over 70 GB.
	os.Exit(m.Run())
}

// measurePeakLoad offers the bank's peak rate to a cluster on 75 machines. Only the report outlives its subtest.
// The cluster is idle for idleDuration, and then has that load for warmup before the measurement.
func measurePeakLoad(t *testing.T, options Options, idleDuration, warmup time.Duration) (report *Report) {
	options.Hardware, options.MachineCount, options.GatewayCount, options.Seed = VirtualMachines, 75, 4, loadOptions.Seed
	require.True(t, t.Run(strconv.Itoa(options.NodeCount), func(t *testing.T) {
		bench := startBench(t, options)
		bench.World.RunFor(idleDuration)
		report = runLoad(t, bench, workload.Load{Rate: 25_000, Warmup: warmup, Duration: 600 * time.Millisecond})
	}))
	return report
}

func startBench(t *testing.T, options Options) *Bench {
	t.Helper()
	bench, err := Start(options)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, bench.Close()) })
	return bench
}

// runLoad requires that every call is answered correctly.
func runLoad(t *testing.T, bench *Bench, load workload.Load) *Report {
	t.Helper()
	report, err := bench.RunLoad(load)
	require.NoError(t, err)
	t.Logf("nodes=%d %s", len(bench.Nodes), report)
	require.Zero(t, report.ErrorCount, report.FirstError)
	return report
}

func TestLoad(t *testing.T) {
	for nodeCount := range strings.SplitSeq(*nodeCounts, ",") {
		t.Run(nodeCount, func(t *testing.T) {
			t.Parallel()
			options := loadOptions
			var err error
			options.NodeCount, err = strconv.Atoi(nodeCount)
			require.NoError(t, err)
			runLoad(t, startBench(t, options), offeredLoad)
		})
	}
}
