package recovery

import (
	"fmt"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/domain/ledger"
	"github.com/kalden/kalden/internal/domain/sealer"
	"github.com/kalden/kalden/internal/kv/mvcc"
)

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

// deriveRequest returns the request row that an evidence row implies, or nil for a lock. record is set only for a commit.
func deriveRequest(row mvcc.AttemptRow) (request *mvcc.UncommittedRequest, record evidence.Record, err error) {
	if row.Committed == nil {
		return row.Uncommitted, record, nil
	}
	if _, record, err = evidence.ParseStored(row.Committed.Value); err != nil {
		return nil, record, fmt.Errorf("record with transfer_id=%d: %w", row.StartTimestamp, err)
	}
	request = new(newCommit(*row.Committed, record.RequestDigest).UncommittedRequest)
	if record.Type == evidence.TypeKeyChange {
		request.Fingerprint = sealer.ComputeKeyChangeFingerprint(record.KeyChange)
		return request, record, nil
	}
	writes, err := ledger.PlanRecord(&record)
	request.Fingerprint = writes.Fingerprint[:]
	return request, record, err
}

func (c *rangeClient) addRequestSteps(request *mvcc.UncommittedRequest) {
	for _, target := range c.ranges.findRequestRanges(request.Digest) {
		if target != nil {
			target.addRequestStep(request)
		}
	}
}

// findRequestRanges returns the hot and the cold range of digest. Each can be nil.
func (s rangeSet) findRequestRanges(digest mvcc.Digest) [2]*incompleteRange {
	key := keyspace.AppendRequestKey(nil, digest)
	return [2]*incompleteRange{s.findRange(key), s.findRange(keyspace.AppendArchiveKey(nil, key))}
}

// addRequestStep omits a row that precedes what r may lack. Its key can have another outcome there, which no verification would restore.
func (r *incompleteRange) addRequestStep(request *mvcc.UncommittedRequest) {
	if r.mayLackRequest(&request.Request) {
		r.appendRequestStep(request)
	}
}

func (r *incompleteRange) appendRequestStep(request *mvcc.UncommittedRequest) {
	r.steps = mvcc.AppendRequestStep(r.steps, r.convertHotKey(keyspace.AppendRequestKey(nil, request.Digest)), &request.Request)
}

func (r *incompleteRange) mayLackRequest(request *mvcc.Request) bool {
	if keyspace.IsArchiveKey(r.StartKey) {
		return len(r.gaps) > 0 && request.State.IsFinal() && request.Timestamp > r.coveredWatermark
	}
	return request.StartTimestamp > r.Recovery.GetWatermark()
}

func (c *rangeClient) addEvidenceStep(row mvcc.AttemptRow) error {
	key := c.transactions.GetEvidenceKey(row.StartTimestamp)
	target := c.ranges.findRange(key)
	if target == nil {
		return fmt.Errorf("%w: a source has an outcome with start_timestamp=%d, which a complete evidence range lacks; restore a backup", ErrRefused, row.StartTimestamp)
	}
	target.steps = mvcc.AppendEvidenceStep(target.steps, key, row)
	return c.flushSteps(maxStepBytes, target)
}

// encodeResolution returns the write of resolved to its evidence lock. fencingToken is a timestamp of the current step, so a later replay's fence rejects it.
func (c *rangeClient) encodeResolution(resolved *outcome, fencingToken uint64) []byte {
	key := c.transactions.GetEvidenceKey(resolved.StartTimestamp)
	write := mvcc.AppendResolveLock(nil, key, resolved.StartTimestamp, resolved.Timestamp)
	if resolved.State != mvcc.RequestCommitted {
		write = mvcc.AppendRecordUncommitted(nil, key, &resolved.UncommittedRequest)
	}
	if !c.canFenceAttempts() {
		return write
	}
	return mvcc.AppendWithToken(nil, fencingToken, write)
}
