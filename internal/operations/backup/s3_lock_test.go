package backup_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/operations/backup"
	"github.com/kalden/kalden/internal/operations/backup/backuptest"
	"github.com/kalden/kalden/internal/operations/objectstore"
)

func TestFormerS3WriterCannotUndoADetach(t *testing.T) {
	cluster, store := backuptest.NewCluster(3), backuptest.OpenMemoryS3Store(t)
	require.NoError(t, objectstore.RunAsOnlyWriter(store, func(locked objectstore.Store) error {
		writer := cluster.NewWriter(locked)
		runRound := func() error {
			_, err := writer.RunRound(t.Context(), backup.RoundOptions{ShouldAttach: true})
			return err
		}
		// The write of the first attached manifest is delayed across a detach.
		require.NoError(t, runRound())
		_, err := locked.ReadFile("manifest")
		require.NoError(t, err)
		require.NoError(t, backup.Detach(t.Context(), store, cluster))
		require.ErrorContains(t, locked.WriteFile("manifest", []byte("attached")), "has changed since it was read")

		// The writer is paused, without a change of its clock, while a detach takes its lock.
		require.NoError(t, runRound())
		require.NoError(t, runRound())
		require.NotZero(t, cluster.AttachedID)
		require.NoError(t, store.WriteFile("lock", nil))
		require.NoError(t, backup.Detach(t.Context(), store, cluster))
		for range 2 {
			require.ErrorIs(t, runRound(), objectstore.ErrLocked)
		}
		require.Zero(t, cluster.AttachedID)
		return nil
	}))
}
