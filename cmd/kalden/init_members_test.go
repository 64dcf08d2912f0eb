package main

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/durable"
	"github.com/kalden/kalden/internal/operations/devcluster"
	"github.com/kalden/kalden/internal/operations/devcluster/devclustertest"
	"github.com/kalden/kalden/internal/operations/provision"
	"github.com/kalden/kalden/internal/server/config"
)

// serverCluster follows the documentation for real servers: each process runs in a copy of its directory.
type serverCluster struct {
	t         *testing.T
	layout    provision.Layout
	processes map[string]*devcluster.Process
	sources   map[string]string
}

func reserveAddress(t *testing.T) string {
	address, release, err := devcluster.ReserveAddress()
	require.NoError(t, err)
	t.Cleanup(release)
	return address
}

// startServerCluster starts three nodes, and two gateways that share the host "localhost".
func startServerCluster(t *testing.T) *serverCluster {
	c := &serverCluster{t: t, layout: provision.Layout(filepath.Join(t.TempDir(), "bank")), processes: map[string]*devcluster.Process{}, sources: map[string]string{}}
	topology := provision.Topology{Version: 1, Settings: provision.Settings{MemoryMiB: 128, NodeCPUCount: 2, GatewayCPUCount: 2}}
	if runtime.GOMAXPROCS(0) < 4 {
		topology.Settings.TimeoutScale = 2 // As `kalden dev` chooses for five processes.
	}
	for index, rack := range []string{"a", "b", "c"} {
		topology.Nodes = append(topology.Nodes, provision.Member{Name: fmt.Sprint("node-", index+1), Rack: rack, Address: reserveAddress(t)})
	}
	for _, name := range []string{"gateway-1", "gateway-2"} {
		topology.Gateways = append(topology.Gateways, provision.Member{Name: name, Address: reserveAddress(t), Hosts: []string{"localhost"}})
	}
	topologyFile := filepath.Join(t.TempDir(), "topology.json")
	require.NoError(t, config.WriteJSON(topologyFile, topology, config.PublicMode))
	selectCluster(t, c.layout.GetClusterFile(provision.AdminCredential))
	c.runAndDeploy("init", "--topology", topologyFile)
	c.waitUntilHealthy(3, 2)
	return c
}

func (c *serverCluster) withDirectory(args ...string) []string {
	return append(args, "--directory", string(c.layout))
}

// requireRefusal runs a command of the directory with a short wait for a change of the cluster.
func (c *serverCluster) requireRefusal(expectedMessage string, args ...string) {
	c.t.Helper()
	waitUntil(c.t, "the refusal is "+expectedMessage, func() bool {
		_, stderr, err := captureKalden(c.t, c.withDirectory(append(args, "--timeout", "500ms", "--cluster", getSelectedCluster(c.t))...)...)
		require.EqualError(c.t, err, "exit status 1")
		return strings.Contains(stderr, expectedMessage)
	})
}

// runAndDeploy runs a command, copies each directory that it prints, and starts the process there.
func (c *serverCluster) runAndDeploy(args ...string) {
	c.t.Helper()
	var summary memberSummary
	require.NoError(c.t, json.Unmarshal([]byte(runKalden(c.t, c.withDirectory(append(args, "--json")...)...)), &summary))
	for _, member := range summary.Processes {
		server := c.t.TempDir()
		require.NoError(c.t, os.CopyFS(server, os.DirFS(member.Directory)))
		process := &devcluster.Process{
			Name: member.Name, Address: member.Address, LogFile: filepath.Join(server, "log"),
			Command: []string{devclustertest.GetBinary(c.t), member.Role, "--config", provision.GetConfigFile(server)},
		}
		require.NoError(c.t, process.Start())
		c.processes[member.Name], c.sources[member.Name] = process, member.Directory
		c.t.Cleanup(func() {
			if process.Kill(); c.t.Failed() {
				c.t.Logf("log of %s:\n%s", process.Name, process.ReadLogTail(20))
			}
		})
	}
}

func (c *serverCluster) findProcess(name string) *devcluster.Process { return c.processes[name] }

// copyFile copies one file of each named process to its server.
func (c *serverCluster) copyFile(fileName string, names ...string) {
	for _, name := range names {
		content, err := os.ReadFile(filepath.Join(c.sources[name], fileName))
		require.NoError(c.t, err)
		require.NoError(c.t, durable.WriteFile(filepath.Join(filepath.Dir(getConfigFile(c.processes[name])), fileName), content, config.SecretMode))
	}
}

// waitUntilHealthy also requires that every process has reported its version, and that none differs.
func (c *serverCluster) waitUntilHealthy(nodeCount, gatewayCount int) {
	c.t.Helper()
	waitUntil(c.t, fmt.Sprintf("%d nodes and %d gateways are healthy", nodeCount, gatewayCount), func() bool {
		processes, _, _ := captureKalden(c.t, "processes")
		if strings.Count(processes, " true ") != nodeCount+gatewayCount || strings.Contains(processes, " false ") || strings.Count(processes, "release=") != nodeCount+gatewayCount {
			return false
		}
		status := runKaldenJSON(c.t, "status")
		return status["under_replicated_range_count"] == 0.0 && status["gateway_problem"] == "" && len(status["differences"].([]any)) == 0
	})
}

func TestRemovalOfANodeThatNeverStartedIsRefused(t *testing.T) {
	editor := memberEditor{
		topology: provision.Topology{Nodes: []provision.Member{{Name: "founding", Address: "a:7400"}, {Name: "added", Address: "b:7400"}}},
		cluster:  &directoryCluster{listed: &kaldenv1.ListProcessesResponse{Processes: []*kaldenv1.ProcessInfo{{Name: "a:7400", Kind: "node"}}}},
	}
	_, _, err := editor.classifyNames([]string{"founding"})
	require.ErrorContains(t, err, "has never started")
	_, _, err = editor.classifyNames([]string{"added"})
	require.NoError(t, err, "it has no replicas")
}

func TestRefusalMustNameOnlyTheRemovedGateways(t *testing.T) {
	const refusal = "2 processes, among them [gateway-2 gateway-10], are down or cannot save new seeds"
	require.True(t, namesOnlyProcesses(refusal, []string{"gateway-10", "gateway-2"}))
	require.False(t, namesOnlyProcesses(refusal, []string{"gateway-10"}))
	require.False(t, namesOnlyProcesses("1"+refusal, []string{"gateway-10", "gateway-2"}), "the list is truncated")
	require.False(t, namesOnlyProcesses(refusal, []string{"gateway-1", "gateway-2", "seeds"}))
	require.False(t, namesOnlyProcesses("2 live, active nodes would remain", []string{"live"}))
}

func TestNewNodeMustHaveTheHotVoterCountOfTheOthers(t *testing.T) {
	t.Parallel()
	layout := provision.Layout(filepath.Join(t.TempDir(), "bank"))
	runKalden(t, "init", "--directory", string(layout), "--node", "n1,a,"+reserveAddress(t), "--gateway", "g1,"+reserveAddress(t))
	var settings config.Node
	path := provision.GetConfigFile(layout.GetNodeDirectory("n1"))
	require.NoError(t, config.ReadJSON(path, &settings))
	addNode := []string{"init", "add", "--unchecked", "--directory", string(layout), "--node", "n2,b," + reserveAddress(t)}
	settings.Placement.HotVoterCount = 3
	require.NoError(t, config.WriteJSON(path, settings, config.PublicMode))
	requireKaldenFailure(t, "a new node would get hot_voter_count=6", addNode...)
	settings.Placement.HotVoterCount = 6
	require.NoError(t, config.WriteJSON(path, settings, config.PublicMode))
	runKalden(t, addNode...)
}
