package recovery

import (
	"bytes"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/domain/ledger"
	"github.com/kalden/kalden/internal/domain/sealer"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/kv/txn"
	"github.com/kalden/kalden/internal/network/protocol"
)

// maxListedCount keeps the list of missing records within one response.
const maxListedCount = 10_000

// replay makes the request table and the evidence table agree on every attempt in [minTimestamp, bound],
// and then derives the accounts and the archive from the evidence table.
type replay struct {
	*step
	request             *kaldenv1.RecoverRangesRequest
	minTimestamp, bound uint64
	// Rows up to lostRowBound can be in neither a hot nor a cold range.
	lostRowBound uint64
	// unmatched holds, by start timestamp, the outcomes that other tables show and the evidence table has not shown yet.
	// One that only an account shows has no digest.
	unmatched map[uint64]mvcc.UncommittedRequest
	// lockedTimestamps are the attempts that hold an evidence lock.
	lockedTimestamps []uint64
}

func (s *step) replayOutcomes(request *kaldenv1.RecoverRangesRequest) (err error) {
	r := &replay{step: s, request: request, minTimestamp: math.MaxUint64, unmatched: map[uint64]mvcc.UncommittedRequest{}}
	if err := s.loadRanges(protocol.StageMeasured); err != nil {
		return err
	}
	// The bound must follow the periods that findGaps sees. No later attempt can have written to a survivor.
	for _, phase := range []func() error{s.markIntactEvidence, r.findGaps, r.chooseInterval, r.collectOutcomes, r.matchEvidence, r.resolveUnmatched} {
		if err := phase(); err != nil {
			return err
		}
	}
	if s.response.MissingRecordCount > 0 {
		return r.describeMissingRecords()
	}
	if err := r.replayCommits(); err != nil {
		return err
	}
	for _, target := range s.ranges {
		if err := s.setStage(target, protocol.StageReplayed, target.Recovery.Timestamp); err != nil {
			return err
		}
	}
	return nil
}

func (r *replay) chooseInterval() (err error) {
	ranges := slices.Concat(r.listRanges(keyspace.TableAccount), r.listRanges(keyspace.TableEvidence), r.listRanges(keyspace.TableRequest))
	if len(ranges) > 0 {
		r.minTimestamp = min(r.minTimestamp, r.subtractDuration(findLowestTimestamp(ranges), attemptDuration))
	}
	r.bound, err = awaitCall(r.step, r.client.GetTimestamp)
	r.sleep(time.Second) // The attempts on other ranges end, so that none is rolled back.
	return err
}

// collectOutcomes fills unmatched with the newest rows of the surviving request ranges, which may come from
// entries that were never committed, and with all outcomes that an evidence range may lack.
func (r *replay) collectOutcomes() error {
	uncommittedFrom := r.Sealer.GetLastHead().UncommittedFrom
	collectRequests := func(scan txn.Scan, isSelected func(startTimestamp uint64) bool) error {
		scan.Timestamp = r.bound
		return scanPages(r.step, r.client.ScanStoredRequests, scan, func(rows []txn.UncommittedRequest) error {
			for _, row := range rows {
				if (row.State == mvcc.RequestCommitted || row.Timestamp >= uncommittedFrom) && isSelected(row.StartTimestamp) {
					row.Fingerprint, row.Reason = bytes.Clone(row.Fingerprint), bytes.Clone(row.Reason)
					r.addUnmatched(row)
				}
			}
			return nil
		})
	}
	requestRanges, tails := r.listRanges(keyspace.TableRequest), r.listRanges(keyspace.TableEvidence)
	for _, target := range requestRanges {
		if err := r.endAttempts(target); err != nil {
			return err
		}
		if err := collectRequests(txn.Scan{StartKey: target.StartKey, EndKey: target.EndKey, MinTimestamp: target.Recovery.Timestamp}, func(uint64) bool { return true }); err != nil {
			return err
		}
	}
	if len(tails) == 0 {
		return nil
	}
	completeTimestamp := max(findLowestTimestamp(tails), r.request.BackupTimestamp)
	if completeTimestamp < r.lostRowBound {
		return fmt.Errorf("%w: the archive lacks rows up to timestamp=%d, and the evidence table has their records only up to timestamp=%d; "+
			"give a backup that reaches the first, or restore one", ErrRefused, r.lostRowBound, completeTimestamp)
	}
	if err := collectRequests(txn.Scan{MinTimestamp: findLowestTimestamp(tails)}, r.lacksEvidence); err != nil || len(requestRanges) == 0 {
		return err
	}
	// Once the accounts have later records, an earlier one of a backup can no longer be added.
	if r.request.BackupTimestamp == 0 && !r.request.WithoutBackup {
		return fmt.Errorf("%w: an evidence tail and a request range are both lost, so only a backup may have some transfers after timestamp=%d; "+
			"repeat the command with --backup, or with --without-backup if there is none", ErrRefused, completeTimestamp)
	}
	r.response.UnverifiedTimestamp = completeTimestamp
	return r.visitNewEntries(func(entry txn.AccountEntry) {
		if _, isKnown := r.unmatched[entry.StartTimestamp]; !isKnown && r.lacksEvidence(entry.StartTimestamp) {
			r.addUnmatched(mvcc.UncommittedRequest{Request: mvcc.Request{State: mvcc.RequestCommitted, StartTimestamp: entry.StartTimestamp, Timestamp: entry.CommitTimestamp}})
		}
	})
}

func (r *replay) addUnmatched(row mvcc.UncommittedRequest) {
	r.unmatched[row.StartTimestamp], r.minTimestamp = row, min(r.minTimestamp, row.StartTimestamp)
}

// visitNewEntries reads the entries whose records an evidence range may lack. It waits for no lock.
func (r *replay) visitNewEntries(visit func(txn.AccountEntry)) error {
	client := r.client.NewRewritingClient(func(_, operation []byte) []byte {
		if mvcc.IsArchiveRead(operation) {
			return operation
		}
		return mvcc.AppendReadWithoutWaiting(nil, operation)
	})
	scan := txn.Scan{MinTimestamp: findLowestTimestamp(r.listRanges(keyspace.TableEvidence)), Timestamp: r.bound}
	return scanPages(r.step, client.ScanEntries, scan, func(entries []txn.AccountEntry) error {
		for _, entry := range entries {
			visit(entry)
		}
		return nil
	})
}

// endAttempts removes the locks of a request range, so that no attempt from before the loss can commit after it.
func (r *replay) endAttempts(target *incompleteRange) error {
	for {
		survey, err := r.surveyRange(target.StartKey, nil, false)
		if err != nil || len(survey.PrimaryLocks) == 0 {
			return err
		}
		for _, held := range survey.PrimaryLocks {
			if _, err := r.checkAttempt(held.Primary, held.StartTimestamp); err != nil {
				return err
			}
		}
	}
}

func (r *replay) checkAttempt(digest mvcc.Digest, startTimestamp uint64) (mvcc.Request, error) {
	return awaitCall(r.step, func(deadline time.Duration, done func(mvcc.Request, error)) {
		r.client.CheckAttempt(digest, startTimestamp, deadline, done)
	})
}

// matchEvidence copies each outcome in the evidence table to the request and cold ranges, and then decides the locked attempts.
func (r *replay) matchEvidence() error {
	if r.minTimestamp > r.bound {
		return nil
	}
	err := scanPages(r.step, r.client.ScanAttempts, txn.Scan{MinTimestamp: r.minTimestamp, Timestamp: r.bound}, func(rows []mvcc.AttemptRow) (err error) {
		r.task.RunBlocking(func() {
			for index := 0; index < len(rows) && err == nil; index++ {
				err = r.matchRow(rows[index])
			}
		})
		if err != nil {
			return err
		}
		return r.flushSteps(maxStepBytes, r.ranges...)
	})
	if err == nil {
		err = r.flushSteps(0, r.ranges...)
	}
	slices.Sort(r.lockedTimestamps)
	for index := 0; index < len(r.lockedTimestamps) && err == nil; index++ {
		err = r.decideAttempt(r.lockedTimestamps[index])
	}
	return err
}

// matchRow only adds steps, so it may run outside the loop.
func (r *replay) matchRow(row mvcc.AttemptRow) error {
	outcome := row.Uncommitted
	if row.Committed != nil {
		_, record, err := evidence.ParseStored(row.Committed.Value)
		if err != nil {
			return fmt.Errorf("record with transfer_id=%d: %w", row.StartTimestamp, err)
		}
		outcome = &mvcc.UncommittedRequest{Digest: record.RequestDigest, Request: mvcc.Request{
			State: mvcc.RequestCommitted, StartTimestamp: row.StartTimestamp, Timestamp: row.Committed.CommitTimestamp,
		}}
		if record.Type == evidence.TypeKeyChange {
			outcome.Fingerprint = sealer.ComputeKeyChangeFingerprint(record.KeyChange)
		} else if writes, err := ledger.PlanRecord(&record); err == nil {
			outcome.Fingerprint = writes.Fingerprint[:]
		} else {
			return err
		}
	} else if outcome == nil {
		r.lockedTimestamps = append(r.lockedTimestamps, row.StartTimestamp)
		return nil
	}
	delete(r.unmatched, row.StartTimestamp)
	r.response.OutcomeCount++
	r.addRequestSteps(outcome)
	return nil
}

func (r *replay) addRequestSteps(outcome *mvcc.UncommittedRequest) {
	key := keyspace.AppendRequestKey(nil, outcome.Digest)
	if target := r.findRange(key); target != nil {
		target.steps = mvcc.AppendRequestStep(target.steps, key, &outcome.Request)
	}
	key = keyspace.AppendArchiveKey(nil, key)
	if target := r.findRange(key); target != nil && len(target.gaps) > 0 && outcome.State.IsFinal() {
		target.steps = mvcc.AppendRequestStep(target.steps, key, &outcome.Request)
	}
}

// resolveUnmatched handles the outcomes that have neither a row nor a lock in the evidence table.
func (r *replay) resolveUnmatched() (err error) {
	for _, start := range slices.Sorted(maps.Keys(r.unmatched)) {
		switch outcome := r.unmatched[start]; {
		case !r.lacksEvidence(start):
			err = r.eraseOutcome(outcome.Digest, start)
		case outcome.State != mvcc.RequestCommitted:
			r.addRequestSteps(&outcome)
			err = r.addEvidenceStep(mvcc.AttemptRow{StartTimestamp: start, Uncommitted: &outcome})
		default:
			if r.response.MissingRecordCount++; len(r.response.MissingRecords) < maxListedCount {
				missing := &kaldenv1.UnestablishedTransfer{TransferId: start, CommitTimestamp: outcome.Timestamp, AccountAmounts: map[string]int64{}}
				if outcome.Digest != (mvcc.Digest{}) {
					missing.RequestDigest = outcome.Digest[:]
				}
				r.response.MissingRecords = append(r.response.MissingRecords, missing)
			}
		}
		if err != nil {
			return err
		}
	}
	return r.flushSteps(0, r.ranges...)
}

// eraseOutcome rolls back an attempt whose outcome the survivor has from an entry that was never committed.
func (r *replay) eraseOutcome(digest mvcc.Digest, startTimestamp uint64) error {
	row, err := r.checkAttempt(digest, startTimestamp)
	if err != nil || row.StartTimestamp != startTimestamp {
		return err
	}
	r.addRequestSteps(&mvcc.UncommittedRequest{Digest: digest, Request: mvcc.Request{StartTimestamp: startTimestamp}})
	return r.flushSteps(0, r.ranges...)
}

func (r *replay) describeMissingRecords() error {
	missing := map[uint64]*kaldenv1.UnestablishedTransfer{}
	for _, transfer := range r.response.MissingRecords {
		missing[transfer.TransferId] = transfer
	}
	return r.visitNewEntries(func(entry txn.AccountEntry) {
		if transfer := missing[entry.StartTimestamp]; transfer != nil {
			transfer.AccountAmounts[entry.AccountID] = entry.Amount
		}
	})
}
