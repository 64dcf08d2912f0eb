package recovery

import (
	"time"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/domain/ledger"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/kv/txn"
	"github.com/kalden/kalden/internal/network/protocol"
)

// decideAttempt replaces an evidence lock by the outcome of its attempt. It leaves the lock of an attempt that it
// rolls back to the resolvers, which wait for the release, so that a repeated step reports the same attempts.
func (r *replay) decideAttempt(start uint64) error {
	key := r.client.GetEvidenceKey(start)
	survey, err := r.surveyRange(key, nil, false)
	if err != nil {
		return err
	}
	if survey.EvidenceLock == nil {
		return r.matchResolved(start)
	}
	digest, stored := survey.EvidenceLock.Primary, survey.EvidenceLock.Value
	outcome, err := r.checkAttempt(digest, start)
	if err == nil && r.mayLackRows(keyspace.AppendRequestKey(nil, digest)) {
		outcome, err = r.decideBySecondaries(start, digest, stored, outcome)
	}
	if delete(r.unmatched, start); err != nil || !outcome.State.IsFinal() || outcome.StartTimestamp != start {
		return err
	}
	row := mvcc.AttemptRow{StartTimestamp: start, Uncommitted: &mvcc.UncommittedRequest{Digest: digest, Request: outcome}}
	resolution := mvcc.AppendRecordUncommitted(nil, key, row.Uncommitted)
	if outcome.State == mvcc.RequestCommitted {
		row.Uncommitted, row.Committed = nil, &mvcc.Evidence{StartTimestamp: start, CommitTimestamp: outcome.Timestamp, Value: stored}
		resolution = mvcc.AppendResolveLock(nil, key, start, outcome.Timestamp)
	}
	if _, err = r.execute(protocol.KindWrite, key, resolution); err == nil {
		err = r.matchRow(row)
	}
	if err == nil {
		err = r.flushSteps(0, r.ranges...)
	}
	return err
}

// matchResolved reads the row of an attempt that has lost its lock since the scan.
func (r *replay) matchResolved(start uint64) error {
	pages, err := awaitCall(r.step, func(deadline time.Duration, done func([]txn.Page[mvcc.AttemptRow], error)) {
		r.client.ReadAttempts([]uint64{start}, deadline, done)
	})
	if err != nil || len(pages[0].Items) == 0 {
		return err
	}
	return r.matchRow(pages[0].Items[0])
}

// decideBySecondaries returns the request row for an attempt whose primary is in an incomplete range, where it has row.
func (r *replay) decideBySecondaries(start uint64, digest mvcc.Digest, stored []byte, row mvcc.Request) (mvcc.Request, error) {
	_, isUnconfirmed := r.unmatched[row.StartTimestamp]
	if row.State.IsFinal() && row.StartTimestamp != start && !isUnconfirmed {
		return row, nil
	}
	undecided := &kaldenv1.UnestablishedTransfer{TransferId: start, RequestDigest: digest[:], CannotHaveCommitted: len(stored) == 0}
	// The lock of a cancellation has no record.
	if len(stored) > 0 {
		_, record, err := evidence.ParseStored(stored)
		if err != nil {
			return row, err
		}
		commit, hasReleasedLock, err := r.inspectAccounts(start, &record)
		if err != nil || commit != 0 {
			return mvcc.Request{State: mvcc.RequestCommitted, StartTimestamp: start, Timestamp: commit}, err
		}
		undecided.Caller, undecided.CannotHaveCommitted = record.Caller, hasReleasedLock
		for _, posting := range record.Transfer.Postings {
			undecided.Postings = append(undecided.Postings, &kaldenv1.Posting{
				DebitAccountId: posting.DebitAccountID, CreditAccountId: posting.CreditAccountID, Amount: posting.Amount, Currency: posting.Currency,
			})
		}
	}
	switch {
	case !row.State.IsFinal():
		r.response.UndecidedAttempts = append(r.response.UndecidedAttempts, undecided)
	case row.State == mvcc.RequestCommitted && row.StartTimestamp == start && undecided.CannotHaveCommitted:
		return mvcc.Request{}, r.eraseOutcome(digest, start)
	}
	return row, nil
}

// inspectAccounts returns the commit timestamp that an account has of an attempt, or 0. hasReleasedLock reports
// that a complete range has neither its lock nor its entry, so that it has not committed.
func (r *replay) inspectAccounts(start uint64, record *evidence.Record) (commit uint64, hasReleasedLock bool, err error) {
	if record.Type == evidence.TypeKeyChange {
		return 0, false, nil
	}
	writes, err := ledger.PlanRecord(record)
	if writes.Put != nil {
		writes.Adds = []txn.Add{{AccountID: writes.Put.AccountID}}
	}
	for index := 0; index < len(writes.Adds) && commit == 0 && err == nil; index++ {
		id := txn.LockID{StartTimestamp: start, AccountID: writes.Adds[index].AccountID}
		key := keyspace.AppendAccountKey(nil, id.AccountID)
		var status mvcc.Status
		status, err = awaitCall(r.step, func(deadline time.Duration, done func(mvcc.Status, error)) {
			r.client.ExecuteOperation(protocol.KindRead, key, mvcc.AppendReadLock(nil, key, start), deadline, func(status mvcc.Status, _ []byte, err error) { done(status, err) })
		})
		if err != nil || status == mvcc.StatusLocked {
			continue
		}
		commit, err = awaitCall(r.step, func(deadline time.Duration, done func(uint64, error)) {
			if writes.Put != nil {
				r.client.FindOpeningCommit(*writes.Put, start+1, r.bound, deadline, done)
			} else {
				r.client.FindEntryCommit(id, start+1, r.bound, deadline, done)
			}
		})
		hasReleasedLock = hasReleasedLock || !r.mayLackRows(key)
	}
	return commit, hasReleasedLock, err
}
