package recovery

import (
	"bytes"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/domain/ledger"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/kv/txn"
	"github.com/kalden/kalden/internal/server/gateway/recovery/decision"
)

// An attempt whose record is known can have changed only the accounts and the cell of that record. If their rows are purged
// and the archive has lost them, the hot range still shows their effect: an account has its state, and a closed hold has no cell.
// The evidence table, from its first record on, shows what that state would be without the attempt.

// listPurgedGaps returns the gaps that overlap the hot keys [startKey, endKey) and may lack a purged row from minTimestamp on, in key order.
func (s rangeSet) listPurgedGaps(startKey, endKey []byte, minTimestamp uint64) (gaps []coverageGap) {
	for _, cold := range s {
		for _, gap := range cold.gaps {
			if gap.purgedBound >= minTimestamp && bytes.Compare(keyspace.GetHotKey(gap.startKey), endKey) < 0 && bytes.Compare(startKey, keyspace.GetHotKey(gap.endKey)) < 0 {
				gaps = append(gaps, gap)
			}
		}
	}
	return gaps
}

// isCellPurged returns decision.Secondaries.IsCellPurged. An attempt fetches its commit timestamp after its prewrites, so
// even a lagging survivor has had the cell if its purged bound has reached that timestamp.
func (c *rangeClient) isCellPurged(a *decision.Attempt) (isPurged bool, err error) {
	writes, _ := ledger.PlanRecord(a.Record) // A key change has none.
	if writes.Cell == nil || writes.Cell.ExpectedVersion == 0 {
		return false, nil
	}
	key := keyspace.AppendCellKey(nil, writes.Cell.GetID(a.StartTimestamp))
	isPurged = len(c.ranges.listPurgedGaps(key, getNextKey(key), max(a.StartTimestamp+1, a.GetSentCommit()))) > 0
	// A cell that is closed meanwhile moves in this direction.
	for _, source := range []mvcc.TraceSource{mvcc.TracesRetained, mvcc.TracesInPeriods} {
		if isPurged && err == nil {
			err = c.visitTracesOf(source, key, getNextKey(key), 0, func(mvcc.Trace) { isPurged = false })
		}
	}
	return isPurged, err
}

// readPurgedState returns nil unless the archive may have lost a version of the account that committed after timestamp.
func (c *rangeClient) readPurgedState(accountID string, timestamp uint64) (*decision.PurgedState, error) {
	key := slices.Clip(keyspace.AppendAccountKey(nil, accountID))
	gaps := c.ranges.listPurgedGaps(key, keyspace.AppendDescending(key, timestamp), timestamp+1)
	if len(gaps) == 0 {
		return nil, nil
	}
	var commit uint64
	err := c.visitTracesOf(mvcc.TracesArchived, key, getNextKey(key), 0, func(row mvcc.Trace) { commit = row.Timestamp })
	// The account row does not follow the passes of a range that has an older part of its history. The next newer version does.
	if startKey := keyspace.GetHotKey(gaps[0].startKey); err == nil && bytes.Compare(keyspace.AppendDescending(key, commit), startKey) >= 0 {
		oldestCommit := uint64(math.MaxUint64)
		err = c.visitTracesOf(mvcc.TracesInPeriods, keyspace.AppendDescending(key, math.MaxUint64), startKey, commit+1, func(row mvcc.Trace) {
			oldestCommit = min(oldestCommit, row.Timestamp)
		})
		if oldestCommit != math.MaxUint64 {
			commit = oldestCommit
		}
	}
	if err != nil || commit <= timestamp {
		return nil, err
	}
	snapshot, err := awaitCall(c, func(deadline time.Duration, done func(txn.Snapshot, error)) {
		c.transactions.ReadAccounts([]string{accountID}, commit, deadline, done)
	})
	if err != nil {
		return nil, err
	}
	return &decision.PurgedState{Account: snapshot.Accounts[0], CommitTimestamp: commit}, nil
}

// derivePurgedAccounts sets each account of events that has a purged state after timestamp, or after its watermark in accounts, to
// what the records that started by bound yield at timestamp. No range can answer a read of it at either time.
func (c *rangeClient) derivePurgedAccounts(accounts map[string]*decision.Account, events []decision.Event, bound, timestamp uint64) error {
	derived, isRead := map[string]*decision.Account{}, map[string]bool{}
	for _, event := range events {
		accountID, minTimestamp := event.Add.AccountID, timestamp
		if isRead[accountID] {
			continue
		}
		if isRead[accountID] = true; accounts[accountID] != nil {
			minTimestamp = min(timestamp, accounts[accountID].Watermark)
		}
		if state, err := c.readPurgedState(accountID, minTimestamp); err != nil {
			return err
		} else if state != nil {
			derived[accountID] = &decision.Account{Watermark: timestamp, Purged: state}
		}
	}
	if maps.Copy(accounts, derived); len(derived) == 0 {
		return nil
	}
	return c.visitParsedRecords(interval{minTimestamp: 1, bound: bound}, nil, func(record *evidence.Record, commit uint64) { decision.ApplyUpToWatermark(derived, record, commit) })
}

// checkPurgedStates fails unless the records of the plan reproduce the purged state of each account that one of its attempts
// may have changed, and close each purged cell of an attempt that it gives up.
func (c *planChecker) checkPurgedStates() error {
	accounts, unclosedHoldIDs := map[string]*decision.Account{}, map[decision.SuccessionKey]uint64{}
	for _, verdict := range c.plan.Verdicts {
		if verdict.Record == nil {
			continue
		}
		if mayGiveUpCommit(verdict) && verdict.Secondaries.IsCellPurged {
			unclosedHoldIDs[decision.GetSuccessionKey(verdict.Record)] = verdict.Record.GetHoldChange().HoldID
		}
		for _, event := range decision.ListEvents(verdict.Record) {
			if accountID := event.Add.AccountID; accounts[accountID] == nil {
				if state, err := c.readPurgedState(accountID, max(verdict.StartTimestamp+1, verdict.GetSentCommit())-1); err != nil {
					return err
				} else if state != nil {
					accounts[accountID] = &decision.Account{Watermark: state.CommitTimestamp, Purged: state}
				}
			}
		}
	}
	if len(accounts)+len(unclosedHoldIDs) == 0 {
		return nil
	}
	if err := c.visitParsedRecords(interval{minTimestamp: 1, bound: c.scope.bound}, c.plan.ListCommittedRecords(), func(record *evidence.Record, commit uint64) {
		decision.ApplyUpToWatermark(accounts, record, commit)
		delete(unclosedHoldIDs, decision.GetSuccessionKey(record))
	}); err != nil {
		return err
	}
	for _, accountID := range slices.Sorted(maps.Keys(accounts)) {
		if derived := accounts[accountID]; !derived.MatchesPurgedState() {
			return newViolation("account_id=%q has balance=%d, held=%d and entry_count=%d at commit_timestamp=%d, of which the archive has lost the rows, "+
				"and the records of all sources do not yield that version: they yield balance=%d, held=%d and entry_count=%d",
				accountID, derived.Purged.Balance, derived.Purged.Held, derived.Purged.EntryCount, derived.Watermark, derived.Balance, derived.Held, derived.EntryCount)
		}
	}
	if len(unclosedHoldIDs) > 0 {
		return newViolation("the archive has lost the final cell of hold_id=%d, and no source shows which record has closed it", slices.Min(slices.Collect(maps.Values(unclosedHoldIDs))))
	}
	return nil
}
