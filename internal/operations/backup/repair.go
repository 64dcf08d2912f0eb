package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/evidence/tiles"
	"github.com/kalden/kalden/internal/operations/backupformat"
)

// The export is checked by comparing each tile with the files below it. Rounds compare the partial tiles with
// the signed checkpoint, so no step needs state from an earlier one. On a difference, the checkpoint decides
// or, if the tiles between it and the file are lost too, the cluster.

// repairBundles checks the full bundles in [startBundle, endBundle), and the full tiles that end with them.
func (s *stepReader) repairBundles(ctx context.Context, startBundle, endBundle uint64) error {
	err := runForEach(ctx, s.options.getBundleWorkerCount(), startBundle, endBundle, func(index uint64) error {
		_, err := s.repairBundle(ctx, tiles.Tile{Index: index, Width: evidence.BundleSize}, false)
		return err
	})
	for level, count := 1, endBundle; err == nil && count%evidence.BundleSize == 0; level++ {
		count /= evidence.BundleSize
		_, err = s.repairTile(ctx, tiles.Tile{Level: level, Index: count - 1, Width: evidence.BundleSize})
	}
	return err
}

// readIfPresent returns no content for a lost file.
func (s *stepReader) readIfPresent(tile tiles.Tile) ([]byte, error) {
	content, err := s.ReadFile(tile.GetPath())
	if backupformat.IsLost(err) {
		return nil, nil
	}
	return content, err
}

func (s *stepReader) replaceIfDifferent(tile tiles.Tile, stored, expected []byte) error {
	if bytes.Equal(stored, expected) {
		return nil
	}
	s.reportLoss(tile.GetPath())
	err := s.WriteFile(tile.GetPath(), expected)
	if err == nil {
		stored, err = s.ReadFile(tile.GetPath())
	}
	if err == nil && !bytes.Equal(stored, expected) {
		err = fmt.Errorf("file %s %w after its repair", tile.GetPath(), backupformat.ErrDamaged)
	}
	return err
}

// repairBundle returns the hashes of a tile of level 0. It fetches the records if they do not match them, or if shouldFetch is set.
func (s *stepReader) repairBundle(ctx context.Context, tile tiles.Tile, shouldFetch bool) ([]tlog.Hash, error) {
	bundle := tiles.Tile{Level: tiles.EntriesLevel, Index: tile.Index, Width: tile.Width}
	storedLeaves, leavesErr := s.readIfPresent(bundle)
	storedHashes, hashesErr := s.readIfPresent(tile)
	if err := errors.Join(leavesErr, hashesErr); err != nil {
		return nil, err
	}
	leaves, _ := tiles.DecodeBundle(storedLeaves) // A malformed bundle has no leaves.
	hashes := evidence.HashLeaves(leaves)
	if len(hashes) != tile.Width || !bytes.Equal(tiles.EncodeHashes(hashes), storedHashes) {
		s.markLost(bundle.GetPath())
	} else if !shouldFetch {
		return hashes, nil
	}
	leaves, err := s.selectLeaves(ctx, bundle, leaves)
	if err != nil {
		return nil, err
	}
	hashes = evidence.HashLeaves(leaves)
	return hashes, errors.Join(s.replaceIfDifferent(bundle, storedLeaves, tiles.EncodeBundle(leaves)), s.replaceIfDifferent(tile, storedHashes, tiles.EncodeHashes(hashes)))
}

// selectLeaves returns storedLeaves if the checkpoint covers them, and otherwise the cluster's records, unless it contradicts those.
// A cluster that has lost or changed a record thus cannot destroy the backup's copy.
func (s *stepReader) selectLeaves(ctx context.Context, bundle tiles.Tile, storedLeaves [][]byte) ([][]byte, error) {
	export, err := tiles.OpenSnapshot(s.Store, s.options.RootKey)
	if err != nil {
		return nil, err
	}
	checker := tiles.BundleChecker{Snapshot: export}
	checkLeaves := func(leaves [][]byte) error {
		return checker.CheckBundle(bundle.Index, evidence.ComputeRoot(evidence.HashLeaves(leaves)))
	}
	if checkLeaves(storedLeaves) == nil {
		return storedLeaves, nil
	}
	leaves, err := s.options.fetchLeaves(ctx, bundle.Index*evidence.BundleSize, bundle.Width)
	if err != nil {
		return nil, err
	}
	if err := checkLeaves(leaves); errors.Is(err, tiles.ErrBundleMismatch) {
		return nil, fmt.Errorf("the cluster's records do not repair the backup: %w", err)
	}
	return leaves, nil
}

func getChildTile(parent tiles.Tile, offset uint64) tiles.Tile {
	return tiles.Tile{Level: parent.Level - 1, Index: parent.Index*evidence.BundleSize + offset, Width: evidence.BundleSize}
}

// repairTile returns the correct hashes of tile, and stores them. It descends to each child that differs from its hash.
func (s *stepReader) repairTile(ctx context.Context, tile tiles.Tile) ([]tlog.Hash, error) {
	if tile.Level == 0 {
		return s.repairBundle(ctx, tile, true)
	}
	stored, err := s.readIfPresent(tile)
	if err != nil {
		return nil, err
	}
	hashes := make([]tlog.Hash, tile.Width)
	workerCount := s.options.WorkerCount
	if tile.Level == 1 { // Only these workers start no further ones.
		workerCount = s.options.getBundleWorkerCount()
	}
	err = runForEach(ctx, workerCount, uint64(s.copyBaseHashes(hashes, tile)), uint64(tile.Width), func(offset uint64) error {
		child := getChildTile(tile, offset)
		// A partial backup lacks the children that end by its base. Without baseExport, they are checked once they are copied.
		if (child.Index+1)<<(tile.Level*evidence.BundleHeight) <= s.baseTreeSize && len(stored) == tile.Width*tlog.HashSize {
			hashes[offset] = tlog.Hash(stored[offset*tlog.HashSize:])
			return nil
		}
		childHashes, err := tiles.ReadHashes(s, child)
		if err != nil || len(stored) != tile.Width*tlog.HashSize || evidence.ComputeRoot(childHashes) != tlog.Hash(stored[offset*tlog.HashSize:]) {
			childHashes, err = s.repairTile(ctx, child)
		}
		hashes[offset] = evidence.ComputeRoot(childHashes)
		return err
	})
	if err != nil {
		return nil, err
	}
	return hashes, s.replaceIfDifferent(tile, stored, tiles.EncodeHashes(hashes))
}

// copyBaseHashes sets the first hashes of tile, which cover records before the base, and returns their count.
func (s *stepReader) copyBaseHashes(hashes []tlog.Hash, tile tiles.Tile) (hashCount int) {
	if s.baseExport == nil {
		return 0
	}
	for index, baseTile := range tiles.ListPartialTiles(s.baseExport.TreeSize) {
		if baseTile.Level == tile.Level && baseTile.Index == tile.Index {
			for content := s.baseExport.PartialTiles[index]; len(content) >= tlog.HashSize && hashCount < len(hashes); hashCount++ {
				hashes[hashCount], content = tlog.Hash(content), content[tlog.HashSize:]
			}
		}
	}
	return hashCount
}

// repairAdoptedBundles checks the bundles of an export of treeSize records that the first round of a manifest has found. That export may
// be partial, and the records of its lost files may be gone with the previous manifest. After an error, the next call continues.
func (w *Writer) repairAdoptedBundles(ctx context.Context, base backupformat.Base, treeSize uint64) error {
	bundleCount := treeSize / evidence.BundleSize
	if w.adoptedBundleCount = max(w.adoptedBundleCount, base.TreeSize/evidence.BundleSize); w.adoptedBundleCount >= bundleCount {
		return nil
	}
	w.Logger.Warn("no manifest covers the records at this location, so they are checked before the first round ends", "tree_size", treeSize)
	reader := &stepReader{Store: w.Store, options: &w.Options, markLost: func(string) {}, baseTreeSize: base.TreeSize, baseExport: w.shared.baseExport.Load()}
	for w.adoptedBundleCount < bundleCount {
		endBundle := getStepEndBundle(w.adoptedBundleCount, bundleCount)
		if err := reader.repairBundles(ctx, w.adoptedBundleCount, endBundle); err != nil {
			return fmt.Errorf("check the records that no manifest covers: %w", err)
		}
		w.adoptedBundleCount = endBundle
	}
	if base.TreeSize != 0 {
		return nil
	}
	err := w.checkCopiedBundles(bundleCount)
	if err != nil {
		w.adoptedBundleCount = 0
	}
	return err
}

// repairCheckpoint returns the checkpoint of the export. It replaces a lost one by that of the manifest, unless that is empty.
func (w *Writer) repairCheckpoint(store *pipelinedStore, manifestCheckpoint string) (evidence.Checkpoint, error) {
	stored, err := store.ReadFile(tiles.CheckpointPath)
	if err != nil && !backupformat.IsLost(err) {
		return evidence.Checkpoint{}, err
	}
	// The manifest may be lost too. If the checkpoint is absent, so may be all files, and the export begins anew.
	if previous := w.shared.getManifest(); manifestCheckpoint == "" && previous != nil && !errors.Is(err, fs.ErrNotExist) {
		manifestCheckpoint = previous.SignedCheckpoint
	}
	if checkpoint, err := evidence.OpenCheckpoint(stored, w.RootKey); err == nil || manifestCheckpoint == "" {
		return checkpoint, nil
	}
	checkpoint, err := evidence.OpenCheckpoint([]byte(manifestCheckpoint), w.RootKey)
	if err != nil {
		return checkpoint, err
	}
	w.logLoss(tiles.CheckpointPath)
	store.dropPrefetchedFile(tiles.CheckpointPath)
	return checkpoint, w.Store.WriteFile(tiles.CheckpointPath, []byte(manifestCheckpoint))
}

// repairPartialTiles lets a round extend the export, if its partial tiles do not match its checkpoint.
func (w *Writer) repairPartialTiles(ctx context.Context, checkpoint evidence.Checkpoint) (isRepaired bool, _ error) {
	if _, err := new(tiles.Builder).LoadCheckpoint(w.Store, checkpoint); err == nil {
		return false, nil
	}
	// The loss itself fails every round until it is repaired.
	s := &stepReader{Store: w.Store, options: &w.Options, markLost: func(string) {}, baseExport: w.shared.baseExport.Load()}
	for _, tile := range tiles.ListPartialTiles(checkpoint.TreeSize) {
		if _, err := s.repairTile(ctx, tile); err != nil {
			return false, err
		}
	}
	return true, nil
}
