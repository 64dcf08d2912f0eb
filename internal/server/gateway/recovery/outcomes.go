package recovery

import (
	"bytes"
	"fmt"
	"maps"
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

// replay makes the request table and the evidence table agree on every attempt in [minTimestamp, bound],
// and then derives the accounts and the archive from the evidence table.
type replay struct {
	*step
	request             *kaldenv1.RecoverRangesRequest
	minTimestamp, bound uint64
	windows             []evidenceWindow
	windowLow           uint64
	// Request rows up to lostRowBound can be in neither a hot nor a cold range.
	lostRowBound            uint64
	lacksFirstRequestPeriod bool
	// sealedPrefix holds the records that committed by prefixTimestamp. All others started at minTimestamp or later.
	sealedPrefix    evidence.Tree
	prefixTimestamp uint64
	// attempts holds, by start timestamp, those that a source shows and that have no row in the evidence table.
	attempts map[uint64]*attempt
	// expectedStarts holds those of the unsealed commits that select a complete evidence range, until that has shown them.
	expectedStarts   map[uint64]struct{}
	recentKeyChanges map[evidence.KeyID]*evidence.KeyChange
	// revocationTimestamps has the commit timestamps of the immediate revocations from minTimestamp on.
	revocationTimestamps map[evidence.KeyID]uint64
	memoryGaps           []*memoryGap
	// missing holds the commits without a record, by start timestamp or, if that is unknown, by commit timestamp.
	missing map[uint64]*kaldenv1.UnestablishedTransfer
	// isCommitUsed holds the commit timestamps just below searchedTimestamp, for findUnusedTimestamp.
	isCommitUsed      map[uint64]bool
	searchedTimestamp uint64
	// lacksFormat1Source reports that refusals and cancellations of storage format 1 may be lost.
	lacksFormat1Source bool
	// hasFailedSearch reports that assumeNeededCommits has found no commits with which the accounts admit every record.
	hasFailedSearch bool
	// isDecided reports that an earlier replay has stored its decisions.
	isDecided bool
}

// replayOutcomes decides and checks all attempts before it stores any decision. Until then it writes only
// copies of evidence rows and rollback marks, so a repetition may add sources.
func (s *step) replayOutcomes(request *kaldenv1.RecoverRangesRequest) error {
	r := &replay{
		step: s, request: request, attempts: map[uint64]*attempt{}, expectedStarts: map[uint64]struct{}{},
		revocationTimestamps: map[evidence.KeyID]uint64{},
		recentKeyChanges:     map[evidence.KeyID]*evidence.KeyChange{}, missing: map[uint64]*kaldenv1.UnestablishedTransfer{},
	}
	if err := s.loadRanges(protocol.StageMeasured); err != nil || len(s.ranges) == 0 {
		s.response.IsCompleted = err == nil
		return err
	}
	deciding := slices.Concat(s.listRanges(keyspace.TableEvidence), s.listRanges(keyspace.TableRequest))
	s.response.WasReplayed = slices.ContainsFunc(s.ranges, func(target *incompleteRange) bool { return !isUnfinished(target) })
	r.isDecided = !slices.ContainsFunc(s.ranges, isUnfinished)
	if err := runPhases(s.addSuppliedGateways, s.readJournal, r.findGaps, r.chooseInterval); err != nil {
		return err
	}
	r.isDecided = r.isDecided || len(deciding) > 0 && !slices.ContainsFunc(deciding, isUnfinished) && r.lostRowBound == 0
	err := runPhases(r.checkTails, r.collectUnanswered, r.collectAttempts, r.matchEvidence, r.findMemoryGaps, r.findUnverifiedTimestamp, r.decideAttempts, r.checkLogWithSealedAttempts, r.checkPurgedRows, r.checkAccounts)
	var attachment *sealer.Attachment
	if err == nil && len(r.missing) == 0 {
		attachment, err = r.chooseAttachment()
	}
	if err != nil || !r.buildReport() {
		return err
	}
	return runPhases(
		r.discardStateRows, r.storeDecisions, r.verifyRollbacks, func() error { return r.verifyRanges(s.listRanges(keyspace.TableRequest)) },
		// From here on no source can add an outcome: the accounts could not take one before those that they have.
		func() error { return r.markReplayed(deciding) },
		r.replayCommits, func() error { return r.restoreJournal(attachment) }, func() error { return r.markReplayed(s.ranges) },
	)
}

// isUnfinished includes the replay of an earlier release, which has stored an estimate, and was neither checked nor accepted.
func isUnfinished(target *incompleteRange) bool {
	return target.Recovery.Stage != protocol.StageReplayed || target.Recovery.Timestamp != target.Recovery.GetWatermark()
}

func runPhases(phases ...func() error) error {
	for _, phase := range phases {
		if err := phase(); err != nil {
			return err
		}
	}
	return nil
}

func (r *replay) markReplayed(ranges []*incompleteRange) (err error) {
	for index := 0; index < len(ranges) && err == nil; index++ {
		err = r.setStage(ranges[index], protocol.StageReplayed)
	}
	return err
}

func (r *replay) mayLackRequests() bool {
	return r.lostRowBound > 0 || len(r.listRanges(keyspace.TableRequest)) > 0
}

// chooseInterval must follow findGaps, because the bound must follow the periods that it sees. No attempt that
// starts later can have written to a survivor.
//
// An attempt can commit any time after its start, so the sealed log translates commit timestamps to start timestamps.
func (r *replay) chooseInterval() (err error) {
	if r.bound, err = awaitCall(r.step, r.client.GetTimestamp); err != nil {
		return err
	}
	if newest := max(r.journal.sealedTimestamp, r.getBackupTimestamp()); newest > r.bound {
		return fmt.Errorf("%w: a checkpoint has timestamp=%d, but the oracle is at timestamp=%d; correct the clocks, and repeat the command", ErrRefused, newest, r.bound)
	}
	r.sleep(time.Second) // The attempts on other ranges end, so that none is rolled back.
	r.windows, r.windowLow = r.listWindows(r.bound)
	head, lowestCommit := r.journal.stored.Head, r.windowLow
	for _, target := range r.listRanges(keyspace.TableAccount) {
		survey, err := r.surveyRange(target.StartKey, nil)
		if err != nil {
			return err
		}
		target.purgedBound, lowestCommit = survey.PurgedBound, min(lowestCommit, survey.PurgedBound, target.Recovery.GetWatermark())
	}
	r.minTimestamp = min(max(head.RescanTimestamp, 1)-1, r.windowLow, findLowestTimestamp(r.listRanges(keyspace.TableRequest))) + 1
	if r.hasGaps() {
		r.minTimestamp = 1 // A lock can outlive any number of periods.
	}
	return r.retryCall(func(time.Duration) (err error) {
		r.sealedPrefix, r.prefixTimestamp, err = r.Sealer.VisitSealedSuffix(r.task, r.client, head, lowestCommit, func(transferIDs []uint64) {
			for _, start := range transferIDs {
				if r.minTimestamp = min(r.minTimestamp, start); r.lacksEvidence(start) {
					r.getAttempt(start).isSealed = true
				}
			}
		})
		return err
	})
}

func (r *replay) getAttempt(startTimestamp uint64) *attempt {
	if r.attempts[startTimestamp] == nil {
		r.attempts[startTimestamp], r.minTimestamp = &attempt{start: startTimestamp}, min(r.minTimestamp, startTimestamp)
	}
	return r.attempts[startTimestamp]
}

// collectAttempts adds the request rows above the watermarks of the surviving request ranges, which may come from
// entries that were never committed, and all attempts in the windows that any source names.
func (r *replay) collectAttempts() error {
	collectRequests := func(scan txn.Scan, isSelected func(startTimestamp uint64) bool) error {
		scan.Timestamp = r.bound
		return scanPages(r.step, r.client.ScanStoredRequests, scan, func(rows []txn.UncommittedRequest) error {
			for _, row := range rows {
				if (row.State == mvcc.RequestCommitted || row.Timestamp >= r.journal.uncommittedFrom) && isSelected(row.StartTimestamp) {
					row.Fingerprint, row.Reason = bytes.Clone(row.Fingerprint), bytes.Clone(row.Reason)
					found := r.getAttempt(row.StartTimestamp)
					found.digest, found.row = row.Digest, row.Request
				} else if row.State == mvcc.RequestCommitted && row.StartTimestamp >= r.journal.stored.Head.RescanTimestamp && row.StartTimestamp <= r.bound &&
					!r.lacksEvidence(row.StartTimestamp) && !r.isRowDoubtful(row.Digest, row.StartTimestamp) {
					r.expectedStarts[row.StartTimestamp] = struct{}{}
				}
			}
			return nil
		})
	}
	for _, target := range r.listRanges(keyspace.TableRequest) {
		if err := r.endAttempts(target); err != nil {
			return err
		}
		watermark := target.Recovery.GetWatermark()
		if err := collectRequests(txn.Scan{StartKey: target.StartKey, EndKey: target.EndKey, MinTimestamp: watermark + 1}, func(start uint64) bool { return start > watermark }); err != nil {
			return err
		}
	}
	if len(r.windows) == 0 {
		return nil
	}
	for _, state := range r.sources.Gateways {
		for _, seen := range state.UnrecordedCommits {
			if seen.StartTimestamp <= r.bound {
				found := r.getAttempt(seen.StartTimestamp)
				found.digest, found.decision = seen.Digest, seen.Request
			}
		}
	}
	if backup := r.sources.Backup; backup != nil {
		for _, start := range backup.UndecidedTimestamps {
			if start <= r.bound && r.lacksEvidence(start) && r.mayLackRequests() {
				r.getAttempt(start)
			}
		}
	}
	return collectRequests(txn.Scan{MinTimestamp: r.windowLow + 1}, r.lacksEvidence)
}

// endAttempts removes the locks of a request range, so that no attempt from before the loss can commit after it.
func (r *replay) endAttempts(target *incompleteRange) error {
	for {
		survey, err := r.surveyRange(target.StartKey, nil)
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

func (s *step) checkAttempt(digest mvcc.Digest, startTimestamp uint64) (mvcc.Request, error) {
	return awaitCall(s, func(deadline time.Duration, done func(mvcc.Request, error)) {
		s.client.CheckAttempt(digest, startTimestamp, deadline, func(row mvcc.Request, err error) {
			row.Fingerprint, row.Reason = bytes.Clone(row.Fingerprint), bytes.Clone(row.Reason)
			done(row, err)
		})
	})
}

func (s *step) lookUpRequest(digest mvcc.Digest) (txn.Result, error) {
	return awaitCall(s, func(deadline time.Duration, done func(txn.Result, error)) {
		s.client.LookUpRequest(digest, deadline, done)
	})
}

// matchEvidence copies each outcome in the evidence table to the request and cold ranges, and adds the locked attempts.
func (r *replay) matchEvidence() error {
	lowest := r.bound
	err := scanPages(r.step, r.client.ScanAttempts, txn.Scan{MinTimestamp: min(r.minTimestamp, r.bound), Timestamp: r.bound}, func(rows []mvcc.AttemptRow) (err error) {
		r.task.RunBlocking(func() {
			for index := 0; index < len(rows) && err == nil; index++ {
				err, lowest = r.matchRow(rows[index]), min(lowest, rows[index].StartTimestamp)
			}
		})
		if err != nil {
			return err
		}
		return r.flushSteps(maxStepBytes, r.ranges...)
	})
	if err != nil {
		return err
	}
	// A wrong inference of the changes of the tails would otherwise hide the record. A checkpoint shows a sealed one.
	if len(r.expectedStarts) > 0 {
		return fmt.Errorf("%w: %d commits such as transfer_id=%d have no record in the complete evidence range that the oracle's changes of the tails select; restore a backup",
			ErrRefused, len(r.expectedStarts), slices.Min(slices.Collect(maps.Keys(r.expectedStarts))))
	}
	for start := range r.attempts {
		lowest = min(lowest, start)
	}
	r.minTimestamp = lowest
	return r.flushSteps(0, r.ranges...)
}

// matchRow only adds steps, so it may run outside the loop.
func (r *replay) matchRow(row mvcc.AttemptRow) error {
	delete(r.expectedStarts, row.StartTimestamp)
	request := row.Uncommitted
	if row.Committed != nil {
		_, record, err := evidence.ParseStored(row.Committed.Value)
		if err != nil {
			return fmt.Errorf("record with transfer_id=%d: %w", row.StartTimestamp, err)
		}
		request = new(newCommit(*row.Committed, record.RequestDigest).UncommittedRequest)
		if record.Type == evidence.TypeKeyChange {
			if request.Fingerprint = sealer.ComputeKeyChangeFingerprint(record.KeyChange); record.IsImmediate {
				r.revocationTimestamps[record.KeyID] = request.Timestamp
			}
			if request.Timestamp > min(max(r.windowLow, r.getBackupTimestamp()), r.journal.stored.Head.Timestamp) {
				r.recentKeyChanges[record.KeyID] = record.KeyChange
			}
		} else if writes, err := ledger.PlanRecord(&record); err == nil {
			request.Fingerprint = writes.Fingerprint[:]
		} else {
			return err
		}
	} else if request == nil {
		r.getAttempt(row.StartTimestamp).isLocked = true
		return nil
	}
	delete(r.attempts, row.StartTimestamp)
	r.response.OutcomeCount++
	r.addRequestSteps(request)
	return nil
}

func (r *replay) addRequestSteps(request *mvcc.UncommittedRequest) {
	key := keyspace.AppendRequestKey(nil, request.Digest)
	if target := r.findRange(key); target != nil && request.StartTimestamp > target.Recovery.GetWatermark() {
		target.steps = mvcc.AppendRequestStep(target.steps, key, &request.Request)
	}
	key = keyspace.AppendArchiveKey(nil, key)
	if target := r.findRange(key); target != nil && len(target.gaps) > 0 && request.State.IsFinal() {
		target.steps = mvcc.AppendRequestStep(target.steps, key, &request.Request)
	}
}

// storeDecisions leaves the locks of the attempts that it rolls back to the resolvers, which wait for the release,
// so that a repeated step reports the same attempts.
func (r *replay) storeDecisions() (err error) {
	attempts := r.listAttempts()
	for _, next := range attempts {
		if next.hasOwnRow() && !next.decision.State.IsFinal() {
			r.addRequestSteps(&mvcc.UncommittedRequest{Digest: next.digest, Request: mvcc.Request{StartTimestamp: next.start}})
		}
	}
	err = r.flushSteps(0, r.ranges...)
	// An interruption must leave a prefix of each chain.
	slices.SortStableFunc(attempts, compareDecisions)
	for index := 0; index < len(attempts) && err == nil; index++ {
		decided := attempts[index].getOutcome()
		switch {
		case !decided.State.IsFinal():
			continue
		case attempts[index].isLocked:
			_, err = r.execute(protocol.KindWrite, r.encodeResolution(decided))
		default:
			err = r.addEvidenceStep(decided.getAttemptRow())
		}
		if err == nil {
			err = r.matchRow(decided.getAttemptRow())
		}
		if err == nil {
			err = r.flushSteps(maxStepBytes, r.ranges...)
		}
	}
	if err != nil {
		return err
	}
	return r.flushSteps(0, r.ranges...)
}
