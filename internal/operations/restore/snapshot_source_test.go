package restore_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/operations/backup/backuptest"
	"github.com/kalden/kalden/internal/operations/restore"
)

func TestSnapshotIsSelectedByItsAge(t *testing.T) {
	t.Parallel()
	old := backuptest.NewCluster(3)
	store := old.WriteBackup(t)
	options := old.NewRestoreOptions(t, store)
	options.FromSnapshot = true
	backuptest.RequireRefusal(t.Context(), t, options, "has no state snapshot")

	olderCutoff, newestCutoff := old.AddDistantRoots(1), old.AddDistantRoots(1)
	writeSnapshots(t, old, store)
	for minAge, expectedCutoff := range map[time.Duration]uint64{0: newestCutoff, time.Hour: olderCutoff, 1000 * time.Hour: newestCutoff} {
		options.MinSnapshotAge = minAge
		report, err := restore.Verify(t.Context(), options.VerifyOptions, t.TempDir())
		require.NoError(t, err)
		require.Equal(t, expectedCutoff, report.FromSnapshotTimestamp, minAge)
		require.Equal(t, []uint64{20, 2}, []uint64{report.TransferCount, report.CancellationCount})
	}
}

// A rehearsal with `backup verify --from-snapshot` must predict whether the restore succeeds.
func TestRestoreFromASnapshotRefusesTheDamageThatItsVerificationReports(t *testing.T) {
	t.Parallel()
	old := backuptest.NewCluster(10)
	old.AddCancellation("before")
	old.AddTransfers(800)
	old.AddStateRoot()
	old.AddCancellation("after")
	old.AddTransfers(300)
	store := old.WriteBackup(t)
	writeSnapshots(t, old, store)
	verified, err := restore.Verify(t.Context(), old.NewVerifyOptions(store), t.TempDir())
	require.NoError(t, err)
	var unreadPaths []string
	for _, path := range backuptest.ListFiles(t, store) {
		original, err := store.ReadFile(path)
		require.NoError(t, err)
		if len(original) == 0 {
			continue
		}
		backuptest.FlipBit(t, store, path, len(original)/2)
		options := old.NewRestoreOptions(t, store)
		options.FromSnapshot, options.AllowsFork, options.Topology.Nodes = true, true, options.Topology.Nodes[:1]
		options.VerifiedSnapshots = verified.VerifiedSnapshots
		_, verifyErr := restore.Verify(t.Context(), options.VerifyOptions, t.TempDir())
		_, restoreErr := backuptest.RunRestore(t.Context(), options)
		require.Equal(t, verifyErr == nil, restoreErr == nil, "path=%s: %v, %v", path, verifyErr, restoreErr)
		if restoreErr == nil {
			unreadPaths = append(unreadPaths, path)
		}
		require.NoError(t, store.WriteFile(path, original))
	}
	require.Equal(t, []string{"tile/0/000", "tile/0/001", "tile/0/002", "tile/entries/000"}, unreadPaths)
}

func TestWholeBackupWithoutASnapshotNeedsNoBase(t *testing.T) {
	old := backuptest.NewCluster(3)
	options := old.NewRestoreOptions(t, old.WriteBackup(t))
	options.BaseStore = backuptest.NewStore(t)
	report, err := backuptest.RunRestore(t.Context(), options)
	require.NoError(t, err)
	require.Zero(t, report.FromSnapshotTimestamp)
}
