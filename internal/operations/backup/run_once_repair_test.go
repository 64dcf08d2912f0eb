package backup_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/operations/backup"
)

func TestRunOnceSucceedsAfterRepairingAPartialTile(t *testing.T) {
	var partialTileCount int
	for _, path := range listFiles(t, newMockCluster(300).writeBackup(t)) {
		if !strings.Contains(path, ".p/") {
			continue
		}
		partialTileCount++
		for transferCount := range 2 {
			cluster := newMockCluster(300)
			store := cluster.writeBackup(t)
			require.NoError(t, store.RemoveAll(path))
			cluster.addTransfers(transferCount)
			_, err := cluster.newWriter(store).RunOnce(t.Context(), 0)
			require.NoError(t, err, path)
			report, err := backup.Verify(t.Context(), cluster.newVerifyOptions(store), t.TempDir())
			require.NoError(t, err, path)
			require.Equal(t, cluster.tree.Size, report.TreeSize, path)
		}
	}
	require.Equal(t, 3, partialTileCount)
}

func TestRoundRepairsADamagedManifestAndCheckpointTogether(t *testing.T) {
	cluster := newMockCluster(300)
	store := cluster.writeBackup(t)
	writer := cluster.newWriter(store)
	cluster.runIdleRounds(t, writer, 1)
	for _, path := range []string{"manifest", "checkpoint"} {
		require.NoError(t, store.WriteFile(path, []byte("damaged")))
	}
	cluster.addTransfers(1)
	cluster.runIdleRounds(t, writer, 1)
	report, err := backup.Verify(t.Context(), cluster.newVerifyOptions(store), t.TempDir())
	require.NoError(t, err)
	require.Equal(t, cluster.tree.Size, report.TreeSize)
}
