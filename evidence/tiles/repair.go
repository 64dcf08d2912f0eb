package tiles

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/kalden/kalden/evidence"
)

// storedBundle is what an export has of one full bundle.
type storedBundle struct {
	tile Tile
	// hashes is empty if the records cannot be read, and encodedHashes if their tile cannot.
	hashes        []tlog.Hash
	encodedHashes []byte
}

// repairEarlierBundles checks the first bundleCount bundles and the tiles above them against the store's checkpoint. It replaces
// bundles and their tiles of level 0 only by records that the checkpoint covers, and fails for a lost tile of a higher level.
func repairEarlierBundles(ctx context.Context, store Store, options *ExportOptions, bundleCount uint64) (repairedPaths []string, _ error) {
	snapshot, err := OpenSnapshot(store, options.RootKey)
	if err != nil {
		return nil, err
	}
	checker := BundleChecker{Snapshot: snapshot}
	replaceFile := func(tile Tile, content []byte) error {
		repairedPaths = append(repairedPaths, tile.GetPath())
		return store.WriteFile(tile.GetPath(), content)
	}
	err = RunPipeline(ctx, 0, bundleCount, cmp.Or(options.WorkerCount, exportWorkerCount), func(index uint64) func() (storedBundle, error) {
		return func() (storedBundle, error) {
			tile := Tile{Level: EntriesLevel, Index: index, Width: evidence.BundleSize}
			leaves, leavesErr := ReadLeaves(store, tile)
			encodedHashes, hashesErr := store.ReadFile(tile.GetLeafTile().GetPath())
			if err := errors.Join(leavesErr, hashesErr); errors.Is(err, fs.ErrPermission) {
				return storedBundle{}, err
			}
			return storedBundle{tile, evidence.HashLeaves(leaves), encodedHashes}, nil
		}
	}, func(stored storedBundle) error {
		index := stored.tile.Index
		err := checker.CheckBundle(index, evidence.ComputeRoot(stored.hashes))
		if errors.Is(err, ErrBundleMismatch) {
			var leaves [][]byte
			if leaves, err = options.FetchLeaves(ctx, index*evidence.BundleSize, evidence.BundleSize); err != nil {
				return fmt.Errorf("fetch the records of the lost or damaged file %s: %w", stored.tile.GetPath(), err)
			}
			stored.hashes = evidence.HashLeaves(leaves)
			if err = checker.CheckBundle(index, evidence.ComputeRoot(stored.hashes)); err == nil {
				err = replaceFile(stored.tile, EncodeBundle(leaves))
			}
		} else if err != nil {
			err = fmt.Errorf("%w; to compute the hash tiles again, move the file %s away and repeat the export", err, CheckpointPath)
		}
		if encoded := EncodeHashes(stored.hashes); err == nil && !bytes.Equal(encoded, stored.encodedHashes) {
			err = replaceFile(stored.tile.GetLeafTile(), encoded)
		}
		return err
	})
	return repairedPaths, err
}
