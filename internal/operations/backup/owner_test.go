package backup_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/operations/backup"
	"github.com/kalden/kalden/internal/operations/backup/backuptest"
)

func TestLocationIsClaimedBeforeItsFirstTile(t *testing.T) {
	paused, other, store := backuptest.IdentifiedCluster{Cluster: backuptest.NewCluster(300), ClusterID: "paused"}, backuptest.IdentifiedCluster{Cluster: backuptest.NewCluster(400), ClusterID: "other"}, backuptest.OpenMemoryS3Store(t)
	var otherErr error
	require.NoError(t, paused.RunRound(t.Context(), backuptest.HookedStore{Store: store, BeforeWrite: func(path string) error {
		if path == "tile/entries/000" {
			otherErr = other.RunRound(t.Context(), store)
		}
		return nil
	}}))
	require.ErrorIs(t, otherErr, backup.ErrOtherCluster)
}

func TestRestoredClusterDoesNotContinueASecondCopy(t *testing.T) {
	old := backuptest.IdentifiedCluster{Cluster: backuptest.NewCluster(3), ClusterID: "old"}
	store := old.WriteBackup(t) // It has no owner, like that of an earlier writer.
	require.Error(t, backuptest.IdentifiedCluster{Cluster: backuptest.NewCluster(30), ClusterID: "mistaken"}.RunRound(t.Context(), store))
	for range 2 {
		require.NoError(t, old.RunRound(t.Context(), store))
		require.ErrorIs(t, backuptest.IdentifiedCluster{Cluster: old.Cluster, ClusterID: "restored"}.RunRound(t.Context(), store), backup.ErrOtherCluster)
		backuptest.FlipBit(t, store, "cluster", 67)
	}
}

func TestRestoredClusterDoesNotClaimTheCopyOfAnEarlierWriter(t *testing.T) {
	old := backuptest.IdentifiedCluster{Cluster: backuptest.NewCluster(3), ClusterID: "old"}
	store, restored := old.WriteBackup(t), backuptest.IdentifiedCluster{Cluster: old.Cluster, ClusterID: "restored"}
	old.AttachedID = 0 // A restored cluster starts without an attachment.
	require.ErrorIs(t, restored.RunRound(t.Context(), store), backup.ErrOtherCluster)
	require.NoError(t, old.RunRound(t.Context(), store))

	// An earlier writer has attached this one to the restored cluster.
	require.NoError(t, restored.RunRound(t.Context(), restored.WriteBackup(t)))

	// The manifest replaces a lost file.
	ownStore := backuptest.NewStore(t)
	for range 2 {
		require.NoError(t, restored.RunRound(t.Context(), ownStore))
		require.NoError(t, ownStore.RemoveAll("cluster"))
		require.ErrorIs(t, old.RunRound(t.Context(), ownStore), backup.ErrOtherCluster)
	}
}

func TestOnlyOneOfTwoClonesConfirmsAndIsRestored(t *testing.T) {
	cluster := backuptest.IdentifiedCluster{Cluster: backuptest.NewCluster(3), ClusterID: "cluster"}
	original := cluster.WriteBackup(t)
	clone := backuptest.ClonedStore{Store: backuptest.CopyBackup(t, original), Original: original}
	cluster.AddTransfers(1)
	require.NoError(t, cluster.RunRound(t.Context(), original))
	released := cluster.ReleasedCheckpoint
	cluster.AddTransfers(1)
	for range 2 {
		require.ErrorIs(t, cluster.RunRound(t.Context(), clone), backup.ErrCopied)
	}
	require.Equal(t, released, cluster.ReleasedCheckpoint)
	backuptest.RequireRefusal(t.Context(), t, cluster.NewRestoreOptions(t, clone), "was not attached")
	require.NoError(t, cluster.RunRound(t.Context(), original))
}
