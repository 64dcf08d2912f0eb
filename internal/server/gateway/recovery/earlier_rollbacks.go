package recovery

import (
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/kv/txn"
	"github.com/kalden/kalden/internal/server/gateway/recovery/decision"
)

// rollbackJournalID is the journal in whose head a recovery of release d6ad2008 has listed the attempts while it removed their locks.
const rollbackJournalID = 33

// checkEarlierRollbacks fails if such an attempt has a commit. It may have lost some of its locks, so nothing can complete it.
func (a *planApplier) checkEarlierRollbacks() error {
	head, err := awaitCall(a.rangeClient, func(deadline time.Duration, done func(txn.JournalHead, error)) {
		a.transactions.ReadJournalHead(rollbackJournalID, deadline, done)
	})
	if err != nil || len(head.Value) == 0 {
		return err
	}
	var startTimestamps []uint64
	if err := json.Unmarshal(head.Value, &startTimestamps); err != nil {
		return fmt.Errorf("decode the head of journal_id=%d: %w", rollbackJournalID, err)
	}
	return inspectConcurrently(a.rangeClient, startTimestamps, func(worker *rangeClient, start uint64) error {
		pages, err := awaitCall(worker, func(deadline time.Duration, done func([]txn.Page[mvcc.AttemptRow], error)) {
			worker.transactions.ReadAttempts([]uint64{start}, deadline, done)
		})
		if err != nil {
			return err
		}
		hasRow := slices.ContainsFunc(pages[0].Items, func(row mvcc.AttemptRow) bool { return row.Committed != nil })
		if hasRow || slices.ContainsFunc(a.plan.Verdicts, func(verdict *decision.Verdict) bool {
			return verdict.StartTimestamp == start && verdict.Outcome.State == mvcc.RequestCommitted
		}) {
			return fmt.Errorf("%w: a delayed commit of transfer_id=%d has arrived during its rollback by an earlier release, so a part of it may be applied; restore a backup", ErrRefused, start)
		}
		return nil
	})
}
