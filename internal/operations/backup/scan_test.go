package backup_test

import (
	"bytes"
	"path"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/evidence/tiles"
	"github.com/kalden/kalden/internal/operations/backup"
	"github.com/kalden/kalden/internal/operations/backup/backuptest"
	"github.com/kalden/kalden/internal/operations/restore"
)

// requireRepair alternates rounds and steps for one pass, and requires a valid backup of the whole ledger.
func requireRepair(t *testing.T, c *backuptest.Cluster, writer *backup.Writer, description string) {
	for step := (backup.ScanStep{}); !step.IsPassComplete; {
		c.IssueTimestamp()
		_, err := writer.RunRound(t.Context(), backup.RoundOptions{})
		require.NoError(t, err, description)
		step, err = writer.RunScanStep(t.Context())
		require.NoError(t, err, description)
	}
	report, err := restore.Verify(t.Context(), c.NewVerifyOptions(writer.Store), t.TempDir())
	require.NoError(t, err, description)
	require.Equal(t, c.Tree.Size, report.TreeSize, description)
	require.Len(t, c.Requests, int(report.CancellationCount), description)
	require.True(t, report.IsAttached, description)
}

func TestEveryLostFileIsRepaired(t *testing.T) {
	cluster := backuptest.NewCluster(10)
	cluster.AddCancellation("in format 1")
	store := cluster.WriteBackup(t)
	backuptest.ConvertToFormat1(t, store)
	cluster.Epoch = 1
	cluster.AddTransfers(300)
	cluster.AddCancellation("in format 2")
	require.NoError(t, cluster.RunRound(t.Context(), store))
	intact := backuptest.CopyBackup(t, store)
	paths := backuptest.ListFiles(t, intact)
	require.Len(t, paths, 10)
	for index := range 2 * len(paths) {
		for _, path := range paths {
			content, err := intact.ReadFile(path)
			require.NoError(t, err)
			require.NoError(t, store.WriteFile(path, content))
		}
		writer, path := cluster.NewWriter(store), paths[index/2]
		requireRepair(t, cluster, writer, "no loss")
		content, err := store.ReadFile(path)
		require.NoError(t, err)
		if require.NoError(t, store.RemoveAll(path)); index%2 == 1 {
			content[len(content)/2] ^= 1
			require.NoError(t, store.WriteFile(path, content))
		}
		requireRepair(t, cluster, writer, path)
	}
}

func TestScanChecksBundlesAgainstTheirFullTile(t *testing.T) {
	cluster := backuptest.NewCluster(10)
	cluster.AddTransfers(1 << 16)
	store := cluster.WriteBackup(t)
	// Bundle 200 and its hashes are replaced together, so only the tile above them can tell.
	for _, directory := range []string{"tile/entries", "tile/0"} {
		content, err := store.ReadFile(path.Join(directory, "001"))
		require.NoError(t, err)
		require.NoError(t, store.WriteFile(path.Join(directory, "200"), content))
	}
	content, err := store.ReadFile("tile/1/000")
	require.NoError(t, err)
	require.NoError(t, store.WriteFile("tile/1/000", append(bytes.Repeat([]byte{1}, 32), content[32:]...)))
	requireRepair(t, cluster, cluster.NewWriter(store), "bundle 200")
}

func TestNothingIsReleasedWhileALostFileIsNotRepaired(t *testing.T) {
	cluster := backuptest.NewCluster(300)
	store, lostPath, isWritable := cluster.WriteBackup(t), tiles.GetBundle(0, 300).GetPath(), false
	require.NoError(t, store.RemoveAll(lostPath))
	writer := cluster.NewWriter(backuptest.HookedStore{Store: store, BeforeWrite: func(path string) error {
		if strings.HasPrefix(path, lostPath) && !isWritable {
			return backuptest.ErrInjected
		}
		return nil
	}})
	_, err := writer.RunRound(t.Context(), backup.RoundOptions{})
	for err == nil {
		_, err = writer.RunScanStep(t.Context())
	}
	require.ErrorIs(t, err, backuptest.ErrInjected)
	released := cluster.ReleasedCheckpoint
	cluster.AddTransfers(1)
	_, err = writer.RunRound(t.Context(), backup.RoundOptions{})
	require.ErrorContains(t, err, lostPath)
	require.Equal(t, released, cluster.ReleasedCheckpoint)
	isWritable = true
	_, err = writer.RunScanStep(t.Context())
	require.NoError(t, err)
	requireRepair(t, cluster, writer, lostPath)
	require.Equal(t, string(cluster.SignCheckpoint()), cluster.ReleasedCheckpoint)
}
