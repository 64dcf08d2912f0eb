package keyindex

import (
	"errors"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func newSliceSource(prefixes []uint64, batchSize int) PrefixSource {
	return func(start, end uint64, visit func([]uint64) error) error {
		first, _ := slices.BinarySearch(prefixes, start)
		last, _ := slices.BinarySearch(prefixes, end)
		for batch := range slices.Chunk(prefixes[first:last], batchSize) {
			if err := visit(batch); err != nil {
				return err
			}
		}
		return nil
	}
}

// drawUniformPrefixes returns count ascending prefixes, as the digests of requests have them.
func drawUniformPrefixes(random *rand.Rand, count int) (prefixes []uint64) {
	for range count {
		prefixes = append(prefixes, random.Uint64N(prefixLimit))
	}
	slices.Sort(prefixes)
	return prefixes
}

func TestPrefilledPartitionsHaveExactlyThePrefixesOfAllSources(t *testing.T) {
	temporaryDirectory := t.TempDir()
	rapid.Check(t, func(t *rapid.T) {
		random := newRandom(rapid.Uint64().Draw(t, "seed"))
		prefill := Prefill{FS: vfs.NewMem(), Directory: testDirectory, StoreID: 1, History: History{}.AddPeriod(5), TemporaryDirectory: temporaryDirectory}
		selected, shared := span{random.Uint64N(prefixLimit / 2), prefixLimit - random.Uint64N(prefixLimit/2)}, drawUniformPrefixes(random, 20)
		var expected []uint64
		sourceCount := rapid.SampledFrom([]int{0, 1, 5, maxMergedSourceCount + 1, 3 * maxMergedSourceCount}).Draw(t, "sourceCount")
		for range sourceCount {
			prefixes := append(drawUniformPrefixes(random, random.IntN(20_000/sourceCount)), shared[:random.IntN(len(shared))]...)
			slices.Sort(prefixes)
			prefill.Sources, expected = append(prefill.Sources, newSliceSource(prefixes, 1+random.IntN(500))), append(expected, prefixes...)
		}
		require.NoError(t, prefill.writePartitions(selected, 2))

		names, err := prefill.FS.List(testDirectory)
		require.NoError(t, err)
		var actual []uint64
		var coveredWidth uint64
		for _, name := range names {
			stored, err := directory{prefill.FS, testDirectory, 1}.openRun(prefill.FS.PathJoin(testDirectory, name))
			require.NoError(t, err)
			actual, err = stored.appendPrefixes(actual, stored.span)
			require.NoError(t, err)
			coveredWidth += stored.end - stored.start
		}
		expected = slices.DeleteFunc(expected, func(prefix uint64) bool { return !selected.containsPrefix(prefix) })
		slices.Sort(expected)
		slices.Sort(actual)
		require.True(t, slices.Equal(slices.Compact(expected), actual))
		require.Equal(t, selected.end-selected.start, coveredWidth)
	})
	remainingFiles, err := os.ReadDir(temporaryDirectory)
	require.NoError(t, err)
	require.Empty(t, remainingFiles)
}

func TestPrefillFailsWithAnySource(t *testing.T) {
	errUnreadable := errors.New("the source is unreadable")
	for _, failingIndex := range []int{0, maxMergedSourceCount} {
		prefill := Prefill{FS: vfs.NewMem(), Directory: testDirectory, History: History{}.AddPeriod(5), TemporaryDirectory: t.TempDir()}
		prefill.Sources = slices.Repeat([]PrefixSource{newSliceSource([]uint64{1, 9}, 1)}, maxMergedSourceCount+1)
		prefill.Sources[failingIndex] = func(_, _ uint64, visit func([]uint64) error) error {
			return errors.Join(visit([]uint64{3}), errUnreadable)
		}
		require.ErrorIs(t, prefill.writePartitions(span{0, prefixLimit}, 1), errUnreadable)
	}
}
