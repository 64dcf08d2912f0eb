package recovery

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"time"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/network/protocol"
)

const (
	// supplyBatchSize reads or writes are in flight together.
	supplyBatchSize = 256
	// maxUnrecordedCount bounds a gatewayState. One such commit already keeps the ranges incomplete.
	maxUnrecordedCount = 1000
)

func findLowestTimestamp(ranges []*incompleteRange) uint64 {
	lowest := uint64(math.MaxUint64)
	for _, r := range ranges {
		lowest = min(lowest, r.Recovery.GetWatermark())
	}
	return lowest
}

// outcome is the final request row of an attempt.
type outcome struct {
	mvcc.UncommittedRequest
	// stored is the signed record of a commit, or nil.
	stored []byte
}

func newCommit(row mvcc.Evidence, digest mvcc.Digest) outcome {
	return outcome{mvcc.UncommittedRequest{Digest: digest, Request: mvcc.Request{State: mvcc.RequestCommitted, StartTimestamp: row.StartTimestamp, Timestamp: row.CommitTimestamp}}, row.Value}
}

func (o *outcome) lacksRecord() bool { return o.State == mvcc.RequestCommitted && len(o.stored) == 0 }

func (o *outcome) getAttemptRow() mvcc.AttemptRow {
	if o.State != mvcc.RequestCommitted {
		return mvcc.AttemptRow{StartTimestamp: o.StartTimestamp, Uncommitted: &o.UncommittedRequest}
	}
	return mvcc.AttemptRow{StartTimestamp: o.StartTimestamp, Committed: &mvcc.Evidence{StartTimestamp: o.StartTimestamp, CommitTimestamp: o.Timestamp, Value: o.stored}}
}

// prepareSupply returns a fresh timestamp.
func (s *step) prepareSupply() (uint64, error) {
	if err := s.readJournal(); err != nil {
		return 0, err
	}
	return awaitCall(s, s.client.GetTimestamp)
}

func (s *step) supplyBackup(request *kaldenv1.RecoverRangesRequest) error {
	if s.sources.Backup == nil {
		return fmt.Errorf("%w: sources describes no backup; use the `kalden range recover` of this release", ErrRefused)
	}
	for _, key := range s.sources.RangeKeys {
		if err := s.loadAdjacentRanges(key); err != nil {
			return err
		}
	}
	now, err := s.prepareSupply()
	if err != nil {
		return err
	}
	var outcomes []outcome
	if s.task.RunBlocking(func() { outcomes, err = decodeOutcomes(request, now) }); err != nil {
		return fmt.Errorf("%w: %w", ErrRefused, err)
	}
	_, err = s.supplyOutcomes(outcomes)
	return err
}

// supplyRecentOutcomes stores the gateway's own outcomes, after it has stopped accepting answers of the excluded stores.
func (s *step) supplyRecentOutcomes() (*gatewayState, error) {
	if err := s.loadRanges(protocol.StageMeasured); err != nil {
		return nil, err
	}
	state := s.describeGateway()
	if err := s.Recovery.SaveExclusions(s.task, s.Loop.Now()+s.Timing.Apply(operationTimeout)); err != nil {
		state.ExclusionError = err.Error()
	}
	if len(s.ranges) == 0 {
		return state, nil
	}
	s.Ledger.RescanHolds() // No scan of a lost range succeeds from here to its release.
	recent := s.Transactions.ListRecentOutcomes()
	now, err := s.prepareSupply() // Its timestamp follows those of recent, so their tails are known.
	inheritedTimestamp := s.Transactions.GetInheritedTimestamp()
	if err != nil {
		return nil, err
	} else if inheritedTimestamp > now {
		return nil, fmt.Errorf("%w: the gateway has an outcome with timestamp=%d from before its restart, but the oracle is at timestamp=%d; correct the clocks, and repeat the command",
			ErrRefused, inheritedTimestamp, now)
	}
	state.FirstTimestamp, state.EvictedTimestamps, state.LockCoverage = recent.FirstTimestamp, recent.EvictedTimestamps[:], &recent.LockCoverage
	if _, knownTimestamp := s.Oracle.GetTailChanges(); state.FirstTimestamp > knownTimestamp {
		state.FirstTimestamp = knownTimestamp // Only the step's own client has had a timestamp.
	}
	if err := s.describeUnanswered(state, recent.Unanswered); err != nil {
		return nil, err
	}
	var records, requests []outcome
	s.task.RunBlocking(func() {
		isListed := make(map[uint64]bool, len(recent.Committed))
		for index := 0; index < len(recent.Committed) && err == nil; index++ {
			var record evidence.Record
			_, record, err = evidence.ParseStored(recent.Committed[index].Value)
			records, isListed[record.TransferID] = append(records, newCommit(recent.Committed[index], record.RequestDigest)), true
			state.HasRecordedKey = state.HasRecordedKey || !s.HasPredecessor && record.KeyChange != nil && record.KeyID == state.RecordKeyID && record.TransferID > inheritedTimestamp
		}
		for _, request := range recent.Requests {
			if !isListed[request.StartTimestamp] {
				requests, isListed[request.StartTimestamp] = append(requests, outcome{UncommittedRequest: request}), true
			}
		}
	})
	return state, runPhases(
		func() error { return err },
		// Its records can depend on a commit that it has read and that is lost, so that finding must be stored first.
		func() (err error) {
			state.UnrecordedCommits, err = s.supplyOutcomes(requests)
			return err
		},
		func() error { return s.recordSuppliedGateway(*state, false) },
		func() error {
			_, err := s.supplyOutcomes(records)
			return err
		},
		func() error {
			return s.recordSuppliedGateway(*state, len(state.UnrecordedCommits) < maxUnrecordedCount)
		},
	)
}

// supplyOutcomes stores those of outcomes that a survivor may lack. It returns the commits for which there is no record.
func (s *step) supplyOutcomes(outcomes []outcome) (unrecorded []mvcc.UncommittedRequest, err error) {
	if len(outcomes) > 0 {
		if _, err = awaitCall(s, func(deadline time.Duration, done func(struct{}, error)) {
			s.client.VerifyTailCount(deadline, func(err error) { done(struct{}{}, err) })
		}); err != nil {
			return nil, err
		}
	}
	var inspected []*outcome
	for index := 0; index < len(outcomes) && err == nil; index++ {
		next := &outcomes[index]
		switch target := s.findDecidingRange(next); {
		case next.State != mvcc.RequestCommitted && next.Timestamp < s.journal.uncommittedFrom:
			// The evidence table has no copy of it, from which the replay could write these.
			key := keyspace.AppendRequestKey(nil, next.Digest)
			for _, key := range [][]byte{key, keyspace.AppendArchiveKey(nil, key)} {
				if target := s.findRange(key); target != nil && err == nil && (keyspace.IsArchiveKey(key) || next.StartTimestamp > target.Recovery.GetWatermark()) {
					target.steps = mvcc.AppendRequestStep(target.steps, key, &next.Request)
					err = s.flushSteps(maxStepBytes, target)
				}
			}
			if s.journal.uncommittedFrom == math.MaxUint64 && s.lacksEvidence(next.StartTimestamp) && err == nil {
				err = s.addEvidenceStep(next.getAttemptRow())
			}
		case target == nil:
		case target.isInTable(keyspace.TableEvidence) && target.Recovery.Stage == protocol.StageMeasured && !next.lacksRecord():
			err = s.addEvidenceStep(next.getAttemptRow())
		default:
			inspected = append(inspected, next)
		}
	}
	if err == nil {
		err = s.flushSteps(0, s.ranges...)
	}
	for batch := range slices.Chunk(inspected, supplyBatchSize) {
		if err == nil {
			unrecorded, err = s.resolveLocks(batch, unrecorded)
		}
	}
	return unrecorded[:min(len(unrecorded), maxUnrecordedCount)], err
}

// findDecidingRange returns the incomplete range because of which the replay could miss an outcome, or nil.
func (s *step) findDecidingRange(supplied *outcome) *incompleteRange {
	key := keyspace.AppendRequestKey(nil, supplied.Digest)
	switch {
	case s.lacksEvidence(supplied.StartTimestamp):
		return s.findRange(s.client.GetEvidenceKey(supplied.StartTimestamp))
	case supplied.StartTimestamp <= s.journal.sealedTimestamp:
		return nil
	default:
		return cmp.Or(s.findRange(key), s.findRange(keyspace.AppendArchiveKey(nil, key)))
	}
}

// resolveLocks applies outcomes to their evidence locks, and appends those that have neither a lock nor a row to unrecorded.
func (s *step) resolveLocks(outcomes []*outcome, unrecorded []mvcc.UncommittedRequest) ([]mvcc.UncommittedRequest, error) {
	var reads, writes [][]byte
	for _, next := range outcomes {
		key := s.client.GetEvidenceKey(next.StartTimestamp)
		reads = append(reads, mvcc.AppendSurvey(nil, key, nil), mvcc.AppendScanTraces(nil, key, getNextKey(key), mvcc.TracesInPeriods, 0))
	}
	payloads, err := s.executeAll(protocol.KindRead, reads)
	if err != nil {
		return nil, err
	}
	for index, next := range outcomes {
		var survey mvcc.Survey
		var page mvcc.TracePage
		err := cmp.Or(json.Unmarshal(payloads[2*index], &survey), json.Unmarshal(payloads[2*index+1], &page))
		if err == nil && survey.EvidenceLock == nil && len(page.Traces) > 0 {
			continue
		}
		if err == nil && s.findDecidingRange(next).Recovery.Stage == protocol.StageReplayed {
			err = s.requireStoredOutcome(next)
		}
		switch {
		case err != nil:
			return nil, err
		case survey.EvidenceLock == nil:
			unrecorded = append(unrecorded, next.UncommittedRequest)
		default:
			writes = append(writes, s.encodeResolution(next))
		}
	}
	_, err = s.executeAll(protocol.KindWrite, writes)
	return unrecorded, err
}

// requireStoredOutcome refuses an outcome that contradicts the decisions of an earlier replay.
func (s *step) requireStoredOutcome(supplied *outcome) error {
	row, err := s.checkAttempt(supplied.Digest, supplied.StartTimestamp)
	if err != nil || row.State == supplied.State && row.StartTimestamp == supplied.StartTimestamp {
		return err
	}
	return fmt.Errorf("%w: an earlier run has completed the ranges without the outcome of transfer_id=%d, which this source has; "+
		"restore a backup, or give that outcome up: repeat the command without this backup, or after a restart of this gateway by SIGKILL", ErrRefused, supplied.StartTimestamp)
}

func (s *step) encodeResolution(resolved *outcome) []byte {
	key := s.client.GetEvidenceKey(resolved.StartTimestamp)
	if resolved.State == mvcc.RequestCommitted {
		return mvcc.AppendResolveLock(nil, key, resolved.StartTimestamp, resolved.Timestamp)
	}
	return mvcc.AppendRecordUncommitted(nil, key, &resolved.UncommittedRequest)
}

// executeAll is execute for concurrent operations.
func (s *step) executeAll(kind protocol.Kind, operations [][]byte) ([][]byte, error) {
	return awaitCall(s, func(deadline time.Duration, done func([][]byte, error)) {
		payloads, pendingCount := make([][]byte, len(operations)), len(operations)+1
		var firstErr error
		finishOperation := func(err error) {
			firstErr = cmp.Or(firstErr, err)
			if pendingCount--; pendingCount == 0 {
				done(payloads, firstErr)
			}
		}
		for index, operation := range operations {
			s.startOperation(kind, operation, deadline, func(payload []byte, err error) {
				payloads[index] = slices.Clone(payload)
				finishOperation(err)
			})
		}
		finishOperation(nil)
	})
}

func (s *step) addEvidenceStep(row mvcc.AttemptRow) error {
	key := s.client.GetEvidenceKey(row.StartTimestamp)
	target := s.findRange(key)
	target.steps = mvcc.AppendEvidenceStep(target.steps, key, row)
	return s.flushSteps(maxStepBytes, target)
}

func decodeOutcomes(request *kaldenv1.RecoverRangesRequest, now uint64) (outcomes []outcome, err error) {
	for index, data := range request.Leaves {
		leaf, err := evidence.ParseLeaf(data)
		_, stored, cutErr := evidence.CutLeaf(data)
		if err = cmp.Or(err, cutErr); err != nil {
			return nil, fmt.Errorf("leaves[%d]: %w", index, err)
		}
		if leaf.TransferID == 0 || leaf.CommitTimestamp <= leaf.TransferID || leaf.CommitTimestamp > now {
			return nil, fmt.Errorf("leaves[%d] has transfer_id=%d and commit_timestamp=%d, but the cluster is at timestamp=%d", index, leaf.TransferID, leaf.CommitTimestamp, now)
		}
		outcomes = append(outcomes, newCommit(mvcc.Evidence{StartTimestamp: leaf.TransferID, CommitTimestamp: leaf.CommitTimestamp, Value: stored}, leaf.RequestDigest))
	}
	for index, given := range request.Requests {
		row := mvcc.Request{State: mvcc.RequestRefused, StartTimestamp: given.StartTimestamp, Timestamp: given.Timestamp, Fingerprint: given.Fingerprint, Reason: given.Reason}
		if given.Cancelled {
			row.State, row.StartTimestamp = mvcc.RequestCancelled, given.Timestamp
		}
		if len(given.RequestDigest) != keyspace.DigestSize || row.StartTimestamp == 0 || row.Timestamp < row.StartTimestamp || row.Timestamp > now {
			return nil, fmt.Errorf("requests[%d] has request_digest=%.32x, start_timestamp=%d and timestamp=%d, but the cluster is at timestamp=%d",
				index, given.RequestDigest, given.StartTimestamp, given.Timestamp, now)
		}
		outcomes = append(outcomes, outcome{UncommittedRequest: mvcc.UncommittedRequest{Digest: mvcc.Digest(given.RequestDigest), Request: row}})
	}
	return outcomes, nil
}
