package backup_test

import (
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/evidence/tiles"
	"github.com/kalden/kalden/internal/domain/sealer"
	"github.com/kalden/kalden/internal/operations/backup"
	"github.com/kalden/kalden/internal/operations/objectstore"
	"github.com/kalden/kalden/internal/replication/storage"
)

func flipBit(t *testing.T, store objectstore.Store, path string, offset int) {
	content, err := store.ReadFile(path)
	require.NoError(t, err)
	content[offset] ^= 1
	require.NoError(t, store.WriteFile(path, content))
}

// failWrites returns a store in which each write of failingPath fails.
func failWrites(store objectstore.Store, failingPath string) objectstore.Store {
	return hookedStore{store, func(path string) error {
		if path == failingPath {
			return errInjected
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
		return errInjected
	}
	s.durableManifest = content
	return nil
}

func TestUnsyncedManifestIsWrittenAgainBeforeARelease(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		cluster := newMockCluster(3)
		store := &syncFailingStore{Store: newStore(t)}
		cluster.attachBackup(t, store)
		writer := cluster.newWriter(store)
		cluster.runIdleRounds(t, writer, 1)
		cluster.addTransfers(1)
		store.isFailing = true
		_, err := writer.RunRound(t.Context(), backup.RoundOptions{})
		require.ErrorIs(t, err, errInjected)
		if store.isFailing = false; isRestarted {
			writer = cluster.newWriter(store)
		}
		_, err = writer.RunRound(t.Context(), backup.RoundOptions{})
		require.NoError(t, err)

		require.NoError(t, store.WriteFile("manifest", store.durableManifest))
		options := cluster.newVerifyOptions(store)
		options.ReleasedCheckpoint = []byte(cluster.releasedCheckpoint)
		_, err = backup.Verify(t.Context(), options, t.TempDir())
		require.NoError(t, err, "isRestarted=%t", isRestarted)
	}
}

func TestLostFileIsRememberedAcrossRestarts(t *testing.T) {
	for _, pattern := range []string{"tile/entries/000", "requests/*/*"} {
		cluster := newMockCluster(300)
		cluster.addCancellation("lost")
		store := cluster.writeBackup(t)
		paths, err := fs.Glob(os.DirFS(fmt.Sprint(store)), pattern)
		require.NoError(t, err)
		require.NoError(t, store.RemoveAll(paths[0]))
		writer := cluster.newWriter(failWrites(store, paths[0]))
		for _, err = writer.RunRound(t.Context(), backup.RoundOptions{}); err == nil; {
			_, err = writer.RunScanStep(t.Context())
		}
		require.ErrorIs(t, err, errInjected)

		// These rounds move the segment from the manifest to an older list.
		writer, released := cluster.newWriter(writer.Store), cluster.releasedCheckpoint
		for index := range 260 {
			cluster.addCancellation(fmt.Sprint(index))
			_, err = writer.RunRound(t.Context(), backup.RoundOptions{})
			require.ErrorContains(t, err, paths[0])
			_, _ = writer.RunScanStep(t.Context())
		}
		require.Equal(t, released, cluster.releasedCheckpoint)

		_, err = cluster.newWriter(store).RunOnce(t.Context(), 0)
		require.NoError(t, err)
		cluster.requireRepair(t, cluster.newWriter(store), paths[0])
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
	cluster := newMockCluster(300)
	store := &unreadableStore{Store: cluster.writeBackup(t), path: tiles.GetBundle(0, 300).GetPath()}
	store.requiredWriteCount.Store(2)
	writer := cluster.newWriter(store)
	_, err := writer.RunRound(t.Context(), backup.RoundOptions{})
	for err == nil {
		_, err = writer.RunScanStep(t.Context())
	}
	require.ErrorIs(t, err, fs.ErrPermission)
	_, err = writer.RunRound(t.Context(), backup.RoundOptions{})
	require.ErrorContains(t, err, store.path)
	_, err = writer.RunScanStep(t.Context())
	require.NoError(t, err)
	cluster.requireRepair(t, writer, store.path)
}

func TestDamagedBundleOfAFailedRoundIsFetchedAgain(t *testing.T) {
	cluster := newMockCluster(10)
	store := cluster.writeBackup(t)
	cluster.addTransfers(600)
	require.ErrorIs(t, cluster.runRound(t.Context(), failWrites(store, tiles.CheckpointPath)), errInjected)
	flipBit(t, store, tiles.GetBundle(0, 600).GetPath(), 100)
	cluster.requireRepair(t, cluster.newWriter(store), "first bundle")
}

func TestVerifyChecksTheHashTilesOfARemoteBackup(t *testing.T) {
	cluster := newMockCluster(600)
	store := cluster.writeBackup(t)
	options := cluster.newVerifyOptions(newFailingStore(store, 0))
	for _, path := range []string{"tile/0/001", "tile/0/002.p/89", "tile/1/000.p/2"} {
		_, err := backup.Verify(t.Context(), options, t.TempDir())
		require.NoError(t, err)
		flipBit(t, store, path, 0)
		_, err = backup.Verify(t.Context(), options, t.TempDir())
		require.ErrorContains(t, err, path)
		flipBit(t, store, path, 0)
	}
}

func TestRestoreIsRefusedWhileAWriterHoldsTheLock(t *testing.T) {
	cluster := newMockCluster(3)
	store := cluster.writeBackup(t)
	require.NoError(t, objectstore.RunAsOnlyWriter(store, func(objectstore.Store) error {
		requireRefusal(t.Context(), t, cluster.newRestoreOptions(t, store), "still running")
		return nil
	}))

	options := cluster.newRestoreOptions(t, store)
	startWriter := sync.OnceValues(tiles.Directory(fmt.Sprint(store)).AcquireLock)
	options.ReportProgress = func(string, int64, int64) { _, _ = startWriter() }
	requireRefusal(t.Context(), t, options, "still running")
	lock, err := startWriter()
	require.NoError(t, err)
	require.NoError(t, lock.Close())
}

func TestFirstRestoredCheckpointIsNotOlderThanAReleasedOne(t *testing.T) {
	cluster := newMockCluster(3)
	store := cluster.writeBackup(t)
	writer := cluster.newWriter(store)
	writer.GetWallTime = func() time.Time { return time.Now().Add(-time.Hour) }
	cluster.runIdleRounds(t, writer, 100)
	options := cluster.newRestoreOptions(t, store)
	_, err := runRestore(t.Context(), options)
	require.NoError(t, err)
	row := readRows(t, options)[fmt.Sprintf("%d %x", storage.ColumnData, sealer.GetJournalKey())]
	var head sealer.Head
	require.NoError(t, json.Unmarshal([]byte(row[strings.Index(row, "{"):]), &head))
	checkpoint, err := evidence.OpenCheckpoint(head.SignedCheckpoint, options.RootKey)
	require.NoError(t, err)
	require.GreaterOrEqual(t, checkpoint.Timestamp, cluster.timestamp)
}

func TestBackupOfFormat1NeedsACheckpointOrMoved(t *testing.T) {
	cluster := newMockCluster(3)
	options := cluster.newRestoreOptions(t, cluster.writeBackup(t))
	convertToFormat1(t, options.Store)
	requireRefusal(t.Context(), t, options, "--moved")
	options.ReleasedCheckpoint = cluster.signCheckpoint()
	_, err := runRestore(t.Context(), options)
	require.NoError(t, err)
}

// newRestoreOfOldCopy returns the options for a copy of format 1 that lacks a released transfer, with a checkpoint of its own age.
func newRestoreOfOldCopy(t *testing.T, age time.Duration) restoreOptions {
	cluster := newMockClusterAt(3, time.Now().Add(-age))
	original := cluster.writeBackup(t)
	convertToFormat1(t, original)
	options := cluster.newRestoreOptions(t, copyBackup(t, original))
	options.ReleasedCheckpoint = cluster.signCheckpoint()
	cluster.addTransfers(1)
	cluster.epoch = 1
	require.NoError(t, cluster.runRound(t.Context(), original))
	require.NotEqual(t, string(options.ReleasedCheckpoint), cluster.releasedCheckpoint)
	return options
}

func TestOldCopyOfFormat1IsRefusedDespiteAnOldCheckpoint(t *testing.T) {
	laterCopy, copyWithTimes, remoteCopy := newRestoreOfOldCopy(t, time.Minute), newRestoreOfOldCopy(t, 0), newRestoreOfOldCopy(t, 0)
	require.NoError(t, os.Chtimes(fmt.Sprint(copyWithTimes.Store, "/manifest"), time.Time{}, time.Now().Add(-time.Minute)))
	remoteCopy.Store = hookedStore{remoteCopy.Store, func(string) error { return nil }}
	// An existing copy has been overwritten with the times of a later round.
	refreshedCopy := newRestoreOfOldCopy(t, 0)
	require.NoError(t, os.Chtimes(fmt.Sprint(refreshedCopy.Store, "/manifest"), time.Time{}, time.Now().Add(time.Minute)))
	for _, options := range []restoreOptions{laterCopy, copyWithTimes, remoteCopy, refreshedCopy} {
		requireRefusal(t.Context(), t, options, "those of a copy")
		options.IsMoved = true
		_, err := runRestore(t.Context(), options)
		require.NoError(t, err)
	}
}

func TestKeyOfTheStoredCheckpointIsCheckedAgainstItsOwnTree(t *testing.T) {
	old := newMockCluster(3)
	store, stalled := old.writeBackup(t), &stalledCluster{mockCluster: old, signedCheckpoint: old.signCheckpoint()}
	old.commitRecord(evidence.RevokeKey(old.rootKey, old.checkpointSigner.GetCertificate()).AppendStored(nil, old.issueTimestamp(), "admin"))
	stalled.copyUnsealed(t, store, old.leaves[len(old.leaves)-1:])
	_, err := backup.Verify(t.Context(), old.newVerifyOptions(store), t.TempDir())
	require.NoError(t, err)

	// The revoked key signs a tree with its own revocation.
	stalled.signedCheckpoint = old.signCheckpoint()
	old.addTransfers(1)
	stalled.copyUnsealed(t, store, old.leaves[len(old.leaves)-1:])
	requireRefusal(t.Context(), t, old.newRestoreOptions(t, store), "revoked")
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
	cluster := newMockCluster(300)
	store := &syncRecordingStore{Store: newStore(t)}
	require.Implements(t, (*interface{ SyncPath(string) error })(nil), store.Store)
	require.ErrorIs(t, cluster.runRound(t.Context(), failWrites(store, tiles.CheckpointPath)), errInjected)
	for _, path := range []string{"tile/entries/000", tiles.CheckpointPath} {
		require.NoError(t, cluster.runRound(t.Context(), store))
		_, isSynced := store.syncedPaths.Load(path)
		require.True(t, isSynced, path)
	}
}

func TestVerifyRefusesARequestWithTwoOutcomes(t *testing.T) {
	for _, requestKeys := range [][]string{{"key-4"}, {"repeated", "repeated"}} {
		cluster := newMockCluster(3)
		cluster.addTransfers(1)
		for _, requestKey := range requestKeys {
			cluster.addCancellation(requestKey)
		}
		options := cluster.newRestoreOptions(t, cluster.writeBackup(t))
		requireRefusal(t.Context(), t, options, "contradicts itself")
		_, err := backup.Verify(t.Context(), options.VerifyOptions, t.TempDir())
		require.ErrorContains(t, err, "has another outcome")
	}
}

func TestRepairStoresNoRecordThatContradictsTheCheckpoint(t *testing.T) {
	cluster := newMockCluster(300)
	store := cluster.writeBackup(t)
	cluster.leaves[5] = cluster.leaves[6]
	require.NoError(t, store.RemoveAll("tile/0/000"))
	writer := cluster.newWriter(store)
	cluster.requireRepair(t, writer, "hash tile")

	require.NoError(t, store.RemoveAll("tile/entries/000"))
	var err error
	for step := (backup.ScanStep{}); err == nil && !step.IsPassComplete; {
		step, err = writer.RunScanStep(t.Context())
	}
	require.ErrorIs(t, err, tiles.ErrBundleMismatch)
}

func TestRoundReleasesNothingAfterARenameOfItsDirectory(t *testing.T) {
	cluster := newMockCluster(3)
	store := cluster.writeBackup(t)
	released := cluster.releasedCheckpoint
	cluster.addTransfers(1)
	err := objectstore.RunAsOnlyWriter(store, func(locked objectstore.Store) error {
		return cluster.runRound(t.Context(), hookedStore{locked, func(path string) error {
			if path == tiles.CheckpointPath {
				return os.Rename(fmt.Sprint(store), t.TempDir()+"/renamed")
			}
			return nil
		}})
	})
	require.ErrorContains(t, err, "no longer leads to the locked backup")
	require.Equal(t, released, cluster.releasedCheckpoint)
	require.NoDirExists(t, fmt.Sprint(store))
}

func TestOldCopyOverTheOriginalIsRefused(t *testing.T) {
	cluster := newMockCluster(3)
	store := cluster.writeBackup(t)
	oldCopy := copyBackup(t, store)
	cluster.addTransfers(1)
	require.NoError(t, objectstore.RunAsOnlyWriter(store, func(locked objectstore.Store) error { return cluster.runRound(t.Context(), locked) }))
	for _, path := range listFiles(t, oldCopy) {
		content, err := oldCopy.ReadFile(path)
		require.NoError(t, err)
		require.NoError(t, store.WriteFile(path, content))
	}
	requireRefusal(t.Context(), t, cluster.newRestoreOptions(t, store), "written over it")
}
