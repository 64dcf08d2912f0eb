package backup_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/evidence/tiles"
	"github.com/kalden/kalden/internal/operations/backup"
	"github.com/kalden/kalden/internal/operations/objectstore"
)

func TestBackupCoversTheReleasedCheckpointAfterAFailureOfAnyWrite(t *testing.T) {
	for successCount, isComplete := int64(0), false; !isComplete; successCount++ {
		cluster := newMockCluster(10)
		cluster.addCancellation("first")
		store := cluster.writeBackup(t)
		cluster.addTransfers(300)
		cluster.addCancellation("second")
		err := cluster.runRound(t.Context(), newFailingStore(store, successCount))
		if isComplete = err == nil; !isComplete {
			require.ErrorIs(t, err, errInjected)
		}
		options := cluster.newVerifyOptions(store)
		options.ReleasedCheckpoint = []byte(cluster.releasedCheckpoint)
		report, err := backup.Verify(t.Context(), options, t.TempDir())
		require.NoError(t, err, "successCount=%d", successCount)
		require.Contains(t, [][2]uint64{{0, 1}, {300, 2}}, [2]uint64{report.TransferCount, report.CancellationCount})

		cluster.addCancellation("third")
		require.NoError(t, cluster.runRound(t.Context(), store))
		report, err = backup.Verify(t.Context(), options, t.TempDir())
		require.NoError(t, err)
		require.EqualValues(t, 3, report.CancellationCount)
		require.EqualValues(t, 300, report.TransferCount)
	}
}

func TestManifestStaysSmall(t *testing.T) {
	cluster := newMockCluster(3)
	store := cluster.writeBackup(t)
	initialManifest, err := store.ReadFile("manifest")
	require.NoError(t, err)
	for index := range 260 {
		cluster.addCancellation(fmt.Sprint("key-", index))
		require.NoError(t, cluster.runRound(t.Context(), store))
	}
	report, err := backup.Verify(t.Context(), cluster.newVerifyOptions(store), t.TempDir())
	require.NoError(t, err)
	require.EqualValues(t, 260, report.CancellationCount)
	manifest, err := store.ReadFile("manifest")
	require.NoError(t, err)
	require.Less(t, len(initialManifest), 1000)
	require.Less(t, len(manifest)-len(initialManifest), 800)
}

func copyBackup(t *testing.T, original objectstore.Store) objectstore.Store {
	copied := newStore(t)
	require.NoError(t, os.CopyFS(fmt.Sprint(copied), os.DirFS(fmt.Sprint(original))))
	return copied
}

// convertToFormat1 removes the newer fields from a manifest.
func convertToFormat1(t *testing.T, store objectstore.Store) {
	content, err := store.ReadFile("manifest")
	require.NoError(t, err)
	var fields map[string]any
	require.NoError(t, json.Unmarshal(content[bytes.IndexByte(content, '\n'):], &fields))
	content, err = json.Marshal(map[string]any{"format": 1, "backup_id": fields["backup_id"], "timestamp": fields["timestamp"], "is_attached": true, "segments": fields["segments"]})
	require.NoError(t, err)
	require.NoError(t, store.WriteFile("manifest", fmt.Appendf(nil, "%x\n%s", sha256.Sum256(content), content)))
}

func TestCopyOfTheAttachedBackupReleasesNothing(t *testing.T) {
	for _, isFormat1 := range []bool{false, true} {
		cluster := newMockCluster(3)
		original := cluster.writeBackup(t)
		if isFormat1 {
			convertToFormat1(t, original)
			cluster.epoch = 1
		}
		writer := cluster.newWriter(copyBackup(t, original))
		cluster.addTransfers(1)
		cluster.attachBackup(t, original)
		released := string(cluster.signCheckpoint())
		cluster.addTransfers(1)
		require.ErrorIs(t, cluster.runRound(t.Context(), writer.Store), backup.ErrCopied)
		require.ErrorIs(t, backup.Detach(t.Context(), writer.Store, cluster), backup.ErrCopied)
		writer.NeverAttaches = true
		status, err := writer.RunRound(t.Context(), backup.RoundOptions{})
		require.NoError(t, err)
		require.Equal(t, backup.Status{TreeSize: cluster.tree.Size, Timestamp: cluster.timestamp, SealedTimestamp: cluster.timestamp, CompleteTimestamp: cluster.timestamp}, status)
		require.Equal(t, released, cluster.releasedCheckpoint)
	}
}

func TestWriterOnAnotherHostIsRefused(t *testing.T) {
	store := newStore(t)
	lock, err := vfs.Default.Lock(fmt.Sprint(store, "/lock"))
	require.NoError(t, err)
	defer lock.Close()
	require.ErrorContains(t, objectstore.RunAsOnlyWriter(store, func(objectstore.Store) error { return nil }), "another host")
}

// A writer is paused after it has read the manifest, and another stores a later checkpoint of the same tree.
func TestCheckpointIsNotReplacedByAnOlderOne(t *testing.T) {
	cluster := newMockCluster(3)
	store := cluster.writeBackup(t)
	older := cluster.signCheckpoint()
	cluster.addCancellation("later")
	require.NoError(t, cluster.runRound(t.Context(), store))
	_, err := tiles.Export(t.Context(), store, tiles.ExportOptions{
		RootKey: evidence.GetPublicKey(cluster.rootKey), SignedCheckpoint: older,
		FetchLeaves: func(context.Context, uint64, int) ([][]byte, error) { return cluster.leaves, nil },
	})
	require.ErrorContains(t, err, "but the new one only")
}
