//go:build cluster

package main

import (
	"bufio"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/operations/devcluster"
	"github.com/kalden/kalden/internal/operations/provision"
)

// killAtMessage runs a command until it logs message.
func killAtMessage(t *testing.T, message string, args ...string) {
	t.Helper()
	command := newKaldenCommand(t, args...)
	stderr, err := command.StderrPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	var log string
	for lines := bufio.NewScanner(stderr); !strings.Contains(log, message) && lines.Scan(); {
		log += lines.Text() + "\n"
	}
	require.Contains(t, log, message)
	require.NoError(t, command.Process.Kill())
	require.EqualError(t, command.Wait(), "signal: killed")
}

// restoreFunction restores location to directory, with the first node and gateway of old, which has stopped.
type restoreFunction func(t *testing.T, old *devcluster.Cluster, location, directory string)

func runWithEachRestore(t *testing.T, test func(*testing.T, restoreFunction)) {
	t.Parallel()
	for name, restore := range map[string]restoreFunction{"sequential": restoreSequentially, "parallel": restoreInParallel} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, restore)
		})
	}
}

func buildRestoreArgs(old *devcluster.Cluster, location, directory string) []string {
	return []string{
		"restore", location, "--allow-fork", "--directory", directory, "--node=node-1,a," + old.Nodes[0].Address,
		"--gateway=gateway-1," + old.Gateways[0].Address, "--root-key=" + provision.Layout(filepath.Dir(old.GetClusterFile())).GetRootKeyFile(),
	}
}

func restoreSequentially(t *testing.T, old *devcluster.Cluster, location, directory string) {
	t.Helper()
	runKalden(t, buildRestoreArgs(old, location, directory)...)
}

// restoreInParallel kills the coordinator after its plan, and the node after its first tasks of two stages.
func restoreInParallel(t *testing.T, old *devcluster.Cluster, location, directory string) {
	t.Helper()
	restoreArgs := append(buildRestoreArgs(old, location, directory), "--parallel")
	killAtMessage(t, "kalden restore-node", restoreArgs...)
	nodeDirectory := filepath.Join(t.TempDir(), "node-1")
	require.NoError(t, os.Rename(filepath.Join(directory+".restoring", "nodes", "node-1"), nodeDirectory))
	nodeArgs := []string{"restore-node", location, "--node-directory", nodeDirectory}
	for _, stage := range []string{"verify", "replay"} {
		killAtMessage(t, "task="+stage, nodeArgs...)
	}
	node := newKaldenCommand(t, nodeArgs...)
	node.Stderr = t.Output()
	require.NoError(t, node.Start())
	require.NotContains(t, runKalden(t, restoreArgs...), provision.Layout(directory).GetNodeDirectory("node-1"), "that directory has no data")
	require.NoError(t, node.Wait())
	requireKaldenFailure(t, "has no unfinished restore", nodeArgs...)
	target := provision.Layout(directory).GetNodeDirectory("node-1")
	require.NoError(t, os.RemoveAll(target))
	require.NoError(t, os.Rename(nodeDirectory, target))
}
