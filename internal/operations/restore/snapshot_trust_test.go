package restore_test

import (
	"encoding/json"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/operations/backup/backuptest"
	"github.com/kalden/kalden/internal/operations/backupformat"
	"github.com/kalden/kalden/internal/operations/objectstore"
	"github.com/kalden/kalden/internal/operations/restore"
	"github.com/kalden/kalden/internal/operations/statesnapshot"
)

// forgeCatalog returns a copy of store with a changed and signed catalog.
func forgeCatalog(t *testing.T, c *backuptest.Cluster, store objectstore.Store, change func(forged objectstore.Store, entries []statesnapshot.Entry)) objectstore.Store {
	forged := backuptest.CopyBackup(t, store)
	snapshots := &statesnapshot.Backup{Store: forged, RootKey: evidence.GetPublicKey(c.RootKey)}
	manifest, err := backupformat.ReadManifest(forged)
	require.NoError(t, err)
	catalog, err := snapshots.OpenCatalog(manifest.Snapshots)
	require.NoError(t, err)
	change(forged, catalog.Entries)
	hash, err := snapshots.WriteCatalog(catalog)
	manifest.Snapshots = c.CheckpointSigner.SignSnapshotCatalog(hash)
	require.NoError(t, errors.Join(err, manifest.WriteToStore(forged)))
	return forged
}

// removeRequestKeys returns a copy of store in which the snapshot at index has no request keys.
func removeRequestKeys(t *testing.T, c *backuptest.Cluster, store objectstore.Store, index int) objectstore.Store {
	return forgeCatalog(t, c, store, func(forged objectstore.Store, entries []statesnapshot.Entry) {
		var snapshot statesnapshot.Snapshot
		content, err := forged.ReadFile(statesnapshot.GetFilePath(entries[index].Hash))
		require.NoError(t, errors.Join(err, json.Unmarshal(content, &snapshot)))
		for runIndex, run := range snapshot.KeyRuns {
			snapshot.KeyRuns[runIndex] = statesnapshot.KeyRun{CutoffTimestamp: run.CutoffTimestamp}
		}
		entries[index] = snapshot.GetEntry()
		require.NoError(t, forged.WriteFile(statesnapshot.GetFilePath(snapshot.GetEntry().Hash), protocol.EncodeJSON(&snapshot)))
	})
}

func TestChangedEntryOfAVerifiedSnapshotIsRefused(t *testing.T) {
	t.Parallel()
	old := backuptest.NewCluster(3)
	store := old.WriteBackup(t)
	old.AddDistantRoots(2)
	writeSnapshots(t, old, store)
	verified, err := restore.Verify(t.Context(), old.NewVerifyOptions(store), t.TempDir())
	require.NoError(t, err)
	for _, change := range []func(objectstore.Store, []statesnapshot.Entry){
		func(_ objectstore.Store, entries []statesnapshot.Entry) { entries[0].AccountCount++ },
		func(_ objectstore.Store, entries []statesnapshot.Entry) {
			entries[0], entries[1] = entries[1], entries[0]
		},
	} {
		options := old.NewRestoreOptions(t, forgeCatalog(t, old, store, change))
		options.FromSnapshot, options.IsMoved, options.VerifiedSnapshots = true, true, verified.VerifiedSnapshots
		backuptest.RequireRefusal(t.Context(), t, options, statesnapshot.ErrInvalid.Error())
	}
}

func TestRestoreRefusesASignedSnapshotThatTheLogDoesNotYield(t *testing.T) {
	t.Parallel()
	old := backuptest.NewCluster(3)
	store := old.WriteBackup(t)
	old.AddDistantRoots(2)
	writeSnapshots(t, old, store)
	verified, err := restore.Verify(t.Context(), old.NewVerifyOptions(store), t.TempDir())
	require.NoError(t, err)
	require.Len(t, verified.VerifiedSnapshots, 2)
	for index := range verified.VerifiedSnapshots {
		options := old.NewRestoreOptions(t, removeRequestKeys(t, old, store, index))
		options.FromSnapshot, options.IsMoved = true, true
		for _, options.VerifiedSnapshots = range [][]string{nil, verified.VerifiedSnapshots} {
			backuptest.RequireRefusal(t.Context(), t, options, statesnapshot.ErrDiffers.Error())
			_, err := restore.Verify(t.Context(), options.VerifyOptions, t.TempDir())
			require.ErrorIs(t, err, statesnapshot.ErrDiffers)
		}
		require.ErrorIs(t, planRestore(t, options), statesnapshot.ErrDiffers)
	}
}

func TestOnlyUnverifiedSnapshotsAreComputedFromTheLog(t *testing.T) {
	t.Parallel()
	old := backuptest.NewCluster(10)
	old.AddTransfers(800)
	old.AddDistantRoots(1)
	store := old.WriteBackup(t)
	writeSnapshots(t, old, store)
	verified, err := restore.Verify(t.Context(), old.NewVerifyOptions(store), t.TempDir())
	require.NoError(t, err)
	expectedCutoff := old.AddDistantRoots(1)
	writeSnapshots(t, old, store)
	// Only the computation of the first snapshot reads this bundle.
	backuptest.FlipBit(t, store, "tile/entries/000", 100)
	options := old.NewRestoreOptions(t, store)
	options.FromSnapshot = true
	backuptest.RequireRefusal(t.Context(), t, options, "NOT VERIFIED")
	options.VerifiedSnapshots = verified.VerifiedSnapshots
	report, err := backuptest.RunRestore(t.Context(), options)
	require.NoError(t, err)
	require.Equal(t, expectedCutoff, report.FromSnapshotTimestamp)
	require.Len(t, report.VerifiedSnapshots, 2)
}
