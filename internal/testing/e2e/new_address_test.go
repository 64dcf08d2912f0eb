//go:build cluster

package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/operations/devcluster"
	"github.com/kalden/kalden/internal/operations/devcluster/devclustertest"
	"github.com/kalden/kalden/internal/operations/provision"
)

// changeAddress follows docs/operations/deployment.md, without restarting the node.
func changeAddress(t *testing.T, layout provision.Layout, node *devcluster.Process) {
	address, release, err := devcluster.ReserveAddress()
	require.NoError(t, err)
	t.Cleanup(release)
	for _, path := range []string{filepath.Join(string(layout), "operator", "topology.json"), provision.GetConfigFile(layout.GetNodeDirectory(node.Name))} {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path, []byte(strings.ReplaceAll(string(content), node.Address, address)), 0o600))
	}
	require.NoError(t, layout.Update(func(directory *provision.Directory) error {
		_, err := directory.RenewCertificates([]string{node.Name})
		return err
	}))
}

func TestNodeRejoinsAtNewAddress(t *testing.T) {
	cluster := devclustertest.Start(t, devcluster.Options{})
	options, moved, other := loadOptions(t, cluster.GetClusterFile()), cluster.Nodes[0], cluster.Nodes[1]
	api, admin := newHTTPClient(t, options), openClient(t, options)
	api.openAccounts("moved")
	api.requireResponse("/v1/transfers", formatDeposit("moved", "1", 7), 200, nil)
	previousStores, err := devcluster.GetRepairedStores(t.Context(), admin)
	require.NoError(t, err)
	countRetiredStores := func(dataDirectory string) int {
		paths, err := filepath.Glob(filepath.Join(dataDirectory, "retired-*"))
		require.NoError(t, err)
		return len(paths)
	}
	changeAddress(t, cluster.GetLayout(), moved)

	// A copy is refused while the node runs at its previous address.
	directory := filepath.Join(t.TempDir(), "copy")
	require.NoError(t, moved.Pause())
	require.NoError(t, os.CopyFS(directory, os.DirFS(cluster.GetLayout().GetNodeDirectory(moved.Name))))
	require.NoError(t, moved.Resume())
	copied := &devcluster.Process{
		Name: "copy", Command: []string{moved.Command[0], "node", "--config", provision.GetConfigFile(directory)}, LogFile: filepath.Join(directory, "copy.log"),
	}
	require.Error(t, copied.Run(t.Context()))
	require.Contains(t, copied.ReadLogTail(5), "already runs this node at its previous address")
	require.Zero(t, countRetiredStores(provision.GetDataDirectory(directory)))

	// The store is kept while its ranges have no majority without it.
	other.Kill()
	require.NoError(t, moved.Restart())
	waitUntil(t, func() bool {
		return strings.Contains(moved.ReadLogTail(20), "waits until its ranges can do without its store")
	})
	require.Zero(t, countRetiredStores(moved.DataDirectory))

	require.NoError(t, other.Start())
	waitUntil(t, func() bool {
		stores, err := devcluster.GetRepairedStores(t.Context(), admin)
		return err == nil && stores[moved.Name] != previousStores[moved.Name]
	})
	require.Equal(t, 1, countRetiredStores(moved.DataDirectory))
	other.Kill()
	waitUntil(t, func() bool {
		httpStatus, _ := api.sendRequest("/v1/transfers", formatDeposit("moved", "2", 5))
		return httpStatus == 200
	})
	api.requireBalance("moved-alice", 12)
}
