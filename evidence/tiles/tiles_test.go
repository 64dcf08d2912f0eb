package tiles_test

import (
	"context"
	"encoding/binary"
	"errors"
	"io/fs"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/evidence/tiles"
	"github.com/kalden/kalden/internal/testing/testlog"
)

// newOpaqueLog returns a log whose leaves are not records. An export does not decode them.
func newOpaqueLog(treeSize int) *testlog.Log {
	log := testlog.New()
	log.Leaves = nil
	for index := range treeSize {
		log.Leaves = append(log.Leaves, binary.AppendUvarint(nil, uint64(index)))
	}
	return log
}

func readFiles(t *testing.T, directory tiles.Directory) map[string]string {
	files := map[string]string{}
	require.NoError(t, fs.WalkDir(os.DirFS(string(directory)), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := directory.ReadFile(path)
		files[path] = string(content)
		return err
	}))
	return files
}

func TestPathsFollowTheSpecification(t *testing.T) {
	require.Equal(t, "tile/0/x001/x234/067", tiles.Tile{Index: 1234067, Width: 256}.GetPath())
	require.Equal(t, "tile/2/000.p/1", tiles.Tile{Level: 2, Width: 1}.GetPath())
	require.Equal(t, "tile/entries/x001/000.p/112", tiles.GetBundle(1000, 256112).GetPath())
}

// The export holds exactly the files of all its checkpoints, except the partial tiles whose full tile exists.
func TestIncrementalExportServesEveryCheckpoint(t *testing.T) {
	directory := tiles.Directory(t.TempDir())
	previousSize, expectedFiles := 0, map[string]string{}
	for _, treeSize := range []int{0, 3, 3, 200, 256, 700, 65536, 65537, 66000} {
		log := newOpaqueLog(treeSize)
		result, err := directory.Export(t.Context(), log.GetExportOptions())
		require.NoError(t, err)
		require.EqualValues(t, previousSize, result.PreviousTreeSize)
		previousSize = treeSize

		maps.Copy(expectedFiles, readFiles(t, tiles.Directory(log.Export(t))))
		maps.DeleteFunc(expectedFiles, func(path, _ string) bool {
			fullPath, _, isPartial := strings.Cut(path, ".p/")
			return isPartial && expectedFiles[fullPath] != ""
		})
		require.Equal(t, expectedFiles, readFiles(t, directory), "treeSize=%d", treeSize)
	}
	require.Contains(t, expectedFiles, "tile/2/000.p/1")
}

func TestInterruptedExportResumes(t *testing.T) {
	directory := tiles.Directory(newOpaqueLog(100).Export(t))
	filesBefore := readFiles(t, directory)
	log := newOpaqueLog(2000)
	options := log.GetExportOptions()
	fetchLeaves, errUnavailable := options.FetchLeaves, errors.New("unavailable")
	options.FetchLeaves = func(ctx context.Context, startIndex uint64, count int) ([][]byte, error) {
		if startIndex >= 1024 {
			return nil, errUnavailable
		}
		return fetchLeaves(ctx, startIndex, count)
	}
	_, err := directory.Export(t.Context(), options)
	require.ErrorIs(t, err, errUnavailable)
	require.Subset(t, readFiles(t, directory), filesBefore)

	var fetchedCount atomic.Int64
	options.FetchLeaves = func(ctx context.Context, startIndex uint64, count int) ([][]byte, error) {
		fetchedCount.Add(int64(count))
		return fetchLeaves(ctx, startIndex, count)
	}
	_, err = directory.Export(t.Context(), options)
	require.NoError(t, err)
	require.EqualValues(t, 2000-1024, fetchedCount.Load())
	require.Equal(t, readFiles(t, tiles.Directory(log.Export(t))), readFiles(t, directory))
}

func TestExportRefusesALogThatDoesNotExtendIt(t *testing.T) {
	directory := tiles.Directory(newOpaqueLog(300).Export(t))
	filesBefore := readFiles(t, directory)
	for _, changedIndex := range []int{5, 290} {
		forked := newOpaqueLog(1000)
		forked.Leaves[changedIndex], forked.Leaves[600] = []byte("forked"), []byte("forked")
		_, err := directory.Export(t.Context(), forked.GetExportOptions())
		require.ErrorContains(t, err, "exported earlier")
		require.Equal(t, filesBefore, readFiles(t, directory))
	}
	_, err := directory.Export(t.Context(), newOpaqueLog(299).GetExportOptions())
	require.ErrorContains(t, err, "holds 300 records")

	_, err = directory.Export(t.Context(), newOpaqueLog(1000).GetExportOptions())
	require.NoError(t, err)
	expectedFiles := readFiles(t, tiles.Directory(newOpaqueLog(1000).Export(t)))
	expectedFiles["tile/1/000.p/1"] = filesBefore["tile/1/000.p/1"]
	require.Equal(t, expectedFiles, readFiles(t, directory))
}

// writeOnceStore removes nothing, and counts the writes of each path.
type writeOnceStore struct {
	tiles.Directory
	writeCounts *sync.Map
}

func (writeOnceStore) RemoveAll(string) error { return nil }

func (s writeOnceStore) WriteFile(path string, content []byte) error {
	count, _ := s.writeCounts.LoadOrStore(path, new(atomic.Int64))
	count.(*atomic.Int64).Add(1)
	return s.Directory.WriteFile(path, content)
}

func TestExportWritesEachTileOnce(t *testing.T) {
	store := writeOnceStore{tiles.Directory(t.TempDir()), new(sync.Map)}
	for _, treeSize := range []int{3, 3, 300, 300, 301, 512, 512, 513} {
		_, err := tiles.Export(t.Context(), store, newOpaqueLog(treeSize).GetExportOptions())
		require.NoError(t, err)
	}
	for path, count := range store.writeCounts.Range {
		expectedCount := 1
		if path == tiles.CheckpointPath {
			expectedCount = 5
		}
		require.EqualValues(t, expectedCount, count.(*atomic.Int64).Load(), path)
	}
}

func TestExportReplacesTheBundlesOfARefusedOneThatItCouldNotRemove(t *testing.T) {
	store := writeOnceStore{tiles.Directory(newOpaqueLog(300).Export(t)), new(sync.Map)}
	forked := newOpaqueLog(1000)
	forked.Leaves[5], forked.Leaves[600] = []byte("forked"), []byte("forked")
	_, err := tiles.Export(t.Context(), store, forked.GetExportOptions())
	require.ErrorContains(t, err, "exported earlier")
	_, err = tiles.Export(t.Context(), store, newOpaqueLog(1000).GetExportOptions())
	require.NoError(t, err)
	require.Subset(t, readFiles(t, store.Directory), readFiles(t, tiles.Directory(newOpaqueLog(1000).Export(t))))
}

// A copy of a growing export can have a checkpoint whose partial tiles were replaced by full ones.
func TestSnapshotFallsBackToFullTiles(t *testing.T) {
	earlierLog, directory := newOpaqueLog(300), tiles.Directory(newOpaqueLog(66000).Export(t))
	options := earlierLog.GetExportOptions()
	require.NoError(t, directory.WriteFile(tiles.CheckpointPath, options.SignedCheckpoint))
	snapshot, err := tiles.OpenSnapshot(directory, options.RootKey)
	require.NoError(t, err)
	for path, expected := range readFiles(t, tiles.Directory(earlierLog.Export(t))) {
		content, err := snapshot.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, expected, string(content), path)
	}
}

func FuzzDecodeBundle(f *testing.F) {
	f.Add(tiles.EncodeBundle(testlog.New().Leaves))
	f.Fuzz(func(t *testing.T, content []byte) {
		if leaves, err := tiles.DecodeBundle(content); err == nil {
			require.True(t, slices.Equal(content, tiles.EncodeBundle(leaves)))
		}
	})
}
