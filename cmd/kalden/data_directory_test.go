//go:build cluster

package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/operations/devcluster"
)

func TestForeignDirectoryIsRefusedAndOldCopyWaits(t *testing.T) {
	t.Parallel()
	local := startAdminCluster(t, 3)
	absent, restored, lagging := local.Nodes[0], local.Nodes[1], local.Nodes[2]
	runKalden(t, "account", "open", "bank", "--currency", "EUR", "--allow-negative")
	require.NoError(t, local.WaitUntilHealthy(t.Context()))
	devcluster.KillProcesses(local.ListProcesses())

	nodeDirectory, copiedDirectory := filepath.Dir(getConfigFile(restored)), filepath.Join(t.TempDir(), "copy")
	require.NoError(t, os.Rename(nodeDirectory, copiedDirectory))
	require.NoError(t, os.CopyFS(nodeDirectory, os.DirFS(copiedDirectory)))
	requireRefusal := func(dataDirectory, expectedMessage string) {
		t.Helper()
		configFile, before := filepath.Join(copiedDirectory, "config.json"), describeFiles(t, dataDirectory)
		defer replaceFile(t, configFile, func(content string) string { return strings.Replace(content, `"data"`, `"`+dataDirectory+`"`, 1) })()
		requireKaldenFailure(t, expectedMessage, "node", "--config", configFile)
		require.Equal(t, before, describeFiles(t, dataDirectory))
	}
	otherCluster := t.TempDir()
	runKalden(t, "init", "--directory", otherCluster, "--node", restored.Name+",a,"+restored.Address, "--gateway", "gateway,"+local.Gateways[0].Address)
	requireRefusal(filepath.Join(otherCluster, "nodes", restored.Name, "data"), "it belongs to another cluster")
	requireRefusal(absent.DataDirectory, "it belongs to another node")

	require.NoError(t, devcluster.StartProcesses([]*devcluster.Process{restored, lagging, local.Gateways[0]}))
	waitUntil(t, "the status names the absent node", func() bool {
		status, _, _ := captureKalden(t, "status")
		return strings.Contains(status, "ranges on "+restored.Name+" wait for "+absent.Name) && strings.Contains(status, "2 nodes have their anchor")
	})
	requireRefusal(filepath.Join(copiedDirectory, "data"), "another process already runs this node")
	requireKaldenFailure(t, "another process already runs this data directory", restored.Command[1:]...)

	requireKaldenFailure(t, "no range waits", "node", "accept-data-loss", lagging.Name)
	requireKaldenFailure(t, "read the manifest", "node", "accept-data-loss", absent.Name, "--backup", t.TempDir())
	require.Contains(t, runWithAcceptedLoss(t, "node", "accept-data-loss", absent.Name, "--without-backup"), "may have left no trace")
	runKalden(t, "account", "open", "alice", "--currency", "EUR")
	runKalden(t, "transfer", "bank", "alice", "5", "EUR")
}
