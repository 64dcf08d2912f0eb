package logreader

import (
	"context"
	"fmt"
	"sync"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/evidence/tiles"
)

// maxCachedTileCount exceeds the hash tiles that the proofs of neighbouring pages share, which are up to three per level.
const maxCachedTileCount = 32

// Export is the Source of an export or a backup.
type Export struct {
	snapshot *tiles.Snapshot
	// mutex guards cachedTiles.
	mutex       sync.Mutex
	cachedTiles map[tiles.Tile][]tlog.Hash
}

// NewExport returns the source of snapshot.
func NewExport(snapshot *tiles.Snapshot) *Export {
	return &Export{snapshot: snapshot, cachedTiles: map[tiles.Tile][]tlog.Hash{}}
}

// NewReader returns a reader from startIndex up to the snapshot's checkpoint. Its cursor comes from the hash tiles, and is verified with the records after it.
func (e *Export) NewReader(startIndex uint64) (*Reader, error) {
	if err := e.checkTreeSize(startIndex); err != nil {
		return nil, err
	}
	subtrees, err := e.readHashes(evidence.ListSubtreeIndexes(startIndex))
	if err != nil {
		return nil, err
	}
	return &Reader{Source: e, Checkpoint: e.snapshot.Checkpoint, Cursor: Cursor{evidence.Tree{Size: startIndex, Subtrees: subtrees}}}, nil
}

func (e *Export) checkTreeSize(treeSize uint64) error {
	if treeSize > e.snapshot.Checkpoint.TreeSize {
		return fmt.Errorf("the export has %d records, expected at least %d", e.snapshot.Checkpoint.TreeSize, treeSize)
	}
	return nil
}

// ReadLeaves implements Source.
func (e *Export) ReadLeaves(_ context.Context, startIndex uint64, count int) ([][]byte, error) {
	endIndex := startIndex + uint64(count)
	if err := e.checkTreeSize(endIndex); err != nil {
		return nil, err
	}
	var leaves [][]byte
	for bundleIndex := startIndex / evidence.BundleSize; bundleIndex < tiles.CountBundles(endIndex); bundleIndex++ {
		bundle, err := tiles.ReadLeaves(e.snapshot, tiles.GetBundle(bundleIndex, e.snapshot.Checkpoint.TreeSize))
		if err != nil {
			return nil, err
		}
		leaves = append(leaves, bundle...)
	}
	return leaves[startIndex%evidence.BundleSize:][:count], nil
}

// ProveConsistency implements Source.
func (e *Export) ProveConsistency(_ context.Context, oldSize, newSize uint64) (tlog.TreeProof, error) {
	if err := e.checkTreeSize(newSize); err != nil {
		return nil, err
	}
	return tlog.ProveTree(int64(newSize), int64(oldSize), tlog.HashReaderFunc(e.readHashes))
}

// readHashes takes the results of tlog.StoredHashIndex. It does not verify the hashes.
func (e *Export) readHashes(storedIndexes []int64) (hashes []tlog.Hash, _ error) {
	for _, storedIndex := range storedIndexes {
		height, index := tlog.SplitStoredHashIndex(storedIndex)
		level, count := height/evidence.BundleHeight, uint64(1)<<(height%evidence.BundleHeight)
		firstIndex := uint64(index) * count
		tileHashes, err := e.readTile(level, firstIndex/evidence.BundleSize)
		if err != nil {
			return nil, err
		}
		hashes = append(hashes, evidence.ComputeRoot(tileHashes[firstIndex%evidence.BundleSize:][:count]))
	}
	return hashes, nil
}

func (e *Export) readTile(level int, index uint64) ([]tlog.Hash, error) {
	tile := tiles.Tile{Level: level, Index: index, Width: tiles.GetBundle(index, e.snapshot.Checkpoint.TreeSize>>(level*evidence.BundleHeight)).Width}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if hashes, isCached := e.cachedTiles[tile]; isCached {
		return hashes, nil
	}
	hashes, err := tiles.ReadHashes(e.snapshot, tile)
	if err != nil {
		return nil, err
	}
	if len(e.cachedTiles) == maxCachedTileCount {
		clear(e.cachedTiles)
	}
	e.cachedTiles[tile] = hashes
	return hashes, nil
}
