package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/evidence/tiles"
	"github.com/kalden/kalden/internal/operations/backupformat"
)

// A cluster that lacks its history gets a partial backup, which starts at backupformat.Base and can attach at once.
// When the history is attached, the scan copies the earlier bundles, and then all refusals and cancellations. The
// round that takes over that copy removes Base from the manifest.

// beginPartialBackup does nothing once the backup has had a round. It stores Base before the first file of the
// export, so no manifest takes that export for a whole one.
func (w *Writer) beginPartialBackup(next *backupformat.Manifest) error {
	export := w.shared.baseExport.Load()
	if !w.shared.lacksHistory.Load() || next.Timestamp != 0 {
		return nil
	}
	next.Base = export.Base
	next.UpdateFormat()
	return w.manifests.writeManifest(next)
}

// writeBaseExport begins the export of a partial backup, unless that has a checkpoint.
func (w *Writer) writeBaseExport() error {
	_, err := w.Store.ReadFile(tiles.CheckpointPath)
	if export := w.shared.baseExport.Load(); errors.Is(err, fs.ErrNotExist) && export != nil {
		w.Logger.Warn("the backup is partial until the cluster has its history: keep the backup from which the cluster was restored", "base_tree_size", export.TreeSize)
		return export.WriteToStore(w.Store)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil // The cluster has its history, so the export begins with the first record.
	}
	return err
}

// canCompleteBackup reports whether completeBackup has work.
func (s *scan) canCompleteBackup() bool {
	stored := s.shared.getManifest()
	return stored != nil && stored.Base.Timestamp != 0 && !s.shared.lacksHistory.Load() && canCopyUnsealedAgain(stored) &&
		!s.shared.getScanResult().needsRound() && s.shared.getLostPath() == "" && !s.shared.isScanBehind()
}

// completeBackup copies the next files that a partial backup lacks. Rounds go on confirming meanwhile.
func (s *scan) completeBackup(ctx context.Context) (ScanStep, error) {
	stored, result := s.shared.getManifest(), &scanResult{progress: s.shared.getScanResult().progress}
	silent := *s.Options
	silent.Logger = slog.New(slog.DiscardHandler)
	reader := &stepReader{Store: s.Store, options: &silent, markLost: func(string) {}}
	var err error
	if startBundle, bundleCount := result.progress.CopiedBundleCount, stored.Base.TreeSize/evidence.BundleSize; startBundle < bundleCount {
		result.progress.CopiedBundleCount = getStepEndBundle(startBundle, bundleCount)
		err = reader.repairBundles(ctx, startBundle, result.progress.CopiedBundleCount)
	} else if err = s.checkCopiedBundles(bundleCount); err != nil {
		result.progress.CopiedBundleCount = 0
		if errors.Is(err, errForeignBundles) || backupformat.IsLost(err) {
			s.shared.setScanState(result, "")
		}
	} else {
		if s.completingCopy == nil {
			s.completingCopy = s.newWholeCopy(stored, 0)
		}
		if err = s.copyRequests(ctx, s.completingCopy); err == nil {
			s.Logger.Info("the backup has copied the history, and is whole from the next round on")
			// The next pass covers the copied files too.
			result.progress = backupformat.ScanProgress{StepCount: result.progress.StepCount}
			result.newCopy, result.isAttestationOnly, s.completingCopy, s.attestedCopy = s.completingCopy, true, nil, nil
		}
	}
	if err != nil {
		return ScanStep{}, fmt.Errorf("copy the history to the partial backup: %w", err)
	}
	s.shared.setScanState(result, "")
	return ScanStep{ByteCount: reader.byteCount.Load()}, nil
}

var errForeignBundles = errors.New("the records that the cluster has for the history are not those of the checkpoint; run `kalden audit`")

// checkCopiedBundles compares the top tiles of the first bundleCount bundles with the partial tiles, which the rounds verify.
func (o *Options) checkCopiedBundles(bundleCount uint64) error {
	export, err := tiles.OpenSnapshot(o.Store, o.RootKey)
	var verified tiles.Builder
	if err == nil {
		err = verified.LoadBundles(export, export.Checkpoint.TreeSize, bundleCount)
	}
	var copied evidence.Tree
	for _, tile := range slices.Backward(tiles.ListPartialTiles(bundleCount * evidence.BundleSize)) {
		for offset := 0; offset < tile.Width && err == nil; offset++ {
			hashes, readErr := tiles.ReadHashes(export, getChildTile(tile, uint64(offset)))
			copied.AppendSubtree(tile.Level*evidence.BundleHeight, evidence.ComputeRoot(hashes), nil)
			err = readErr
		}
	}
	if err == nil && !slices.Equal(copied.Subtrees, verified.Tree.Subtrees) {
		return errForeignBundles
	}
	return err
}
