package recovery

import (
	"fmt"
	"slices"
	"time"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/kv/txn"
)

// checkedRecord has what a record writes to the accounts of lost ranges.
type checkedRecord struct {
	transferID uint64
	events     []modelEvent
}

// checkAccounts fails if an account would refuse a record, because that needs a commit which no source has. The replay
// would find that only after the acceptance of the loss, when it has stored its decisions and takes no further source.
func (r *replay) checkAccounts() error {
	mayLackCommit := r.response.UnverifiedTimestamp != 0 || r.hasFailedSearch || slices.ContainsFunc(r.listAttempts(), func(next *attempt) bool { return next.mayBeAcknowledged })
	if !mayLackCommit || r.isDecided || len(r.missing) > 0 || len(r.listRanges(keyspace.TableAccount)) == 0 {
		return nil
	}
	var batch []checkedRecord
	accounts := map[string]*modelAccount{}
	return r.visitRecords(r.listDecidedRecords(), func(row *mvcc.Evidence) error {
		_, record, err := evidence.ParseStored(row.Value)
		batch = append(batch, checkedRecord{row.StartTimestamp, slices.DeleteFunc(listEvents(&record, nil), func(event modelEvent) bool {
			target := r.findRange(keyspace.AppendAccountKey(nil, event.add.AccountID))
			// Below its purged bound, only the archive has the state of an account.
			return target == nil || row.CommitTimestamp <= target.Recovery.GetWatermark() || target.Recovery.GetWatermark() < target.purgedBound && r.hasGaps()
		})})
		return err
	}, func() error {
		checked := batch
		batch = nil
		return r.applyRecords(accounts, checked)
	})
}

func (r *replay) applyRecords(accounts map[string]*modelAccount, records []checkedRecord) error {
	var events []modelEvent
	for _, record := range records {
		events = append(events, record.events...)
	}
	if err := r.readModelAccounts(accounts, events); err != nil {
		return err
	}
	for _, record := range records {
		for _, event := range record.events {
			if account := accounts[event.add.AccountID]; !account.applyEvent(&event) {
				return newViolation("transfer_id=%d needs an earlier record of account_id=%q that no source has: with exists=%t, balance=%d and held=%d, that account refuses amount=%d",
					record.transferID, event.add.AccountID, account.Exists, account.Balance, account.Held, event.add.Amount)
			}
		}
	}
	return nil
}

// readModelAccounts adds each account of events that is in a lost range to accounts, as of the watermark of that range.
func (r *replay) readModelAccounts(accounts map[string]*modelAccount, events []modelEvent) error {
	unreadIDs := map[*incompleteRange][]string{}
	for _, event := range events {
		if accountID := event.add.AccountID; accounts[accountID] == nil {
			if target := r.findRange(keyspace.AppendAccountKey(nil, accountID)); target != nil {
				accounts[accountID], unreadIDs[target] = &modelAccount{watermark: target.Recovery.GetWatermark()}, append(unreadIDs[target], accountID)
			}
		}
	}
	for _, target := range r.ranges {
		for accountIDs := range slices.Chunk(unreadIDs[target], supplyBatchSize) {
			snapshot, err := awaitCall(r.step, func(deadline time.Duration, done func(txn.Snapshot, error)) {
				r.client.ReadAccounts(accountIDs, max(target.Recovery.GetWatermark(), 1), deadline, done)
			})
			if err != nil {
				return fmt.Errorf("read the accounts of range %d at its watermark: %w", target.ID, err)
			}
			for index, accountID := range accountIDs {
				accounts[accountID].Account = snapshot.Accounts[index]
			}
		}
	}
	return nil
}
