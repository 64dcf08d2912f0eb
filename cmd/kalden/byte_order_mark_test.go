//go:build cluster

package main

import (
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/client"
	"github.com/kalden/kalden/internal/base/textfile"
	"github.com/kalden/kalden/internal/operations/devcluster"
	"github.com/kalden/kalden/internal/operations/devcluster/devclustertest"
)

// TestFilesWithByteOrderMark saves every configuration file, certificate and key as Windows does, and restarts the cluster.
func TestFilesWithByteOrderMark(t *testing.T) {
	t.Parallel()
	cluster := devclustertest.Start(t, devcluster.Options{NodeCount: 1, GatewayCount: 1})
	encodings := map[string]encoding.Encoding{"UTF-8": unicode.UTF8BOM, "UTF-16": unicode.UTF16(unicode.LittleEndian, unicode.UseBOM)}
	for name, fileEncoding := range encodings {
		devcluster.KillProcesses(cluster.ListProcesses())
		fileCount := 0
		require.NoError(t, filepath.WalkDir(string(cluster.GetLayout()), func(path string, entry fs.DirEntry, err error) error {
			if err == nil && entry.Name() == "data" {
				return fs.SkipDir
			} else if err != nil || !slices.Contains([]string{".json", ".pem", ".crt", ".key", ".pub"}, filepath.Ext(path)) {
				return err
			}
			content, err := textfile.ReadFile(path)
			require.NoError(t, err)
			content, err = fileEncoding.NewEncoder().Bytes([]byte(strings.NewReplacer("\r\n", "\r\n", "\n", "\r\n").Replace(string(content))))
			require.NoError(t, err)
			fileCount++
			return os.WriteFile(path, content, 0o600)
		}))
		require.Greater(t, fileCount, 10)
		require.NoError(t, devcluster.StartProcesses(cluster.ListProcesses()), name)
		require.NoError(t, cluster.WaitUntilReady(t.Context()), name)
		opened, err := client.Open(cluster.GetClusterFile())
		require.NoError(t, err, name)
		_, err = opened.Ledger.OpenAccount(t.Context(), &kaldenv1.OpenAccountRequest{Id: name, Currency: "EUR"})
		require.NoError(t, err, name)
		require.NoError(t, opened.Close())
	}
}
