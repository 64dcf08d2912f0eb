package node_test

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/testing/simulation"
	"github.com/kalden/kalden/internal/testing/simworld"
)

func readSummary(t *testing.T, cluster *simulation.Cluster) (summary *placement.Summary) {
	t.Helper()
	gateway := cluster.Gateways[0]
	var err error
	eventloop.Spawn(gateway.Process, func(task *eventloop.Task) {
		summary, err = placement.Client{Loop: gateway.Process, Task: task, Sender: gateway.Router, Deadline: gateway.Process.Now() + 10*time.Second}.GetSummary()
	})
	cluster.World.RunUntil(time.Minute, func() bool { return summary != nil || err != nil })
	require.NoError(t, err)
	return summary
}

func TestNoNodeIsConnectedToAllOthers(t *testing.T) {
	const nodeCount, maxConnectionCount = 150, 60
	cluster, err := simulation.NewCluster(simworld.New(1), slog.New(slog.DiscardHandler), simulation.ClusterOptions{
		NodeCount: nodeCount, MemoryBytes: 1 << 20, Bootstrap: placement.BootstrapOptions{RangesPerTable: 1},
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cluster.Close()) })
	senders, route := map[string]map[string]bool{}, cluster.World.Route
	cluster.World.Route = func(from, to string, frame []byte) []time.Duration {
		if senders[to] == nil {
			senders[to] = map[string]bool{}
		}
		senders[to][from] = true
		return route(from, to, frame)
	}
	cluster.AddGateway()
	require.NoError(t, cluster.WaitUntilReady(time.Minute))
	cluster.World.RunFor(5 * time.Second)
	require.Equal(t, nodeCount, readSummary(t, cluster).LiveNodeCount)

	// These are the first forwarders of two groups. No other node may ever count as down.
	cluster.Nodes[96].Process.Kill(true)
	cluster.Nodes[97].Process.SetPaused(true)
	for range 80 {
		cluster.World.RunFor(50 * time.Millisecond)
		require.GreaterOrEqual(t, readSummary(t, cluster).LiveNodeCount, nodeCount-2)
	}
	require.Equal(t, nodeCount-2, readSummary(t, cluster).LiveNodeCount)
	for address, peers := range senders {
		require.LessOrEqual(t, len(peers), maxConnectionCount, address)
	}
}
