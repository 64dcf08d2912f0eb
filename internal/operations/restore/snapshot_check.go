package restore

import (
	"context"
	"fmt"

	"github.com/kalden/kalden/internal/operations/statesnapshot"
)

// checkSnapshotFiles precedes the long verification of the log, during which a writer may remove old snapshots.
func (s *source) checkSnapshotFiles(ctx context.Context) (statesnapshot.Catalog, error) {
	if s.snapshot != nil {
		// An empty catalog leaves nothing to recompute.
		return statesnapshot.Catalog{}, wrapSnapshotError(s.snapshots.CheckFiles(ctx, []statesnapshot.Entry{s.snapshot.GetEntry()}))
	}
	snapshots := &statesnapshot.Backup{Store: s.Store, Export: s.export, RootKey: s.RootKey}
	catalog, err := snapshots.OpenCatalog(s.manifest.Snapshots)
	if err == nil && catalog.GetNewestTimestamp() != s.manifest.SnapshotTimestamp {
		err = fmt.Errorf("%w: the manifest has snapshot_timestamp=%d, but its catalog %d", statesnapshot.ErrInvalid, s.manifest.SnapshotTimestamp, catalog.GetNewestTimestamp())
	}
	if err == nil {
		err = snapshots.CheckFiles(ctx, catalog.Entries)
	}
	return catalog, wrapSnapshotError(err)
}

// checkTreeEdge reads the files before s.snapshot that a restore needs and verifyExport omits. It follows prepareExport.
func (s *source) checkTreeEdge(ctx context.Context) error {
	if s.snapshot == nil {
		return nil
	}
	_, err := s.readBaseTiles()
	if err == nil {
		err = visitEdgeItems(ctx, s.export, getPosition(s.snapshot), func(uint64, []byte) {})
	}
	return wrapSnapshotError(err)
}

// recomputeSnapshots follows verifyExport.
func (s *source) recomputeSnapshots(ctx context.Context, catalog statesnapshot.Catalog) error {
	err := statesnapshot.CheckCatalogKey(catalog.KeyID, s.keys, s.manifest.Timestamp)
	if err == nil && len(catalog.Entries) > 0 {
		snapshots := &statesnapshot.Backup{Store: s.Store, Export: s.export, RootKey: s.RootKey, TemporaryDirectory: s.workDirectory}
		err = snapshots.RecomputeSnapshots(ctx, &s.manifest, catalog.Entries, func(recordCount uint64) {
			s.ReportProgress("recomputing snapshots", int64(recordCount), int64(catalog.Entries[len(catalog.Entries)-1].TreeSize))
		})
	}
	return wrapSnapshotError(err)
}

func wrapSnapshotError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("NOT VERIFIED: %w", err)
}
