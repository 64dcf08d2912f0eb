//go:build cluster

package main

import (
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/operations/devcluster"
	"github.com/kalden/kalden/internal/server/config"
)

// describeFiles maps each path under directory to its modification time and content digest.
func describeFiles(t *testing.T, directory string) map[string]string {
	descriptions := map[string]string{}
	require.NoError(t, filepath.Walk(directory, func(path string, info fs.FileInfo, err error) error {
		var content []byte
		if err == nil && !info.IsDir() {
			content, err = os.ReadFile(path)
		}
		if err == nil {
			descriptions[path] = fmt.Sprint(info.ModTime(), config.GetDigest(content))
		}
		return err
	}))
	return descriptions
}

// replaceFile writes the changed content of the file at path, and returns the function that restores it.
func replaceFile(t *testing.T, path string, change func(content string) string) (restoreFile func()) {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, []byte(change(string(content))), 0o600))
	return func() { require.NoError(t, os.WriteFile(path, content, 0o600)) }
}

func TestNewerVersionsAreRefusedWithoutChangingAFile(t *testing.T) {
	t.Parallel()
	require.Subset(t, runKaldenJSON(t, "version"), map[string]any{"storage_format": 5.0, "wire_version": 6.0, "oldest_wire_version": 5.0, "configuration_version": 1.0})
	local := startAdminCluster(t, 1)
	node, gateway := local.Nodes[0], local.Gateways[0]
	runKalden(t, "account", "open", "bank", "--currency", "EUR", "--allow-negative")
	runKalden(t, "account", "open", "alice", "--currency", "EUR")
	runKalden(t, "transfer", "bank", "alice", "5", "EUR")

	t.Run("wire", func(t *testing.T) {
		for hello, expectedMessage := range map[string]string{
			"kalden\x00\x01":                 "peer has wire version=1, which cannot run beside version=6 of this binary",
			"kalden\x00\x02":                 "peer has wire version=2, which cannot run beside version=6 of this binary",
			"kalden\x00\x09\x00\x08\x00\x00": "peer supports wire versions 8 to 9 and this binary 5 to 6",
		} {
			connection := dialProcess(t, local, node)
			defer connection.Close()
			_, err := io.WriteString(connection, hello)
			require.NoError(t, err)
			received, err := io.ReadAll(connection)
			require.NoError(t, err)
			// Versions 1 and 2 read these eight bytes, and ask for their own upgrade.
			require.Equal(t, "kalden\x00\x06", string(received[:8]))
			waitUntil(t, "the node has logged the refusal", func() bool { return strings.Contains(node.ReadLogTail(100), expectedMessage) })
		}
	})

	for _, process := range []*devcluster.Process{node, gateway} {
		waitUntil(t, process.Name+" has saved the cluster version", func() bool {
			content, _ := os.ReadFile(filepath.Join(filepath.Dir(getConfigFile(process)), "cluster-state.json"))
			return strings.Contains(string(content), `"cluster_version": 6`)
		})
	}
	node.Stop()
	gateway.Stop()
	requireRefusal := func(t *testing.T, expectedMessage string, args ...string) {
		t.Helper()
		before := describeFiles(t, filepath.Dir(local.GetClusterFile()))
		requireKaldenFailure(t, expectedMessage, args...)
		require.Equal(t, before, describeFiles(t, filepath.Dir(local.GetClusterFile())))
	}

	t.Run("configuration", func(t *testing.T) {
		for path, args := range map[string][]string{
			getConfigFile(node):    node.Command[1:],
			getConfigFile(gateway): gateway.Command[1:],
			filepath.Join(filepath.Dir(getConfigFile(gateway)), "credentials.json"): gateway.Command[1:],
			local.GetClusterFile(): {"status"},
		} {
			restoreFile := replaceFile(t, path, func(content string) string {
				return strings.Replace(content, `"version": 1`, `"future_field": true, "version": 2`, 1)
			})
			requireRefusal(t, "reads version 1", args...)
			restoreFile()
		}
	})

	t.Run("rolling upgrade from wire version 4", func(t *testing.T) {
		settings, err := config.LoadNode(getConfigFile(node))
		require.NoError(t, err)
		clusterTLS, err := settings.LoadClusterTLS()
		require.NoError(t, err)
		oldSeed, err := tls.Listen("tcp", node.Address, clusterTLS)
		require.NoError(t, err)
		defer oldSeed.Close()
		go func() {
			for connection, err := oldSeed.Accept(); err == nil; connection, err = oldSeed.Accept() {
				_, _ = io.WriteString(connection, "kalden\x00\x04\x00\x03\x00\x04")
				_, _ = io.Copy(io.Discard, connection)
				_ = connection.Close()
			}
		}()
		for _, process := range []*devcluster.Process{node, gateway} {
			restoreFile := replaceFile(t, filepath.Join(filepath.Dir(getConfigFile(process)), "cluster-state.json"), func(content string) string {
				return strings.Replace(content, `"cluster_version": 6`, `"cluster_version": 4`, 1)
			})
			requireRefusal(t, "the cluster has version=4: stop all processes", process.Command[1:]...)
			restoreFile()
		}
	})

	t.Run("storage", func(t *testing.T) {
		// In format 5, each of these files would retire the store.
		paths, err := filepath.Glob(filepath.Join(node.DataDirectory, "store", "*", "*"))
		require.NoError(t, err)
		for _, path := range paths {
			if strings.HasSuffix(path, ".log") || strings.HasSuffix(path, ".sst") {
				defer replaceFile(t, path, func(string) string { return "the layout of format 6" })()
			}
		}
		for _, name := range []string{"format-6", "store/RETIRED"} {
			require.NoError(t, os.WriteFile(filepath.Join(node.DataDirectory, name), nil, 0o600))
			defer os.Remove(filepath.Join(node.DataDirectory, name))
			requireRefusal(t, "storage format=6 is newer than format=5 of this binary", node.Command[1:]...)
		}

		_, stderr, err := captureKalden(t, append(node.Command[1:], "--log-format", "json")...)
		require.EqualError(t, err, "exit status 1")
		var record map[string]any
		for line := range strings.Lines(stderr) {
			require.NoError(t, json.Unmarshal([]byte(line), &record), line)
		}
		require.Subset(t, record, map[string]any{"level": "ERROR", "process": node.Name})
		require.Contains(t, record["error"], "storage format=6")
	})

	require.NoError(t, node.Start())
	require.NoError(t, gateway.Start())
	require.NoError(t, local.WaitUntilReady(t.Context()))
	require.Equal(t, "5", runKaldenJSON(t, "account", "show", "alice")["balance"])
}
