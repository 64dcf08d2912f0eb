//go:build cluster

package main

import (
	"bytes"
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/network/versions"
	"github.com/kalden/kalden/internal/operations/devcluster"
	"github.com/kalden/kalden/internal/operations/provision"
	"github.com/kalden/kalden/internal/server/config"
)

// moveFirstNode restarts that node, and returns the command of a copy from before, to which its address does not lead.
func moveFirstNode(t *testing.T, local *devcluster.Cluster) []string {
	node, original := local.Nodes[0], t.TempDir()
	node.Stop()
	require.NoError(t, os.CopyFS(original, os.DirFS(filepath.Dir(getConfigFile(node)))))
	require.NoError(t, node.Start())
	require.NoError(t, local.WaitUntilHealthy(t.Context()))
	args := []string{"node", "--config", provision.GetConfigFile(original)}
	replaceFile(t, args[2], func(content string) string {
		content = regexp.MustCompile(`"monitoring_address": "[^"]*"`).ReplaceAllString(content, `"monitoring_address": ""`)
		return strings.Replace(content, `"listen_address": "`+node.Address, `"listen_address": "`+reserveAddress(t), 1)
	})
	return args
}

// The original has never met the moved node, and rejoins with an empty store while that one is down.
func TestOriginalThatFirstStartsDuringARestartDoesNotTakeTheName(t *testing.T) {
	t.Parallel()
	local := startAdminCluster(t, 3)
	getStoreID := func() any {
		return runKaldenJSON(t, "node", "list")["nodes"].([]any)[0].(map[string]any)["store_id"]
	}
	original := newKaldenCommand(t, moveFirstNode(t, local)...)
	var output bytes.Buffer
	original.Stderr = &output
	expectedID := getStoreID()
	local.Nodes[0].Stop()
	require.NoError(t, original.Start())
	time.Sleep(10 * time.Second)
	require.Equal(t, expectedID, getStoreID())

	require.NoError(t, local.Nodes[0].Start())
	defer time.AfterFunc(30*time.Second, func() { _ = original.Process.Kill() }).Stop()
	require.Error(t, original.Wait())
	require.Contains(t, output.String(), "does not lead to this process")
	require.Contains(t, output.String(), "another process already runs this node")
	require.NoError(t, local.WaitUntilReady(t.Context()))
	require.Equal(t, expectedID, getStoreID())
}

func TestOriginalOfAMovedNodeStartsOnlyIfItsAddressLeadsToIt(t *testing.T) {
	t.Parallel()
	local := startAdminCluster(t, 1)
	node, args := local.Nodes[0], moveFirstNode(t, local)
	requireKaldenFailure(t, "another process already runs this node", args...)
	node.Stop()
	requireKaldenFailure(t, "does not lead to this server", args...)

	markerFile := filepath.Join(filepath.Dir(getConfigFile(node)), node.Name+".duplicate")
	require.NoError(t, os.Rename(filepath.Join(filepath.Dir(args[2]), filepath.Base(markerFile)), markerFile))
	require.NoError(t, node.Start())
	require.NoError(t, local.WaitUntilReady(t.Context()))
	require.NoFileExists(t, markerFile)
}

// An earlier release refuses unknown fields, and the replacement or the operator may still run it.
func TestReplacementHasAServerGenerationOutsideTheFilesOfAnEarlierRelease(t *testing.T) {
	t.Parallel()
	layout := provision.Layout(filepath.Join(t.TempDir(), "bank"))
	runKalden(t, "init", "--directory", string(layout), "--node", "n1,a,"+reserveAddress(t), "--gateway", "g1,"+reserveAddress(t))
	runKalden(t, "init", "replace", "n1", "--directory", string(layout), "--unchecked", "--timeout", "100ms")
	configFile := provision.GetConfigFile(layout.GetNodeDirectory("n1"))
	for _, path := range []string{configFile, filepath.Join(string(layout), "operator", "topology.json")} {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NotContains(t, string(content), "server_generation")
	}
	settings, err := config.LoadNode(configFile)
	require.NoError(t, err)
	require.Positive(t, settings.ServerGeneration)
}

func TestReplacedGatewayThatRunsAgainExits(t *testing.T) {
	t.Parallel()
	c := startServerCluster(t)
	lost := c.processes["gateway-2"]
	lost.Kill()
	c.runAndDeploy("init", "replace", "gateway-2", "--address", reserveAddress(t))
	c.waitUntilHealthy(3, 2)
	require.NoError(t, lost.Start())
	waitUntil(t, "the lost server has exited", func() bool { return strings.Contains(lost.ReadLogTail(5), "kalden: this server has been replaced") })
	require.Contains(t, runKalden(t, "processes"), "server_generation=")
	c.waitUntilHealthy(3, 2)

	// One node alone cannot ask placement.
	node := c.processes["node-1"]
	waitUntil(t, "node-1 has saved the generation", func() bool {
		_, err := os.Stat(filepath.Join(filepath.Dir(getConfigFile(node)), "gateway-generations.json"))
		return err == nil
	})
	for _, process := range c.processes {
		process.Kill()
	}
	lost.Kill()
	require.NoError(t, node.Start())
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	output, _ := exec.CommandContext(ctx, lost.Command[0], lost.Command[1:]...).CombinedOutput()
	require.Contains(t, string(output), "kalden: this server has been replaced")
}

func TestRemovedGatewayThatRunsAgainExits(t *testing.T) {
	t.Parallel()
	c := startServerCluster(t)
	waitUntil(t, "the cluster version has risen", func() bool { return runKaldenJSON(t, "status")["cluster_version"] == float64(versions.Latest) })
	removed := c.processes["gateway-2"]
	removed.Kill()
	c.runAndDeploy("init", "add", "--node", "node-4,c,"+reserveAddress(t))
	waitUntil(t, "node-4 has registered", func() bool { return strings.Contains(runKalden(t, "node", "list"), "node-4") })
	c.processes["node-4"].Kill()
	waitUntil(t, "node-4 is down", func() bool { return runKaldenJSON(t, "status")["live_node_count"] == 3.0 })
	c.requireRefusal("add a node first", "init", "remove", "node-3", "gateway-2")
	require.Contains(t, runKalden(t, "processes"), "gateway-2", "a refused command removes no gateway")
	require.NoError(t, c.processes["node-4"].Start())

	runKalden(t, c.withDirectory("init", "remove", "gateway-2", "--timeout", "20s")...)
	require.NoError(t, removed.Start())
	waitUntil(t, "the removed server has exited", func() bool {
		return strings.Contains(removed.ReadLogTail(5), "kalden: this server has been replaced or removed")
	})
	c.waitUntilHealthy(4, 1)
	c.runAndDeploy("init", "add", "--gateway", "gateway-2,"+reserveAddress(t))
	c.waitUntilHealthy(4, 2)
}

func TestGatewayReplacedWithoutPlacementExits(t *testing.T) {
	t.Parallel()
	c := startServerCluster(t)
	lost := c.processes["gateway-2"]
	for _, name := range []string{"gateway-1", "gateway-2", "node-2", "node-3"} {
		c.processes[name].Kill()
	}
	c.runAndDeploy("init", "replace", "gateway-2", "--address", reserveAddress(t), "--unchecked", "--timeout", "100ms")
	require.NoError(t, lost.Start())
	waitUntil(t, "the lost server has exited", func() bool { return strings.Contains(lost.ReadLogTail(5), "kalden: this server has been replaced") })
}

func TestReplacedGatewayExitsBeforeItsReplacementStarts(t *testing.T) {
	t.Parallel()
	c := startServerCluster(t)
	waitUntil(t, "the cluster version has risen", func() bool { return runKaldenJSON(t, "status")["cluster_version"] == float64(versions.Latest) })
	lost := c.processes["gateway-2"]
	lost.Kill()
	runKalden(t, c.withDirectory("init", "replace", "gateway-2", "--address", reserveAddress(t))...)
	require.Regexp(t, `gateway-2 .* false `, runKalden(t, "processes"))
	require.NoError(t, lost.Start())
	waitUntil(t, "the lost server has exited", func() bool { return strings.Contains(lost.ReadLogTail(5), "kalden: this server has been replaced") })
}
