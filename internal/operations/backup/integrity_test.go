package backup_test

import (
	"fmt"
	"io/fs"
	"os"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/evidence/tiles"
	"github.com/kalden/kalden/internal/operations/backup"
	"github.com/kalden/kalden/internal/operations/backup/backuptest"
	"github.com/kalden/kalden/internal/operations/objectstore"
	"github.com/kalden/kalden/internal/operations/restore"
)

// failWrites returns a store in which each write of failingPath fails.
func failWrites(store objectstore.Store, failingPath string) objectstore.Store {
	return backuptest.HookedStore{Store: store, BeforeWrite: func(path string) error {
		if path == failingPath {
			return backuptest.ErrInjected
		}
		return nil
	}}
}

// syncFailingStore keeps the manifest that a power loss would leave. While isFailing, the sync after its rename fails.
type syncFailingStore struct {
	objectstore.Store
	isFailing       bool
	durableManifest []byte
}

func (s *syncFailingStore) WriteFile(path string, content []byte) error {
	if err := s.Store.WriteFile(path, content); err != nil || path != "manifest" {
		return err
	}
	if s.isFailing {
		return backuptest.ErrInjected
	}
	s.durableManifest = content
	return nil
}

func TestUnsyncedManifestIsWrittenAgainBeforeARelease(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		cluster := backuptest.NewCluster(3)
		store := &syncFailingStore{Store: backuptest.NewStore(t)}
		cluster.AttachBackup(t, store)
		writer := cluster.NewWriter(store)
		backuptest.RunIdleRounds(t, cluster, writer, 1)
		cluster.AddTransfers(1)
		store.isFailing = true
		_, err := writer.RunRound(t.Context(), backup.RoundOptions{})
		require.ErrorIs(t, err, backuptest.ErrInjected)
		if store.isFailing = false; isRestarted {
			writer = cluster.NewWriter(store)
		}
		_, err = writer.RunRound(t.Context(), backup.RoundOptions{})
		require.NoError(t, err)

		require.NoError(t, store.WriteFile("manifest", store.durableManifest))
		options := cluster.NewVerifyOptions(store)
		options.ReleasedCheckpoint = []byte(cluster.ReleasedCheckpoint)
		_, err = restore.Verify(t.Context(), options, t.TempDir())
		require.NoError(t, err, "isRestarted=%t", isRestarted)
	}
}

func TestLostFileIsRememberedAcrossRestarts(t *testing.T) {
	for _, pattern := range []string{"tile/entries/000", "requests/*/*"} {
		cluster := backuptest.NewCluster(300)
		cluster.AddCancellation("lost")
		store := cluster.WriteBackup(t)
		paths, err := fs.Glob(os.DirFS(fmt.Sprint(store)), pattern)
		require.NoError(t, err)
		require.NoError(t, store.RemoveAll(paths[0]))
		writer := cluster.NewWriter(failWrites(store, paths[0]))
		for _, err = writer.RunRound(t.Context(), backup.RoundOptions{}); err == nil; {
			_, err = writer.RunScanStep(t.Context())
		}
		require.ErrorIs(t, err, backuptest.ErrInjected)

		// These rounds move the segment from the manifest to an older list.
		writer, released := cluster.NewWriter(writer.Store), cluster.ReleasedCheckpoint
		for index := range 260 {
			cluster.AddCancellation(fmt.Sprint(index))
			_, err = writer.RunRound(t.Context(), backup.RoundOptions{})
			require.ErrorContains(t, err, paths[0])
			_, _ = writer.RunScanStep(t.Context())
		}
		require.Equal(t, released, cluster.ReleasedCheckpoint)

		_, err = cluster.NewWriter(store).RunOnce(t.Context(), 0)
		require.NoError(t, err)
		requireRepair(t, cluster, cluster.NewWriter(store), paths[0])
	}
}

// unreadableStore denies the reads of path until it has been written requiredWriteCount times.
type unreadableStore struct {
	objectstore.Store
	path               string
	requiredWriteCount atomic.Int64
}

func (s *unreadableStore) ReadFile(path string) ([]byte, error) {
	if path == s.path && s.requiredWriteCount.Load() > 0 {
		return nil, fs.ErrPermission
	}
	return s.Store.ReadFile(path)
}

func (s *unreadableStore) WriteFile(path string, content []byte) error {
	if path == s.path {
		s.requiredWriteCount.Add(-1)
	}
	return s.Store.WriteFile(path, content)
}

func TestUnreadableFileCountsAsLostUntilItIsReadable(t *testing.T) {
	cluster := backuptest.NewCluster(300)
	store := &unreadableStore{Store: cluster.WriteBackup(t), path: tiles.GetBundle(0, 300).GetPath()}
	store.requiredWriteCount.Store(2)
	writer := cluster.NewWriter(store)
	_, err := writer.RunRound(t.Context(), backup.RoundOptions{})
	for err == nil {
		_, err = writer.RunScanStep(t.Context())
	}
	require.ErrorIs(t, err, fs.ErrPermission)
	_, err = writer.RunRound(t.Context(), backup.RoundOptions{})
	require.ErrorContains(t, err, store.path)
	_, err = writer.RunScanStep(t.Context())
	require.NoError(t, err)
	requireRepair(t, cluster, writer, store.path)
}

func TestDamagedBundleOfAFailedRoundIsFetchedAgain(t *testing.T) {
	cluster := backuptest.NewCluster(10)
	store := cluster.WriteBackup(t)
	cluster.AddTransfers(600)
	require.ErrorIs(t, cluster.RunRound(t.Context(), failWrites(store, tiles.CheckpointPath)), backuptest.ErrInjected)
	backuptest.FlipBit(t, store, tiles.GetBundle(0, 600).GetPath(), 100)
	requireRepair(t, cluster, cluster.NewWriter(store), "first bundle")
}

// syncRecordingStore is a local store that records the calls of SyncPath.
type syncRecordingStore struct {
	objectstore.Store
	syncedPaths sync.Map
}

func (s *syncRecordingStore) SyncPath(path string) error {
	s.syncedPaths.Store(path, true)
	return nil
}

func TestReusedFilesAreSynced(t *testing.T) {
	cluster := backuptest.NewCluster(300)
	store := &syncRecordingStore{Store: backuptest.NewStore(t)}
	require.Implements(t, (*interface{ SyncPath(string) error })(nil), store.Store)
	require.ErrorIs(t, cluster.RunRound(t.Context(), failWrites(store, tiles.CheckpointPath)), backuptest.ErrInjected)
	for _, path := range []string{"tile/entries/000", tiles.CheckpointPath} {
		require.NoError(t, cluster.RunRound(t.Context(), store))
		_, isSynced := store.syncedPaths.Load(path)
		require.True(t, isSynced, path)
	}
}

func TestRepairStoresNoRecordThatContradictsTheCheckpoint(t *testing.T) {
	cluster := backuptest.NewCluster(300)
	store := cluster.WriteBackup(t)
	cluster.Leaves[5] = cluster.Leaves[6]
	require.NoError(t, store.RemoveAll("tile/0/000"))
	writer := cluster.NewWriter(store)
	requireRepair(t, cluster, writer, "hash tile")

	require.NoError(t, store.RemoveAll("tile/entries/000"))
	var err error
	for step := (backup.ScanStep{}); err == nil && !step.IsPassComplete; {
		step, err = writer.RunScanStep(t.Context())
	}
	require.ErrorIs(t, err, tiles.ErrBundleMismatch)
}

func TestRoundReleasesNothingAfterARenameOfItsDirectory(t *testing.T) {
	cluster := backuptest.NewCluster(3)
	store := cluster.WriteBackup(t)
	released := cluster.ReleasedCheckpoint
	cluster.AddTransfers(1)
	err := objectstore.RunAsOnlyWriter(store, func(locked objectstore.Store) error {
		return cluster.RunRound(t.Context(), backuptest.HookedStore{Store: locked, BeforeWrite: func(path string) error {
			if path == tiles.CheckpointPath {
				return os.Rename(fmt.Sprint(store), t.TempDir()+"/renamed")
			}
			return nil
		}})
	})
	require.ErrorContains(t, err, "no longer leads to the locked backup")
	require.Equal(t, released, cluster.ReleasedCheckpoint)
	require.NoDirExists(t, fmt.Sprint(store))
}
