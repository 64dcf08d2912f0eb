package restore

import (
	"context"

	"github.com/kalden/kalden/internal/operations/backupformat"
	"github.com/kalden/kalden/internal/operations/statesnapshot"
)

// checkSelectedSnapshots computes s.snapshot and its predecessors from the log, except for VerifiedSnapshots. The signature of
// their catalog shows only that a holder of the role backup has written them. The predecessors yield the history.
func (s *source) checkSelectedSnapshots(ctx context.Context) error {
	if s.snapshot == nil {
		return nil
	}
	// The cluster of a partial backup attests the snapshots from which it was restored. Nothing else ties the refusals of the base to it.
	if s.manifest.Base.Timestamp != 0 && !s.AllowsUnattested {
		if s.attested.BaseCatalogDigest != s.getSnapshotPosition().CatalogDigest {
			return backupformat.NewAttestationError("--base-backup=%q does not have the attested list of snapshots", s.BaseStore)
		}
		return nil
	}
	err := s.snapshots.RecomputeSnapshots(ctx, &s.snapshotOwner.manifest, s.catalog.Entries, func(recordCount uint64) {
		s.ReportProgress("recomputing snapshots", int64(recordCount), int64(s.snapshot.Tree.Size))
	}, s.VerifiedSnapshots...)
	if err == nil {
		s.report.VerifiedSnapshots = s.listVerifiedHashes(s.catalog)
	}
	return wrapSnapshotError(err)
}

// listVerifiedHashes returns none if the refusals and cancellations, from which the snapshots also follow, may be forged.
func (s *source) listVerifiedHashes(catalog statesnapshot.Catalog) (hashes []string) {
	if s.AllowsUnattested {
		return nil
	}
	for _, entry := range catalog.Entries {
		hashes = append(hashes, entry.ComputeDigest())
	}
	return hashes
}
