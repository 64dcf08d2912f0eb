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
	"github.com/kalden/kalden/internal/domain/archiverepair"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/kv/txn"
	"github.com/kalden/kalden/internal/network/protocol"
)

const (
	// supplyBatchSize reads or writes are in flight together.
	supplyBatchSize = 256
	// maxUnrecordedCount bounds a gatewayState. One such commit already keeps the ranges incomplete.
	maxUnrecordedCount = 1000
)

// outcomeSupplier copies the outcomes of a backup or of the gateway to the survivors.
type outcomeSupplier struct {
	*rangeClient
	journal journalView
	// certainTimestamp is the result of findCertainTimestamp.
	certainTimestamp uint64
	fencingToken     uint64
}

// prepareSupply also returns a fresh timestamp.
func (r *recoveryRequest) prepareSupply() (*outcomeSupplier, uint64, error) {
	journal, err := r.client.readJournal(r.sources)
	if err != nil {
		return nil, 0, err
	}
	now, err := awaitCall(r.client, r.client.transactions.GetTimestamp)
	if err != nil {
		return nil, 0, err
	}
	certainTimestamp, err := r.client.findCertainTimestamp(now)
	return &outcomeSupplier{r.client, journal, certainTimestamp, now}, now, err
}

func (r *recoveryRequest) supplyBackup(request *kaldenv1.RecoverRangesRequest) error {
	if r.sources.Backup == nil {
		return fmt.Errorf("%w: sources describes no backup; use the `kalden range recover` of this release", ErrRefused)
	}
	if err := r.client.loadRangesOfKeys(r.sources.RangeKeys); err != nil {
		return err
	}
	supplier, now, err := r.prepareSupply()
	if err != nil {
		return err
	}
	var outcomes []outcome
	if r.client.task.RunBlocking(func() { outcomes, err = decodeOutcomes(request, now) }); err != nil {
		return fmt.Errorf("%w: %w", ErrRefused, err)
	}
	if _, err := supplier.supplyOutcomes(outcomes); err != nil {
		return err
	}
	return supplier.compareBackupTailChanges(r.sources.Backup, now)
}

// supplyRecentOutcomes stores the gateway's own outcomes, after it has stopped accepting answers of the excluded stores.
func (r *recoveryRequest) supplyRecentOutcomes() (*gatewayState, error) {
	gateway := r.client.gateway
	r.client.ignoresCoverage = true // The step concludes nothing from an absent row.
	if err := r.loadRanges(protocol.StageMeasured); err != nil {
		return nil, err
	}
	state := describeGateway(gateway)
	if err := gateway.Recovery.SaveExclusions(r.client.task, gateway.Loop.Now()+gateway.Timing.Apply(operationTimeout)); err != nil {
		state.ExclusionError = err.Error()
	}
	if len(r.client.ranges) == 0 {
		return state, nil
	}
	gateway.Ledger.RescanHolds() // No scan of a lost range succeeds from here to its release.
	if err := r.client.distrustArchiveRepair(); err != nil {
		return nil, err
	}
	recent := gateway.Transactions.ListRecentOutcomes()
	supplier, now, err := r.prepareSupply() // Its timestamp follows those of recent, so their tails are known.
	if err != nil {
		return nil, err
	} else if inheritedTimestamp := gateway.Transactions.GetInheritedTimestamp(); inheritedTimestamp > now {
		return nil, fmt.Errorf("%w: the gateway has an outcome with timestamp=%d from before its restart, but the oracle is at timestamp=%d; correct the clocks, and repeat the command",
			ErrRefused, inheritedTimestamp, now)
	}
	state.FirstTimestamp, state.EvictedTimestamps, state.LockCoverage = recent.FirstTimestamp, recent.EvictedTimestamps[:], &recent.LockCoverage
	if _, knownTimestamp := gateway.Oracle.GetTailChanges(); state.FirstTimestamp > knownTimestamp {
		state.FirstTimestamp = knownTimestamp // Only the step's own client has had a timestamp.
	}
	if err := supplier.compareInheritedTailChanges(recent.Unanswered); err != nil {
		return nil, err
	}
	if err := supplier.describeUnanswered(state, recent.Unanswered, r.sources.Gateways); err != nil {
		return nil, err
	}
	if err := supplier.supplyGatewayMemory(state, recent); err != nil {
		return state, err
	}
	return state, r.visitCopiedOutcomes(r.survey, supplier.supplyCopiedOutcomes)
}

// distrustArchiveRepair keeps this gateway from relying on the key indexes if the survivor of the journal may have missed a part of that repair.
func (c *rangeClient) distrustArchiveRepair() error {
	checkHead := c.gateway.Recovery.CheckArchiveRepair
	if checkHead == nil || c.ranges.findRange(archiverepair.GetHeadKey()) == nil {
		return nil
	}
	return c.completeCall(func(time.Duration) error { return checkHead(c.task, c.transactions) })
}

// supplyGatewayMemory stores the outcomes of recent, completes state, and stores that too.
func (s *outcomeSupplier) supplyGatewayMemory(state *gatewayState, recent *txn.RecentOutcomes) (err error) {
	inheritedTimestamp := s.gateway.Transactions.GetInheritedTimestamp()
	var records, requests []outcome
	s.task.RunBlocking(func() {
		isListed := make(map[uint64]bool, len(recent.Committed))
		for index := 0; index < len(recent.Committed) && err == nil; index++ {
			var record evidence.Record
			_, record, err = evidence.ParseStored(recent.Committed[index].Value)
			records, isListed[record.TransferID] = append(records, newCommit(recent.Committed[index], record.RequestDigest)), true
			state.HasRecordedKey = state.HasRecordedKey || !s.gateway.HasPredecessor && record.KeyChange != nil && record.KeyID == state.RecordKeyID && record.TransferID > inheritedTimestamp
		}
		for _, request := range recent.Requests {
			if !isListed[request.StartTimestamp] {
				requests, isListed[request.StartTimestamp] = append(requests, outcome{UncommittedRequest: request}), true
			}
		}
	})
	if err != nil {
		return err
	}
	// Its records can depend on a commit that it has read and that is lost, so that finding must be stored first.
	if state.UnrecordedCommits, err = s.supplyOutcomes(requests); err != nil {
		return err
	}
	if err := s.recordSuppliedGateway(*state, false); err != nil {
		return err
	}
	if _, err := s.supplyOutcomes(records); err != nil {
		return err
	}
	return s.recordSuppliedGateway(*state, len(state.UnrecordedCommits) < maxUnrecordedCount)
}

// supplyOutcomes stores those of outcomes that a survivor may lack. It returns the commits for which there is no record.
func (s *outcomeSupplier) supplyOutcomes(outcomes []outcome) (unrecorded []mvcc.UncommittedRequest, err error) {
	if len(outcomes) > 0 {
		if _, err = awaitCall(s.rangeClient, func(deadline time.Duration, done func(struct{}, error)) {
			s.transactions.VerifyTailCount(deadline, func(err error) { done(struct{}{}, err) })
		}); err != nil {
			return nil, err
		}
	}
	if err := s.requireEvidenceRows(outcomes); err != nil {
		return nil, err
	}
	var inspected []*outcome
	for index := 0; index < len(outcomes) && err == nil; index++ {
		next := &outcomes[index]
		switch target := s.findDecidingRange(next); {
		case next.State != mvcc.RequestCommitted && next.Timestamp < s.journal.uncommittedFrom:
			// The evidence table has no copy of it, from which the replay could write these.
			key := keyspace.AppendRequestKey(nil, next.Digest)
			for _, key := range [][]byte{key, keyspace.AppendArchiveKey(nil, key)} {
				if target := s.ranges.findRange(key); target != nil && err == nil && (keyspace.IsArchiveKey(key) || next.StartTimestamp > target.Recovery.GetWatermark()) {
					target.addOrDeferStep(&next.UncommittedRequest, &s.journal)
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
		err = s.addDeferredSteps(&s.journal)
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
func (s *outcomeSupplier) findDecidingRange(supplied *outcome) *incompleteRange {
	key := keyspace.AppendRequestKey(nil, supplied.Digest)
	switch {
	case s.lacksEvidence(supplied.StartTimestamp):
		return s.ranges.findRange(s.transactions.GetEvidenceKey(supplied.StartTimestamp))
	case supplied.StartTimestamp <= s.journal.sealedTimestamp:
		return nil
	default:
		return cmp.Or(s.ranges.findRange(key), s.ranges.findRange(keyspace.AppendArchiveKey(nil, key)))
	}
}

// resolveLocks applies outcomes to their evidence locks, and appends those that have neither a lock nor a row to unrecorded.
func (s *outcomeSupplier) resolveLocks(outcomes []*outcome, unrecorded []mvcc.UncommittedRequest) ([]mvcc.UncommittedRequest, error) {
	var reads, writes [][]byte
	for _, next := range outcomes {
		key := s.transactions.GetEvidenceKey(next.StartTimestamp)
		reads = append(reads, mvcc.AppendSurvey(nil, key, nil), mvcc.AppendScanTraces(nil, key, getNextKey(key), mvcc.TracesInPeriods, 0))
	}
	payloads, err := s.executeOperations(protocol.KindRead, reads)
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
			writes = append(writes, s.encodeResolution(next, s.fencingToken))
		}
	}
	_, err = s.executeOperations(protocol.KindWrite, writes)
	return unrecorded, err
}

// requireStoredOutcome refuses an outcome that contradicts the decisions of an earlier replay.
func (s *outcomeSupplier) requireStoredOutcome(supplied *outcome) error {
	row, err := s.checkAttempt(supplied.Digest, supplied.StartTimestamp)
	if err != nil || row.State == supplied.State && row.StartTimestamp == supplied.StartTimestamp {
		return err
	}
	return fmt.Errorf("%w: an earlier run has completed the ranges without the outcome of transfer_id=%d, which this source has; "+
		"restore a backup, or give that outcome up: repeat the command without this backup, or after a restart by SIGKILL of this gateway and of any node with a copy of its outcome", ErrRefused, supplied.StartTimestamp)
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
		row := mvcc.Request{State: mvcc.RequestRefused, StartTimestamp: getStartTimestamp(given), Timestamp: given.Timestamp, Fingerprint: given.Fingerprint, Reason: given.Reason}
		if given.Cancelled {
			row.State = mvcc.RequestCancelled
		}
		if len(given.RequestDigest) != keyspace.DigestSize || row.StartTimestamp == 0 || row.Timestamp < row.StartTimestamp || row.Timestamp > now {
			return nil, fmt.Errorf("requests[%d] has request_digest=%.32x, start_timestamp=%d and timestamp=%d, but the cluster is at timestamp=%d",
				index, given.RequestDigest, given.StartTimestamp, given.Timestamp, now)
		}
		outcomes = append(outcomes, outcome{UncommittedRequest: mvcc.UncommittedRequest{Digest: mvcc.Digest(given.RequestDigest), Request: row}})
	}
	return outcomes, nil
}

func getStartTimestamp(request *kaldenv1.UncommittedRequest) uint64 {
	if request.Cancelled {
		return request.Timestamp
	}
	return request.StartTimestamp
}
