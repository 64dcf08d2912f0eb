package tiles

import (
	"errors"
	"fmt"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/kalden/kalden/evidence"
)

// ErrBundleMismatch reports records that are not those of the checkpoint.
var ErrBundleMismatch = errors.New("its records do not have the hash in the tiles")

// BundleChecker checks single bundles against a checkpoint, without reading other bundles. It keeps one
// verified tile per level, and is not safe for concurrent use.
type BundleChecker struct {
	Snapshot *Snapshot
	verified [levelCount]verifiedTile
}

type verifiedTile struct {
	index  uint64
	hashes []tlog.Hash
}

// CheckBundle fails with ErrBundleMismatch unless rootHash is that of the leaves of bundle bundleIndex in the
// checkpoint's tree. After another error, the hash tiles cannot decide.
func (c *BundleChecker) CheckBundle(bundleIndex uint64, rootHash tlog.Hash) error {
	bundle := GetBundle(bundleIndex, c.Snapshot.Checkpoint.TreeSize)
	// The right records of the partial bundle need no tile of their own hashes. They are the rightmost subtree.
	if builder := new(Builder); bundle.Width < evidence.BundleSize && builder.LoadBundles(c.Snapshot, c.Snapshot.Checkpoint.TreeSize, bundleIndex) == nil &&
		builder.Tree.ComputeRoot([]tlog.Hash{rootHash}) == c.Snapshot.Checkpoint.RootHash {
		return nil
	}
	expected, err := c.readRootHash(bundle.GetLeafTile())
	if err == nil && expected != rootHash {
		err = fmt.Errorf("record %d or a later one in file %s was changed: %w", bundleIndex*evidence.BundleSize, bundle.GetPath(), ErrBundleMismatch)
	}
	return err
}

// readRootHash returns the verified root of the hashes in tile.
func (c *BundleChecker) readRootHash(tile Tile) (tlog.Hash, error) {
	if tile.Width < evidence.BundleSize {
		hashes, err := c.readVerifiedHashes(tile.Level, tile.Index)
		return evidence.ComputeRoot(hashes), err
	}
	parentHashes, err := c.readVerifiedHashes(tile.Level+1, tile.Index/evidence.BundleSize)
	if err != nil {
		return tlog.Hash{}, err
	}
	return parentHashes[tile.Index%evidence.BundleSize], nil
}

func (c *BundleChecker) readVerifiedHashes(level int, index uint64) (hashes []tlog.Hash, err error) {
	if cached := c.verified[level]; cached.hashes != nil && cached.index == index {
		return cached.hashes, nil
	}
	tile := Tile{Level: level, Index: index, Width: GetBundle(index, c.Snapshot.Checkpoint.TreeSize>>(level*evidence.BundleHeight)).Width}
	if tile.Width < evidence.BundleSize {
		var builder Builder
		builder.partialTiles[0], err = builder.LoadCheckpoint(c.Snapshot, c.Snapshot.Checkpoint)
		hashes = builder.partialTiles[level]
	} else if hashes, err = ReadHashes(c.Snapshot, tile); err == nil {
		var expected tlog.Hash
		if expected, err = c.readRootHash(tile); err == nil && expected != evidence.ComputeRoot(hashes) {
			err = fmt.Errorf("file %s does not have the hash in the tile above it", tile.GetPath())
		}
	}
	if err != nil {
		return nil, err
	}
	c.verified[level] = verifiedTile{index, hashes}
	return hashes, nil
}
