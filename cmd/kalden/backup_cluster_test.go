//go:build cluster

package main

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/operations/devcluster"
	"github.com/kalden/kalden/internal/operations/devcluster/devclustertest"
	"github.com/kalden/kalden/internal/server/config"
)

func TestBackupAndRestoreWithADirectory(t *testing.T) {
	t.Parallel()
	checkBackupAndRestore(t, t.TempDir())
}

// A single run scans a bounded number of files, so it cannot tell that the store has every record.
func TestSingleBackupRunClaimsOnlyWhatItChecked(t *testing.T) {
	t.Parallel()
	selectCluster(t, devclustertest.Start(t, devcluster.Options{NodeCount: 1, GatewayCount: 1}).GetClusterFile())
	output := runKalden(t, "backup", "run", "--once", t.TempDir())
	require.NotContains(t, output, "holds all")
	require.Contains(t, output, "This run may not have checked every earlier file. `kalden backup verify` checks the whole backup.")
}

func TestDetachedBackupDelaysNothingAndNeedsAllowFork(t *testing.T) {
	t.Parallel()
	cluster := devclustertest.Start(t, devcluster.Options{NodeCount: 1, GatewayCount: 1})
	selectCluster(t, cluster.GetClusterFile())
	settings, err := config.LoadCluster(cluster.GetClusterFile())
	require.NoError(t, err)
	attached, secondCopy := t.TempDir(), t.TempDir()
	directory := filepath.Dir(cluster.GetClusterFile())
	runKalden(t, "credential", "create", "backup", "--directory", directory, "--roles=backup")
	waitUntil(t, "the credential has its record", func() bool { return strings.Contains(runKalden(t, "evidence", "actions"), "LoadCredentials") })
	killBackup := startBackup(t, []string{attached, "--cluster", filepath.Join(directory, "clients", "backup", "cluster.json")})
	requireKaldenFailure(t, "another export may be writing", "backup", "run", attached)
	waitUntil(t, "the status shows a scan", func() bool { return strings.Contains(runKalden(t, "status"), "the last complete pass") })
	killBackup()
	runKalden(t, "account", "open", "alice", "--currency=EUR")
	require.Subset(t, runKaldenJSON(t, "backup", "run", "--once", secondCopy), map[string]any{"tree_size": "4", "is_attached": false})
	require.NotEqual(t, "4", runKaldenJSON(t, "evidence", "checkpoint", "--no-wait")["tree_size"])
	requireKaldenFailure(t, "but the attached backup has", "backup", "detach", secondCopy)
	require.Regexp(t, `Backup +\d+ ms behind`, runKalden(t, "status"))
	runKalden(t, "backup", "detach", attached)
	require.Regexp(t, `Backup +WARNING: none is attached`, runKalden(t, "status"))
	require.Equal(t, "4", runKaldenJSON(t, "evidence", "checkpoint", "--no-wait")["tree_size"])

	restoreArgs := []string{
		"restore", attached, "--root-key=" + settings.EvidenceRootKeyFile, "--directory", filepath.Join(t.TempDir(), "restored"),
		"--node=node-1,a," + cluster.Nodes[0].Address, "--gateway=gateway-1," + cluster.Gateways[0].Address,
	}
	requireKaldenFailure(t, "was not attached", restoreArgs...)
	runKalden(t, append(restoreArgs, "--allow-fork")...)
}

func TestStateSnapshotsInADirectory(t *testing.T) {
	t.Parallel()
	checkStateSnapshots(t, t.TempDir())
}

func TestRestoreFromSnapshotWithADirectory(t *testing.T) {
	t.Parallel()
	checkRestoreFromSnapshot(t, t.TempDir())
}
