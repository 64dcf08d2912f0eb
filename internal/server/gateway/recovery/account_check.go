package recovery

import (
	"slices"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/server/gateway/recovery/decision"
)

// checkedRecord has what a record writes to the accounts of lost ranges.
type checkedRecord struct {
	transferID, commitTimestamp uint64
	events                      []decision.Event
}

// checkAccounts fails if an account would refuse a record, because that needs a commit which no source has. The replay
// would find that only after the acceptance of the loss, when it has stored its decisions and takes no further source.
func (c *planChecker) checkAccounts() error {
	if !c.plan.MayLackCommit() || len(c.ranges.listRanges(keyspace.TableAccount)) == 0 {
		return nil
	}
	var batch []checkedRecord
	accounts := map[string]*decision.Account{}
	return c.visitRecords(c.scope.interval, c.plan.ListCommittedRecords(), func(row *mvcc.Evidence) error {
		_, record, err := evidence.ParseStored(row.Value)
		batch = append(batch, checkedRecord{row.StartTimestamp, row.CommitTimestamp, slices.DeleteFunc(decision.ListEvents(&record), func(event decision.Event) bool {
			target := c.ranges.findRange(keyspace.AppendAccountKey(nil, event.Add.AccountID))
			// Below its purged bound, only the archive has the state of an account.
			return target == nil || row.CommitTimestamp <= target.Recovery.GetWatermark() || target.Recovery.GetWatermark() < target.purgedBound && c.ranges.hasGaps()
		})})
		return err
	}, func() error {
		checked := batch
		batch = nil
		return c.applyRecords(accounts, checked)
	})
}

func (c *planChecker) applyRecords(accounts map[string]*decision.Account, records []checkedRecord) error {
	var events []decision.Event
	for _, record := range records {
		events = append(events, record.events...)
	}
	if err := c.readModelAccounts(accounts, events); err != nil {
		return err
	}
	for _, record := range records {
		for _, event := range record.events {
			if account := accounts[event.Add.AccountID]; record.commitTimestamp > account.Watermark && !account.ApplyEvent(&event) {
				return newViolation("transfer_id=%d needs an earlier record of account_id=%q that no source has: with exists=%t, balance=%d and held=%d, that account refuses amount=%d",
					record.transferID, event.Add.AccountID, account.Exists, account.Balance, account.Held, event.Add.Amount)
			}
		}
	}
	return nil
}
