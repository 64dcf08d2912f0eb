package tiles

import (
	"errors"
	"slices"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/kalden/kalden/evidence"
)

// levelCount is the number of tile levels of the largest tree.
const levelCount = 64 / evidence.BundleHeight

// Builder computes the tiles above level 0 from the hashes of full bundles, in constant memory.
type Builder struct {
	// Emit receives each tile. It must not keep hashes.
	Emit func(tile Tile, hashes []tlog.Hash) error
	// Tree holds the full bundles that have been appended.
	Tree evidence.Tree
	// partialTiles holds the hashes of the incomplete tile of each level.
	partialTiles [levelCount][]tlog.Hash
}

// LoadBundles makes an empty builder hold the first bundleCount bundles of an export of treeSize leaves.
// It reads one tile per level, and does not verify them.
func (b *Builder) LoadBundles(store Store, treeSize, bundleCount uint64) error {
	for _, tile := range slices.Backward(ListPartialTiles(bundleCount * evidence.BundleSize)) {
		stored := tile
		stored.Width = GetBundle(tile.Index, treeSize>>(tile.Level*evidence.BundleHeight)).Width
		hashes, err := ReadHashes(store, stored)
		if err != nil {
			return err
		}
		b.partialTiles[tile.Level] = hashes[:tile.Width]
		for _, hash := range hashes[:tile.Width] {
			b.Tree.AppendSubtree(tile.Level*evidence.BundleHeight, hash, nil)
		}
	}
	return nil
}

// LoadCheckpoint makes an empty builder hold the full bundles of an export, verified against its
// checkpoint. It returns the leaf hashes of the partial bundle.
func (b *Builder) LoadCheckpoint(store Store, checkpoint evidence.Checkpoint) (partialHashes []tlog.Hash, err error) {
	partialBundle := GetBundle(checkpoint.TreeSize/evidence.BundleSize, checkpoint.TreeSize)
	if err = b.LoadBundles(store, checkpoint.TreeSize, partialBundle.Index); err == nil && partialBundle.Width > 0 {
		partialHashes, err = ReadHashes(store, partialBundle.GetLeafTile())
	}
	if err == nil && b.Tree.ComputeRoot(partialHashes) != checkpoint.RootHash {
		err = errors.New("the tiles do not match its checkpoint")
	}
	return partialHashes, err
}

// AppendBundle appends the root hash of a full bundle and emits the tiles that it completes.
func (b *Builder) AppendBundle(bundleHash tlog.Hash) error {
	b.Tree.AppendSubtree(evidence.BundleHeight, bundleHash, func(height int, hash tlog.Hash) {
		if level := height / evidence.BundleHeight; height%evidence.BundleHeight == 0 {
			b.partialTiles[level] = append(b.partialTiles[level], hash)
		}
	})
	for level := 1; len(b.partialTiles[level]) == evidence.BundleSize; level++ {
		tile := Tile{Level: level, Index: b.Tree.Size>>((level+1)*evidence.BundleHeight) - 1, Width: evidence.BundleSize}
		if err := b.Emit(tile, b.partialTiles[level]); err != nil {
			return err
		}
		b.partialTiles[level] = b.partialTiles[level][:0]
	}
	return nil
}

// EmitPartialTiles emits the incomplete tile of each level above 0.
func (b *Builder) EmitPartialTiles() error {
	for _, tile := range ListPartialTiles(b.Tree.Size) {
		if err := b.Emit(tile, b.partialTiles[tile.Level]); err != nil {
			return err
		}
	}
	return nil
}
