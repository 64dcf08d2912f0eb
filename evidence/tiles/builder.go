package tiles

import (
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
	for _, tile := range listPartialTiles(b.Tree.Size) {
		if err := b.Emit(tile, b.partialTiles[tile.Level]); err != nil {
			return err
		}
	}
	return nil
}
