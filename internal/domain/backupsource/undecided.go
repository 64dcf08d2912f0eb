package backupsource

import (
	"maps"
	"time"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/domain/ledger"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/kv/txn"
)

// inspectionTimeout bounds the delay of a backup by an account range that has just become unavailable.
const inspectionTimeout = time.Second

// lockedRecord is the evidence lock of an attempt.
type lockedRecord struct {
	row    *mvcc.AttemptRow
	stored []byte
	record evidence.Record
	writes ledger.Writes
}

// decideByAccounts sets Committed in each locked row whose attempt has committed on one of its accounts, or in its cell.
// It adds the inferred openings and the undecided imports to response.
//
// A gateway that dies while it commits its secondaries leaves such attempts, and without their primaries no
// resolver finishes them. Later transfers spend their credits and use their accounts, so a restore needs them.
func (s *Service) decideByAccounts(task *eventloop.Task, rows []mvcc.AttemptRow, response *kaldenv1.ScanUnsealedResponse, deadline time.Duration) error {
	// An attempt that commits by timestamp has locked its accounts by now. If a lock is absent afterwards, its entry exists.
	timestamp, err := s.log.GetTimestamp(task, deadline)
	if err != nil {
		return err
	}
	callDeadline, timeout := deadline, s.options.Timing.Apply(inspectionTimeout)
	deadline = min(deadline, s.options.Loop.Now()+timeout)
	maps.DeleteFunc(s.searchedTimestamps, func(id txn.LockID, _ uint64) bool { return id.StartTimestamp < s.log.GetLastHead().RescanTimestamp })
	maps.DeleteFunc(s.lockedSearchTimestamps, func(id txn.LockID, _ uint64) bool { return id.StartTimestamp < s.log.GetLastHead().RescanTimestamp })
	records, err := s.readLockedRecords(task, rows, deadline)
	if err != nil {
		return err
	}
	ids, holders := listAccountLocks(records)
	for index, lock := range s.inspectLocks(task, ids, deadline) {
		id, locked := ids[index], holders[index]
		if locked.row.Committed != nil || !lock.IsAbsent && (!lock.IsPresent || locked.record.Type == evidence.TypeOpening || !s.isSearchBesideLockDue(id, timestamp)) {
			continue
		}
		minTimestamp := max(id.StartTimestamp, s.searchedTimestamps[id]) + 1
		commitTimestamp, err := eventloop.Await(task, func(done func(uint64, error)) {
			if locked.record.Type == evidence.TypeOpening {
				s.transactions.FindOpeningCommit(ledger.NewPut(&locked.record.Opening), minTimestamp, timestamp, deadline, done)
			} else {
				s.transactions.FindEntryCommit(id, minTimestamp, timestamp, deadline, done)
			}
		})
		// After an error the attempt stays undecided, and the next round repeats the search.
		if err == nil && commitTimestamp != 0 {
			locked.row.Committed = &mvcc.Evidence{StartTimestamp: id.StartTimestamp, CommitTimestamp: commitTimestamp, Value: locked.stored}
		} else if err == nil && lock.IsAbsent {
			s.searchedTimestamps[id] = timestamp
		} else if err == nil {
			s.lockedSearchTimestamps[id] = timestamp
		}
	}
	s.decideByCells(task, records, min(callDeadline, s.options.Loop.Now()+timeout))
	for _, locked := range records {
		switch record := &locked.record; {
		case locked.row.Committed != nil && record.Type == evidence.TypeOpening:
			response.InferredTransferIds = append(response.InferredTransferIds, record.TransferID)
		case locked.row.Committed == nil && record.Transfer.OriginalTime != "":
			response.UndecidedImports = append(response.UndecidedImports, &kaldenv1.UndecidedImport{StartTimestamp: record.TransferID, RequestDigest: record.RequestDigest[:]})
		}
	}
	return nil
}

// isSearchBesideLockDue reports whether to search an account that has the lock id, which a delayed copy of a prewrite can take again after the commit.
// That commit can follow any search, so each starts at the attempt's start. It is due once the attempt's age has doubled, which bounds the total work.
func (s *Service) isSearchBesideLockDue(id txn.LockID, timestamp uint64) bool {
	last := max(s.lockedSearchTimestamps[id], id.StartTimestamp)
	return timestamp >= last+(last-id.StartTimestamp)
}

// decideByCells covers the commits that have reached no account, such as an update of a hold to its present amount, which locks none.
func (s *Service) decideByCells(task *eventloop.Task, records []*lockedRecord, deadline time.Duration) {
	var versions []txn.CellVersion
	var writers []*lockedRecord
	for _, locked := range records {
		if start := locked.row.StartTimestamp; locked.row.Committed == nil && locked.writes.Cell != nil {
			versions, writers = append(versions, txn.CellVersion{ID: locked.writes.Cell.GetID(start), StartTimestamp: start}), append(writers, locked)
		}
	}
	if len(versions) == 0 {
		return
	}
	commitTimestamps, _ := eventloop.Await(task, func(done func([]uint64, error)) { s.transactions.FindCellCommits(versions, deadline, done) })
	for index, commitTimestamp := range commitTimestamps {
		if locked := writers[index]; commitTimestamp != 0 {
			locked.row.Committed = &mvcc.Evidence{StartTimestamp: locked.row.StartTimestamp, CommitTimestamp: commitTimestamp, Value: locked.stored}
		}
	}
}

// listAccountLocks returns the account locks of records, and for each its record.
func listAccountLocks(records []*lockedRecord) (ids []txn.LockID, holders []*lockedRecord) {
	for _, locked := range records {
		adds := locked.writes.Adds
		if put := locked.writes.Put; put != nil {
			adds = []txn.Add{{AccountID: put.AccountID}}
		}
		for _, add := range adds {
			ids, holders = append(ids, txn.LockID{StartTimestamp: locked.row.StartTimestamp, AccountID: add.AccountID}), append(holders, locked)
		}
	}
	return ids, holders
}

// readLockedRecords returns the records in the locks of rows, except the key changes.
func (s *Service) readLockedRecords(task *eventloop.Task, rows []mvcc.AttemptRow, deadline time.Duration) (records []*lockedRecord, err error) {
	evidenceIDs := make([]txn.LockID, len(rows))
	for index, row := range rows {
		evidenceIDs[index].StartTimestamp = row.StartTimestamp
	}
	for index, lock := range s.inspectLocks(task, evidenceIDs, deadline) {
		// The lock of a cancellation has no record.
		if len(lock.Value) == 0 {
			continue
		}
		locked := &lockedRecord{row: &rows[index], stored: lock.Value}
		if _, locked.record, err = evidence.ParseStored(lock.Value); err != nil {
			return nil, err
		}
		if locked.record.Type == evidence.TypeKeyChange {
			continue
		}
		if locked.writes, err = ledger.PlanRecord(&locked.record); err != nil {
			return nil, err
		}
		records = append(records, locked)
	}
	return records, nil
}

func (s *Service) inspectLocks(task *eventloop.Task, ids []txn.LockID, deadline time.Duration) []txn.InspectedLock {
	locks, _ := eventloop.Await(task, func(done func([]txn.InspectedLock, error)) { s.transactions.InspectLocks(ids, deadline, done) })
	return locks
}
