//go:build cluster

package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/operations/devcluster"
	"github.com/kalden/kalden/internal/operations/devcluster/devclustertest"
	"github.com/kalden/kalden/internal/testing/checker"
)

// The test is not parallel, because it requires a number of transfers within a fixed duration.
func TestChaosPassesOnLocalCluster(t *testing.T) {
	report := runKaldenJSON(t, "chaos", "--seed=1", "--nodes=3", "--memory-mib=64", "--accounts=200", "--rate=200", "--read-rate=100",
		"--duration=10s", "--fault-interval=300ms", "--recovery=6s")
	require.Equal(t, true, report["passed"])
	require.NotEmpty(t, report["timeline"])
	require.GreaterOrEqual(t, len(report["fault_counts"].(map[string]any)), 10, "kinds of injected faults")
	require.Contains(t, report["fault_counts"], "backup", "a run with a backup ends with a restore")
	require.Greater(t, report["counts"].(map[string]any)["transfer_committed"], 500.0)
}

func TestChaosChecksExistingCluster(t *testing.T) {
	t.Parallel()
	cluster := devclustertest.Start(t, devcluster.Options{})
	historyPath := filepath.Join(t.TempDir(), "history")
	args := []string{"chaos", "--cluster", cluster.GetClusterFile(), "--accounts=20", "--rate=100", "--read-rate=50", "--duration=100ms", "--recovery=0"}
	report := runKaldenJSON(t, append(args, "--history", historyPath)...)
	require.Equal(t, true, report["passed"])
	require.Empty(t, report["fault_counts"])

	file, err := os.Open(historyPath)
	require.NoError(t, err)
	defer file.Close()
	history, err := checker.ReadHistory(file)
	require.NoError(t, err)
	require.NotEmpty(t, history.Log)

	requireKaldenFailure(t, "--nodes shapes a local cluster", append(args, "--nodes=3")...)
	requireKaldenFailure(t, "rate=0 must be above 0", "chaos", "--rate=0")
	requireKaldenFailure(t, "faults=[split partition] need --instrument", "chaos", "--faults=split,partition")
	requireKaldenFailure(t, `fault="unknown" must be one of node_kill`, "chaos", "--faults=split,unknown")
}
