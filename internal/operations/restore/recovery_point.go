package restore

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/mod/sumdb/tlog"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/evidence/logreader"
	"github.com/kalden/kalden/evidence/tiles"
	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/scratchdb"
	"github.com/kalden/kalden/internal/operations/backupformat"
)

// overlayStore reads the files that it lacks from base, which it never changes.
type overlayStore struct {
	tiles.Store
	base tiles.Store
}

func (s overlayStore) ReadFile(path string) ([]byte, error) {
	content, err := s.Store.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return s.base.ReadFile(path)
	}
	return content, err
}

// logAppender writes the bundles and tiles of the records that committed by maxTimestamp, and ignores others.
type logAppender struct {
	store        tiles.Store
	maxTimestamp uint64
	builder      tiles.Builder
	leaves       [][]byte
}

func (a *logAppender) appendLeaf(leaf []byte) error {
	commitTimestamp, _, err := evidence.CutLeaf(leaf)
	if err != nil || commitTimestamp > a.maxTimestamp {
		return err
	}
	if a.leaves = append(a.leaves, bytes.Clone(leaf)); len(a.leaves) < evidence.BundleSize {
		return nil
	}
	err = errors.Join(a.writeBundle(), a.builder.AppendBundle(evidence.ComputeRoot(evidence.HashLeaves(a.leaves))))
	a.leaves = a.leaves[:0]
	return err
}

func (a *logAppender) getTreeSize() uint64 { return a.builder.Tree.Size + uint64(len(a.leaves)) }

func (a *logAppender) computeRoot() tlog.Hash {
	return a.builder.Tree.ComputeRoot(evidence.HashLeaves(a.leaves))
}

func (a *logAppender) writeBundle() error {
	bundle := tiles.GetBundle(a.builder.Tree.Size/evidence.BundleSize, a.getTreeSize())
	return errors.Join(a.store.WriteFile(bundle.GetPath(), tiles.EncodeBundle(a.leaves)), a.builder.Emit(bundle.GetLeafTile(), evidence.HashLeaves(a.leaves)))
}

// alignExport makes s.export hold exactly the records that committed by the recovery point. It removes those
// of a round that was killed before its manifest, whose refusals and cancellations are not listed, and appends
// the unsealed ones. If that changes anything, the new checkpoint is not signed.
func (s *source) alignExport(ctx context.Context) error {
	signed := s.export.Checkpoint
	if signed.Timestamp == s.manifest.Timestamp && signed.Timestamp == s.manifest.GetRecoveryPoint() {
		return nil
	}
	appender := s.newLogAppender(s.manifest.Timestamp)
	if err := s.appendSealedEnd(ctx, appender); err != nil {
		return err
	}
	if err := checkAttestedRoot(&s.attested, appender.computeRoot()); err != nil {
		return err
	}
	appender.maxTimestamp = s.manifest.GetRecoveryPoint()
	if err := s.appendUnsealed(ctx, appender); err != nil {
		return fmt.Errorf("unsealed records: %w", err)
	}
	return s.replaceExport(appender)
}

func (s *source) newLogAppender(maxTimestamp uint64) *logAppender {
	store := overlayStore{tiles.Directory(filepath.Join(s.workDirectory, overlayName)), s.export}
	appender := &logAppender{store: store, maxTimestamp: maxTimestamp}
	appender.builder.Emit = func(tile tiles.Tile, hashes []tlog.Hash) error {
		return store.WriteFile(tile.GetPath(), tiles.EncodeHashes(hashes))
	}
	return appender
}

// replaceExport makes s.export the log of appender, without a signature.
func (s *source) replaceExport(appender *logAppender) error {
	aligned := s.export.Checkpoint
	aligned.TreeSize, aligned.Timestamp = appender.getTreeSize(), appender.maxTimestamp
	aligned.RootHash = appender.computeRoot()
	s.export = &tiles.Snapshot{Store: appender.store, Checkpoint: aligned}
	s.report.TreeSize = aligned.TreeSize
	return errors.Join(appender.writeBundle(), appender.builder.EmitPartialTiles())
}

// countCoveredBundles returns the number of full bundles whose records all committed by the manifest's checkpoint.
func (s *source) countCoveredBundles() (uint64, error) {
	treeSize := s.export.Checkpoint.TreeSize
	for count := treeSize / evidence.BundleSize; count > 0; count-- {
		leaves, err := tiles.ReadLeaves(s.export, tiles.GetBundle(count-1, treeSize))
		if err != nil {
			return 0, err
		}
		if commitTimestamp, _, err := evidence.CutLeaf(leaves[len(leaves)-1]); err != nil || commitTimestamp <= s.manifest.Timestamp {
			return count, err
		}
	}
	return 0, nil
}

// appendSealedEnd starts appender after the covered bundles, and passes it the other records of the export.
// It checks both against the signed root hash, which the new one thereby inherits.
func (s *source) appendSealedEnd(ctx context.Context, appender *logAppender) error {
	signed := s.export.Checkpoint
	bundleIndex, err := s.countCoveredBundles()
	if err == nil {
		err = appender.builder.LoadBundles(s.export, signed.TreeSize, bundleIndex)
	}
	if err != nil {
		return err
	}
	reader := &logreader.Reader{
		Source: logreader.NewExport(s.export), Checkpoint: signed, Cursor: logreader.Cursor{Tree: appender.builder.Tree.Clone()}, DefersVerification: true,
	}
	err = reader.VisitLeaves(ctx, signed.TreeSize, func(leaves [][]byte) (err error) {
		for index := 0; err == nil && index < len(leaves); index++ {
			err = appender.appendLeaf(leaves[index])
		}
		return err
	})
	if errors.Is(err, logreader.ErrMismatch) {
		return fmt.Errorf("NOT VERIFIED: %w", err)
	}
	return err
}

// appendUnsealed passes appender the records after the manifest's checkpoint, which a temporary database sorts.
func (s *source) appendUnsealed(ctx context.Context, appender *logAppender) (err error) {
	if len(s.manifest.Unsealed.Segments) == 0 {
		return nil
	}
	sorted, err := scratchdb.Open(filepath.Join(s.workDirectory, "unsealed"), &pebble.Options{})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, sorted.Close()) }()
	if err := s.sortUnsealed(ctx, sorted); err != nil {
		return err
	}
	iterator, err := sorted.NewIter(nil)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, iterator.Close()) }()
	gaps := newImportGaps(&s.manifest.Unsealed)
	for iterator.First(); iterator.Valid(); iterator.Next() {
		leaf, err := evidence.ParseLeaf(iterator.Value())
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		isRestored, err := gaps.selectRecord(&leaf, slices.Contains(s.OmittedTransferIDs, leaf.TransferID))
		if isRestored {
			err = appender.appendLeaf(iterator.Value())
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// sortUnsealed stores the records between the checkpoint and the recovery point by commit timestamp.
func (s *source) sortUnsealed(ctx context.Context, sorted *pebble.DB) error {
	revocations := revocationSet{}
	addLeaves := func(leaves [][]byte, _ []*kaldenv1.UncommittedRequest) error {
		for _, leaf := range leaves {
			revocations.addLeaf(leaf)
			commitTimestamp, _, err := evidence.CutLeaf(leaf)
			if err == nil && s.manifest.Timestamp < commitTimestamp && commitTimestamp <= s.manifest.GetRecoveryPoint() {
				err = sorted.Set(codec.AppendUint64(nil, commitTimestamp), leaf, pebble.NoSync)
			}
			if err != nil {
				return err
			}
		}
		return nil
	}
	ambiguous, err := s.manifest.VisitUnsealed(ctx, s.Store, addLeaves)
	ambiguous = slices.DeleteFunc(ambiguous, func(group []backupformat.UnsealedRecord) bool {
		return group[0].CommitTimestamp > s.manifest.GetRecoveryPoint()
	})
	if err == nil && len(ambiguous) > 0 {
		// A gateway begins no attempt after the revocation of its key.
		first := slices.MinFunc(slices.Concat(ambiguous...), func(left, right backupformat.UnsealedRecord) int {
			return cmp.Compare(left.TransferID, right.TransferID)
		})
		err = revocations.addSealed(s.export, first.TransferID)
	}
	for index := 0; err == nil && index < len(ambiguous); index++ {
		var selected [][]byte
		if selected, err = selectOpening(ambiguous[index], s.OmittedTransferIDs, revocations); err == nil {
			err = addLeaves(selected, nil)
		}
	}
	return err
}
