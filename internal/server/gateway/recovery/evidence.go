package recovery

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"slices"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/network/protocol"
)

func findLowestTimestamp(ranges []*incompleteRange) uint64 {
	lowest := uint64(math.MaxUint64)
	for _, r := range ranges {
		lowest = min(lowest, r.Recovery.Timestamp)
	}
	return lowest
}

// markIntactEvidence finds the evidence ranges that were closed up to their end, and have no lock.
func (s *step) markIntactEvidence() error {
	for _, r := range s.listRanges(keyspace.TableEvidence) {
		survey, err := s.surveyRange(r.StartKey, nil, false)
		if err != nil {
			return err
		}
		tailPrefix := keyspace.AppendEvidenceKey(nil, 0, 0)[:2]
		copy(tailPrefix, r.StartKey)
		r.isIntact = survey.LockCount == 0 && bytes.HasPrefix(r.EndKey, tailPrefix) && mvcc.GetEvidenceTimestamp(r.EndKey) <= survey.ClosedBound+1
	}
	return nil
}

// lacksEvidence reports whether the evidence row of an attempt belongs to a range that may lack it.
func (s *step) lacksEvidence(startTimestamp uint64) bool {
	target := s.findRange(s.client.GetEvidenceKey(startTimestamp))
	return target != nil && !target.isIntact
}

// supplyOutcomes stores the outcomes in request that belong to incomplete evidence ranges.
func (s *step) supplyOutcomes(request *kaldenv1.RecoverRangesRequest) error {
	now, err := awaitCall(s, s.client.GetTimestamp)
	if err != nil {
		return err
	}
	var rows []mvcc.AttemptRow
	if s.task.RunBlocking(func() { rows, err = decodeOutcomes(request, now) }); err != nil {
		return fmt.Errorf("%w: %w", ErrRefused, err)
	}
	var complete []*protocol.Descriptor
	for _, row := range rows {
		key := s.client.GetEvidenceKey(row.StartTimestamp)
		if s.findRange(key) == nil && !slices.ContainsFunc(complete, func(descriptor *protocol.Descriptor) bool { return descriptor.ContainsKey(key) }) {
			descriptor, err := s.describeRange(key)
			if err != nil {
				return err
			}
			// After the replay, other ranges may already serve without the outcome.
			if descriptor.Recovery.Stage == protocol.StageMeasured {
				s.addRange(descriptor)
			} else {
				complete = append(complete, descriptor)
			}
		}
		if err := s.addEvidenceStep(row); err != nil {
			return err
		}
	}
	return s.flushSteps(0, s.ranges...)
}

func (s *step) addEvidenceStep(row mvcc.AttemptRow) error {
	key := s.client.GetEvidenceKey(row.StartTimestamp)
	target := s.findRange(key)
	if target == nil {
		return nil
	}
	target.steps = mvcc.AppendEvidenceStep(target.steps, key, row)
	return s.flushSteps(maxStepBytes, target)
}

func decodeOutcomes(request *kaldenv1.RecoverRangesRequest, now uint64) (rows []mvcc.AttemptRow, err error) {
	for index, data := range request.Leaves {
		leaf, err := evidence.ParseLeaf(data)
		_, stored, cutErr := evidence.CutLeaf(data)
		if err = cmp.Or(err, cutErr); err != nil {
			return nil, fmt.Errorf("leaves[%d]: %w", index, err)
		}
		if leaf.TransferID == 0 || leaf.CommitTimestamp <= leaf.TransferID || leaf.CommitTimestamp > now {
			return nil, fmt.Errorf("leaves[%d] has transfer_id=%d and commit_timestamp=%d, but the cluster is at timestamp=%d", index, leaf.TransferID, leaf.CommitTimestamp, now)
		}
		rows = append(rows, mvcc.AttemptRow{
			StartTimestamp: leaf.TransferID, Committed: &mvcc.Evidence{StartTimestamp: leaf.TransferID, CommitTimestamp: leaf.CommitTimestamp, Value: stored},
		})
	}
	for index, given := range request.Requests {
		if len(given.RequestDigest) != keyspace.DigestSize || given.StartTimestamp == 0 || given.Timestamp < given.StartTimestamp || given.Timestamp > now {
			return nil, fmt.Errorf("requests[%d] has request_digest=%.32x, start_timestamp=%d and timestamp=%d, but the cluster is at timestamp=%d",
				index, given.RequestDigest, given.StartTimestamp, given.Timestamp, now)
		}
		row := &mvcc.UncommittedRequest{Digest: mvcc.Digest(given.RequestDigest), Request: mvcc.Request{
			State: mvcc.RequestRefused, StartTimestamp: given.StartTimestamp, Timestamp: given.Timestamp, Fingerprint: given.Fingerprint, Reason: given.Reason,
		}}
		if given.Cancelled {
			row.State = mvcc.RequestCancelled
		}
		rows = append(rows, mvcc.AttemptRow{StartTimestamp: given.StartTimestamp, Uncommitted: row})
	}
	return rows, nil
}
