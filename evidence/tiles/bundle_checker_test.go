package tiles_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/mod/sumdb/tlog"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/evidence/tiles"
)

func TestBundleCheckerVerifiesEveryLevel(t *testing.T) {
	const fullBundleCount = 2*evidence.BundleSize + 3
	getRootHash := func(index uint64) tlog.Hash { return tlog.RecordHash(fmt.Append(nil, index)) }
	directory := tiles.Directory(t.TempDir())
	builder := tiles.Builder{Emit: func(tile tiles.Tile, hashes []tlog.Hash) error {
		return directory.WriteFile(tile.GetPath(), tiles.EncodeHashes(hashes))
	}}
	for index := range uint64(fullBundleCount) {
		require.NoError(t, builder.AppendBundle(getRootHash(index)))
	}
	partialHashes := []tlog.Hash{getRootHash(fullBundleCount)}
	require.NoError(t, builder.EmitPartialTiles())
	require.NoError(t, builder.Emit(tiles.Tile{Index: fullBundleCount, Width: 1}, partialHashes))
	snapshot := &tiles.Snapshot{Store: directory, Checkpoint: evidence.Checkpoint{TreeSize: builder.Tree.Size + 1, RootHash: builder.Tree.ComputeRoot(partialHashes)}}
	checker := tiles.BundleChecker{Snapshot: snapshot}
	for index := range uint64(fullBundleCount + 1) {
		require.NoError(t, checker.CheckBundle(index, getRootHash(index)))
		require.ErrorIs(t, checker.CheckBundle(index, getRootHash(index+1)), tiles.ErrBundleMismatch)
	}

	require.NoError(t, builder.Emit(tiles.Tile{Level: 1, Width: evidence.BundleSize}, make([]tlog.Hash, evidence.BundleSize)))
	require.ErrorContains(t, checker.CheckBundle(0, tlog.Hash{}), "tile/1/000")
}
