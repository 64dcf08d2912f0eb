package tiles_test

import (
	"context"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/evidence/tiles"
)

func TestConsecutiveBundlesShareOneFetch(t *testing.T) {
	t.Parallel()
	log, expected := newOpaqueLog(3000), tiles.Directory(newOpaqueLog(300).Export(t))
	_, err := expected.Export(t.Context(), log.GetExportOptions())
	require.NoError(t, err)
	for _, workerCount := range []int{1, 3, 64} {
		var mutex sync.Mutex
		var fetchedRanges [][2]int
		directory, options := tiles.Directory(newOpaqueLog(300).Export(t)), log.GetExportOptions()
		options.WorkerCount, options.FetchBundleCount = workerCount, 4
		options.FetchLeaves = func(_ context.Context, startIndex uint64, count int) ([][]byte, error) {
			mutex.Lock()
			defer mutex.Unlock()
			fetchedRanges = append(fetchedRanges, [2]int{int(startIndex), count})
			return log.Leaves[startIndex:][:count], nil
		}
		_, err := directory.Export(t.Context(), options)
		require.NoError(t, err)
		require.ElementsMatch(t, [][2]int{{256, 256}, {512, 1024}, {1536, 1024}, {2560, 440}}, fetchedRanges)
		require.Equal(t, readFiles(t, expected), readFiles(t, directory))
	}
}

func TestExportContinuesAfterAShortFetchOfSeveralBundles(t *testing.T) {
	t.Parallel()
	log, directory := newOpaqueLog(3000), tiles.Directory(t.TempDir())
	options := log.GetExportOptions()
	options.FetchBundleCount = 4
	shortOptions := options
	shortOptions.FetchLeaves = func(_ context.Context, startIndex uint64, count int) ([][]byte, error) {
		if startIndex == 1280 {
			count--
		}
		return log.Leaves[startIndex:][:count], nil
	}
	_, err := directory.Export(t.Context(), shortOptions)
	require.ErrorContains(t, err, "received 1023 records from index 1280, expected 1024")
	// The next export reuses only some bundles of the batch from index 256.
	require.NoError(t, directory.RemoveAll(tiles.GetBundle(3, 3000).GetPath()))
	_, err = directory.Export(t.Context(), options)
	require.NoError(t, err)
	require.Equal(t, readFiles(t, tiles.Directory(log.Export(t))), readFiles(t, directory))
}
