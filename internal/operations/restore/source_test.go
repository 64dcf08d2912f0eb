package restore_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/operations/backup/backuptest"
	"github.com/kalden/kalden/internal/operations/restore"
)

func TestVerifyChecksTheHashTilesOfARemoteBackup(t *testing.T) {
	cluster := backuptest.NewCluster(600)
	store := cluster.WriteBackup(t)
	options := cluster.NewVerifyOptions(backuptest.NewFailingStore(store, 0))
	for _, path := range []string{"tile/0/001", "tile/0/002.p/89", "tile/1/000.p/2"} {
		_, err := restore.Verify(t.Context(), options, t.TempDir())
		require.NoError(t, err)
		backuptest.FlipBit(t, store, path, 0)
		_, err = restore.Verify(t.Context(), options, t.TempDir())
		require.ErrorContains(t, err, path)
		backuptest.FlipBit(t, store, path, 0)
	}
}

func TestKeyOfTheStoredCheckpointIsCheckedAgainstItsOwnTree(t *testing.T) {
	old := backuptest.NewCluster(3)
	store, stalled := old.WriteBackup(t), &backuptest.StalledCluster{Cluster: old, SignedCheckpoint: old.SignCheckpoint()}
	old.CommitRecord(evidence.RevokeKey(old.RootKey, old.CheckpointSigner.GetCertificate()).AppendStored(nil, old.IssueTimestamp(), "admin"))
	stalled.CopyUnsealed(t, store, old.Leaves[len(old.Leaves)-1:])
	_, err := restore.Verify(t.Context(), old.NewVerifyOptions(store), t.TempDir())
	require.NoError(t, err)

	// The revoked key signs a tree with its own revocation.
	stalled.SignedCheckpoint = old.SignCheckpoint()
	old.AddTransfers(1)
	stalled.CopyUnsealed(t, store, old.Leaves[len(old.Leaves)-1:])
	backuptest.RequireRefusal(t.Context(), t, old.NewRestoreOptions(t, store), "revoked")
}

func TestVerifyRefusesARequestWithTwoOutcomes(t *testing.T) {
	for _, requestKeys := range [][]string{{"key-4"}, {"repeated", "repeated"}} {
		cluster := backuptest.NewCluster(3)
		cluster.AddTransfers(1)
		for _, requestKey := range requestKeys {
			cluster.AddCancellation(requestKey)
		}
		options := cluster.NewRestoreOptions(t, cluster.WriteBackup(t))
		backuptest.RequireRefusal(t.Context(), t, options, "contradicts itself")
		_, err := restore.Verify(t.Context(), options.VerifyOptions, t.TempDir())
		require.ErrorContains(t, err, "has another outcome")
	}
}
