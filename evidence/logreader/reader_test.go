package logreader_test

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/evidence/logreader"
	"github.com/kalden/kalden/evidence/tiles"
	"github.com/kalden/kalden/internal/testing/testlog"
)

// exportLeaves exports treeSize leaves that are not records.
func exportLeaves(t *testing.T, treeSize int) (*tiles.Snapshot, [][]byte) {
	log, directory := testlog.New(), tiles.Directory(t.TempDir())
	log.Leaves = nil
	for index := range treeSize {
		log.Leaves = append(log.Leaves, binary.AppendUvarint(nil, uint64(index)))
	}
	options := log.GetExportOptions()
	_, err := directory.Export(t.Context(), options)
	require.NoError(t, err)
	snapshot, err := tiles.OpenSnapshot(directory, options.RootKey)
	require.NoError(t, err)
	return snapshot, log.Leaves
}

func openReader(t require.TestingT, snapshot *tiles.Snapshot, startIndex uint64) *logreader.Reader {
	reader, err := logreader.NewExport(snapshot).NewReader(startIndex)
	require.NoError(t, err)
	return reader
}

func countLeaves(t *testing.T, reader *logreader.Reader) (leafCount int, err error) {
	err = reader.VisitLeaves(t.Context(), reader.Checkpoint.TreeSize, func(leaves [][]byte) error {
		leafCount += len(leaves)
		return nil
	})
	return leafCount, err
}

func TestStoredCursorResumesAtAnyIndex(t *testing.T) {
	for _, treeSize := range []uint64{0, 1, evidence.BundleSize, evidence.BundleSize*evidence.BundleSize + 700} {
		snapshot, leaves := exportLeaves(t, int(treeSize))
		ctx := t.Context()
		rapid.Check(t, func(t *rapid.T) {
			startIndex := treeSize - rapid.Uint64Range(0, min(treeSize, 2000)).Draw(t, "count")
			reader, pageSize := openReader(t, snapshot, startIndex), rapid.IntRange(50, 1000).Draw(t, "pageSize")
			var actual [][]byte
			for _, endIndex := range []uint64{rapid.Uint64Range(startIndex, treeSize).Draw(t, "pauseIndex"), treeSize} {
				stored, err := reader.Cursor.MarshalText()
				require.NoError(t, err)
				reader = &logreader.Reader{Source: reader.Source, Checkpoint: reader.Checkpoint, PageSize: pageSize}
				require.NoError(t, reader.Cursor.UnmarshalText(stored))
				require.NoError(t, logreader.ReadPages(ctx, reader, endIndex, func(page logreader.Page) (logreader.Page, error) { return page, nil },
					func(page logreader.Page, next logreader.Cursor) error {
						if actual = append(actual, page.Leaves...); next.Size != page.StartIndex+uint64(len(page.Leaves)) {
							return errors.New("the cursor does not follow the page")
						}
						return nil
					}))
				require.Equal(t, endIndex, reader.Cursor.Size)
			}
			require.True(t, slices.EqualFunc(leaves[startIndex:], actual, slices.Equal))
		})
	}
}

func TestChangedPageIsNotConsumed(t *testing.T) {
	snapshot, leaves := exportLeaves(t, 3000)
	bundle := tiles.GetBundle(5, 3000)
	require.NoError(t, snapshot.WriteFile(bundle.GetPath(), tiles.EncodeBundle(leaves[:evidence.BundleSize])))
	reader := openReader(t, snapshot, 0)
	leafCount, err := countLeaves(t, reader)
	require.ErrorIs(t, err, logreader.ErrMismatch)
	require.ErrorContains(t, err, "records 1024 to 2047")
	require.Equal(t, []int{1024, 1024}, []int{leafCount, int(reader.Cursor.Size)})

	reader.DefersVerification = true
	_, err = countLeaves(t, reader)
	require.ErrorIs(t, err, logreader.ErrMismatch)

	require.NoError(t, snapshot.RemoveAll(bundle.GetPath()))
	_, err = countLeaves(t, openReader(t, snapshot, 0))
	require.ErrorIs(t, err, fs.ErrNotExist)
}

func TestCursorOfAnotherLogIsRefused(t *testing.T) {
	snapshot, _ := exportLeaves(t, 300)
	for _, startIndex := range []uint64{1, evidence.BundleSize, 300} {
		reader := openReader(t, snapshot, startIndex)
		reader.Cursor.Subtrees[0][0]++
		leafCount, err := countLeaves(t, reader)
		require.ErrorIs(t, err, logreader.ErrMismatch)
		require.Zero(t, leafCount)
	}
	shorter, _ := exportLeaves(t, 200)
	reader := openReader(t, shorter, 0)
	reader.Cursor = openReader(t, snapshot, 300).Cursor
	_, err := countLeaves(t, reader)
	require.ErrorIs(t, err, logreader.ErrMismatch)
	require.ErrorContains(t, err, "tree_size=200")
}

func TestFailedPageDoesNotAdvanceTheCursor(t *testing.T) {
	snapshot, _ := exportLeaves(t, 10)
	reader, errFull := openReader(t, snapshot, 3), errors.New("the disk is full")
	require.ErrorIs(t, reader.VisitLeaves(t.Context(), 10, func([][]byte) error { return errFull }), errFull)
	err := logreader.ReadPages(t.Context(), reader, 10, logreader.Page.ParseLeaves, func([]evidence.Leaf, logreader.Cursor) error { return nil })
	require.ErrorContains(t, err, "record 3: ")
	require.EqualValues(t, 3, reader.Cursor.Size)
}

func TestAlteredCursorIsRefused(t *testing.T) {
	snapshot, _ := exportLeaves(t, 10)
	text, err := openReader(t, snapshot, 7).Cursor.MarshalText()
	require.NoError(t, err)
	for _, altered := range [][]byte{nil, text[:len(text)-4], slices.Concat(text[:20], []byte("AAAAAAAA"), text[28:])} {
		require.ErrorContains(t, new(logreader.Cursor).UnmarshalText(altered), "was altered")
	}
}

func TestSeekIndexYieldsTheCursorOfTheHashTiles(t *testing.T) {
	for _, treeSize := range []int{0, 1, 2, 3, 64, 77, 78} {
		snapshot, _ := exportLeaves(t, treeSize)
		reader := openReader(t, snapshot, 0)
		for index := range uint64(treeSize + 1) {
			require.NoError(t, reader.SeekIndex(t.Context(), index))
			require.Equal(t, openReader(t, snapshot, index).Cursor, reader.Cursor, "tree_size=%d index=%d", treeSize, index)
		}
		require.ErrorContains(t, reader.SeekIndex(t.Context(), uint64(treeSize+1)), "cannot seek")
	}
}
