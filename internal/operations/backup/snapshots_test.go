package backup_test

import (
	"cmp"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/evidence/tiles"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/operations/backup"
	"github.com/kalden/kalden/internal/operations/backup/backuptest"
	"github.com/kalden/kalden/internal/operations/backupformat"
	"github.com/kalden/kalden/internal/operations/objectstore"
	"github.com/kalden/kalden/internal/operations/restore"
	"github.com/kalden/kalden/internal/operations/statesnapshot"
)

func runOnce(t *testing.T, cluster *backuptest.Cluster, store objectstore.Store) error {
	_, err := cluster.NewWriter(store).RunOnce(t.Context(), time.Millisecond)
	return err
}

func verifySnapshots(t *testing.T, cluster *backuptest.Cluster, store objectstore.Store) (snapshotTimestamp uint64) {
	report, err := restore.Verify(t.Context(), cluster.NewVerifyOptions(store), t.TempDir())
	require.NoError(t, err)
	return report.SnapshotTimestamp
}

func runSnapshotRounds(t *testing.T, writer *backup.Writer) {
	_, firstErr := writer.RunRound(t.Context(), backup.RoundOptions{})
	require.NoError(t, cmp.Or(firstErr, writer.WriteSnapshots(t.Context())))
	_, err := writer.RunRound(t.Context(), backup.RoundOptions{})
	require.NoError(t, err)
}

func listSnapshotFiles(t *testing.T, store objectstore.Store) []string {
	paths, err := fs.Glob(os.DirFS(store.(objectstore.Local).GetPath()), statesnapshot.PathPrefix+"*/*")
	require.NoError(t, err)
	return paths
}

func TestSnapshotsSurviveAFailureOfAnyWrite(t *testing.T) {
	t.Parallel()
	for name, openStore := range map[string]func(*testing.T) objectstore.Store{
		"directory": func(t *testing.T) objectstore.Store { return backuptest.NewStore(t) }, "S3": backuptest.OpenMemoryS3Store,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			backuptest.CheckSnapshotFailures(t, func() objectstore.Store { return openStore(t) })
		})
	}
}

func TestWriterRepairsEachSnapshotFile(t *testing.T) {
	t.Parallel()
	cluster, store := backuptest.NewCluster(10), backuptest.NewStore(t)
	cluster.AddDistantRoots(1)
	require.NoError(t, runOnce(t, cluster, store))
	for _, path := range listSnapshotFiles(t, store) {
		writer := cluster.NewWriter(store)
		runSnapshotRounds(t, writer)
		require.NoError(t, store.WriteFile(path, []byte("damaged")))
		_, err := restore.Verify(t.Context(), cluster.NewVerifyOptions(store), t.TempDir())
		require.ErrorContains(t, err, path)
		for step := (backup.ScanStep{}); !step.IsPassComplete; {
			step, err = writer.CheckSnapshotFile(t.Context())
			require.NoError(t, err)
		}
		require.NotZero(t, verifySnapshots(t, cluster, store))
	}
}

func TestNextSnapshotFollowsTheLossOfAllSnapshotFiles(t *testing.T) {
	t.Parallel()
	for _, restarts := range []bool{false, true} {
		cluster, store := backuptest.NewCluster(10), backuptest.NewStore(t)
		writer := cluster.NewWriter(store)
		cluster.AddDistantRoots(3)
		runSnapshotRounds(t, writer)
		require.NoError(t, store.RemoveAll(filepath.Clean(statesnapshot.PathPrefix)))
		expected := cluster.AddDistantRoots(1)
		if restarts {
			writer = cluster.NewWriter(store)
		}
		runSnapshotRounds(t, writer)
		require.Equal(t, expected, verifySnapshots(t, cluster, store))
	}
}

func TestRevocationOfTheCatalogKeyRebuildsOnlyAfterARestart(t *testing.T) {
	t.Parallel()
	for _, restarts := range []bool{false, true} {
		cluster, writtenPaths := backuptest.NewCluster(10), make(chan string, 1000)
		store := backuptest.HookedStore{Store: backuptest.NewStore(t), BeforeWrite: func(path string) error {
			if isMatch, _ := filepath.Match(statesnapshot.PathPrefix+"*/*", path); isMatch {
				writtenPaths <- path
			}
			return nil
		}}
		writer, expected := cluster.NewWriter(store), cluster.AddDistantRoots(2)
		runSnapshotRounds(t, writer)
		cluster.CommitRecord(evidence.RevokeKey(cluster.RootKey, cluster.CheckpointSigner.GetCertificate()).AppendStored(nil, cluster.IssueTimestamp(), "admin"))
		cluster.RevokedKeyIDs = []uint64{uint64(cluster.CheckpointSigner.GetKeyID())}
		cluster.CheckpointSigner = evidence.CertifyKey(cluster.RootKey, evidence.DeriveKey("new checkpoints"), evidence.PurposeCheckpoints, "checkpoints")
		if restarts {
			writer = cluster.NewWriter(store)
		}
		earlierCount := len(writtenPaths)
		// The writer may stop after the round that stores the revocation.
		_, err := writer.RunRound(t.Context(), backup.RoundOptions{})
		require.NoError(t, err)
		require.Equal(t, restarts, verifySnapshots(t, cluster, store) != expected)
		runSnapshotRounds(t, writer)
		require.Equal(t, expected, verifySnapshots(t, cluster, store))
		require.Equal(t, restarts, len(writtenPaths) > earlierCount+1)
	}
}

func TestSignedSnapshotThatTheLogContradictsIsReplaced(t *testing.T) {
	t.Parallel()
	cluster, store := backuptest.NewCluster(10), backuptest.NewStore(t)
	cluster.AddDistantRoots(1)
	require.NoError(t, runOnce(t, cluster, store))
	manifest, err := backupformat.ReadManifest(store)
	require.NoError(t, err)
	snapshots := &statesnapshot.Backup{Store: store, RootKey: evidence.GetPublicKey(cluster.RootKey)}
	snapshots.Export, err = tiles.OpenSnapshot(store, snapshots.RootKey)
	require.NoError(t, err)
	forged, err := snapshots.NewEmptySnapshot().BuildNext(t.Context(), &manifest)
	require.NoError(t, err)
	forged.Tree.Subtrees[0][0]++
	require.NoError(t, store.WriteFile(statesnapshot.GetFilePath(forged.GetEntry().Hash), protocol.EncodeJSON(forged)))
	hash, err := snapshots.WriteCatalog(statesnapshot.Catalog{}.AddEntry(forged.GetEntry()))
	manifest.Snapshots = cluster.CheckpointSigner.SignSnapshotCatalog(hash)
	require.NoError(t, cmp.Or(err, manifest.WriteToStore(store)))
	_, err = restore.Verify(t.Context(), cluster.NewVerifyOptions(store), t.TempDir())
	require.ErrorIs(t, err, statesnapshot.ErrInvalid)

	expected := cluster.AddDistantRoots(1)
	require.ErrorIs(t, runOnce(t, cluster, store), statesnapshot.ErrDiffers)
	require.NoError(t, runOnce(t, cluster, store))
	require.Equal(t, expected, verifySnapshots(t, cluster, store))
}
