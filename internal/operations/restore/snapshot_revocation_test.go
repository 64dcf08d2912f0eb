package restore_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/operations/backup/backuptest"
	"github.com/kalden/kalden/internal/operations/restore"
)

func TestUnsealedRevocationLeavesTheCatalogValid(t *testing.T) {
	t.Parallel()
	old := backuptest.NewCluster(3)
	cutoffTimestamp, store := old.AddStateRoot(), old.WriteBackup(t)
	writeSnapshots(t, old, store)
	stalled := &backuptest.StalledCluster{Cluster: old, SignedCheckpoint: old.SignCheckpoint()}
	old.CommitRecord(evidence.RevokeKey(old.RootKey, old.CheckpointSigner.GetCertificate()).AppendStored(nil, old.IssueTimestamp(), "admin"))
	stalled.CopyUnsealed(t, store, old.Leaves[len(old.Leaves)-1:])
	_, err := restore.Verify(t.Context(), old.NewVerifyOptions(store), t.TempDir())
	require.NoError(t, err)

	options := old.NewRestoreOptions(t, store)
	options.FromSnapshot = true
	report, err := backuptest.RunRestore(t.Context(), options)
	require.NoError(t, err)
	require.Equal(t, []uint64{cutoffTimestamp, old.Tree.Size}, []uint64{report.FromSnapshotTimestamp, report.TreeSize})
}
