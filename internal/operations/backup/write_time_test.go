package backup_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/operations/backup"
	"github.com/kalden/kalden/internal/operations/backup/backuptest"
	"github.com/kalden/kalden/internal/operations/objectstore"
)

func TestOldCopyThatIsMirroredOverTheOriginalIsRefused(t *testing.T) {
	for name, openStore := range map[string]func(*testing.T) objectstore.Store{
		"directory": func(t *testing.T) objectstore.Store { return backuptest.NewStore(t) }, "s3": backuptest.OpenMemoryS3Store,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, store := backuptest.NewCluster(3), openStore(t)
			cluster.AttachBackup(t, store)
			oldFiles := map[string][]byte{"manifest": nil, "checkpoint": nil}
			for path := range oldFiles {
				var err error
				oldFiles[path], err = store.ReadFile(path)
				require.NoError(t, err)
			}
			cluster.AddCancellation("released later")
			require.NoError(t, cluster.RunRound(t.Context(), store))
			time.Sleep(7 * time.Second)
			for path, content := range oldFiles {
				require.NoError(t, store.WriteFile(path, content))
			}
			options := cluster.NewRestoreOptions(t, store)
			backuptest.RequireRefusal(t.Context(), t, options, "but its writer dated it")
			options.IsMoved = true
			_, err := backuptest.RunRestore(t.Context(), options)
			require.NoError(t, err)
		})
	}
}

func TestBackupOfAWriterWithASlowClockIsNoOldCopy(t *testing.T) {
	for _, store := range []objectstore.Store{backuptest.NewStore(t), backuptest.OpenMemoryS3Store(t)} {
		cluster := backuptest.NewCluster(3)
		writer := cluster.NewWriter(store)
		writer.GetWallTime = func() time.Time { return time.Now().Add(-time.Hour) }
		for range 2 {
			_, err := writer.RunRound(t.Context(), backup.RoundOptions{ShouldAttach: true})
			require.NoError(t, err)
		}
		_, err := backuptest.RunRestore(t.Context(), cluster.NewRestoreOptions(t, store))
		require.NoError(t, err)
	}
}

func TestFirstManifestOfAWriterWithASlowClockIsNoOldCopy(t *testing.T) {
	for _, store := range []objectstore.Store{backuptest.NewStore(t), backuptest.OpenMemoryS3Store(t)} {
		cluster := backuptest.NewCluster(3)
		cluster.AttachBackup(t, store)
		writer := cluster.NewWriter(store)
		writer.GetWallTime = func() time.Time { return time.Now().Add(-time.Hour) }
		_, err := writer.RunRound(t.Context(), backup.RoundOptions{})
		require.NoError(t, err)
		_, err = backuptest.RunRestore(t.Context(), cluster.NewRestoreOptions(t, store))
		require.NoError(t, err)
	}
}
