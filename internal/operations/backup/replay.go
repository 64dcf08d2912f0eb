package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/evidence/tiles"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/domain/sealer"
	"github.com/kalden/kalden/internal/kv/mvcc"
)

const (
	bundlesPerBatch   = 4
	decodeWorkerCount = 4
)

// recordBatch is a run of records: their writes, except the journal's, their evidence rows and their callers.
type recordBatch struct {
	writes  batch
	rows    []mvcc.Evidence
	callers map[string]bool
}

// replayLog applies the transactions of the log to target, in commit order, and rebuilds its journal.
func (s *source) replayLog(ctx context.Context, target *staging, tailCount int, isFork bool) error {
	journal := sealer.NewRebuilder(s.export.Checkpoint, s.export.SignedCheckpoint, tailCount, isFork)
	// The last batch may be empty, which gives even an empty log its head.
	batchCount := tiles.CountBundles(s.export.Checkpoint.TreeSize)/bundlesPerBatch + 1
	err := tiles.RunPipeline(ctx, 0, batchCount, decodeWorkerCount,
		func(batchIndex uint64) func() (*recordBatch, error) {
			return func() (*recordBatch, error) { return s.readBatch(batchIndex, tailCount) }
		},
		func(records *recordBatch) error {
			maps.Copy(s.callers, records.callers)
			records.addJournalWrite(journal)
			s.ReportProgress("verifying and replaying", int64(journal.GetTree().Size), int64(s.export.Checkpoint.TreeSize))
			return target.applyBatch(&records.writes)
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

func (r *recordBatch) addJournalWrite(journal *sealer.Rebuilder) {
	change := journal.AddRecords(r.rows)
	key := keyspace.AppendJournalKey(nil, change.JournalID)
	r.writes.addWrites(keyspace.TableJournal, mvcc.AppendJournalAppend(nil, key, 0, change.ExpectedVersion, change.HeadValue, change.Items))
}

func (s *source) readBatch(batchIndex uint64, tailCount int) (*recordBatch, error) {
	records := &recordBatch{callers: map[string]bool{}}
	endBundle := min((batchIndex+1)*bundlesPerBatch, tiles.CountBundles(s.export.Checkpoint.TreeSize))
	for bundleIndex := batchIndex * bundlesPerBatch; bundleIndex < endBundle; bundleIndex++ {
		leaves, err := tiles.ReadLeaves(s.export, tiles.GetBundle(bundleIndex, s.export.Checkpoint.TreeSize))
		if err != nil {
			return nil, err
		}
		for offset, leaf := range leaves {
			if err := records.addRecord(leaf, tailCount); err != nil {
				return nil, fmt.Errorf("record %d: %w", bundleIndex*evidence.BundleSize+uint64(offset), err)
			}
		}
	}
	return records, nil
}
