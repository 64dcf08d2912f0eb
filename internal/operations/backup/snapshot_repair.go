package backup

import (
	"context"
	"errors"
	"slices"

	"github.com/kalden/kalden/evidence/tiles"
	"github.com/kalden/kalden/internal/operations/statesnapshot"
)

// snapshotScan is the position of the scan of the snapshots' files. It is not stored, so it starts at a random snapshot.
type snapshotScan struct {
	entry statesnapshot.Entry
	// hashes has the unchecked files that entry adds to its predecessor.
	hashes []string
}

// CheckSnapshotFile checks the next file of the snapshots, and builds its snapshot again if it is lost. It must not overlap WriteSnapshots.
func (w *Writer) CheckSnapshotFile(ctx context.Context) (result ScanStep, err error) {
	step := w.snapshots.beginStep()
	if step == nil || step.catalog == nil || len(step.catalog.Entries) == 0 {
		return ScanStep{IsPassComplete: true}, nil
	}
	scan, entries := &step.scan, step.catalog.Entries
	index := slices.Index(entries, scan.entry)
	if index >= 0 && len(scan.hashes) > 0 {
		result.ByteCount, err = step.CheckFile(scan.hashes[0])
		scan.hashes = scan.hashes[1:]
	} else {
		if index++; index == 0 {
			index = int(w.DrawRandom() % uint64(len(entries)))
		}
		index %= len(entries)
		scan.entry = entries[index]
		scan.hashes, err = step.listEntryFiles(ctx, index)
	}
	if result.IsPassComplete = len(scan.hashes) == 0; isSnapshotDamage(err) {
		cause := err
		err = step.runWithLog(func() error { return step.repairEntry(ctx, index, cause) })
	}
	return result, err
}

func (s *snapshotStep) listEntryFiles(ctx context.Context, index int) (_ []string, err error) {
	if _, err = s.OpenCatalog(s.manifest.Snapshots); errors.Is(err, statesnapshot.ErrFileLost) {
		s.Logger.Error("the catalog of the state snapshots is stored again", "error", err)
		_, err = s.WriteCatalog(*s.catalog)
	}
	if err == nil {
		s.Export, err = tiles.OpenSnapshot(s.Options.Store, s.Options.RootKey)
	}
	if err != nil {
		return nil, err
	}
	previous, previousErr := s.openEntry(ctx, index-1)
	current, err := s.openEntry(ctx, index)
	if err := errors.Join(previousErr, err); err != nil {
		return nil, err
	}
	return current.ListAddedFiles(previous)
}

// runOnEntry calls use with a snapshot of the catalog, which it repairs if that is necessary.
func (s *snapshotStep) runOnEntry(ctx context.Context, index int, use func(*statesnapshot.Snapshot) error) error {
	// A lost file may have been added by any earlier snapshot.
	for repairedIndex := index; ; repairedIndex-- {
		opened, err := s.openEntry(ctx, index)
		isDamaged := isSnapshotDamage(err)
		if err == nil {
			err = use(opened)
			isDamaged = errors.Is(err, statesnapshot.ErrFileLost)
		}
		if !isDamaged || repairedIndex < 0 {
			return err
		}
		if err := s.repairEntry(ctx, repairedIndex, err); err != nil {
			return err
		}
	}
}

// repairEntry writes the files that a snapshot adds to its predecessor again. If the log yields another snapshot, it removes
// this one and all later ones from the catalog, and fails. The next WriteSnapshots then replaces them.
func (s *snapshotStep) repairEntry(ctx context.Context, index int, cause error) error {
	entry := s.catalog.Entries[index]
	s.Logger.Error("a state snapshot is built again", "cutoff_timestamp", entry.CutoffTimestamp, "error", cause)
	return s.runOnEntry(ctx, index-1, func(previous *statesnapshot.Snapshot) error {
		_, err := previous.RebuildUntil(ctx, s.manifest, entry)
		if errors.Is(err, statesnapshot.ErrDiffers) {
			s.searchedTimestamp = 0
			err = errors.Join(err, s.publishCatalog(ctx, statesnapshot.Catalog{Entries: s.catalog.Entries[:index]}))
		}
		return err
	})
}
