package sealer

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/evidence/logreader"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/kv/txn"
)

const (
	// The parts of an excerpt are read concurrently. The scan of one ends after maxScannedBytes or maxScannedPageCount.
	excerptPartSize     = 8192
	maxScannedBytes     = 8 << 20
	maxScannedPageCount = 512
	// maxPointReadCount records of a part may be missing from its scan.
	maxPointReadCount = evidence.BundleSize
)

// Excerpt is a run of consecutive released leaves in memory. Its methods may run outside the loop.
type Excerpt struct {
	checkpoint evidence.Checkpoint
	prefix     evidence.Tree
	rows       []*txn.Evidence
	// proof leads from the tree that ends with rows to checkpoint.
	proof  tlog.TreeProof
	buffer []byte
}

// ReadExcerpt returns 1 to count leaves of release from startIndex on, as background work. It scans the tails,
// which costs a fraction of the point reads of ReadLeaves, and takes no time from the thread of a tail.
func (s *Sealer) ReadExcerpt(task *eventloop.Task, release Release, startIndex uint64, count int, deadline time.Duration) (*Excerpt, error) {
	if startIndex >= release.TreeSize {
		return nil, fmt.Errorf("%w: record %d is not released", txn.ErrUnavailable, startIndex)
	}
	reader, err := s.newLogReader(task, release.TreeSize, deadline)
	if err != nil {
		return nil, err
	}
	reader.transactions = reader.transactions.GetBackgroundClient()
	excerpt := &Excerpt{}
	if excerpt.checkpoint, err = evidence.OpenCheckpoint(release.SignedCheckpoint, reader.head.RootKey); err != nil {
		return nil, err
	}
	if excerpt.prefix, err = reader.readTree(startIndex); err != nil {
		return nil, err
	}
	transferIDs, err := reader.listTransferIDs(startIndex, min(startIndex+uint64(count), release.TreeSize))
	if err != nil {
		return nil, err
	}
	parts := slices.Collect(slices.Chunk(transferIDs, excerptPartSize))
	rows, errs := make([][]*txn.Evidence, len(parts)), make([]error, len(parts))
	s.runConcurrently(task, len(parts), func(task *eventloop.Task, index int) {
		rows[index], errs[index] = readSealedRows(task, reader.transactions, parts[index], deadline)
	})
	if err := errors.Join(errs...); err != nil {
		return nil, fmt.Errorf("read sealed records from index %d: %w", startIndex, err)
	}
	for index, part := range parts {
		if excerpt.rows = append(excerpt.rows, rows[index]...); len(rows[index]) < len(part) {
			break
		}
	}
	excerpt.proof, err = tlog.ProveTree(int64(release.TreeSize), int64(excerpt.GetEndIndex()), reader)
	return excerpt, err
}

// readSealedRows returns the rows of a prefix of transferIDs that is not empty.
func readSealedRows(task *eventloop.Task, transactions *txn.Client, transferIDs []uint64, deadline time.Duration) ([]*txn.Evidence, error) {
	// The first records have the lowest IDs, except for those that took long to commit.
	minID := slices.Min(transferIDs[:min(len(transferIDs), 32)])
	var pages [][]mvcc.AttemptRow
	for scan, byteCount := (&txn.Scan{MinTimestamp: minID, Timestamp: slices.Max(transferIDs)}), 0; scan != nil && byteCount < maxScannedBytes && len(pages) < maxScannedPageCount; {
		page, err := eventloop.Await(task, func(done func(txn.Page[mvcc.AttemptRow], error)) { transactions.ScanAttempts(*scan, deadline, done) })
		if err != nil {
			return nil, err
		}
		pages, scan, byteCount = append(pages, page.Items), page.Next, byteCount+measureAttempts(page.Items)
	}
	var rows []*txn.Evidence
	var missingIDs []uint64
	task.RunBlocking(func() { rows, missingIDs = orderRows(pages, transferIDs) })
	missing, err := eventloop.Await(task, func(done func([]txn.Evidence, error)) { transactions.ReadEvidenceBatch(missingIDs, deadline, done) })
	for index := 0; len(missing) > 0; index++ {
		if rows[index] == nil {
			rows[index], missing = &missing[0], missing[1:]
		}
	}
	return rows, err
}

func measureAttempts(attempts []mvcc.AttemptRow) (byteCount int) {
	const overheadBytes = 64
	for _, attempt := range attempts {
		if byteCount += overheadBytes; attempt.Committed != nil {
			byteCount += len(attempt.Committed.Value)
		}
	}
	return byteCount
}

// orderRows returns the rows of a prefix of transferIDs. Those of missingIDs are nil.
func orderRows(pages [][]mvcc.AttemptRow, transferIDs []uint64) (rows []*txn.Evidence, missingIDs []uint64) {
	scanned := make(map[uint64]*txn.Evidence, len(transferIDs)*3/2)
	for _, page := range pages {
		eventloop.YieldToJobs()
		for _, attempt := range page {
			if attempt.Committed != nil {
				scanned[attempt.Committed.StartTimestamp] = attempt.Committed
			}
		}
	}
	rows = make([]*txn.Evidence, len(transferIDs))
	for index, transferID := range transferIDs {
		if rows[index] = scanned[transferID]; rows[index] != nil {
			continue
		}
		if len(missingIDs) == maxPointReadCount {
			return rows[:index], missingIDs
		}
		missingIDs = append(missingIDs, transferID)
	}
	return rows, missingIDs
}

// GetEndIndex returns the index that follows the last leaf.
func (e *Excerpt) GetEndIndex() uint64 { return e.prefix.Size + uint64(len(e.rows)) }

// VisitRecords calls visit for each record in order. It verifies them against the
// checkpoint at the end, so after an error the caller must discard what it has derived.
func (e *Excerpt) VisitRecords(visit func(leaf *evidence.Leaf)) error {
	reader := logreader.Reader{
		Source: (*excerptSource)(e), Checkpoint: e.checkpoint, Cursor: logreader.Cursor{Tree: e.prefix}, PageSize: evidence.BundleSize, WorkerCount: 1, DefersVerification: true,
	}
	var leaf evidence.Leaf
	return reader.VisitLeaves(context.Background(), e.GetEndIndex(), func(leaves [][]byte) (err error) {
		eventloop.YieldToJobs()
		for _, encoded := range leaves {
			if leaf, err = evidence.ParseLeaf(encoded); err != nil {
				return err
			}
			visit(&leaf)
		}
		return nil
	})
}

// excerptSource is the logreader.Source of a reader with one worker that verifies only the last page.
type excerptSource Excerpt

// ReadLeaves returns leaves that are valid until the next call.
func (e *excerptSource) ReadLeaves(_ context.Context, startIndex uint64, count int) ([][]byte, error) {
	leaves := make([][]byte, count)
	e.buffer = e.buffer[:0]
	for index, row := range e.rows[startIndex-e.prefix.Size:][:count] {
		offset := len(e.buffer)
		e.buffer = evidence.AppendLeaf(e.buffer, row.CommitTimestamp, row.Value)
		leaves[index] = e.buffer[offset:]
	}
	return leaves, nil
}

func (e *excerptSource) ProveConsistency(context.Context, uint64, uint64) (tlog.TreeProof, error) {
	return e.proof, nil
}
