package search

import (
	"cmp"
	"fmt"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/kv/txn"
)

// GetTrialBalance returns the totals at timestamp, which head must have reached. Zero selects that of head.
func (s *Service) GetTrialBalance(task *eventloop.Task, head Head, timestamp uint64, deadline time.Duration) (_ *kaldenv1.TrialBalance, err error) {
	totals := head.Totals
	if timestamp = cmp.Or(timestamp, head.Timestamp); timestamp < head.Timestamp {
		if totals, err = s.newStore(task, deadline).computeTotals(head, timestamp); err != nil {
			return nil, err
		}
	}
	if totals.ExceedsLimit {
		return nil, status.Errorf(codes.FailedPrecondition, "an earlier release has dropped the totals, because the ledger had more than %d pairs of a class and a currency at timestamp=%d; "+
			"upgrade all gateways, and run `kalden search rebuild`", MaxTotalCount, timestamp)
	}
	return &kaldenv1.TrialBalance{Rows: totals.ConvertRows(), Timestamp: timestamp, ImportedHistory: head.classifyImports(timestamp)}, nil
}

// replayBatchSize divides TotalsInterval. Each batch can wait for the pacers, so a replay must have few.
const replayBatchSize = TotalsInterval / 4

// computeTotals replays the log from the newest stored totals up to timestamp.
func (s *store) computeTotals(head Head, timestamp uint64) (*Totals, error) {
	var decodeErr error
	stored, scan := storedTotals{Totals: &Totals{}}, txn.IndexScan{StartName: getTotalsName(timestamp), EndName: []byte{kindTotals + 1}, RowLimit: 1}
	if _, err := s.scanRows(head, scan, func(row mvcc.Row) { stored, decodeErr = decodeTotals(row.Value) }); err != nil || decodeErr != nil {
		return nil, cmp.Or(err, decodeErr)
	}
	for index, isComplete := stored.RecordCount, false; !isComplete && index < head.RecordCount; {
		if index >= stored.RecordCount+TotalsInterval {
			return nil, status.Errorf(codes.DataLoss, "the search index lacks the totals of record_count=%d; run `kalden search rebuild`", index)
		}
		leaves, err := s.readLeaves(index, min(replayBatchSize, head.RecordCount-index))
		if err != nil {
			return nil, err
		}
		if s.task.RunBlocking(func() { isComplete, err = stored.Totals.addLeaves(leaves, timestamp) }); err != nil {
			return nil, err
		}
		index += uint64(len(leaves))
	}
	return stored.Totals, nil
}

// addLeaves adds those that committed by timestamp, and reports whether another follows them.
func (t *Totals) addLeaves(leaves [][]byte, timestamp uint64) (hasLaterLeaf bool, _ error) {
	for _, encoded := range leaves {
		leaf, err := evidence.ParseLeaf(encoded)
		if err != nil || leaf.CommitTimestamp > timestamp {
			return true, err
		}
		t.AddRecord(&leaf.Record)
	}
	return false, nil
}

// readLeaves returns count leaves. Point reads suit so few: a scan would also pass all transfers that were in flight with them.
func (s *store) readLeaves(startIndex, count uint64) ([][]byte, error) {
	leaves, err := s.options.Sealer.ReadLeafRun(s.task, startIndex, count, s.deadline)
	if err != nil {
		return nil, fmt.Errorf("read record %d: %w", startIndex, err)
	}
	return leaves, nil
}

// computeTotalsOfPrefix returns those of the first recordCount records, which every range must have.
func (s *store) computeTotalsOfPrefix(head Head, recordCount uint64) (*Totals, error) {
	if head.RecordCount = recordCount; recordCount == 0 {
		return &Totals{}, nil
	}
	leaves, err := s.readLeaves(recordCount-1, 1)
	if err != nil {
		return nil, err
	}
	timestamp, _, err := evidence.CutLeaf(leaves[0])
	if err != nil {
		return nil, err
	}
	return s.computeTotals(head, timestamp)
}
