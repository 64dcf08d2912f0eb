package archiverepair

import (
	"fmt"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/domain/ledger"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/kv/txn"
)

// decideLockedAttempts sets Committed in each attempt that holds its evidence lock, has no request row, and has committed on an
// account or in its cell by maxTimestamp. No resolver can commit its other locks without that row. It fails unless each range has answered.
func (r *repairer) decideLockedAttempts(attempts []mvcc.AttemptRow, maxTimestamp uint64) error {
	var ids []txn.LockID
	var holders []*mvcc.AttemptRow
	for index := range attempts {
		if attempt := &attempts[index]; attempt.Committed == nil && attempt.Uncommitted == nil {
			ids, holders = append(ids, txn.LockID{StartTimestamp: attempt.StartTimestamp}), append(holders, attempt)
		}
	}
	if len(ids) == 0 {
		return nil
	}
	locks, _ := eventloop.Await(r.task, func(done func([]txn.InspectedLock, error)) { r.Transactions.InspectLocks(ids, r.deadline, done) })
	for index, lock := range locks {
		start := ids[index].StartTimestamp
		if !lock.IsAbsent && !lock.IsPresent {
			return fmt.Errorf("read the evidence lock of transfer_id=%d: %w", start, txn.ErrUnavailable)
		}
		// The lock has been resolved since the scan, or is that of a cancellation.
		if len(lock.Value) == 0 {
			continue
		}
		commitTimestamp, err := r.findLostCommit(lock.Value, maxTimestamp)
		if err != nil {
			return fmt.Errorf("search for a commit of transfer_id=%d: %w", start, err)
		}
		if commitTimestamp != 0 {
			holders[index].Committed = &mvcc.Evidence{StartTimestamp: start, CommitTimestamp: commitTimestamp, Value: lock.Value}
		}
	}
	return nil
}

// findLostCommit returns 0 unless the request row of the stored record is missing, and an entry or a cell shows its commit.
// The row of an opened account names no attempt.
func (r *repairer) findLostCommit(stored []byte, maxTimestamp uint64) (uint64, error) {
	_, record, err := evidence.ParseStored(stored)
	if err != nil || record.Type == evidence.TypeKeyChange {
		return 0, err
	}
	inspections, err := eventloop.Await(r.task, func(done func([]txn.RequestInspection, error)) {
		r.Transactions.InspectRequests([]txn.Digest{record.RequestDigest}, r.deadline, done)
	})
	if err != nil || !inspections[0].IsMissing {
		return 0, err
	}
	writes, err := ledger.PlanRecord(&record)
	if err != nil {
		return 0, err
	}
	start := record.TransferID
	for _, add := range writes.Adds {
		commitTimestamp, err := eventloop.Await(r.task, func(done func(uint64, error)) {
			r.Transactions.FindEntryCommit(txn.LockID{StartTimestamp: start, AccountID: add.AccountID}, start+1, maxTimestamp, r.deadline, done)
		})
		if err != nil || commitTimestamp != 0 {
			return commitTimestamp, err
		}
	}
	if writes.Cell == nil {
		return 0, nil
	}
	return eventloop.Await(r.task, func(done func(uint64, error)) {
		r.Transactions.FindCellCommit(txn.CellVersion{ID: writes.Cell.GetID(start), StartTimestamp: start}, r.deadline, done)
	})
}
