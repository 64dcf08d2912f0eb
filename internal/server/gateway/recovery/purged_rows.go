package recovery

import (
	"bytes"
	"cmp"
	"math"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/server/gateway/recovery/decision"
)

// An account keeps the effect of the entries that its range has purged. If the archive has lost them too, no row shows
// which commits those were, so the accounts can have a commit that the recovery gives up. This file covers the
// commits whose records are unknown, which can be on any account. purged_state.go covers the others.

// findUnprovenTimestamp returns a timestamp up to which no commit with an unknown record is given up.
func (c *planChecker) findUnprovenTimestamp() uint64 {
	timestamp := cmp.Or(c.plan.UnverifiedTimestamp, math.MaxUint64)
	for _, next := range c.plan.Verdicts {
		if next.Record == nil && !next.IsLocked && mayGiveUpCommit(next) {
			timestamp = min(timestamp, max(next.StartTimestamp, next.GetSentCommit())-1)
		}
	}
	for _, known := range c.scope.checkpoints {
		timestamp = max(timestamp, known.Timestamp)
	}
	return timestamp
}

// mayGiveUpCommit is false for an undecided attempt of which the gateways show that none has sent its commit.
func mayGiveUpCommit(verdict *decision.Verdict) bool {
	return verdict.IsUndecided && (verdict.MayBeAcknowledged || verdict.GetSentCommit() != 0)
}

// checkPurgedRows must follow checkLog, which compares the checkpoints.
func (c *planChecker) checkPurgedRows() (err error) {
	unproven := c.findUnprovenTimestamp()
	for _, cold := range c.ranges {
		for _, gap := range cold.gaps {
			if startKey := keyspace.GetHotKey(gap.startKey); err == nil && gap.purgedBound > unproven && keyspace.GetTable(startKey) == keyspace.TableAccount {
				err = c.requireNoArchivedCommit(startKey, keyspace.GetHotKey(gap.endKey), unproven)
			}
		}
	}
	return err
}

// requireNoArchivedCommit fails if an account in [startKey, endKey) may have archived a commit after timestamp.
func (c *planChecker) requireNoArchivedCommit(startKey, endKey []byte, timestamp uint64) (err error) {
	// The cell of a closed hold leaves nothing, so only its account can show that commit.
	if len(c.ranges.listRanges(keyspace.TableAccount)) > 0 {
		return newViolation("an account range has purged rows after timestamp=%d, which the archive has lost and no checkpoint covers, so a lost transfer may have closed a hold", timestamp)
	}
	var foundKey []byte
	// The older part of a history has no account row.
	if accountKey, _, _ := keyspace.CutAccountKey(startKey); isInsideHistory(startKey) && !keyspace.IsInCellShard(startKey) && bytes.Compare(startKey, keyspace.AppendDescending(bytes.Clone(accountKey), timestamp)) < 0 {
		foundKey = accountKey
	} else {
		err = c.visitTracesOf(mvcc.TracesArchived, startKey, endKey, timestamp+1, func(row mvcc.Trace) { foundKey = row.Key })
	}
	if foundKey != nil {
		return newViolation("account_id=%q has archived a commit after timestamp=%d, which the archive has lost and no checkpoint covers, so its balance may include a lost transfer",
			keyspace.GetAccountID(foundKey), timestamp)
	}
	return err
}
