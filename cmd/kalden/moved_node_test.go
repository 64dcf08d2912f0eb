package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/operations/devcluster"
	"github.com/kalden/kalden/internal/operations/provision"
	"github.com/kalden/kalden/internal/testing/knownbug"
)

// moveFirstNode restarts that node, and returns the command of a copy from before, to which its address does not lead.
func moveFirstNode(t *testing.T, local *devcluster.Cluster) []string {
	node, original := local.Nodes[0], t.TempDir()
	node.Stop()
	require.NoError(t, os.CopyFS(original, os.DirFS(filepath.Dir(getConfigFile(node)))))
	require.NoError(t, node.Start())
	require.NoError(t, local.WaitUntilReady(t.Context()))
	args := []string{"node", "--config", provision.GetConfigFile(original)}
	replaceFile(t, args[2], func(content string) string {
		return strings.Replace(content, `"listen_address": "`+node.Address, `"listen_address": "`+reserveAddress(t), 1)
	})
	return args
}

func TestKnownBugOriginalThatFirstStartsDuringARestartTakesTheName(t *testing.T) {
	knownbug.ExpectFailure(t, "the original of a moved node, which has never met it, rejoins with an empty store while that one is down", func(t *testing.T) {
		local := startAdminCluster(t, 3)
		getStoreID := func() any { return runKaldenJSON(t, "node", "list")["nodes"].([]any)[0].(map[string]any)["store_id"] }
		original := newKaldenCommand(t, moveFirstNode(t, local)...)
		expectedID := getStoreID()
		local.Nodes[0].Stop()
		require.NoError(t, original.Start())
		t.Cleanup(func() { _ = original.Wait() })
		time.Sleep(10 * time.Second)
		require.Equal(t, expectedID, getStoreID())
	})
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

func TestReplacementHasNoServerGenerationBesideAnEarlierRelease(t *testing.T) {
	t.Parallel()
	for wireVersion, isExpected := range map[uint32]bool{3: false, 4: true} {
		layout := provision.Layout(filepath.Join(t.TempDir(), "bank"))
		runKalden(t, "init", "--directory", string(layout), "--node", "n1,a,127.0.0.1:7400", "--gateway", "g1,127.0.0.1:7401")
		topology, err := layout.ReadTopology()
		require.NoError(t, err)
		editor := memberEditor{layout: layout, cluster: &directoryCluster{listed: &kaldenv1.ListProcessesResponse{Processes: []*kaldenv1.ProcessInfo{{WireVersion: wireVersion}}}}}
		require.NoError(t, editor.changeDirectory(provision.MemberChange{RemovedNames: []string{"n1"}, Nodes: topology.Nodes}))
		content, err := os.ReadFile(provision.GetConfigFile(layout.GetNodeDirectory("n1")))
		require.NoError(t, err)
		require.Equal(t, isExpected, strings.Contains(string(content), "server_generation"), "wire_version=%d", wireVersion)
	}
}
