package recovery

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/domain/ledger"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/kv/txn"
	"github.com/kalden/kalden/internal/network/protocol"
)

// attempt is one that has no row in the evidence table. The first of these rules that applies decides it:
//
//  1. A source confirms its outcome: a request row that was committed, an account, a cell, the sealed log, a gateway, or a later link of its chain.
//  2. A source disproves any outcome. It is rolled back.
//  3. All gateways cover it, so no client has an outcome. It is rolled back, and listed.
//  4. It is listed as part of the loss. It gets the outcome in the survivor's request row, if that can be stored, or is rolled back.
type attempt struct {
	start uint64
	// digest is zero if no source has it.
	digest mvcc.Digest
	// row is the request row of digest, which may be that of another attempt.
	row mvcc.Request
	// stored and record are those of the evidence lock. They are nil without one, and for a cancellation.
	stored             []byte
	record             *evidence.Record
	isLocked, isSealed bool
	// sentCommit is the timestamp of a primary commit that a gateway has sent without an answer.
	sentCommit uint64
	// openTimestamp is that of an account that this attempt, or an equal one, has opened.
	openTimestamp uint64

	// decision is the zero value for a rollback.
	decision                                    mvcc.Request
	isDisproved, isUndecided, mayBeAcknowledged bool
	// mayBeSealed marks an attempt that only a checkpoint past its commit disproves, provided that this lacks it.
	mayBeSealed bool
}

func (a *attempt) hasOwnRow() bool { return a.row.State.IsFinal() && a.row.StartTimestamp == a.start }

func (a *attempt) isOpen() bool { return !a.isDisproved && !a.decision.State.IsFinal() }

// getSentCommit returns the timestamp at which the attempt has committed if it has, or 0 if that is unknown.
func (a *attempt) getSentCommit() uint64 {
	if a.hasOwnRow() && a.row.State == mvcc.RequestCommitted {
		return a.row.Timestamp
	}
	return a.sentCommit
}

func (a *attempt) commitAt(timestamp uint64) {
	a.decision = mvcc.Request{State: mvcc.RequestCommitted, StartTimestamp: a.start, Timestamp: timestamp}
}

func (a *attempt) getOutcome() *outcome {
	return &outcome{mvcc.UncommittedRequest{Digest: a.digest, Request: a.decision}, a.stored}
}

func compareDecisions(first, second *attempt) int {
	return cmp.Compare(first.decision.Timestamp, second.decision.Timestamp)
}

func (r *replay) listAttempts() []*attempt {
	return slices.SortedFunc(maps.Values(r.attempts), func(first, second *attempt) int { return cmp.Compare(first.start, second.start) })
}

// inspectConcurrently calls inspect for each attempt, with a copy of r that has its own task.
func (r *replay) inspectConcurrently(inspect func(*replay, *attempt) error) (err error) {
	const workerCount = 32
	pending, runningCount := r.listAttempts(), workerCount
	r.task.Wait(func(done func()) {
		for range workerCount {
			r.Loop.Post(func() {
				eventloop.Spawn(r.Loop, func(task *eventloop.Task) {
					worker := *r
					worker.step = new(*r.step)
					for worker.task = task; len(pending) > 0 && err == nil; {
						next := pending[0]
						pending = pending[1:]
						if inspectErr := inspect(&worker, next); inspectErr != nil {
							err = inspectErr
						}
					}
					if runningCount--; runningCount == 0 {
						r.Loop.Post(done)
					}
				})
			})
		}
	})
	return err
}

// decideAttempts stores no decision.
func (r *replay) decideAttempts() error {
	if err := runPhases(
		func() error { return r.inspectConcurrently((*replay).readLock) },
		func() error { return r.flushSteps(0, r.ranges...) },
		func() error { return r.inspectConcurrently((*replay).inspectAttempt) },
	); err != nil {
		return err
	}
	attempts, byDigest := r.listAttempts(), map[mvcc.Digest][]*attempt{}
	for _, next := range attempts {
		if next.digest != (mvcc.Digest{}) {
			byDigest[next.digest] = append(byDigest[next.digest], next)
		}
	}
	for _, next := range attempts {
		if rivals := byDigest[next.digest]; len(rivals) > 0 && rivals[0] == next {
			if err := r.decideRequest(rivals); err != nil {
				return err
			}
		}
	}
	for _, next := range attempts {
		if next.isUndecided = next.isOpen(); next.isUndecided {
			next.mayBeAcknowledged = !r.checkAttemptCoverage(next) || !r.checkUnread(next)
		}
		if next.isUndecided && next.mayBeAcknowledged && next.hasOwnRow() && (next.row.State != mvcc.RequestCommitted || next.record != nil) {
			next.decision = next.row
		}
	}
	return runPhases(r.assumeNeededCommits, func() error { return r.decideChains(attempts) })
}

// readLock also reads the row of an attempt that has lost its lock since the scan.
func (r *replay) readLock(locked *attempt) error {
	if !locked.isLocked {
		return nil
	}
	survey, err := r.surveyRange(r.client.GetEvidenceKey(locked.start), nil)
	if err != nil {
		return err
	}
	if held := survey.EvidenceLock; held != nil {
		if locked.digest, locked.stored = held.Primary, held.Value; len(held.Value) > 0 {
			locked.record = new(evidence.Record)
			_, *locked.record, err = evidence.ParseStored(held.Value)
		}
		return err
	}
	pages, err := awaitCall(r.step, func(deadline time.Duration, done func([]txn.Page[mvcc.AttemptRow], error)) {
		r.client.ReadAttempts([]uint64{locked.start}, deadline, done)
	})
	if locked.isLocked = false; err != nil || len(pages[0].Items) == 0 {
		return err
	}
	return r.matchRow(pages[0].Items[0])
}

// isRowDoubtful reports whether the row of an attempt in a request range may come from an entry that was never committed, or be lost.
func (r *replay) isRowDoubtful(digest mvcc.Digest, startTimestamp uint64) bool {
	target := r.findRange(keyspace.AppendRequestKey(nil, digest))
	return target != nil && startTimestamp > target.Recovery.GetWatermark()
}

// inspectAttempt applies the first two rules, as far as they concern no other attempt.
func (r *replay) inspectAttempt(a *attempt) (err error) {
	hasDigest := a.digest != mvcc.Digest{}
	isDoubtful := !hasDigest || r.isRowDoubtful(a.digest, a.start)
	if hasDigest && (isDoubtful || !a.hasOwnRow()) {
		if a.row, err = r.checkAttempt(a.digest, a.start); err != nil {
			return err
		}
	}
	if hasDigest && isDoubtful {
		archived, err := r.readArchivedRequest(a.digest)
		if err != nil {
			return err
		} else if archived.State.IsFinal() {
			a.row, isDoubtful = archived, false
		}
	}
	hasEvidenceEnded := !a.isLocked && !r.lacksEvidence(a.start)
	switch other := a.row.StartTimestamp; {
	case a.hasOwnRow() && !isDoubtful && hasEvidenceEnded:
		return fmt.Errorf("%w: request_digest=%x has an outcome with start_timestamp=%d, which a complete evidence range lacks; restore a backup", ErrRefused, a.digest, a.start)
	case a.decision.State.IsFinal():
	case a.hasOwnRow() && !isDoubtful:
		a.decision = a.row
	case a.isSealed && a.getSentCommit() != 0:
		a.commitAt(a.getSentCommit())
	case a.row.State.IsFinal() && !a.hasOwnRow() && (!isDoubtful || r.attempts[other] == nil || !r.isRowDoubtful(a.digest, other)),
		!isDoubtful && (a.start > r.lostRowBound || !r.mayLackRows(keyspace.AppendRequestKey(nil, a.digest))),
		hasEvidenceEnded, r.isCoveredByBackup(a.start), r.sources.Backup != nil && a.getSentCommit() != 0 && a.getSentCommit() <= r.sources.Backup.Release.Timestamp:
		a.isDisproved = true
	case a.record != nil:
		var commit uint64
		var hasReleasedLock bool
		if commit, hasReleasedLock, err = r.inspectSecondaries(a.record, cmp.Or(a.sentCommit, a.start+1), cmp.Or(a.sentCommit, r.bound)); a.record.Type == evidence.TypeOpening && commit != 0 && !a.isSealed && a.sentCommit == 0 {
			a.openTimestamp = commit
		} else if commit != 0 {
			a.commitAt(commit)
		} else if hasReleasedLock {
			a.record = nil // It can at most have been refused.
		}
	}
	if a.isSealed && !a.decision.State.IsFinal() {
		a.stored = nil // A record without its commit timestamp is no leaf.
		a.commitAt(0)
	}
	// A checkpoint that has this commit fails the check of the log.
	if commit := a.getSentCommit(); a.isOpen() && a.openTimestamp == 0 && commit != 0 {
		a.mayBeSealed = commit <= r.journal.sealedTimestamp
		a.isDisproved = a.mayBeSealed || (a.isLocked || a.sentCommit != 0) && a.record == nil
	}
	return err
}

// readArchivedRequest returns the row that the archive has, which was committed. A survivor can have purged it above its
// watermark, or not know of it yet.
func (s *step) readArchivedRequest(digest mvcc.Digest) (mvcc.Request, error) {
	key, exists := keyspace.AppendRequestKey(keyspace.GetArchiveStartKey(), digest), false
	// Unlike the read, this scan also works before the first cold range exists.
	if err := s.visitTraces(key, getNextKey(key), 0, func(mvcc.Trace) { exists = true }); err != nil || !exists {
		return mvcc.Request{}, err
	}
	return awaitCall(s, func(deadline time.Duration, done func(mvcc.Request, error)) {
		s.client.ExecuteOperation(protocol.KindRead, key, mvcc.AppendReadArchived(nil, mvcc.AppendReadRequest(nil, key, false), 0), deadline, func(_ mvcc.Status, row []byte, err error) {
			request, decodeErr := mvcc.DecodeRequest(slices.Clone(row))
			done(request, cmp.Or(err, decodeErr))
		})
	})
}

// decideRequest leaves at most one outcome among the attempts of one request, which are in order.
func (r *replay) decideRequest(rivals []*attempt) error {
	decided := slices.DeleteFunc(slices.Clone(rivals), func(rival *attempt) bool { return !rival.decision.State.IsFinal() })
	if len(decided) > 1 {
		return fmt.Errorf("%w: request_digest=%x has outcomes with start_timestamp=%d and start_timestamp=%d; restore a backup",
			ErrRefused, decided[0].digest, decided[0].start, decided[1].start)
	}
	// An account row does not name its attempt, but a request row with its timestamp does.
	openers := slices.DeleteFunc(slices.Clone(rivals), func(rival *attempt) bool {
		return rival.openTimestamp == 0 || rival.row.Timestamp == rival.openTimestamp != rival.hasOwnRow()
	})
	if len(decided) == 0 && len(openers) > 0 {
		last := openers[len(openers)-1]
		if last.commitAt(last.openTimestamp); len(openers) > 1 {
			last.mayBeAcknowledged = !r.checkGatewayCoverage(int(r.client.GetEvidenceKey(openers[0].start)[1]), openers[0].start)
		}
		decided = append(decided, last)
	}
	for _, rival := range rivals {
		if len(decided) > 0 && rival != decided[0] {
			rival.isDisproved, rival.mayBeSealed = true, false
		}
	}
	return nil
}

// inspectSecondaries returns the commit timestamp in [low, high] that an account or a cell has of the attempt that wrote
// record, or 0. hasReleasedLock reports that a complete range has neither its lock nor its entry, so that it has not committed.
func (s *step) inspectSecondaries(record *evidence.Record, low, high uint64) (commit uint64, hasReleasedLock bool, err error) {
	if record.Type == evidence.TypeKeyChange {
		return 0, false, nil
	}
	start := record.TransferID
	writes, err := ledger.PlanRecord(record)
	if writes.Put != nil {
		writes.Adds = []txn.Add{{AccountID: writes.Put.AccountID}}
	}
	if writes.Cell != nil && err == nil {
		key := keyspace.AppendCellKey(nil, writes.Cell.GetID(start))
		findCommit := func(trace mvcc.Trace) {
			if trace.StartTimestamp == start {
				commit = trace.Timestamp
			}
		}
		coldKey := keyspace.AppendArchiveKey(nil, key)
		err = cmp.Or(s.visitTraces(key, getNextKey(key), low, findCommit), s.visitTraces(coldKey, getNextKey(coldKey), low, findCommit))
	}
	for index := 0; index < len(writes.Adds) && commit == 0 && err == nil; index++ {
		id := txn.LockID{StartTimestamp: start, AccountID: writes.Adds[index].AccountID}
		key := keyspace.AppendAccountKey(nil, id.AccountID)
		var status mvcc.Status
		status, err = awaitCall(s, func(deadline time.Duration, done func(mvcc.Status, error)) {
			s.client.ExecuteOperation(protocol.KindRead, key, mvcc.AppendReadLock(nil, key, start), deadline, func(status mvcc.Status, _ []byte, err error) { done(status, err) })
		})
		if err != nil || status == mvcc.StatusLocked {
			continue
		}
		commit, err = awaitCall(s, func(deadline time.Duration, done func(uint64, error)) {
			if writes.Put != nil {
				s.client.FindOpeningCommit(*writes.Put, low, high, deadline, done)
			} else {
				s.client.FindEntryCommit(id, low, high, deadline, done)
			}
		})
		hasReleasedLock = hasReleasedLock || !s.mayLackRows(key)
	}
	return commit, hasReleasedLock, err
}
