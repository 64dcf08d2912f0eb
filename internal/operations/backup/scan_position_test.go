package backup_test

import (
	"fmt"
	"io/fs"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/evidence/tiles"
	"github.com/kalden/kalden/internal/operations/backup"
	"github.com/kalden/kalden/internal/operations/backup/backuptest"
	"github.com/kalden/kalden/internal/operations/objectstore"
	"github.com/kalden/kalden/internal/operations/restore"
)

// scanUntilError returns the first error of at most 100 steps.
func scanUntilError(t *testing.T, writer *backup.Writer) (err error) {
	for count := 0; err == nil && count < 100; count++ {
		_, err = writer.RunScanStep(t.Context())
	}
	return err
}

func TestLossThatCannotBeRecordedIsRememberedAcrossRestarts(t *testing.T) {
	for _, pattern := range []string{"tile/entries/000", "requests/*/*"} {
		cluster := backuptest.NewCluster(300)
		cluster.AddCancellation("lost")
		store := cluster.WriteBackup(t)
		writer := cluster.NewWriter(store)
		for range 2 {
			cluster.AddTransfers(1)
			backuptest.RunIdleRounds(t, cluster, writer, 1)
		}
		paths, err := fs.Glob(os.DirFS(fmt.Sprint(store)), pattern)
		require.NoError(t, err)
		require.NoError(t, store.RemoveAll(paths[0]))
		writer.Store = backuptest.NewFailingStore(store, 0)
		require.ErrorIs(t, scanUntilError(t, writer), backuptest.ErrInjected)
		_, err = writer.RunRound(t.Context(), backup.RoundOptions{})
		require.Error(t, err)

		released := cluster.ReleasedCheckpoint
		cluster.AddTransfers(1)
		require.ErrorContains(t, cluster.RunRound(t.Context(), failWrites(store, paths[0])), paths[0])
		require.Equal(t, released, cluster.ReleasedCheckpoint)

		_, err = cluster.NewWriter(store).RunOnce(t.Context(), 0)
		require.NoError(t, err)
		require.Equal(t, string(cluster.SignCheckpoint()), cluster.ReleasedCheckpoint)
		_, err = restore.Verify(t.Context(), cluster.NewVerifyOptions(store), t.TempDir())
		require.NoError(t, err)
	}
}

// One run checks about 1,024 bundles, so the last one needs a second run.
func TestSingleRunsOfAnUnattachedCopyRepairLostBundles(t *testing.T) {
	const lastIndex = 17 * 64
	cluster := backuptest.NewCluster(10)
	cluster.AddTransfers((lastIndex + 1) * evidence.BundleSize)
	store := cluster.WriteBackup(t)
	for _, lostIndex := range []uint64{0, lastIndex} {
		lostPath := tiles.GetBundle(lostIndex, cluster.Tree.Size).GetPath()
		require.NoError(t, store.RemoveAll(lostPath))
		writer := cluster.NewWriter(store)
		writer.NeverAttaches = true
		_, err := writer.RunOnce(t.Context(), 0)
		require.NoError(t, err)
		require.FileExists(t, fmt.Sprint(store, "/", lostPath))
	}
}

// readHookedStore calls beforeRead before each read.
type readHookedStore struct {
	objectstore.Store
	beforeRead func(path string)
}

func (s readHookedStore) ReadFile(path string) ([]byte, error) {
	s.beforeRead(path)
	return s.Store.ReadFile(path)
}

// The pass has more steps than a new writer repeats, and no round stores its position.
func TestUnrecordedLossFarAheadOfTheManifestIsRemembered(t *testing.T) {
	const lostIndex = 17 * 64
	cluster := backuptest.NewCluster(10)
	cluster.AddTransfers((lostIndex + 1) * evidence.BundleSize)
	store := cluster.WriteBackup(t)
	var isReadOnly atomic.Bool
	lostPath := tiles.GetBundle(lostIndex, cluster.Tree.Size).GetPath()
	require.NoError(t, store.RemoveAll(lostPath))
	writer := cluster.NewWriter(backuptest.HookedStore{
		Store: readHookedStore{store, func(path string) {
			if path == lostPath {
				isReadOnly.Store(true)
			}
		}},
		BeforeWrite: func(string) error {
			if isReadOnly.Load() {
				return backuptest.ErrInjected
			}
			return nil
		},
	})
	backuptest.RunIdleRounds(t, cluster, writer, 1)
	require.ErrorIs(t, scanUntilError(t, writer), backuptest.ErrInjected)
	require.True(t, isReadOnly.Load())

	// The second writer has only the position that the first has stored in its manifest.
	for range 2 {
		var firstBundle atomic.Pointer[string]
		require.NoError(t, cluster.RunRound(t.Context(), readHookedStore{store, func(path string) {
			if strings.HasPrefix(path, tiles.EntriesPrefix) && !strings.Contains(path, ".p/") {
				firstBundle.CompareAndSwap(nil, &path)
			}
		}}))
		require.FileExists(t, fmt.Sprint(store, "/", lostPath))
		require.Greater(t, *firstBundle.Load(), "tile/entries/063", "the pass must resume")
		require.NoError(t, store.RemoveAll("scan"))
	}
	requireResumedScan(t, cluster, store)
}

// requireResumedScan requires that a new writer's scan starts in the step after the last one of the previous writer.
func requireResumedScan(t *testing.T, c *backuptest.Cluster, store objectstore.Store) {
	const stepBundleCount = 64
	bundleCount, stepIndexes := c.Tree.Size/evidence.BundleSize, map[string]uint64{}
	for index := range bundleCount {
		stepIndexes[tiles.GetBundle(index, c.Tree.Size).GetPath()] = index / stepBundleCount
	}
	var mutex sync.Mutex
	var readSteps []uint64
	recordingStore := readHookedStore{store, func(path string) {
		mutex.Lock()
		defer mutex.Unlock()
		if stepIndex, isBundle := stepIndexes[path]; isBundle {
			readSteps = append(readSteps, stepIndex)
		}
	}}
	writer := c.NewWriter(recordingStore)
	backuptest.RunIdleRounds(t, c, writer, 1)
	_, err := writer.RunScanStep(t.Context())
	require.NoError(t, err)
	_, err = writer.RunRound(t.Context(), backup.RoundOptions{})
	require.NoError(t, err)

	readCount, stepCount := len(readSteps), (bundleCount-1)/stepBundleCount+1
	require.NoError(t, c.RunRound(t.Context(), recordingStore))
	require.Equal(t, (readSteps[readCount-1]+1)%stepCount, readSteps[readCount])
	require.NotZero(t, readSteps[readCount], "a new pass would start there too")
}

func TestScanStopsWhileItsPositionCannotBeStored(t *testing.T) {
	cluster := backuptest.NewCluster(300)
	writer := cluster.NewWriter(cluster.WriteBackup(t))
	backuptest.RunIdleRounds(t, cluster, writer, 1)
	writer.Store = backuptest.NewFailingStore(writer.Store, 0)
	require.ErrorContains(t, scanUntilError(t, writer), "store the position of the scan")
}
