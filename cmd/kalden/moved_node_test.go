package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/operations/provision"
)

func TestOriginalOfAMovedNodeStartsOnlyIfItsAddressLeadsToIt(t *testing.T) {
	t.Parallel()
	local := startAdminCluster(t, 1)
	node, original := local.Nodes[0], t.TempDir()
	node.Stop()
	require.NoError(t, os.CopyFS(original, os.DirFS(filepath.Dir(getConfigFile(node)))))
	require.NoError(t, node.Start())
	require.NoError(t, local.WaitUntilReady(t.Context()))
	args := []string{"node", "--config", provision.GetConfigFile(original)}
	replaceFile(t, args[2], func(content string) string {
		return strings.Replace(content, `"listen_address": "`+node.Address, `"listen_address": "`+reserveAddress(t), 1)
	})
	requireKaldenFailure(t, "another process already runs this node", args...)
	node.Stop()
	requireKaldenFailure(t, "does not lead to this server", args...)

	markerFile := filepath.Join(filepath.Dir(getConfigFile(node)), node.Name+".duplicate")
	require.NoError(t, os.Rename(filepath.Join(original, filepath.Base(markerFile)), markerFile))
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
