package txn

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/network/protocol"
)

// ReadEvidence reads the evidence row of a committed attempt, waiting for its lock if there is one.
// It fails with ErrNotFound if the attempt has not committed.
func (c *Reader) ReadEvidence(startTimestamp uint64, deadline time.Duration, done func(Evidence, error)) {
	c.findEvidenceKey(startTimestamp, deadline, func(key []byte, err error) {
		switch {
		case errors.Is(err, ErrFutureTimestamp):
			done(Evidence{}, newMissingEvidenceError(startTimestamp))
		case err != nil:
			done(Evidence{}, err)
		default:
			c.readEvidenceRow(key, deadline, done)
		}
	})
}

func newMissingEvidenceError(startTimestamp uint64) error {
	return fmt.Errorf("evidence with start timestamp %d: %w", startTimestamp, ErrNotFound)
}

func (c *Reader) readEvidenceRow(key []byte, deadline time.Duration, done func(Evidence, error)) {
	c.sendOperation(protocol.KindRead, deadline, key, mvcc.AppendReadEvidence(newOperationBuffer(key), key), func(answer reply) {
		switch {
		case answer.err != nil:
			done(Evidence{}, answer.err)
		case answer.status == mvcc.StatusNotFound:
			c.VerifyTailCount(deadline, func(err error) {
				done(Evidence{}, cmp.Or(err, newMissingEvidenceError(mvcc.GetEvidenceTimestamp(key))))
			})
		default:
			row, err := mvcc.DecodeEvidence(key, answer.payload)
			c.outcomes.rememberRead(key, row.CommitTimestamp)
			done(row, err)
		}
	})
}

// ReadEvidenceBatch is ReadEvidence for several rows. It yields them in request order.
func (c *Reader) ReadEvidenceBatch(startTimestamps []uint64, deadline time.Duration, done func([]Evidence, error)) {
	gatherResults(len(startTimestamps), func(index int, done func(Evidence, error)) {
		c.ReadEvidence(startTimestamps[index], deadline, done)
	}, done)
}

// ScanEvidence reads a page of leaves, after the locks within the query's bounds are
// resolved. It fails with ErrFutureTimestamp if the oracle has not reached the timestamps of query.
func (c *Reader) ScanEvidence(query EvidenceQuery, deadline time.Duration, done func(EvidencePage, error)) {
	if query.MaxTimestamp == 0 || query.MinTimestamp > query.MaxTimestamp {
		done(EvidencePage{}, nil)
		return
	}
	c.chooseSnapshot(max(query.MaxTimestamp, query.CloseTimestamp), deadline, func(_ uint64, err error) {
		if err != nil {
			done(EvidencePage{}, err)
			return
		}
		c.scanEvidenceRange(query, deadline, done)
	})
}

func (c *Reader) scanEvidenceRange(query EvidenceQuery, deadline time.Duration, done func(EvidencePage, error)) {
	scan := mvcc.Scan{
		Kind:         mvcc.ScanEvidence,
		StartKey:     keyspace.AppendEvidenceKey(nil, query.TailIndex, query.MinTimestamp),
		EndKey:       keyspace.AppendEvidenceKey(nil, query.TailIndex, query.MaxTimestamp+1),
		MinTimestamp: query.MinTimestamp, MaxTimestamp: query.MaxTimestamp,
	}
	if query.CloseTimestamp != 0 {
		scan.Kind = mvcc.ScanClosedEvidence
	}
	c.sendScan(&scan, max(query.MaxTimestamp, query.CloseTimestamp), deadline, func(answer reply) {
		if answer.err != nil {
			done(EvidencePage{}, answer.err)
			return
		}
		leaves, resumeKey, err := mvcc.DecodeLeafPage(answer.payload)
		page := EvidencePage{LeafPage: leaves}
		if len(resumeKey) > 0 {
			query.MinTimestamp = mvcc.GetEvidenceTimestamp(resumeKey)
			page.Next = &query
		}
		done(page, err)
	})
}

// resolveEvidence resolves the evidence lock of holder in the background. request is the row of its
// primary, or the zero value if holder can no longer make that row final.
func (c *Coordinator) resolveEvidence(key []byte, holder *mvcc.Attempt, request *mvcc.Request) {
	c.options.Sender.SendLazily(c.getCleanupDeadline(), c.outcomes.recentRecords.trackResolution(key, holder, request))
}

// resolveEvidenceByReply decodes the answer to the refusal or cancellation by holder, and resolves its
// evidence lock. A write that was sent and not answered may still apply, so the primary must then be checked.
func (c *Coordinator) resolveEvidenceByReply(key []byte, holder *mvcc.Attempt, answer reply) (mvcc.Request, error) {
	request, err := decodeRequest(answer)
	if err == nil || answer.isUnsent {
		c.resolveEvidence(key, holder, &request)
	} else {
		c.checkPrimary(c.getCleanupDeadline(), holder, func(checked *mvcc.Request) { c.resolveEvidence(key, holder, checked) })
	}
	return request, err
}
