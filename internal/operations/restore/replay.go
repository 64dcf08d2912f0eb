package restore

import (
	"context"
	"errors"
	"fmt"
	"maps"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/evidence/tiles"
	"github.com/kalden/kalden/internal/domain/logapply"
	"github.com/kalden/kalden/internal/domain/sealer"
)

const (
	bundlesPerBatch   = 4
	decodeWorkerCount = 4
)

// replayLog applies the transactions of the log to target, in commit order, and rebuilds its journal.
func (s *source) replayLog(ctx context.Context, target *logapply.Staging, tailCount int, isFork bool) error {
	journal := sealer.NewRebuilder(s.export.Checkpoint, s.export.SignedCheckpoint, tailCount, isFork)
	// The last batch may be empty, which gives even an empty log its head.
	batchCount := tiles.CountBundles(s.export.Checkpoint.TreeSize)/bundlesPerBatch + 1
	err := tiles.RunPipeline(ctx, 0, batchCount, decodeWorkerCount,
		func(batchIndex uint64) func() (*logapply.RecordBatch, error) {
			return func() (*logapply.RecordBatch, error) { return s.readBatch(batchIndex, tailCount) }
		},
		func(records *logapply.RecordBatch) error {
			maps.Copy(s.callers, records.Callers)
			records.AddJournalWrite(journal)
			s.ReportProgress("verifying and replaying", int64(journal.GetTree().Size), int64(s.export.Checkpoint.TreeSize))
			return target.ApplyBatch(&records.Writes)
		})
	if err != nil {
		return err
	}
	// This ties the records that were replayed to those that the verifier read.
	if tree := journal.GetTree(); tree.ComputeRoot(nil) != s.export.Checkpoint.RootHash {
		return errors.New("the replayed records do not have the root hash of the checkpoint")
	}
	return nil
}

func (s *source) readBatch(batchIndex uint64, tailCount int) (*logapply.RecordBatch, error) {
	records := &logapply.RecordBatch{Callers: map[string]bool{}}
	endBundle := min((batchIndex+1)*bundlesPerBatch, tiles.CountBundles(s.export.Checkpoint.TreeSize))
	for bundleIndex := batchIndex * bundlesPerBatch; bundleIndex < endBundle; bundleIndex++ {
		leaves, err := tiles.ReadLeaves(s.export, tiles.GetBundle(bundleIndex, s.export.Checkpoint.TreeSize))
		if err != nil {
			return nil, err
		}
		for offset, leaf := range leaves {
			if err := records.AddRecord(leaf, tailCount); err != nil {
				return nil, fmt.Errorf("record %d: %w", bundleIndex*evidence.BundleSize+uint64(offset), err)
			}
		}
	}
	return records, nil
}
