package statesnapshot

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/evidence/logreader"
	"github.com/kalden/kalden/evidence/tiles"
	"github.com/kalden/kalden/evidence/verifier"
	"github.com/kalden/kalden/internal/operations/backupformat"
)

// VerifyLaterRecords checks the records of export after the cutoff, as verifier.Interval.VerifyRecords does. The report covers the
// whole log. It includes CheckCatalogKey. It reads the reversed transfers before the cutoff from Backup.Export.
func (s *Snapshot) VerifyLaterRecords(ctx context.Context, export *tiles.Snapshot, catalogKeyID evidence.KeyID, sealedTimestamp uint64, options verifier.Options) (*verifier.Report, error) {
	interval, err := s.scanInterval(ctx, export, false)
	if err != nil {
		return nil, err
	}
	report, _, err := interval.VerifyRecords(ctx, s.newIntervalOptions(ctx, interval, options))
	if err != nil {
		return nil, err
	}
	return report, CheckCatalogKey(catalogKeyID, report.Keys, sealedTimestamp)
}

// CheckCatalogKey fails if keys, which are those of a verified log, have a revocation of Catalog.KeyID up to sealedTimestamp, the
// checkpoint of the manifest. The gateways learn of a revocation only when it is sealed, so the key signs until then, also attestations.
func CheckCatalogKey(keyID evidence.KeyID, keys []verifier.KeySummary, sealedTimestamp uint64) error {
	for _, key := range keys {
		if key.KeyID == keyID && key.RevocationTimestamp != 0 && key.RevocationTimestamp <= sealedTimestamp {
			return fmt.Errorf("%w: its catalog was signed by key %s, which the log revokes", ErrInvalid, keyID)
		}
	}
	return nil
}

func (s *Snapshot) scanInterval(ctx context.Context, export *tiles.Snapshot, endsAtRoot bool) (*verifier.Interval, error) {
	controlLeaves, err := s.ReadControlLeaves(ctx)
	if err != nil {
		return nil, err
	}
	reader := logreader.Reader{Source: logreader.NewExport(export), Checkpoint: export.Checkpoint, WorkerCount: s.backup.getWorkerCount()}
	return verifier.ScanInterval(ctx, reader, s.Prefix, controlLeaves, endsAtRoot)
}

func (s *Snapshot) newIntervalOptions(ctx context.Context, interval *verifier.Interval, options verifier.Options) verifier.IntervalOptions {
	options.RootKey, options.TemporaryDirectory = s.backup.RootKey, cmp.Or(options.TemporaryDirectory, s.backup.TemporaryDirectory)
	return verifier.IntervalOptions{
		Options:      options,
		ListAccounts: func(addAccount func(*verifier.Account) error) error { return s.visitStoredAccounts(ctx, addAccount) },
		ListSubjects: func(addSubject SubjectVisitor) error {
			if err := s.VisitHolds(ctx, addSubject); err != nil {
				return err
			}
			return s.visitReversed(ctx, interval.ReversedIDs, addSubject)
		},
	}
}

// CheckFiles checks the snapshots of entries against the log and the hashes of all their files, and the newest against its state root.
func (b *Backup) CheckFiles(ctx context.Context, entries []Entry) error {
	previous := b.NewEmptySnapshot()
	for _, entry := range entries {
		current, err := b.OpenSnapshot(ctx, entry)
		if err != nil {
			return err
		}
		hashes, err := current.ListAddedFiles(previous)
		if err == nil {
			err = tiles.RunPipeline(ctx, 0, uint64(len(hashes)), b.getWorkerCount(), func(index uint64) func() (int64, error) {
				return func() (int64, error) { return b.CheckFile(hashes[index]) }
			}, func(int64) error { return nil })
		}
		if previous = current; err != nil {
			return fmt.Errorf("snapshot with cutoff_timestamp=%d: %w", entry.CutoffTimestamp, err)
		}
	}
	return previous.VisitAccounts(ctx, func(*verifier.Account) error { return nil })
}

// RecomputeSnapshots builds the snapshots of entries from the first record, in temporary files. It thus
// finds what a signature cannot: a false one from a holder of the role backup. It reads those whose Entry.ComputeDigest is in verifiedHashes instead.
func (b *Backup) RecomputeSnapshots(ctx context.Context, manifest *backupformat.Manifest, entries []Entry, reportProgress func(recordCount uint64), verifiedHashes ...string) error {
	directory, err := os.MkdirTemp(b.TemporaryDirectory, "kalden-snapshots-")
	if err != nil {
		return fmt.Errorf("create temporary directory: %w", err)
	}
	defer os.RemoveAll(directory)
	local := *b
	local.Store = localSnapshotStore{tiles.Directory(directory), b.Store}
	previous := local.NewEmptySnapshot()
	for index, entry := range entries {
		if index > 0 && entry.CutoffTimestamp <= entries[index-1].CutoffTimestamp {
			return fmt.Errorf("%w: cutoff_timestamp=%d is out of order in the catalog", ErrInvalid, entry.CutoffTimestamp)
		}
		if slices.Contains(verifiedHashes, entry.ComputeDigest()) {
			continue
		}
		if index > 0 && previous.CutoffTimestamp != entries[index-1].CutoffTimestamp {
			if previous, err = local.OpenSnapshot(ctx, entries[index-1]); err != nil {
				return err
			}
		}
		reportProgress(previous.Tree.Size)
		current, err := previous.RebuildUntil(ctx, manifest, entry)
		if err == nil {
			err = previous.removeFiles(current)
		}
		if previous = current; err != nil {
			return err
		}
	}
	return nil
}

// localSnapshotStore writes the files of snapshots to its own directory, and reads those that it lacks from backup.
type localSnapshotStore struct {
	tiles.Directory
	backup tiles.Store
}

func (s localSnapshotStore) ReadFile(path string) ([]byte, error) {
	if strings.HasPrefix(path, PathPrefix) {
		if content, err := s.Directory.ReadFile(path); !errors.Is(err, fs.ErrNotExist) {
			return content, err
		}
	}
	return s.backup.ReadFile(path)
}
