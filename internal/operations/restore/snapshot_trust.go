package restore

import (
	"context"
	"fmt"

	"github.com/kalden/kalden/internal/operations/statesnapshot"
)

// checkSelectedSnapshots computes s.snapshot and its predecessors from the log, except for VerifiedSnapshots. The signature of
// their catalog shows only that a holder of the role backup has written them. The predecessors yield the history.
func (s *source) checkSelectedSnapshots(ctx context.Context) error {
	// The cluster of a partial backup attests the snapshots from which it was restored.
	if s.snapshot == nil || s.manifest.Base.Timestamp != 0 && s.attested.BaseCatalogDigest == s.getSnapshotPosition().CatalogDigest {
		return nil
	}
	owner := s.snapshotOwner
	if owner != s {
		options := VerifyOptions{Store: owner.Store, RootKey: s.RootKey, IsSealedOnly: true, AllowsUnattested: s.AllowsUnattested}
		if _, err := checkAttestation(&owner.manifest, &options, owner.export.Checkpoint, noOlderList); err != nil {
			return fmt.Errorf("--base-backup: %w", err)
		}
		if owner.manifest.Base.Timestamp != 0 {
			return fmt.Errorf("--base-backup=%q is partial itself", owner.Store)
		}
	}
	err := s.snapshots.RecomputeSnapshots(ctx, &owner.manifest, s.catalog.Entries, func(recordCount uint64) {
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
		hashes = append(hashes, entry.Hash)
	}
	return hashes
}
