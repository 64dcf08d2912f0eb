package tiles_test

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/evidence/tiles"
)

func TestExportRepairsEarlierFiles(t *testing.T) {
	rootKey := evidence.DeriveKey("root")
	var leaves [][]byte
	for index := range 3*evidence.BundleSize + 10 {
		leaves = append(leaves, fmt.Append(nil, "leaf-", index))
	}
	signer, directory := evidence.CertifyKey(rootKey, evidence.DeriveKey("checkpoints"), evidence.PurposeCheckpoints, "checkpoints"), tiles.Directory(t.TempDir())
	options := tiles.ExportOptions{
		RootKey: evidence.GetPublicKey(rootKey), RepairsEarlierBundles: true,
		SignedCheckpoint: signer.SignCheckpoint(uint64(len(leaves)), evidence.ComputeRoot(evidence.HashLeaves(leaves)), 1),
		FetchLeaves: func(_ context.Context, startIndex uint64, count int) ([][]byte, error) {
			return leaves[startIndex:][:count], nil
		},
	}
	requireRepair := func(expectedPaths ...string) {
		result, err := directory.Export(t.Context(), options)
		require.NoError(t, err)
		require.Equal(t, expectedPaths, result.RepairedPaths)
	}
	requireRepair()
	requireRepair()
	for _, path := range []string{"tile/entries/000", "tile/entries/002", "tile/0/001"} {
		expected, err := directory.ReadFile(path)
		require.NoError(t, err)
		require.NoError(t, directory.RemoveAll(path))
		requireRepair(path)
		for _, damaged := range [][]byte{expected[:7], append(expected[:len(expected)-1:len(expected)-1], ^expected[len(expected)-1])} {
			require.NoError(t, directory.WriteFile(path, damaged))
			requireRepair(path)
		}
		actual, err := directory.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}

	leaves[0] = []byte("changed")
	require.NoError(t, directory.RemoveAll("tile/entries/000"))
	_, err := directory.Export(t.Context(), options)
	require.ErrorIs(t, err, tiles.ErrBundleMismatch)
	require.NoFileExists(t, string(directory)+"/tile/entries/000")
}
