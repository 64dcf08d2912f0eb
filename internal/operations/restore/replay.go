package restore

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/evidence/logreader"
	"github.com/kalden/kalden/evidence/tiles"
	"github.com/kalden/kalden/evidence/verifier"
	"github.com/kalden/kalden/internal/domain/logapply"
	"github.com/kalden/kalden/internal/domain/sealer"
)

// logReplay turns consecutive records of a log into writes.
type logReplay struct {
	export    *tiles.Snapshot
	tailCount int
	isFork    bool
	// snapshot is zero, or the state on which the replay begins. Its records only get their evidence rows and are sealed.
	snapshot sealer.SnapshotPosition
	// keyChanges includes those before the first bundle of the replay.
	keyChanges []verifier.IndexedLeaf
}

// newJournal returns the journal that continues tree.
func (r *logReplay) newJournal(tree evidence.Tree) *sealer.Rebuilder {
	journal := sealer.NewRebuilder(r.export.Checkpoint, r.export.SignedCheckpoint, r.tailCount, r.isFork)
	journal.SkipRecords(tree, parseKeyChanges(r.keyChanges, tree.Size))
	journal.SetSnapshot(r.snapshot)
	return journal
}

// parseKeyChanges returns the changes before endIndex. The verifier reports a malformed leaf.
func parseKeyChanges(leaves []verifier.IndexedLeaf, endIndex uint64) (changes []*evidence.KeyChange) {
	for _, indexed := range leaves {
		if leaf, err := evidence.ParseLeaf(indexed.Data); err == nil && indexed.Index < endIndex && leaf.KeyChange != nil {
			changes = append(changes, leaf.KeyChange)
		}
	}
	return changes
}

// decodePage may run concurrently.
func (r *logReplay) decodePage(page logreader.Page) (*logapply.RecordBatch, error) {
	records := &logapply.RecordBatch{Callers: map[string]bool{}}
	for offset, leaf := range page.Leaves {
		index, addLeaf := page.StartIndex+uint64(offset), records.AddRecord
		if index < r.snapshot.TreeSize {
			addLeaf = records.AddEvidence
		}
		if err := addLeaf(leaf, r.tailCount); err != nil {
			return nil, fmt.Errorf("record %d: %w", index, err)
		}
	}
	return records, nil
}

// replayRecords passes the writes of the records from startBundle up to endIndex to apply, in commit order. It returns the tree
// that ends with them, and fails at their end unless the checkpoint covers them.
func (r *logReplay) replayRecords(ctx context.Context, startBundle, endIndex uint64, apply func(_ *logapply.RecordBatch, nextIndex uint64) error) (evidence.Tree, error) {
	reader, err := logreader.NewExport(r.export).NewReader(startBundle * evidence.BundleSize)
	if err != nil {
		return evidence.Tree{}, err
	}
	journal := r.newJournal(reader.Cursor.Clone())
	sealBatch := func(records *logapply.RecordBatch, next logreader.Cursor) error {
		records.AddJournalWrite(journal)
		return apply(records, next.Size)
	}
	if reader.DefersVerification = true; endIndex == 0 {
		return evidence.Tree{}, sealBatch(&logapply.RecordBatch{}, logreader.Cursor{}) // Even an empty log has a head.
	}
	if err = logreader.ReadPages(ctx, reader, endIndex, r.decodePage, sealBatch); err == nil && !slices.Equal(journal.GetTree().Subtrees, reader.Cursor.Subtrees) {
		err = errors.New("the rebuilt journal does not have the root hash of the checkpoint")
	}
	return journal.GetTree(), err
}

// replayLog applies the snapshot, if there is one, and the later transactions to target, and rebuilds its journal.
func (s *source) replayLog(ctx context.Context, target *logapply.Staging, tailCount int, isFork bool) (err error) {
	replay, treeSize := logReplay{export: s.export, tailCount: tailCount, isFork: isFork}, s.export.Checkpoint.TreeSize
	if s.snapshot != nil {
		s.ReportProgress("loading the snapshot", 0, 1)
		replay.snapshot = s.getSnapshotPosition()
		if replay.keyChanges, err = s.snapshot.ReadControlLeaves(ctx); err == nil {
			err = newSeeder(s.snapshot, target, tailCount).seedCluster(ctx, s.export, replay.keyChanges)
		}
		if err != nil {
			return fmt.Errorf("state snapshot: %w", err)
		}
	}
	startIndex := replay.snapshot.TreeSize
	target.SetJournalOffset(startIndex / evidence.BundleSize)
	_, err = replay.replayRecords(ctx, startIndex/evidence.BundleSize, treeSize, func(records *logapply.RecordBatch, nextIndex uint64) error {
		maps.Copy(s.callers, records.Callers)
		s.ReportProgress("verifying and replaying", int64(nextIndex-startIndex), int64(treeSize-startIndex))
		return target.ApplyBatch(&records.Writes)
	})
	return err
}
