package recovery

import (
	"fmt"
	"slices"
	"time"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/domain/ledger"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/kv/txn"
	"github.com/kalden/kalden/internal/network/protocol"
)

// An attempt that the replay has rolled back can have committed on the lost replicas. The commit of one of its secondary locks can then still
// be on its way, from a gateway that has crashed or from a paused resolver. It would apply a part of the transfer for as long as that lock exists.

// removeRolledBackLocks removes the locks of the pending rollbacks and of sources.RolledBackIDs, and fails if one has committed.
func (r *recoveryRequest) removeRolledBackLocks() error {
	if len(r.client.ranges) == 0 {
		return nil
	}
	pendingIDs, err := r.client.listPendingRollbacks()
	if err == nil && len(pendingIDs) > 0 {
		err = r.completeRollbacks(pendingIDs)
	}
	if err != nil {
		return err
	}
	for batch := range slices.Chunk(r.sources.RolledBackIDs, rollbackBatchSize) {
		if err := runPhases(
			func() error { return r.visitRollbacks(batch, (*attemptRollback).requireNoOutcome) },
			func() error { return r.client.setRollbacksPending(batch, true) },
			func() error { return r.completeRollbacks(batch) },
		); err != nil {
			return err
		}
	}
	return nil
}

// completeRollbacks removes the locks of pendingIDs. They stay pending unless none has committed.
func (r *recoveryRequest) completeRollbacks(pendingIDs []uint64) error {
	if err := r.visitRollbacks(pendingIDs, (*attemptRollback).removeLocks); err != nil {
		return err
	}
	return r.client.setRollbacksPending(pendingIDs, false)
}

// checkPendingRollbacks keeps a replay from storing the commit of an attempt that may have lost a lock.
func (a *planApplier) checkPendingRollbacks() error {
	pendingIDs, err := a.listPendingRollbacks()
	for _, verdict := range a.plan.Verdicts {
		if verdict.Outcome.State == mvcc.RequestCommitted && slices.Contains(pendingIDs, verdict.StartTimestamp) {
			return newPartialCommitError(verdict.StartTimestamp)
		}
	}
	return err
}

func newPartialCommitError(transferID uint64) error {
	return fmt.Errorf("%w: a delayed commit of transfer_id=%d has arrived during its rollback, so a part of it may be applied; restore a backup", ErrRefused, transferID)
}

// attemptRollback is the rollback of one attempt.
type attemptRollback struct {
	*rangeClient
	startTimestamp, now uint64
	// record is nil if neither the evidence lock nor a gateway has it.
	record *evidence.Record
}

// visitRollbacks calls visit concurrently for each of startTimestamps.
func (r *recoveryRequest) visitRollbacks(startTimestamps []uint64, visit func(*attemptRollback) error) error {
	now, err := awaitCall(r.client, r.client.transactions.GetTimestamp)
	if err != nil {
		return err
	}
	sentRecords := map[uint64][]byte{}
	for _, state := range r.sources.Gateways {
		for _, row := range state.Unanswered {
			sentRecords[row.StartTimestamp] = row.Value
		}
	}
	return inspectConcurrently(r.client, startTimestamps, func(worker *rangeClient, startTimestamp uint64) error {
		if startTimestamp > now {
			return fmt.Errorf("%w: sources has transfer_id=%d, but the cluster is at timestamp=%d", ErrRefused, startTimestamp, now)
		}
		rollback, stored := &attemptRollback{rangeClient: worker, startTimestamp: startTimestamp, now: now}, sentRecords[startTimestamp]
		survey, err := worker.surveyRange(worker.transactions.GetEvidenceKey(startTimestamp), nil)
		if err != nil {
			return err
		} else if survey.EvidenceLock != nil {
			stored = survey.EvidenceLock.Value
		}
		if len(stored) > 0 {
			rollback.record = new(evidence.Record)
			if _, *rollback.record, err = evidence.ParseStored(stored); err != nil {
				return err
			}
		}
		return visit(rollback)
	})
}

// requireNoOutcome applies while the attempt has all its locks.
func (a *attemptRollback) requireNoOutcome() error {
	hasOutcome, err := a.hasSecondaryOutcome(a.startTimestamp, a.record, a.now)
	if hasOutcome {
		return fmt.Errorf("%w: a delayed outcome of transfer_id=%d has arrived since the replay; repeat the command", ErrRefused, a.startTimestamp)
	}
	return err
}

// removeLocks removes the evidence lock last, because a repeated step finds the other keys through its record.
func (a *attemptRollback) removeLocks() error {
	var accountRollbacks [][]byte
	if a.record != nil {
		writes, _ := ledger.PlanRecord(a.record) // A key change has none.
		writes.VisitPrewrites(&mvcc.Attempt{StartTimestamp: a.startTimestamp}, func(key, _ []byte) {
			accountRollbacks = append(accountRollbacks, mvcc.AppendResolveLock(nil, key, a.startTimestamp, 0))
		})
	}
	evidenceRollback := mvcc.AppendResolveLock(nil, a.transactions.GetEvidenceKey(a.startTimestamp), a.startTimestamp, 0)
	for _, rollbacks := range [][][]byte{accountRollbacks, {evidenceRollback}} {
		if _, err := a.executeOperations(protocol.KindWrite, rollbacks); err != nil {
			return err
		}
		if hasOutcome, err := a.hasSecondaryOutcome(a.startTimestamp, a.record, a.now); err != nil {
			return err
		} else if hasOutcome {
			return newPartialCommitError(a.startTimestamp)
		}
	}
	return nil
}

// hasSecondaryOutcome reports whether the evidence table has a row of the attempt, or an account or a cell its commit. record may be nil.
func (c *rangeClient) hasSecondaryOutcome(startTimestamp uint64, record *evidence.Record, now uint64) (bool, error) {
	pages, err := awaitCall(c, func(deadline time.Duration, done func([]txn.Page[mvcc.AttemptRow], error)) {
		c.transactions.ReadAttempts([]uint64{startTimestamp}, deadline, done)
	})
	if err != nil {
		return false, err
	} else if rows := pages[0].Items; len(rows) > 0 && (rows[0].Committed != nil || rows[0].Uncommitted != nil) {
		return true, nil
	} else if record == nil {
		return false, nil
	}
	// An account's row does not name the attempt that has opened it.
	if record.Type == evidence.TypeOpening {
		if row, err := c.checkAttempt(record.RequestDigest, startTimestamp); err != nil || row.State.IsFinal() {
			return false, err
		}
	}
	commit, _, err := c.inspectSecondaries(record, startTimestamp+1, now)
	return commit != 0, err
}
