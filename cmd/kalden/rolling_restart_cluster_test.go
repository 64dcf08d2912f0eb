//go:build cluster

package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/operations/devcluster"
	"github.com/kalden/kalden/internal/server/config"
)

func TestRollingRestartFailsNoTransfer(t *testing.T) {
	t.Parallel()
	local := startAdminClusterWith(t, devcluster.Options{})
	var oldPIDs []int
	for _, process := range local.ListProcesses() {
		oldPIDs = append(oldPIDs, process.GetPID())
	}
	outdated, err := config.LoadCluster(local.GetClusterFile())
	require.NoError(t, err)
	outdated.Gateways = outdated.Gateways[:1]
	outdatedFile := filepath.Join(t.TempDir(), "cluster.json")
	require.NoError(t, config.WriteJSON(outdatedFile, outdated, config.SecretMode))

	finishLoad := startLoad(t, local.GetClusterFile(), "restart")
	result := runKaldenJSON(t, "rolling-restart", "--command", createRestartProgram(t, local.FindProcess), "--gateway-pause", "0", "--cluster", outdatedFile)
	finishLoad()

	require.Equal(t, []any{"node-1", "node-2", "node-3", "gateway-1", "gateway-2"}, result["restarted"])
	for index, process := range local.ListProcesses() {
		require.NotEqual(t, oldPIDs[index], process.GetPID(), process.Name)
	}
	require.NotContains(t, runKalden(t, "node", "list"), "drain")
}

func TestRollingRestartStopsBeforeItWouldCauseAnOutage(t *testing.T) {
	t.Parallel()
	local := startAdminCluster(t, 3)
	requireKaldenFailure(t, `command="no-such-program"`, "rolling-restart", "--command", "no-such-program")
	requireKaldenFailure(t, `name="node-9" is neither`, "rolling-restart", "--command", "true", "node-1", "node-9")
	requireKaldenFailure(t, "false node node-1: exit status 1", "rolling-restart", "--command", "false")
	// On a slow machine, an earlier wait can be the one that times out.
	waitUntil(t, "a program that restarts nothing is detected", func() bool {
		_, stderr, err := captureKalden(t, "rolling-restart", "--command", "true", "--wait", "1s", "node-1")
		require.Error(t, err)
		return strings.Contains(stderr, "for a report of the new process")
	})
	require.NotContains(t, runKalden(t, "node", "list"), "drain")

	runKalden(t, "node", "drain", "node-2")
	requireKaldenFailure(t, "kalden node undrain node-2", "rolling-restart", "--command", "true")
	runKalden(t, "node", "undrain", "node-2")

	local.Nodes[2].Kill()
	waitUntil(t, "node-3 counts as down", func() bool { return runKaldenJSON(t, "status")["live_node_count"] == 2.0 })
	// If node-3 led placement, the new leader's gateway list is partial at first. Every attempt
	// must be refused, and the refusal must remain once it is complete.
	waitUntil(t, "the missing node is the only cause of the refusal", func() bool {
		_, stderr, err := captureKalden(t, "rolling-restart", "--command", "false", "--wait", "1ms")
		require.EqualError(t, err, "exit status 1")
		require.Regexp(t, "wait up to 1ms for (the list of gateways|enough live processes)", stderr)
		return strings.Contains(stderr, `no node can stop while only 2 are live, expected 3: start or replace the nodes ["node-3"]`)
	})
	requireKaldenFailure(t, "no node can stop while only 2 are live", "rolling-restart", "--command", "false", "--wait", "1ms", "node-1")
	require.NotContains(t, runKalden(t, "node", "list"), "drain")

	// A new node has no replicas of node-3 before replace_after, so their ranges still need node-1.
	_, err := local.AddNode()
	require.NoError(t, err)
	waitUntil(t, "the missing replicas are the only cause of the refusal", func() bool {
		_, stderr, err := captureKalden(t, "rolling-restart", "--command", "false", "--wait", "1ms", "node-1")
		require.EqualError(t, err, "exit status 1")
		require.Regexp(t, "wait up to 1ms for (the list of gateways|enough live processes|full replication)", stderr)
		return strings.Contains(stderr, "Waiting for the repair")
	})
	require.NotContains(t, runKalden(t, "node", "list"), "drain")

	// A named node that is down restarts before the others.
	result := runKaldenJSON(t, "rolling-restart", "--command", createRestartProgram(t, local.FindProcess), "node-1", "node-3")
	require.Equal(t, []any{"node-3", "node-1"}, result["restarted"])
}

func TestRollingRestartSkipsDeadProcesses(t *testing.T) {
	t.Parallel()
	local := startAdminClusterWith(t, devcluster.Options{NodeCount: 4, GatewayCount: 3, Placement: config.Placement{ReplaceAfter: config.Duration(3 * time.Second)}})
	waitForDifferences(t)
	finishLoad := startLoad(t, local.GetClusterFile(), "dead")
	// node-1 comes first, and usually still counts as live when its drain starts. That drain would never end.
	waitUntil(t, "node-1 has reported a leader", func() bool {
		return runKaldenJSON(t, "node", "list")["nodes"].([]any)[0].(map[string]any)["leader_count"] != 0.0
	})
	local.Gateways[0].Kill()
	require.NoError(t, local.Nodes[0].Pause())

	result := runKaldenJSON(t, "rolling-restart", "--command", createRestartProgram(t, local.FindProcess), "--gateway-pause", "0")
	finishLoad()
	require.ElementsMatch(t, []any{"node-2", "node-3", "node-4", "gateway-2", "gateway-3"}, result["restarted"])
	require.Equal(t, []any{"node-1", "gateway-1"}, result["skipped"])

	local.Gateways[1].Kill()
	waitUntil(t, "gateway-2 counts as down", func() bool { return strings.Count(runKalden(t, "processes"), " false ") == 3 })
	requireKaldenFailure(t, "transfers would stop with the only running gateway", "rolling-restart", "--command", "false", "--wait", "1s")
}

func TestRollingRestartRespectsDecommissioningAndInvalidCredentials(t *testing.T) {
	t.Parallel()
	local := startAdminClusterWith(t, devcluster.Options{})
	added, err := local.AddNode()
	require.NoError(t, err)
	waitUntil(t, "the new node is live", func() bool { return runKaldenJSON(t, "status")["live_node_count"] == 4.0 })
	program := createRestartProgram(t, func(name string) *devcluster.Process {
		assert.Eventually(t, func() bool {
			_, _, err := captureKalden(t, "node", "decommission", name)
			return err == nil
		}, 2*time.Minute, nodePollInterval)
		return local.FindProcess(name)
	})
	runKalden(t, "rolling-restart", "--command", program, added.Name)
	require.Regexp(t, added.Name+` .* decommission`, runKalden(t, "node", "list"))

	require.NoError(t, os.Truncate(filepath.Join(filepath.Dir(getConfigFile(local.Gateways[1])), "credentials.json"), 10))
	waitUntil(t, "gateway-2 reports its credentials", func() bool {
		stdout, _, _ := captureKalden(t, "status", "--json")
		return strings.Contains(stdout, "gateway-2: ") && strings.Contains(stdout, "credentials_file")
	})
	waitUntil(t, "the restart waits for gateway-2", func() bool {
		_, stderr, _ := captureKalden(t, "rolling-restart", "--command", "false", "--wait", "1s", "--gateway-pause", "0", "gateway-1")
		return strings.Contains(stderr, "another ready gateway: gateway-2 has is_live=true")
	})
}

func TestRollingRestartInBatchesFailsNoTransfer(t *testing.T) {
	t.Parallel()
	local := startAdminClusterWith(t, devcluster.Options{NodeCount: 12})
	finishLoad := startLoad(t, local.GetClusterFile(), "batches")
	stdout, stderr, err := captureKalden(t, "rolling-restart", "--command", createRestartProgram(t, local.FindProcess), "--gateway-pause", "0")
	finishLoad()

	require.NoError(t, err, stderr)
	require.Regexp(t, `Restarting node-\d+, node-\d+ `, stderr)
	require.Equal(t, fmt.Sprintf("Restarted %d processes.\n", len(local.ListProcesses())), stdout)
	require.NotContains(t, runKalden(t, "node", "list"), "drain")
}
