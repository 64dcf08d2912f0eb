package ledger

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/txn"
)

// SnapshotReader reads what a search has found, as of Timestamp. It omits the accounts and holds that did not exist then.
type SnapshotReader struct {
	Task         *eventloop.Task
	Transactions *txn.Client
	Timestamp    uint64
	Deadline     time.Duration
}

// ReadAccounts returns the accounts in order.
func (r SnapshotReader) ReadAccounts(accountIDs []string) (accounts []*kaldenv1.Account, _ error) {
	if len(accountIDs) == 0 {
		return nil, nil
	}
	snapshot, err := eventloop.Await(r.Task, func(done func(txn.Snapshot, error)) {
		r.Transactions.ReadAccounts(accountIDs, r.Timestamp, r.Deadline, done)
	})
	for _, account := range snapshot.Accounts {
		if account.Exists {
			accounts = append(accounts, convertAccount(&account, r.Timestamp))
		}
	}
	return accounts, err
}

func (r SnapshotReader) readRecords(transferIDs ...uint64) ([]evidence.Leaf, error) {
	rows, err := eventloop.Await(r.Task, func(done func([]txn.Evidence, error)) {
		r.Transactions.ReadEvidenceBatch(transferIDs, r.Deadline, done)
	})
	if errors.Is(err, txn.ErrNotFound) {
		return nil, status.Errorf(codes.DataLoss, "the search index lists a record that the ledger lacks: %v", err)
	}
	leaves := make([]evidence.Leaf, len(rows))
	for index := 0; index < len(rows) && err == nil; index++ {
		leaves[index].CommitTimestamp = rows[index].CommitTimestamp
		_, leaves[index].Record, err = evidence.ParseStored(rows[index].Value)
	}
	return leaves, err
}

// ReadPendingHolds takes, for each hold, the ID of its newest record at the timestamp.
func (r SnapshotReader) ReadPendingHolds(holdIDs, versionIDs []uint64) (holds []*kaldenv1.Hold, _ error) {
	leaves, err := r.readRecords(slices.Concat(holdIDs, versionIDs)...)
	if err != nil {
		return nil, err
	}
	for index, holdID := range holdIDs {
		body := leaves[index].Hold
		if body == nil {
			return nil, status.Errorf(codes.DataLoss, "the search index lists hold_id=%d, which is a record of type %s", holdID, leaves[index].Type)
		}
		hold := storedHold{HoldState: newHoldState(body), id: keyspace.CellID{DueTimestamp: body.GetExpireTimestamp(holdID), RecordID: holdID}, body: body}
		if change := leaves[len(holdIDs)+index].GetHoldChange(); change != nil {
			hold.Captured, hold.UpdatedAmount = change.Captured, change.UpdatedAmount
		}
		if leaves[index].CommitTimestamp <= r.Timestamp {
			holds = append(holds, convertHold(&hold))
		}
	}
	return holds, nil
}

// ReadTransfers returns the transfers in order. All must have committed by the timestamp.
func (r SnapshotReader) ReadTransfers(transferIDs []uint64) ([]*kaldenv1.Transfer, error) {
	if len(transferIDs) == 0 {
		return nil, nil
	}
	stored, pendingCount := make([]storedTransfer, len(transferIDs)), len(transferIDs)
	var err error
	r.Task.Wait(func(done func()) {
		for index, transferID := range transferIDs {
			readTransfer(r.Transactions, transferID, r.Deadline, func(result storedTransfer, readErr error) {
				stored[index], err = result, cmp.Or(err, readErr)
				if pendingCount--; pendingCount == 0 {
					done()
				}
			})
		}
	})
	transfers := make([]*kaldenv1.Transfer, len(stored))
	for index := 0; index < len(stored) && err == nil; index++ {
		if stored[index].record == nil {
			return nil, status.Errorf(codes.DataLoss, "the search index lists transfer_id=%d, which the ledger lacks", transferIDs[index])
		}
		transfers[index], err = r.omitLaterReversals(&stored[index])
	}
	return transfers, err
}

func (r SnapshotReader) omitLaterReversals(stored *storedTransfer) (*kaldenv1.Transfer, error) {
	for reversals := &stored.reversals; reversals.count > 0; reversals.count-- {
		leaves, err := r.readRecords(reversals.lastID)
		if err != nil {
			return nil, err
		}
		reversal := leaves[0].Transfer.GetReversal()
		if leaves[0].CommitTimestamp <= r.Timestamp {
			clear(reversals.remaining)
			copy(reversals.remaining, reversal.Remaining)
			break
		}
		reversals.lastID = reversal.PreviousID
	}
	return convertTransfer(stored), nil
}
