package archiverepair

import (
	"fmt"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/kv/txn"
)

// hasEarlierOutcomes reports whether a request key may have had an outcome before cluster version 5. A placement leader of b2df62df
// does not tell which release has created the cluster, but only that version stores details with the entries of a transfer.
func (r *repairer) hasEarlierOutcomes() (bool, error) {
	first, exists, err := r.findFirstOutcome()
	if err != nil || !exists || first.Committed == nil {
		return exists, err
	}
	leaf, err := parseLeaf(first.Committed)
	if err != nil || len(leaf.Transfer.Postings) == 0 {
		return true, err
	}
	query := txn.StatementQuery{
		AccountID: leaf.Transfer.Postings[0].DebitAccountID, MinTimestamp: leaf.CommitTimestamp, MaxTimestamp: leaf.CommitTimestamp, IncludesDetails: true, Limit: 1,
	}
	page, err := eventloop.Await(r.task, func(done func(txn.StatementPage, error)) { r.Transactions.ReadStatement(query, r.deadline, done) })
	if err != nil {
		return true, fmt.Errorf("read the entry of transfer_id=%d: %w", first.StartTimestamp, err)
	}
	return len(page.Entries) == 0 || len(page.Entries[0].Details) == 0, nil
}

// findFirstOutcome returns the earliest transfer, refusal or cancellation of the evidence table.
func (r *repairer) findFirstOutcome() (first mvcc.AttemptRow, exists bool, _ error) {
	timestamp, err := r.getTimestamp()
	for scan := (&txn.Scan{MinTimestamp: 1, Timestamp: timestamp}); err == nil && scan != nil; {
		var page txn.Page[mvcc.AttemptRow]
		r.deadline = r.Loop.Now() + r.Timing.Apply(stepTimeout)
		page, err = r.scanEvidence(r.Transactions, *scan)
		scan = page.Next
		r.task.RunBlocking(func() {
			for _, attempt := range page.Items {
				if isRequestOutcome(attempt) {
					// Another tail can have an earlier one.
					first, exists, scan = attempt, true, &txn.Scan{MinTimestamp: 1, Timestamp: attempt.StartTimestamp - 1}
					return
				}
			}
		})
	}
	return first, exists, err
}

func isRequestOutcome(attempt mvcc.AttemptRow) bool {
	if attempt.Committed == nil {
		return attempt.Uncommitted != nil
	}
	leaf, err := parseLeaf(attempt.Committed)
	return err != nil || leaf.Type == evidence.TypeTransfer
}
