package restore

import (
	"context"
	"errors"
	"fmt"
	"maps"

	"github.com/kalden/kalden/evidence/logreader"
	"github.com/kalden/kalden/internal/domain/logapply"
	"github.com/kalden/kalden/internal/domain/sealer"
)

// replayLog applies the transactions of the log to target, in commit order, and rebuilds its journal.
func (s *source) replayLog(ctx context.Context, target *logapply.Staging, tailCount int, isFork bool) error {
	journal := sealer.NewRebuilder(s.export.Checkpoint, s.export.SignedCheckpoint, tailCount, isFork)
	applyBatch := func(records *logapply.RecordBatch, next logreader.Cursor) error {
		maps.Copy(s.callers, records.Callers)
		records.AddJournalWrite(journal)
		s.ReportProgress("verifying and replaying", int64(next.Size), int64(s.export.Checkpoint.TreeSize))
		return target.ApplyBatch(&records.Writes)
	}
	if s.export.Checkpoint.TreeSize == 0 {
		return applyBatch(&logapply.RecordBatch{}, logreader.Cursor{}) // Even an empty log has a head.
	}
	// The reader ties the records that are replayed to those that the verifier reads.
	reader := &logreader.Reader{Source: logreader.NewExport(s.export), Checkpoint: s.export.Checkpoint, DefersVerification: true}
	err := logreader.ReadPages(ctx, reader, reader.Checkpoint.TreeSize, func(page logreader.Page) (*logapply.RecordBatch, error) {
		records := &logapply.RecordBatch{Callers: map[string]bool{}}
		return records, addPage(records, page, tailCount)
	}, applyBatch)
	if tree := journal.GetTree(); err == nil && tree.ComputeRoot(nil) != reader.Checkpoint.RootHash {
		return errors.New("the rebuilt journal does not have the root hash of the checkpoint")
	}
	return err
}

func addPage(records *logapply.RecordBatch, page logreader.Page, tailCount int) error {
	for offset, leaf := range page.Leaves {
		if err := records.AddRecord(leaf, tailCount); err != nil {
			return fmt.Errorf("record %d: %w", page.StartIndex+uint64(offset), err)
		}
	}
	return nil
}
