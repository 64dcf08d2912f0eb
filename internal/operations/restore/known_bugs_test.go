//go:build knownbugs

package restore_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/operations/backup"
	"github.com/kalden/kalden/internal/operations/backup/backuptest"
	"github.com/kalden/kalden/internal/testing/knownbug"
)

func TestKnownBugOriginalIsRestoredAfterItsCloneHasConfirmed(t *testing.T) {
	knownbug.ExpectFailure(t, "a backup whose block-level clone has released later receipts is restored without --allow-fork", `the outdated original was restored`, func(t *testing.T) {
		cluster := backuptest.IdentifiedCluster{Cluster: backuptest.NewCluster(3), ClusterID: "cluster"}
		original := cluster.WriteBackup(t)
		cluster.AddTransfers(1)
		cloneErr := cluster.RunRound(t.Context(), backuptest.ClonedStore{Store: backuptest.CopyBackup(t, original), Original: original})
		_, restoreErr := backuptest.RunRestore(t.Context(), cluster.NewRestoreOptions(t, original))
		require.Error(t, errors.Join(cloneErr, restoreErr), "the outdated original was restored")
	})
}

func TestKnownBugRestoreWithASlowClockStartsBelowOldTimestamps(t *testing.T) {
	knownbug.ExpectFailure(t, "a restore whose clock is behind starts below timestamps that the old cluster issued after the last round", `StartTimestamp of the restored cluster`, func(t *testing.T) {
		old, store := backuptest.NewCluster(3), backuptest.NewStore(t)
		roundTime, writer, options := time.Unix(0, int64(old.Timestamp)), old.NewWriter(store), old.NewRestoreOptions(t, store)
		writer.GetWallTime = func() time.Time { return roundTime }
		_, err := writer.RunRound(t.Context(), backup.RoundOptions{})
		require.NoError(t, err)
		old.Timestamp += uint64(time.Hour)
		options.GetWallTime, options.AllowsFork = func() time.Time { return roundTime.Add(10 * time.Minute) }, true
		report, err := backuptest.RunRestore(t.Context(), options)
		require.NoError(t, err)
		require.Greater(t, report.StartTimestamp, old.Timestamp, "StartTimestamp of the restored cluster")
	})
}

func TestKnownBugOldSnapshotIsRestored(t *testing.T) {
	knownbug.ExpectFailure(t, "a directory whose file system was returned to a snapshot is restored without --moved, and lacks released receipts", `the old snapshot was restored`, func(t *testing.T) {
		cluster := backuptest.NewCluster(3)
		store := cluster.WriteBackup(t)
		// Like a snapshot, the link keeps the file's inode and times.
		manifestPath, snapshotPath := filepath.Join(fmt.Sprint(store), "manifest"), filepath.Join(t.TempDir(), "manifest")
		require.NoError(t, os.Link(manifestPath, snapshotPath))
		cluster.AddTransfers(1)
		require.NoError(t, cluster.RunRound(t.Context(), store))
		require.NoError(t, os.Rename(snapshotPath, manifestPath))
		_, err := backuptest.RunRestore(t.Context(), cluster.NewRestoreOptions(t, store))
		require.Error(t, err, "the old snapshot was restored")
	})
}

func TestKnownBugForkOfAnEarlierReleaseCanBeHidden(t *testing.T) {
	knownbug.ExpectFailure(t, "no attestation of an earlier release covers is_fork, so its removal from the manifest goes unnoticed", `the restored cluster is no fork`, func(t *testing.T) {
		c := backuptest.NewAttestingCluster(t)
		c.LacksManifestAttestation, c.Service = true, backuptest.IdentifiedCluster{Cluster: c.Cluster, ClusterID: "rehearsal"}
		c.StartWriter(t)
		require.True(t, isRestoredAsFork(t, c, removeField(t, c.Store, "is_fork")), "the restored cluster is no fork")
	})
}
