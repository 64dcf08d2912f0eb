package backup_test

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/domain/sealer"
	"github.com/kalden/kalden/internal/operations/backup"
	"github.com/kalden/kalden/internal/operations/objectstore"
	"github.com/kalden/kalden/internal/replication/storage"
)

// identifiedCluster is a mockCluster that reports its ID and the confirmed checkpoint.
type identifiedCluster struct {
	*mockCluster
	clusterID string
}

func (c identifiedCluster) PrepareBackup(ctx context.Context, request *kaldenv1.PrepareBackupRequest, _ ...grpc.CallOption) (*kaldenv1.PrepareBackupResponse, error) {
	prepared, err := c.mockCluster.PrepareBackup(ctx, request)
	confirmed, _ := evidence.OpenCheckpoint([]byte(c.releasedCheckpoint), evidence.GetPublicKey(c.rootKey))
	prepared.ClusterId, prepared.ConfirmedTreeSize, prepared.ConfirmedTimestamp = c.clusterID, confirmed.TreeSize, confirmed.Timestamp
	prepared.IsFork, prepared.IsRestored = c.clusterID == "rehearsal", c.clusterID == "restored"
	return prepared, err
}

func (c identifiedCluster) runRound(ctx context.Context, store objectstore.Store) error {
	writer := c.newWriter(store)
	writer.Service = c
	_, err := writer.RunRound(ctx, backup.RoundOptions{})
	return err
}

func TestLocationIsClaimedBeforeItsFirstTile(t *testing.T) {
	paused, other, store := identifiedCluster{newMockCluster(300), "paused"}, identifiedCluster{newMockCluster(400), "other"}, openMemoryS3Store(t)
	var otherErr error
	require.NoError(t, paused.runRound(t.Context(), hookedStore{store, func(path string) error {
		if path == "tile/entries/000" {
			otherErr = other.runRound(t.Context(), store)
		}
		return nil
	}}))
	require.ErrorIs(t, otherErr, backup.ErrOtherCluster)
}

func TestRestoredClusterDoesNotContinueASecondCopy(t *testing.T) {
	old := identifiedCluster{newMockCluster(3), "old"}
	store := old.writeBackup(t) // It has no owner, like that of an earlier writer.
	require.Error(t, identifiedCluster{newMockCluster(30), "mistaken"}.runRound(t.Context(), store))
	for range 2 {
		require.NoError(t, old.runRound(t.Context(), store))
		require.ErrorIs(t, identifiedCluster{old.mockCluster, "restored"}.runRound(t.Context(), store), backup.ErrOtherCluster)
		flipBit(t, store, "cluster", 67)
	}
}

func TestRestoredClusterDoesNotClaimTheCopyOfAnEarlierWriter(t *testing.T) {
	old := identifiedCluster{newMockCluster(3), "old"}
	store, restored := old.writeBackup(t), identifiedCluster{old.mockCluster, "restored"}
	old.attachedID = 0 // A restored cluster starts without an attachment.
	require.ErrorIs(t, restored.runRound(t.Context(), store), backup.ErrOtherCluster)
	require.NoError(t, old.runRound(t.Context(), store))

	// An earlier writer has attached this one to the restored cluster.
	require.NoError(t, restored.runRound(t.Context(), restored.writeBackup(t)))

	// The manifest replaces a lost file.
	ownStore := newStore(t)
	for range 2 {
		require.NoError(t, restored.runRound(t.Context(), ownStore))
		require.NoError(t, ownStore.RemoveAll("cluster"))
		require.ErrorIs(t, old.runRound(t.Context(), ownStore), backup.ErrOtherCluster)
	}
}

// clonedStore has the location ID of original, like a block-level clone.
type clonedStore struct {
	objectstore.Store
	original objectstore.Store
}

func (s clonedStore) GetLocationID() (string, error) { return s.original.GetLocationID() }

func TestOnlyOneOfTwoClonesConfirmsAndIsRestored(t *testing.T) {
	cluster := identifiedCluster{newMockCluster(3), "cluster"}
	original := cluster.writeBackup(t)
	clone := clonedStore{copyBackup(t, original), original}
	cluster.addTransfers(1)
	require.NoError(t, cluster.runRound(t.Context(), original))
	released := cluster.releasedCheckpoint
	cluster.addTransfers(1)
	for range 2 {
		require.ErrorIs(t, cluster.runRound(t.Context(), clone), backup.ErrCopied)
	}
	require.Equal(t, released, cluster.releasedCheckpoint)
	requireRefusal(t.Context(), t, cluster.newRestoreOptions(t, clone), "was not attached")
	require.NoError(t, cluster.runRound(t.Context(), original))
}

func TestRestoreOfARehearsalIsARehearsal(t *testing.T) {
	rehearsal := identifiedCluster{newMockCluster(3), "rehearsal"}
	options := rehearsal.newRestoreOptions(t, rehearsal.writeBackup(t))
	require.NoError(t, rehearsal.runRound(t.Context(), options.Store))
	_, err := runRestore(t.Context(), options)
	require.NoError(t, err)
	require.Contains(t, readRows(t, options)[fmt.Sprintf("%d %x", storage.ColumnData, sealer.GetJournalKey())], `"is_fork":true,"is_restored":true`)
}
