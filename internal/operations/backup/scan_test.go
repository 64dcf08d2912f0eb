package backup_test

import (
	"bytes"
	"fmt"
	"io/fs"
	"os"
	"path"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/evidence/tiles"
	"github.com/kalden/kalden/internal/operations/backup"
	"github.com/kalden/kalden/internal/operations/objectstore"
)

func listFiles(t *testing.T, store objectstore.Store) (paths []string) {
	require.NoError(t, fs.WalkDir(os.DirFS(fmt.Sprint(store)), ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			paths = append(paths, path)
		}
		return err
	}))
	return paths
}

// requireRepair alternates rounds and steps for one pass, and requires a valid backup of the whole ledger.
func (c *mockCluster) requireRepair(t *testing.T, writer *backup.Writer, description string) {
	for step := (backup.ScanStep{}); !step.IsPassComplete; {
		c.issueTimestamp()
		_, err := writer.RunRound(t.Context(), backup.RoundOptions{})
		require.NoError(t, err, description)
		step, err = writer.RunScanStep(t.Context())
		require.NoError(t, err, description)
	}
	report, err := backup.Verify(t.Context(), c.newVerifyOptions(writer.Store), t.TempDir())
	require.NoError(t, err, description)
	require.Equal(t, c.tree.Size, report.TreeSize, description)
	require.Len(t, c.requests, int(report.CancellationCount), description)
	require.True(t, report.IsAttached, description)
}

func TestEveryLostFileIsRepaired(t *testing.T) {
	cluster := newMockCluster(10)
	cluster.addCancellation("in format 1")
	store := cluster.writeBackup(t)
	convertToFormat1(t, store)
	cluster.epoch = 1
	cluster.addTransfers(300)
	cluster.addCancellation("in format 2")
	require.NoError(t, cluster.runRound(t.Context(), store))
	intact := copyBackup(t, store)
	paths := listFiles(t, intact)
	require.Len(t, paths, 10)
	for index := range 2 * len(paths) {
		for _, path := range paths {
			content, err := intact.ReadFile(path)
			require.NoError(t, err)
			require.NoError(t, store.WriteFile(path, content))
		}
		writer, path := cluster.newWriter(store), paths[index/2]
		cluster.requireRepair(t, writer, "no loss")
		content, err := store.ReadFile(path)
		require.NoError(t, err)
		if require.NoError(t, store.RemoveAll(path)); index%2 == 1 {
			content[len(content)/2] ^= 1
			require.NoError(t, store.WriteFile(path, content))
		}
		cluster.requireRepair(t, writer, path)
	}
}

func TestScanChecksBundlesAgainstTheirFullTile(t *testing.T) {
	cluster := newMockCluster(10)
	cluster.addTransfers(1 << 16)
	store := cluster.writeBackup(t)
	// Bundle 200 and its hashes are replaced together, so only the tile above them can tell.
	for _, directory := range []string{"tile/entries", "tile/0"} {
		content, err := store.ReadFile(path.Join(directory, "001"))
		require.NoError(t, err)
		require.NoError(t, store.WriteFile(path.Join(directory, "200"), content))
	}
	content, err := store.ReadFile("tile/1/000")
	require.NoError(t, err)
	require.NoError(t, store.WriteFile("tile/1/000", append(bytes.Repeat([]byte{1}, 32), content[32:]...)))
	cluster.requireRepair(t, cluster.newWriter(store), "bundle 200")
}

func TestNothingIsReleasedWhileALostFileIsNotRepaired(t *testing.T) {
	cluster := newMockCluster(300)
	store, lostPath, isWritable := cluster.writeBackup(t), tiles.GetBundle(0, 300).GetPath(), false
	require.NoError(t, store.RemoveAll(lostPath))
	writer := cluster.newWriter(hookedStore{store, func(path string) error {
		if strings.HasPrefix(path, lostPath) && !isWritable {
			return errInjected
		}
		return nil
	}})
	_, err := writer.RunRound(t.Context(), backup.RoundOptions{})
	for err == nil {
		_, err = writer.RunScanStep(t.Context())
	}
	require.ErrorIs(t, err, errInjected)
	released := cluster.releasedCheckpoint
	cluster.addTransfers(1)
	_, err = writer.RunRound(t.Context(), backup.RoundOptions{})
	require.ErrorContains(t, err, lostPath)
	require.Equal(t, released, cluster.releasedCheckpoint)
	isWritable = true
	_, err = writer.RunScanStep(t.Context())
	require.NoError(t, err)
	cluster.requireRepair(t, writer, lostPath)
	require.Equal(t, string(cluster.signCheckpoint()), cluster.releasedCheckpoint)
}
