package backup_test

import (
	"context"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/evidence/tiles"
	"github.com/kalden/kalden/internal/operations/backup"
	"github.com/kalden/kalden/internal/operations/backup/backuptest"
	"github.com/kalden/kalden/internal/operations/backupformat"
	"github.com/kalden/kalden/internal/operations/objectstore"
	"github.com/kalden/kalden/internal/operations/restore"
)

func TestBackupCoversTheReleasedCheckpointAfterAFailureOfAnyWrite(t *testing.T) {
	for successCount, isComplete := int64(0), false; !isComplete; successCount++ {
		cluster := backuptest.NewCluster(10)
		cluster.AddCancellation("first")
		store := cluster.WriteBackup(t)
		cluster.AddTransfers(300)
		cluster.AddCancellation("second")
		err := cluster.RunRound(t.Context(), backuptest.NewFailingStore(store, successCount))
		if isComplete = err == nil; !isComplete {
			require.ErrorIs(t, err, backuptest.ErrInjected)
		}
		options := cluster.NewVerifyOptions(store)
		options.ReleasedCheckpoint = []byte(cluster.ReleasedCheckpoint)
		report, err := restore.Verify(t.Context(), options, t.TempDir())
		require.NoError(t, err, "successCount=%d", successCount)
		require.Contains(t, [][2]uint64{{0, 1}, {300, 2}}, [2]uint64{report.TransferCount, report.CancellationCount})

		cluster.AddCancellation("third")
		require.NoError(t, cluster.RunRound(t.Context(), store))
		report, err = restore.Verify(t.Context(), options, t.TempDir())
		require.NoError(t, err)
		require.EqualValues(t, 3, report.CancellationCount)
		require.EqualValues(t, 300, report.TransferCount)
	}
}

func TestManifestStaysSmall(t *testing.T) {
	cluster := backuptest.NewCluster(3)
	store := cluster.WriteBackup(t)
	initialManifest, err := store.ReadFile("manifest")
	require.NoError(t, err)
	for index := range 260 {
		cluster.AddCancellation(fmt.Sprint("key-", index))
		require.NoError(t, cluster.RunRound(t.Context(), store))
	}
	report, err := restore.Verify(t.Context(), cluster.NewVerifyOptions(store), t.TempDir())
	require.NoError(t, err)
	require.EqualValues(t, 260, report.CancellationCount)
	manifest, err := store.ReadFile("manifest")
	require.NoError(t, err)
	require.Less(t, len(initialManifest), 1000)
	require.Less(t, len(manifest)-len(initialManifest), 800)
}

func TestCopyOfTheAttachedBackupReleasesNothing(t *testing.T) {
	for _, isFormat1 := range []bool{false, true} {
		cluster := backuptest.NewCluster(3)
		original := cluster.WriteBackup(t)
		if isFormat1 {
			backuptest.ConvertToFormat1(t, original)
			cluster.Epoch = 1
		}
		writer := cluster.NewWriter(backuptest.CopyBackup(t, original))
		cluster.AddTransfers(1)
		cluster.AttachBackup(t, original)
		released := string(cluster.SignCheckpoint())
		cluster.AddTransfers(1)
		require.ErrorIs(t, cluster.RunRound(t.Context(), writer.Store), backup.ErrCopied)
		require.ErrorIs(t, backup.Detach(t.Context(), writer.Store, cluster), backup.ErrCopied)
		writer.NeverAttaches = true
		status, err := writer.RunRound(t.Context(), backup.RoundOptions{})
		require.NoError(t, err)
		require.Equal(t, backupformat.Status{TreeSize: cluster.Tree.Size, Timestamp: cluster.Timestamp, SealedTimestamp: cluster.Timestamp, CompleteTimestamp: cluster.Timestamp}, status)
		require.Equal(t, released, cluster.ReleasedCheckpoint)
	}
}

func TestWriterOnAnotherHostIsRefused(t *testing.T) {
	store := backuptest.NewStore(t)
	lock, err := vfs.Default.Lock(fmt.Sprint(store, "/lock"))
	require.NoError(t, err)
	defer lock.Close()
	require.ErrorContains(t, objectstore.RunAsOnlyWriter(store, func(objectstore.Store) error { return nil }), "another host")
}

// A writer is paused after it has read the manifest, and another stores a later checkpoint of the same tree.
func TestCheckpointIsNotReplacedByAnOlderOne(t *testing.T) {
	cluster := backuptest.NewCluster(3)
	store := cluster.WriteBackup(t)
	older := cluster.SignCheckpoint()
	cluster.AddCancellation("later")
	require.NoError(t, cluster.RunRound(t.Context(), store))
	_, err := tiles.Export(t.Context(), store, tiles.ExportOptions{
		RootKey: evidence.GetPublicKey(cluster.RootKey), SignedCheckpoint: older,
		FetchLeaves: func(context.Context, uint64, int) ([][]byte, error) { return cluster.Leaves, nil },
	})
	require.ErrorContains(t, err, "but the new one only")
}
