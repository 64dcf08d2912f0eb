//go:build cluster

package main

import (
	"bytes"
	"cmp"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/operations/provision"
	"github.com/kalden/kalden/internal/server/config"
)

func isProcessAlive(pid int) bool { return syscall.Kill(pid, 0) == nil }

// startDev runs `kalden dev` until the returned function sends it SIGTERM.
func startDev(t *testing.T, directory string, args ...string) (cluster *config.Cluster, stop func()) {
	t.Helper()
	clusterFile := filepath.Join(directory, "cluster.json")
	require.NoError(t, os.RemoveAll(clusterFile))
	var output bytes.Buffer
	command := newKaldenCommand(t, append([]string{"dev", "--directory", directory, "--memory-mib", "64"}, args...)...)
	command.Stdout, command.Stderr = &output, &output
	require.NoError(t, command.Start())
	exited := make(chan error, 1)
	go func() { exited <- command.Wait() }()
	waitUntil(t, "cluster.json exists", func() bool {
		if len(exited) > 0 {
			t.Fatalf("kalden dev exited:\n%s", &output)
		}
		cluster, _ = config.LoadCluster(clusterFile)
		return cluster != nil
	})
	return cluster, func() {
		require.NoError(t, command.Process.Signal(syscall.SIGTERM))
		require.NoError(t, <-exited, "%s", &output)
	}
}

// retainPorts connects to each port of the cluster in directory. When `kalden dev` has exited, the half-closed connections
// keep the ports bound, so that the cluster of another test does not choose them.
func retainPorts(t *testing.T, directory string) {
	topology, err := provision.Layout(directory).ReadTopology()
	require.NoError(t, err)
	for _, member := range slices.Concat(topology.Nodes, topology.Gateways) {
		for _, address := range []string{member.Address, cmp.Or(member.MonitoringAddress, member.GRPCListenAddress)} {
			connection, err := new(net.Dialer).DialContext(t.Context(), "tcp", address)
			require.NoError(t, err)
			t.Cleanup(func() { connection.Close() })
		}
	}
}

func TestDevRestartsByCommandAndReopens(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	selectCluster(t, filepath.Join(directory, "cluster.json"))
	cluster, stop := startDev(t, directory, "--nodes", "3", "--gateways", "1", "--replace-after", "1s")
	require.Equal(t, []string{"a", "b", "c"}, []string{cluster.Nodes[0].Rack, cluster.Nodes[1].Rack, cluster.Nodes[2].Rack})
	requireKaldenFailure(t, "may still be running", "dev", "--directory", directory)
	runKalden(t, "account", "open", "bank", "--currency", "EUR", "--allow-negative")
	runKalden(t, "account", "open", "alice", "--currency", "EUR")
	runKalden(t, "transfer", "bank", "alice", "70", "EUR")

	// The node returns with an empty disk, from another working directory and without an environment.
	node := cluster.Nodes[0]
	require.NoError(t, syscall.Kill(node.PID, syscall.SIGKILL))
	waitUntil(t, "the node has exited", func() bool { return !isProcessAlive(node.PID) })
	getUnderReplicatedCount := func() float64 { return runKaldenJSON(t, "status")["under_replicated_range_count"].(float64) }
	waitUntil(t, "ranges are under-replicated", func() bool { return getUnderReplicatedCount() > 0 })
	require.NoError(t, os.RemoveAll(node.DataDirectory))
	restarted := exec.CommandContext(t.Context(), node.Command[0], node.Command[1:]...)
	restarted.Dir, restarted.Env = "/", []string{}
	require.NoError(t, restarted.Start())
	waitUntil(t, "the node is rebuilt", func() bool { return getUnderReplicatedCount() == 0 })

	retainPorts(t, directory)
	stop()
	for _, pid := range []int{cluster.Nodes[1].PID, cluster.Nodes[2].PID, cluster.Gateways[0].PID} {
		require.False(t, isProcessAlive(pid))
	}
	require.NoError(t, restarted.Process.Signal(syscall.SIGTERM))
	require.NoError(t, restarted.Wait(), "dev must leave alone a process that it did not start")

	reopened, stop := startDev(t, directory)
	require.Equal(t, cluster.Token, reopened.Token)
	require.Equal(t, cluster.Gateways[0].URL, reopened.Gateways[0].URL)
	require.Len(t, reopened.Gateways, 1)
	runKalden(t, "transfer", "bank", "alice", "7", "EUR")
	require.Equal(t, "77", runKaldenJSON(t, "account", "show", "alice")["balance"])
	stop()
}

// A transfer needs the client's round trip, and two to a leader and from there to a follower.
func TestRoundTripDelaysEveryConnection(t *testing.T) {
	t.Parallel()
	selectCluster(t, "")
	report := runKaldenJSON(t, "bench", "--round-trip", "20ms", "--gateways", "1", "--memory-mib", "64", "--pin-loops=false",
		"--workload", "uniform", "--accounts", "10", "--rate", "20", "--warmup", "0s", "--duration", "300ms")
	require.GreaterOrEqual(t, report["p50_ms"], 5*20.0)
}
