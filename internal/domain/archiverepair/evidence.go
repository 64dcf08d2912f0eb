package archiverepair

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"slices"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/domain/logapply"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/kv/txn"
)

// checkEvidence looks up the request row of each outcome in one page of the evidence table, writes the missing ones, and
// advances next.Cursor. It reads that table instead of the sealed log, so it does not depend on a gateway that can sign.
func (r *repairer) checkEvidence(next *head) error {
	if next.Cursor == nil && !next.IsProvisional {
		if err := r.requireNoEarlierFrozenPeriod(next.Timestamp); err != nil {
			return err
		}
	}
	page, err := r.scanEvidence(r.Transactions.GetBackgroundClient(), txn.Scan{StartKey: next.Cursor, MinTimestamp: 1, Timestamp: next.Timestamp})
	if err != nil {
		return err
	}
	if err := r.decideLockedAttempts(page.Items, next.Timestamp); err != nil {
		return err
	}
	var outcomes []mvcc.UncommittedRequest
	if r.task.RunBlocking(func() { outcomes, err = listOutcomes(page.Items) }); err != nil {
		return err
	}
	digests := make([]txn.Digest, len(outcomes))
	for index := range outcomes {
		digests[index] = outcomes[index].Digest
	}
	inspections, err := eventloop.Await(r.task, func(done func([]txn.RequestInspection, error)) {
		r.RandomReads.InspectRequests(digests, r.deadline, done)
	})
	if err != nil {
		return fmt.Errorf("read request rows: %w", err)
	}
	if slices.ContainsFunc(inspections, func(inspection txn.RequestInspection) bool {
		return inspection.IsMissing || inspection.IsAbsentFromIndex
	}) {
		if next.IsPrecautionary || !next.MayIndexesLackKeys {
			next.recordLostKey()
			return errDamageNotStored
		}
	}
	var missing []mvcc.Row
	restored := map[txn.Digest]mvcc.Request{}
	for index, outcome := range outcomes {
		stored := inspections[index].Request
		if inspections[index].IsMissing {
			stored = restored[outcome.Digest]
		}
		switch {
		case inspections[index].IsMissing && !stored.State.IsFinal():
			restored[outcome.Digest] = outcome.Request
			missing = append(missing, mvcc.Row{Key: keyspace.AppendRequestKey(nil, outcome.Digest), Value: outcome.EncodeRow()})
		case stored.State.IsFinal() && stored.StartTimestamp != outcome.StartTimestamp:
			next.RepeatedOutcomeCount++
			r.Logger.Error("a request key has two outcomes; `kalden audit` lists all such keys", "request_digest", hex.EncodeToString(outcome.Digest[:]),
				"start_timestamp", outcome.StartTimestamp, "stored_start_timestamp", stored.StartTimestamp)
		}
	}
	slices.SortFunc(missing, func(first, second mvcc.Row) int { return bytes.Compare(first.Key, second.Key) })
	if err := r.writeRows(next, missing); err != nil {
		return err
	}
	if next.Cursor = nil; page.Next != nil {
		next.Cursor = page.Next.StartKey
	}
	return nil
}

func (r *repairer) scanEvidence(transactions *txn.Client, scan txn.Scan) (txn.Page[mvcc.AttemptRow], error) {
	page, err := eventloop.Await(r.task, func(done func(txn.Page[mvcc.AttemptRow], error)) { transactions.ScanAttempts(scan, r.deadline, done) })
	if err != nil {
		return page, fmt.Errorf("scan the evidence table from key=%x: %w", scan.StartKey, err)
	}
	return page, nil
}

func parseLeaf(committed *mvcc.Evidence) (evidence.Leaf, error) {
	return evidence.ParseLeaf(evidence.AppendLeaf(nil, committed.CommitTimestamp, committed.Value))
}

// listOutcomes returns the request row that each attempt has written. It omits those that hold their lock.
func listOutcomes(attempts []mvcc.AttemptRow) (outcomes []mvcc.UncommittedRequest, _ error) {
	for _, attempt := range attempts {
		if attempt.Uncommitted != nil {
			outcomes = append(outcomes, *attempt.Uncommitted)
		} else if committed := attempt.Committed; committed != nil {
			eventloop.YieldToJobs()
			leaf, err := parseLeaf(committed)
			outcome := mvcc.UncommittedRequest{Digest: leaf.RequestDigest}
			if err == nil {
				outcome.Request, err = logapply.BuildRequestRow(&leaf)
			}
			if err != nil {
				return nil, fmt.Errorf("record with transfer_id=%d: %w", committed.StartTimestamp, err)
			}
			outcomes = append(outcomes, outcome)
		}
	}
	return outcomes, nil
}
