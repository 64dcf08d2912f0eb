//go:build cluster

package main

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/operations/devcluster"
	"github.com/kalden/kalden/internal/operations/devcluster/devclustertest"
	"github.com/kalden/kalden/internal/server/config"
	"github.com/kalden/kalden/internal/testing/workload"
)

// runWithVoterCounts runs test with three voters and with the default of six, of which it loses two thirds.
func runWithVoterCounts(t *testing.T, test func(t *testing.T, voterCount int)) {
	t.Parallel()
	for _, voterCount := range []int{3, 6} {
		t.Run(fmt.Sprint(voterCount), func(t *testing.T) { test(t, voterCount) })
	}
}

func listRecoveryArguments(clusterFlag string, victims []*devcluster.Process, flags ...string) []string {
	arguments := append([]string{"range", "recover", clusterFlag}, flags...)
	for _, victim := range victims {
		arguments = append(arguments, victim.Name)
	}
	return slices.Clip(arguments)
}

// startRecoveryCluster also returns the flag that selects the cluster.
func startRecoveryCluster(t *testing.T, nodeCount, voterCount int) (local *devcluster.Cluster, benchmark *workload.Benchmark, clusterFlag string) {
	t.Parallel()
	local = devclustertest.Start(t, devcluster.Options{NodeCount: nodeCount, GatewayCount: 2, RangesPerTable: 4, Placement: config.Placement{HotVoterCount: voterCount}})
	require.NoError(t, local.WaitUntilHealthy(t.Context()))
	options := workload.Options{Workload: "uniform", AccountCount: 300, EvidenceSampleSize: 1_000_000}
	benchmark, err := prepareBenchmark(t.Context(), devclustertest.OpenClient(t, local), local.GetClusterFile(), options)
	require.NoError(t, err)
	return local, benchmark, "--cluster=" + local.GetClusterFile()
}

func findReplicas(t *testing.T, local *devcluster.Cluster, flags ...string) (survivors, victims []*devcluster.Process) {
	for _, name := range runKaldenJSON(t, append([]string{"range", "show"}, flags...)...)["replicas"].([]any) {
		victims = append(victims, local.FindProcess(name.(string)))
	}
	return victims[:len(victims)/3], victims[len(victims)/3:]
}

// loseDisksUnderLoad kills victims once survivors have missed 1,000 commits. The load ends only when it knows each outcome.
func loseDisksUnderLoad(t *testing.T, benchmark *workload.Benchmark, duration time.Duration, survivors, victims []*devcluster.Process) (*atomic.Int64, *errgroup.Group) {
	devcluster.KillProcesses(survivors)
	var commitCount atomic.Int64
	var load errgroup.Group
	load.Go(func() error {
		_, err := benchmark.Run(t.Context(), workload.Load{Rate: 1000, Duration: duration, OnResult: func(result workload.Result) {
			if result.Transfer.GetOutcome() == kaldenv1.Outcome_COMMITTED {
				commitCount.Add(1)
			}
		}})
		return err
	})
	waitUntil(t, "the survivor lags", func() bool { return commitCount.Load() >= 1000 })
	devcluster.KillProcesses(victims)
	require.NoError(t, devcluster.StartProcesses(survivors))
	return &commitCount, &load
}

// runWithAcceptedLoss requires a recovery to stop at a possible loss, and repeats it with that loss accepted.
func runWithAcceptedLoss(t *testing.T, arguments ...string) string {
	report, messages, err := captureKalden(t, arguments...)
	require.EqualError(t, err, "exit status 1")
	require.Contains(t, report, "has restarted", messages)
	_, lossID, _ := strings.Cut(messages, "--accept-loss ")
	return runKalden(t, append(arguments, "--accept-loss", strings.TrimSpace(lossID))...)
}

func TestEvidenceTailRecoversFromLaggingSurvivorAndGateways(t *testing.T) {
	runWithVoterCounts(t, checkRecoveryOfEvidenceTail)
}

func checkRecoveryOfEvidenceTail(t *testing.T, voterCount int) {
	local, benchmark, clusterFlag := startRecoveryCluster(t, 9, voterCount)
	survivors, victims := findReplicas(t, local, clusterFlag, "--evidence-tail")
	require.Len(t, victims, voterCount*2/3)
	_, load := loseDisksUnderLoad(t, benchmark, 3*time.Second, survivors, victims)
	arguments := listRecoveryArguments(clusterFlag, victims)
	if voterCount == 6 {
		arguments = append(arguments, "--without-backup") // Four of nine nodes can hold a request range too.
	}
	waitUntil(t, "the plan has the tail", func() bool {
		plan, messages, _ := captureKalden(t, append(slices.Clip(arguments), "--dry-run")...)
		if strings.Contains(messages, "add --disks-erased") { // The victims can hold the oracle too.
			arguments = append(arguments, "--disks-erased")
		}
		return strings.Contains(plan, "evidence")
	})
	output := runKalden(t, arguments...)
	require.Contains(t, output, "Every acknowledged transfer is established.")
	require.Contains(t, output, "PASSED")
	require.NoError(t, load.Wait())
	requireVerified(t, benchmark)
}

// Only the gateways have the newest records. Their successors cannot show that no other process has answered in between.
func TestAllRangesRecoverFromLaggingSurvivorAndRestartedGateways(t *testing.T) {
	runWithVoterCounts(t, checkRecoveryFromRestartedGateways)
}

func checkRecoveryFromRestartedGateways(t *testing.T, voterCount int) {
	local, benchmark, clusterFlag := startRecoveryCluster(t, voterCount, voterCount)
	survivors, victims := local.Nodes[:voterCount/3], local.Nodes[voterCount/3:]
	devcluster.KillProcesses(survivors)
	_, err := benchmark.Run(t.Context(), workload.Load{Rate: 200, Duration: time.Second})
	require.NoError(t, err)
	devcluster.KillProcesses(victims)
	require.NoError(t, victims[0].EraseData())
	require.NoError(t, devcluster.StartProcesses(local.Nodes[:len(survivors)+1]))
	arguments := listRecoveryArguments(clusterFlag, victims, "--without-backup")
	for range 2 {
		for _, gateway := range local.Gateways {
			gateway.Stop()
			require.NoError(t, gateway.Start())
		}
		waitUntil(t, "the plan has the oracle", func() bool {
			plan, _, _ := captureKalden(t, append(slices.Clip(arguments), "--dry-run")...)
			return strings.Contains(plan, "oracle")
		})
	}
	requireKaldenFailure(t, "before it has excluded any disk", arguments...)
	require.Contains(t, runWithAcceptedLoss(t, append(arguments, "--force-exclusion")...), "PASSED")
	requireVerified(t, benchmark)
}

// Four of nine nodes, which six voters would have to lose, can hold the tail too, and then no transfer continues.
func TestAccountRangeRecoversFromLaggingSurvivorWhileTransfersContinue(t *testing.T) {
	local, benchmark, clusterFlag := startRecoveryCluster(t, 9, 3)
	survivors, victims := findReplicas(t, local, clusterFlag, "--account", benchmark.GetMerchantID())
	require.Contains(t, runKalden(t, "range", "recover", clusterFlag, "--dry-run", victims[0].Name, victims[1].Name), "No range has lost its majority")

	commitCount, load := loseDisksUnderLoad(t, benchmark, 12*time.Second, survivors, victims)
	waitUntil(t, "the plan has the survivor", func() bool {
		plan, _, _ := captureKalden(t, "range", "recover", clusterFlag, "--dry-run", victims[0].Name, victims[1].Name)
		return strings.Contains(plan, survivors[0].Name)
	})
	earlierCount := commitCount.Load()
	requireKaldenFailure(t, victims[1].Name, "range", "recover", clusterFlag, victims[0].Name)
	require.Greater(t, commitCount.Load(), earlierCount, "transfers on other ranges continue")

	// The first command is killed once the ranges are incomplete. The second needs no names.
	interrupted := newKaldenCommand(t, "range", "recover", clusterFlag, victims[0].Name, victims[1].Name)
	require.NoError(t, interrupted.Start())
	waitUntil(t, "the status shows incomplete ranges", func() bool {
		status, _, _ := captureKalden(t, "status", clusterFlag)
		return strings.Contains(status, "are incomplete")
	})
	require.NoError(t, interrupted.Process.Kill())
	require.Error(t, interrupted.Wait())
	require.Contains(t, runKalden(t, "range", "recover", clusterFlag), "PASSED")
	require.NoError(t, load.Wait())
	requireVerified(t, benchmark)

	// An old disk that returns is retired.
	require.NoError(t, victims[0].Start())
	waitUntil(t, "the lost store is retired", func() bool { return strings.Contains(victims[0].ReadLogTail(100), "accepted the loss of this store") })
}

func TestAllRangesRecoverFromLaggingSurvivorAndBackup(t *testing.T) {
	runWithVoterCounts(t, checkRecoveryFromBackup)
}

func checkRecoveryFromBackup(t *testing.T, voterCount int) {
	local, benchmark, clusterFlag := startRecoveryCluster(t, voterCount, voterCount)
	survivors, victims, location := local.Nodes[:voterCount/3], local.Nodes[voterCount/3:], filepath.Join(t.TempDir(), "backup")
	devcluster.KillProcesses(survivors)
	_, err := benchmark.Run(t.Context(), workload.Load{Rate: 1000, Duration: time.Second})
	require.NoError(t, err)
	runKalden(t, "backup", "run", clusterFlag, location, "--once")
	checkpointPath := writeTemporaryFile(t, runKalden(t, "evidence", "checkpoint", clusterFlag))
	devcluster.KillProcesses(victims)
	for _, victim := range victims {
		require.NoError(t, victim.EraseData())
	}
	devcluster.KillProcesses(local.Gateways) // They have the newest records too.
	require.NoError(t, devcluster.StartProcesses(local.ListProcesses()))
	arguments := listRecoveryArguments(clusterFlag, victims)
	waitUntil(t, "the plan has the oracle", func() bool {
		plan, _, _ := captureKalden(t, append(slices.Clip(arguments), "--dry-run")...)
		return strings.Contains(plan, "oracle")
	})

	_, messages, err := captureKalden(t, arguments...)
	require.EqualError(t, err, "exit status 1")
	require.Contains(t, messages, "repeat the command with --backup")
	requireKaldenFailure(t, "being recovered", "account", "show", clusterFlag, benchmark.GetMerchantID())
	require.Contains(t, runWithAcceptedLoss(t, append(arguments, "--backup", location, "--without-backup", "--checkpoint", checkpointPath)...), "PASSED")
	requireVerified(t, benchmark)
	export := filepath.Join(t.TempDir(), "export")
	runKalden(t, "evidence", "export", clusterFlag, "--output", export)
	settings, err := config.LoadCluster(local.GetClusterFile())
	require.NoError(t, err)
	runKalden(t, "verify", export, "--key", settings.EvidenceKeyFile, "--checkpoint", checkpointPath)
	require.NoError(t, local.WaitUntilHealthy(t.Context()))
}
