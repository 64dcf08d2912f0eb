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
	"github.com/kalden/kalden/internal/operations/objectstore"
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
		cluster := newMockCluster(300)
		cluster.addCancellation("lost")
		store := cluster.writeBackup(t)
		writer := cluster.newWriter(store)
		for range 2 {
			cluster.addTransfers(1)
			cluster.runIdleRounds(t, writer, 1)
		}
		paths, err := fs.Glob(os.DirFS(fmt.Sprint(store)), pattern)
		require.NoError(t, err)
		require.NoError(t, store.RemoveAll(paths[0]))
		writer.Store = newFailingStore(store, 0)
		require.ErrorIs(t, scanUntilError(t, writer), errInjected)
		_, err = writer.RunRound(t.Context(), backup.RoundOptions{})
		require.Error(t, err)

		released := cluster.releasedCheckpoint
		cluster.addTransfers(1)
		require.ErrorContains(t, cluster.runRound(t.Context(), failWrites(store, paths[0])), paths[0])
		require.Equal(t, released, cluster.releasedCheckpoint)

		_, err = cluster.newWriter(store).RunOnce(t.Context(), 0)
		require.NoError(t, err)
		require.Equal(t, string(cluster.signCheckpoint()), cluster.releasedCheckpoint)
		_, err = backup.Verify(t.Context(), cluster.newVerifyOptions(store), t.TempDir())
		require.NoError(t, err)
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
	cluster := newMockCluster(10)
	cluster.addTransfers((lostIndex + 1) * evidence.BundleSize)
	store := cluster.writeBackup(t)
	var isReadOnly atomic.Bool
	lostPath := tiles.GetBundle(lostIndex, cluster.tree.Size).GetPath()
	require.NoError(t, store.RemoveAll(lostPath))
	writer := cluster.newWriter(hookedStore{
		readHookedStore{store, func(path string) {
			if path == lostPath {
				isReadOnly.Store(true)
			}
		}},
		func(string) error {
			if isReadOnly.Load() {
				return errInjected
			}
			return nil
		},
	})
	cluster.runIdleRounds(t, writer, 1)
	require.ErrorIs(t, scanUntilError(t, writer), errInjected)
	require.True(t, isReadOnly.Load())

	// The second writer has only the position that the first has stored in its manifest.
	for range 2 {
		var firstBundle atomic.Pointer[string]
		require.NoError(t, cluster.runRound(t.Context(), readHookedStore{store, func(path string) {
			if strings.HasPrefix(path, tiles.EntriesPrefix) && !strings.Contains(path, ".p/") {
				firstBundle.CompareAndSwap(nil, &path)
			}
		}}))
		require.FileExists(t, fmt.Sprint(store, "/", lostPath))
		require.Greater(t, *firstBundle.Load(), "tile/entries/063", "the pass must resume")
		require.NoError(t, store.RemoveAll("scan"))
	}
	cluster.requireResumedScan(t, store)
}

// requireResumedScan requires that a new writer's scan starts in the step after the last one of the previous writer.
func (c *mockCluster) requireResumedScan(t *testing.T, store objectstore.Store) {
	const stepBundleCount = 64
	bundleCount, stepIndexes := c.tree.Size/evidence.BundleSize, map[string]uint64{}
	for index := range bundleCount {
		stepIndexes[tiles.GetBundle(index, c.tree.Size).GetPath()] = index / stepBundleCount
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
	writer := c.newWriter(recordingStore)
	c.runIdleRounds(t, writer, 1)
	_, err := writer.RunScanStep(t.Context())
	require.NoError(t, err)
	_, err = writer.RunRound(t.Context(), backup.RoundOptions{})
	require.NoError(t, err)

	readCount, stepCount := len(readSteps), (bundleCount-1)/stepBundleCount+1
	require.NoError(t, c.runRound(t.Context(), recordingStore))
	require.Equal(t, (readSteps[readCount-1]+1)%stepCount, readSteps[readCount])
	require.NotZero(t, readSteps[readCount], "a new pass would start there too")
}

func TestScanStopsWhileItsPositionCannotBeStored(t *testing.T) {
	cluster := newMockCluster(300)
	writer := cluster.newWriter(cluster.writeBackup(t))
	cluster.runIdleRounds(t, writer, 1)
	writer.Store = newFailingStore(writer.Store, 0)
	require.ErrorContains(t, scanUntilError(t, writer), "store the position of the scan")
}
