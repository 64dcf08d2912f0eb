package backup_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/operations/backup"
	"github.com/kalden/kalden/internal/operations/objectstore"
	"github.com/kalden/kalden/internal/operations/objectstore/objectstoretest"
)

func openMemoryS3Store(t *testing.T) objectstore.Store {
	return new(objectstoretest.Bucket).OpenStore(t)
}

func (c *mockCluster) DetachBackup(context.Context, *kaldenv1.DetachBackupRequest, ...grpc.CallOption) (*kaldenv1.DetachBackupResponse, error) {
	c.attachedID, c.epoch = 0, c.epoch+1
	return &kaldenv1.DetachBackupResponse{}, nil
}

func TestFormerS3WriterCannotUndoADetach(t *testing.T) {
	cluster, store := newMockCluster(3), openMemoryS3Store(t)
	require.NoError(t, objectstore.RunAsOnlyWriter(store, func(locked objectstore.Store) error {
		writer := cluster.newWriter(locked)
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
		require.NotZero(t, cluster.attachedID)
		require.NoError(t, store.WriteFile("lock", nil))
		require.NoError(t, backup.Detach(t.Context(), store, cluster))
		for range 2 {
			require.ErrorIs(t, runRound(), objectstore.ErrLocked)
		}
		require.Zero(t, cluster.attachedID)
		return nil
	}))
}
