package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/evidence/tiles"
	"github.com/kalden/kalden/internal/operations/backupformat"
	"github.com/kalden/kalden/internal/operations/statesnapshot"
)

// snapshotWriter stores a state snapshot for each state root. It reads only the backup, and no round waits for it.
type snapshotWriter struct {
	*Options
	shared   *sharedState
	exchange *snapshotExchange
	// catalog is the last one that was loaded or signed, or nil before the first step.
	catalog *statesnapshot.Catalog
	// searchedTimestamp is a cutoff up to which the log has no further state root.
	searchedTimestamp uint64
	scan              snapshotScan
}

// snapshotStep is a snapshotWriter at one state of the backup.
type snapshotStep struct {
	*snapshotWriter
	*statesnapshot.Backup
	manifest *backupformat.Manifest
}

// beginStep returns nil while the backup is partial, while the cluster signs no snapshot, or while a snapshot could rest on refusals that no attestation covers.
func (w *snapshotWriter) beginStep() *snapshotStep {
	stored := w.shared.getManifest()
	if stored == nil || stored.Base.TreeSize != 0 || !w.exchange.getView().canSign || len(stored.Attestation) == 0 && (w.shared.canAttest.Load() || checkHasAttestation(stored, w.RootKey) != nil) {
		return nil
	}
	return &snapshotStep{snapshotWriter: w, manifest: stored, Backup: &statesnapshot.Backup{
		Store: w.Store, RootKey: w.RootKey, WorkerCount: min(w.WorkerCount, max(1, runtime.GOMAXPROCS(0)/2)),
		// The name is fixed, so a writer removes what a killed one has left.
		TemporaryDirectory: filepath.Join(os.TempDir(), fmt.Sprintf("kalden-snapshots-%x", stored.BackupID)),
	}}
}

// WriteSnapshots stores a snapshot for each state root that the last round covers. The next round commits them.
func (w *Writer) WriteSnapshots(ctx context.Context) error {
	step := w.snapshots.beginStep()
	if step == nil {
		return nil
	}
	view := w.snapshotExchange.getView()
	if err := step.loadCatalog(view.revokedKeyIDs); err != nil {
		return err
	}
	// The key was valid when this writer took over the catalog, so a later thief of the key has not written it.
	if slices.Contains(view.revokedKeyIDs, uint64(step.catalog.KeyID)) {
		if err := step.publishCatalog(ctx, *step.catalog); err != nil {
			return err
		}
	}
	if view.rootTimestamp <= max(step.searchedTimestamp, step.catalog.GetNewestTimestamp()) || step.manifest.Timestamp < view.rootCommitBound {
		return nil
	}
	err := step.runWithLog(func() error { return step.buildSnapshots(ctx, view.rootTimestamp) })
	if err == nil {
		step.searchedTimestamp = view.rootTimestamp
	}
	return err
}

// updateCatalog is the part of a round that sets the catalog of next. A revocation invalidates the key's catalog, so the round
// that stores the one must replace or omit the other.
func (w *Writer) updateCatalog(ctx context.Context, next *backupformat.Manifest, revokedKeyIDs []uint64) {
	isTakenOver := w.snapshotExchange.copyCatalogTo(next)
	if len(revokedKeyIDs) == 0 {
		return
	}
	hash, keyID, err := evidence.OpenSnapshotCatalog(next.Snapshots, w.RootKey)
	if err != nil || !slices.Contains(revokedKeyIDs, uint64(keyID)) {
		return
	}
	if err = errors.New("a thief of the key may have written it"); isTakenOver {
		var response *kaldenv1.SignSnapshotCatalogResponse
		if response, err = w.Service.SignSnapshotCatalog(ctx, &kaldenv1.SignSnapshotCatalogRequest{CatalogHash: hash}); err == nil {
			next.Snapshots = response.Signature
			return
		}
	}
	w.Logger.Error("the manifest omits the state snapshots, because the key of their catalog is revoked", "key_id", keyID, "error", err)
	next.Snapshots, next.SnapshotTimestamp = nil, 0
}

func (s *snapshotStep) loadCatalog(revokedKeyIDs []uint64) error {
	if s.catalog != nil {
		return nil
	}
	catalog, err := s.OpenCatalog(s.manifest.Snapshots)
	if err == nil && slices.Contains(revokedKeyIDs, uint64(catalog.KeyID)) {
		err = fmt.Errorf("%w: its catalog was signed by the revoked key %s", statesnapshot.ErrInvalid, catalog.KeyID)
	}
	switch {
	case isSnapshotDamage(err):
		s.Logger.Error("all state snapshots are built again", "error", err)
		s.catalog = &statesnapshot.Catalog{}
		s.exchange.setCatalog(signedCatalog{})
	case err != nil:
		return err
	default:
		s.catalog = &catalog
		s.exchange.setCatalog(signedCatalog{s.manifest.Snapshots, catalog.GetNewestTimestamp()})
	}
	return nil
}

func isSnapshotDamage(err error) bool {
	return errors.Is(err, statesnapshot.ErrFileLost) || errors.Is(err, statesnapshot.ErrInvalid)
}

// runWithLog opens the log and creates the temporary directory for work.
func (s *snapshotStep) runWithLog(work func() error) (err error) {
	if s.Export, err = tiles.OpenSnapshot(s.Options.Store, s.Options.RootKey); err != nil {
		return err
	}
	if err := cmp.Or(os.RemoveAll(s.TemporaryDirectory), os.Mkdir(s.TemporaryDirectory, 0o700)); err != nil {
		return fmt.Errorf("create temporary directory: %w", err)
	}
	return errors.Join(work(), os.RemoveAll(s.TemporaryDirectory))
}

// openEntry returns the empty snapshot for index -1.
func (s *snapshotStep) openEntry(ctx context.Context, index int) (*statesnapshot.Snapshot, error) {
	if index < 0 {
		return s.NewEmptySnapshot(), nil
	}
	return s.OpenSnapshot(ctx, s.catalog.Entries[index])
}

func (s *snapshotStep) buildSnapshots(ctx context.Context, rootTimestamp uint64) error {
	for s.catalog.GetNewestTimestamp() < rootTimestamp {
		var next *statesnapshot.Snapshot
		err := s.runOnEntry(ctx, len(s.catalog.Entries)-1, func(newest *statesnapshot.Snapshot) (err error) {
			next, err = newest.BuildNext(ctx, s.manifest)
			return err
		})
		if err != nil || next == nil {
			return err
		}
		extended := s.catalog.AddEntry(next.GetEntry())
		// Files stay until the next snapshot after their drop, because a verification may be reading the earlier catalog.
		if !s.exchange.isCommittedBy(s.shared.getManifest()) {
			extended.Dropped = slices.Concat(s.catalog.Dropped, extended.Dropped)
		} else if err := s.RemoveDropped(*s.catalog); err != nil {
			s.Logger.Error("the files of a dropped state snapshot stay", "error", err)
		}
		if err := s.publishCatalog(ctx, extended); err != nil {
			return err
		}
		s.Logger.Info("wrote a state snapshot", "cutoff_timestamp", next.CutoffTimestamp, "tree_size", next.Tree.Size, "account_count", next.Counts.AccountCount)
	}
	return nil
}

// publishCatalog stores and signs catalog, and leaves it to the next round.
func (s *snapshotStep) publishCatalog(ctx context.Context, catalog statesnapshot.Catalog) error {
	hash, err := s.WriteCatalog(catalog)
	if err != nil {
		return err
	}
	response, err := s.Service.SignSnapshotCatalog(ctx, &kaldenv1.SignSnapshotCatalogRequest{CatalogHash: hash})
	if err != nil {
		return fmt.Errorf("sign the catalog of the state snapshots: %w", err)
	}
	if catalog, err = s.OpenCatalog(response.Signature); err != nil {
		return err
	}
	s.catalog = &catalog
	s.exchange.setCatalog(signedCatalog{response.Signature, catalog.GetNewestTimestamp()})
	return nil
}
