package restore

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/evidence/tiles"
	"github.com/kalden/kalden/internal/domain/sealer"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/operations/backupformat"
	"github.com/kalden/kalden/internal/operations/objectstore"
	"github.com/kalden/kalden/internal/operations/statesnapshot"
)

// SnapshotOptions makes a restore or a verification start at a state snapshot, and replay only the later outcomes.
type SnapshotOptions struct {
	FromSnapshot bool
	// MinSnapshotAge selects the newest snapshot that is this much older than the recovery point. If none is, the newest is taken.
	MinSnapshotAge time.Duration
	// VerifiedSnapshots is that of an earlier Report. Every other snapshot up to the selected one is first computed from the log.
	VerifiedSnapshots []string
	// BaseStore is required for a partial backup, and implies FromSnapshot if there is a snapshot. It is the backup that has the snapshot at which that one begins.
	BaseStore objectstore.Store
}

// openSnapshots returns the snapshots of s and their signed catalog. It makes s.export read the files that a partial backup lacks from its base.
func (s *source) openSnapshots() (*statesnapshot.Backup, []byte, error) {
	owner := s
	if base := s.manifest.Base; base.Timestamp != 0 {
		if s.BaseStore == nil {
			return nil, nil, fmt.Errorf("backup %q is partial: it lacks the first %d records, which its cluster had not attached; "+
				"they are in the backup from which that cluster was restored, which `restore` and `backup verify` take as --base-backup", s.Store, base.TreeSize)
		}
		owner = &source{VerifyOptions: VerifyOptions{Store: s.BaseStore, RootKey: s.RootKey}}
		if err := owner.readManifest(); err != nil {
			return nil, nil, fmt.Errorf("--base-backup: %w", err)
		}
		s.export.Store = overlayStore{s.export.Store, owner.export}
	}
	s.snapshotOwner = owner
	snapshots := &statesnapshot.Backup{Store: owner.Store, Export: s.export, RootKey: s.RootKey, TemporaryDirectory: s.workDirectory}
	return snapshots, owner.manifest.Snapshots, nil
}

// selectSnapshot sets s.snapshot, unless the whole log is to be read.
func (s *source) selectSnapshot(ctx context.Context) error {
	base := s.manifest.Base
	if !s.FromSnapshot && s.BaseStore == nil && base.Timestamp == 0 {
		return nil
	}
	snapshots, signedCatalog, err := s.openSnapshots()
	if err == nil {
		s.catalog, err = snapshots.OpenCatalog(signedCatalog)
	}
	if err != nil {
		return err
	}
	index := selectEntry(s.catalog.Entries, s.manifest.GetRecoveryPoint(), s.MinSnapshotAge)
	if base.Timestamp != 0 {
		index = slices.IndexFunc(s.catalog.Entries, func(entry statesnapshot.Entry) bool { return entry.CutoffTimestamp == base.Timestamp })
	}
	switch {
	case index < 0 && base.Timestamp != 0:
		return fmt.Errorf("--base-backup=%q has no state snapshot with cutoff_timestamp=%d, at which backup %q begins", s.BaseStore, base.Timestamp, s.Store)
	case index < 0 && !s.FromSnapshot:
		return nil // The backup has become whole, and needs no base.
	case index < 0:
		return fmt.Errorf("backup %q has no state snapshot, which `kalden backup run` writes after each state root; omit --from-snapshot", s.Store)
	case s.catalog.Entries[index].CutoffTimestamp > s.manifest.Timestamp:
		return errors.New("the backup has completed no round after the cutoff of its state snapshot")
	}
	s.snapshots, s.catalog.Entries = snapshots, s.catalog.Entries[:index+1]
	if s.snapshot, err = snapshots.OpenSnapshot(ctx, s.catalog.Entries[index]); err != nil {
		return fmt.Errorf("NOT VERIFIED: %w", err)
	}
	s.report.FromSnapshotTimestamp, s.report.RefusalCount, s.report.CancellationCount = s.snapshot.CutoffTimestamp, s.snapshot.RefusalCount, s.snapshot.CancellationCount
	if s.snapshotIdentities, err = s.snapshot.ListIdentities(ctx); err != nil {
		return fmt.Errorf("NOT VERIFIED: %w", err)
	}
	for _, caller := range s.snapshotIdentities {
		s.callers[caller] = true
	}
	return nil
}

// getSnapshotPosition returns what the head of the restored log has of s.snapshot.
func (s *source) getSnapshotPosition() sealer.SnapshotPosition {
	position := getPosition(s.snapshot)
	position.CatalogDigest = backupformat.ComputeHash(protocol.EncodeJSON(s.catalog.Entries))
	return position
}

// getCatalogKeyID returns the key whose revocation invalidates s.catalog, or zero. No writer signs the base of a partial
// backup again after the new cluster has revoked the old one's keys, so the attestation takes over (checkSelectedSnapshots).
func (s *source) getCatalogKeyID() evidence.KeyID {
	if s.manifest.Base.Timestamp != 0 {
		return 0
	}
	return s.catalog.KeyID
}

// selectEntry returns -1 if there is none.
func selectEntry(entries []statesnapshot.Entry, recoveryPoint uint64, minAge time.Duration) int {
	for index, entry := range slices.Backward(entries) {
		if entry.CutoffTimestamp+uint64(minAge) <= recoveryPoint {
			return index
		}
	}
	return len(entries) - 1
}

// readManifest sets s.manifest and then s.export, which is therefore at least as new.
func (s *source) readManifest() (err error) {
	if s.manifest, err = backupformat.ReadManifest(s.Store); err == nil {
		s.export, err = tiles.OpenSnapshot(s.Store, s.RootKey)
	}
	return err
}
