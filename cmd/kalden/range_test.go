//go:build cluster

package main

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/operations/devcluster"
	"github.com/kalden/kalden/internal/operations/devcluster/devclustertest"
)

func startAdminCluster(t *testing.T, nodeCount int) *devcluster.Cluster {
	return startAdminClusterWith(t, devcluster.Options{NodeCount: nodeCount, GatewayCount: 1})
}

func startAdminClusterWith(t *testing.T, options devcluster.Options) *devcluster.Cluster {
	cluster := devclustertest.Start(t, options)
	require.NoError(t, cluster.WaitUntilHealthy(t.Context()))
	selectCluster(t, cluster.GetClusterFile())
	return cluster
}

func getObject(parent map[string]any, field string) map[string]any {
	return parent[field].(map[string]any)
}

func TestRangeCommandsReturnOnceTheyHaveTakenEffect(t *testing.T) {
	t.Parallel()
	startAdminCluster(t, 3)
	rangeCount := len(runKaldenJSON(t, "range", "list")["ranges"].([]any))
	tail := runKaldenJSON(t, "range", "show", "--evidence-tail")
	require.Equal(t, []any{"node-1", "node-2", "node-3"}, tail["replicas"])

	sides := runKaldenJSON(t, "range", "split", "--evidence-tail")
	require.Equal(t, tail["range_id"], getObject(sides, "left")["range_id"])
	newTailID := getObject(sides, "right")["range_id"].(string)
	require.Equal(t, newTailID, getObject(runKaldenJSON(t, "status"), "evidence_tail")["range_id"])

	newLeader := runKaldenJSON(t, "range", "transfer-leader", "--evidence-tail")["leader"]
	require.NotEqual(t, getObject(sides, "right")["leader"], newLeader)
	require.Equal(t, newLeader, runKaldenJSON(t, "range", "show", newTailID)["leader"])
	for _, name := range []string{"node-1", "node-2"} {
		runKalden(t, "range", "transfer-leader", "--oracle", "--to", name)
		require.Equal(t, name, getObject(runKaldenJSON(t, "status"), "oracle")["leader"])
	}

	before := runKaldenJSON(t, "range", "show", "--account", "alice")
	runKalden(t, "range", "split", "--account", "alice")
	require.NotEqual(t, before["generation"], runKaldenJSON(t, "range", "show", "--account", "alice")["generation"])
	require.Len(t, runKaldenJSON(t, "range", "list")["ranges"], rangeCount+2)
	require.EqualValues(t, rangeCount+2, runKaldenJSON(t, "status")["range_count"])

	requireKaldenFailure(t, "exactly one of RANGE_ID", "range", "show", "1", "--oracle")
	requireKaldenFailure(t, "no range has range_id=999", "range", "show", "999")
	requireKaldenFailure(t, `account_id="a b"`, "range", "show", "--account", "a b")
	requireKaldenFailure(t, "tail_index=1", "range", "show", "--evidence-tail", "--tail-index", "1")
	requireKaldenFailure(t, "never splits", "range", "split", "--oracle")
	requireKaldenFailure(t, `split_key="zz"`, "range", "split", "--account", "alice", "--key", "zz")
	requireKaldenFailure(t, "split_key=05 must be above", "range", "split", "--account", "alice", "--key", "05")
	requireKaldenFailure(t, `node="node-9" cannot become the leader`, "range", "transfer-leader", "--oracle", "--to", "node-9")
}

func TestNodeCommandsRefuseWhatWouldStopRanges(t *testing.T) {
	t.Parallel()
	cluster := startAdminCluster(t, 4)
	getNode := func(name string) map[string]any {
		nodes := runKaldenJSON(t, "node", "list")["nodes"].([]any)
		return nodes[slices.IndexFunc(nodes, func(node any) bool { return node.(map[string]any)["name"] == name })].(map[string]any)
	}
	requireKaldenFailure(t, `names[0]="node-9"`, "node", "drain", "node-9")
	requireKaldenFailure(t, "would have no majority", "node", "drain", "--dry-run", "node-2", "node-3")
	requireKaldenFailure(t, "2 live, active nodes would remain", "node", "decommission", "node-1", "node-4")
	require.Equal(t, true, runKaldenJSON(t, "node", "drain", "--dry-run", "node-2")["can_stop"])
	require.Equal(t, "active", getNode("node-2")["state"])

	require.Contains(t, runKalden(t, "node", "drain", "node-2"), "drained")
	requireKaldenFailure(t, "without the nodes [node-2 node-3]", "node", "drain", "node-3")
	runKalden(t, "node", "undrain", "node-2")
	runKalden(t, "node", "decommission", "node-4")
	require.Equal(t, "decommissioned", getNode("node-4")["state"])

	// Without node-4 and one more node, every range still has a majority.
	devcluster.KillProcesses([]*devcluster.Process{cluster.FindProcess("node-4"), cluster.FindProcess("node-3")})
	waitUntil(t, "status shows the failed node", func() bool {
		status := runKaldenJSON(t, "status")
		return status["live_node_count"] == 2.0 && status["unavailable_range_count"] == 0.0 && status["under_replicated_range_count"] == status["range_count"]
	})

	cluster.FindProcess("node-2").Kill()
	status := runKaldenJSON(t, "status")
	require.Equal(t, true, status["is_partial"])
	require.Positive(t, status["unavailable_range_count"])
	require.Empty(t, getObject(status, "placement")["leader"])
}

func TestProcessesRestartAfterAllConfiguredSeedsHaveLeft(t *testing.T) {
	t.Parallel()
	cluster := startAdminCluster(t, 3)
	for range 3 {
		_, err := cluster.AddNode()
		require.NoError(t, err)
	}
	waitUntil(t, "the new nodes are live", func() bool { return runKaldenJSON(t, "status")["live_node_count"] == 6.0 })
	runKalden(t, "node", "decommission", "node-1", "node-2", "node-3")
	remaining := cluster.ListProcesses()[3:]
	for _, process := range remaining {
		waitUntil(t, process.Name+" has saved a new seed", func() bool {
			state, _ := os.ReadFile(filepath.Join(filepath.Dir(getConfigFile(process)), "cluster-state.json"))
			return bytes.Contains(state, []byte(cluster.Nodes[3].Address))
		})
	}
	devcluster.KillProcesses(cluster.ListProcesses())
	require.NoError(t, devcluster.StartProcesses(remaining))
	require.NoError(t, cluster.WaitUntilReady(t.Context()))
	runKalden(t, "account", "open", "alice", "--currency", "EUR")
}
