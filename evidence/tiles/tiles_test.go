package tiles_test

import (
	"context"
	"encoding/binary"
	"errors"
	"io/fs"
	"os"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/evidence/internal/testlog"
	"github.com/kalden/kalden/evidence/tiles"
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

func TestIncrementalExportEqualsFullExport(t *testing.T) {
	directory := tiles.Directory(t.TempDir())
	previousSize := 0
	for _, treeSize := range []int{0, 3, 3, 200, 256, 700, 65536, 65537, 66000} {
		result, err := directory.Export(t.Context(), newOpaqueLog(treeSize).GetExportOptions())
		require.NoError(t, err)
		require.EqualValues(t, previousSize, result.PreviousTreeSize)
		previousSize = treeSize
	}
	files := readFiles(t, directory)
	require.Equal(t, readFiles(t, tiles.Directory(newOpaqueLog(66000).Export(t))), files)
	require.Contains(t, files, "tile/2/000.p/1")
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
		require.Subset(t, readFiles(t, directory), filesBefore)
	}
	_, err := directory.Export(t.Context(), newOpaqueLog(299).GetExportOptions())
	require.ErrorContains(t, err, "holds 300 records")

	_, err = directory.Export(t.Context(), newOpaqueLog(1000).GetExportOptions())
	require.NoError(t, err)
	require.Equal(t, readFiles(t, tiles.Directory(newOpaqueLog(1000).Export(t))), readFiles(t, directory))
}

func FuzzDecodeBundle(f *testing.F) {
	f.Add(tiles.EncodeBundle(testlog.New().Leaves))
	f.Fuzz(func(t *testing.T, content []byte) {
		if leaves, err := tiles.DecodeBundle(content); err == nil {
			require.True(t, slices.Equal(content, tiles.EncodeBundle(leaves)))
		}
	})
}
