package backup_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/operations/backup/backuptest"
	"github.com/kalden/kalden/internal/operations/restore"
)

func TestRunOnceSucceedsAfterRepairingAPartialTile(t *testing.T) {
	var partialTileCount int
	for _, path := range backuptest.ListFiles(t, backuptest.NewCluster(300).WriteBackup(t)) {
		if !strings.Contains(path, ".p/") {
			continue
		}
		partialTileCount++
		for transferCount := range 2 {
			cluster := backuptest.NewCluster(300)
			store := cluster.WriteBackup(t)
			require.NoError(t, store.RemoveAll(path))
			cluster.AddTransfers(transferCount)
			_, err := cluster.NewWriter(store).RunOnce(t.Context(), 0)
			require.NoError(t, err, path)
			report, err := restore.Verify(t.Context(), cluster.NewVerifyOptions(store), t.TempDir())
			require.NoError(t, err, path)
			require.Equal(t, cluster.Tree.Size, report.TreeSize, path)
		}
	}
	require.Equal(t, 3, partialTileCount)
}

func TestRoundRepairsADamagedManifestAndCheckpointTogether(t *testing.T) {
	cluster := backuptest.NewCluster(300)
	store := cluster.WriteBackup(t)
	writer := cluster.NewWriter(store)
	backuptest.RunIdleRounds(t, cluster, writer, 1)
	for _, path := range []string{"manifest", "checkpoint"} {
		require.NoError(t, store.WriteFile(path, []byte("damaged")))
	}
	cluster.AddTransfers(1)
	backuptest.RunIdleRounds(t, cluster, writer, 1)
	report, err := restore.Verify(t.Context(), cluster.NewVerifyOptions(store), t.TempDir())
	require.NoError(t, err)
	require.Equal(t, cluster.Tree.Size, report.TreeSize)
}
