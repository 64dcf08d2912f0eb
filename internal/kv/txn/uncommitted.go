package txn

import (
	"time"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/mvcc"
)

// UncommittedRequest is the stored row of a refusal or a cancellation.
type UncommittedRequest = mvcc.UncommittedRequest

// ScanUncommitted reads a page of the refusals and cancellations whose start timestamp is within the
// bounds of scan, one tail after another. It reads no request range. Once the log is sealed up to
// scan.Timestamp, the result never changes.
func (c *Reader) ScanUncommitted(scan Scan, deadline time.Duration, done func(Page[UncommittedRequest], error)) {
	scanTails(c, mvcc.ScanUncommitted, scan, deadline, mvcc.DecodeUncommitted, done)
}

// ScanUncommittedOfEachTail yields the page of ScanUncommitted that starts each tail.
func (c *Reader) ScanUncommittedOfEachTail(scan Scan, deadline time.Duration, done func([]Page[UncommittedRequest], error)) {
	c.CheckTimestampReached(scan.Timestamp, deadline, func(err error) {
		if err != nil {
			done(nil, err)
			return
		}
		gatherResults(c.CountTails(scan.MinTimestamp, scan.Timestamp), func(tailIndex int, done func(Page[UncommittedRequest], error)) {
			scan.StartKey = keyspace.AppendEvidenceKey(nil, byte(tailIndex), scan.MinTimestamp)
			c.ScanUncommitted(scan, deadline, done)
		}, done)
	})
}

// ScanAttempts is ScanUncommitted for all outcomes, and for the attempts that have none yet. It closes
// each visited range up to scan.Timestamp, and waits for no lock.
func (c *Reader) ScanAttempts(scan Scan, deadline time.Duration, done func(Page[mvcc.AttemptRow], error)) {
	scanTails(c, mvcc.ScanAttempts, scan, deadline, mvcc.DecodeAttemptRow, done)
}

// ReadAttempts is ScanAttempts for single start timestamps.
func (c *Reader) ReadAttempts(startTimestamps []uint64, deadline time.Duration, done func([]Page[mvcc.AttemptRow], error)) {
	gatherResults(len(startTimestamps), func(index int, done func(Page[mvcc.AttemptRow], error)) {
		c.findEvidenceKey(startTimestamps[index], deadline, func(key []byte, err error) {
			if err != nil {
				done(Page[mvcc.AttemptRow]{}, err)
				return
			}
			c.ScanAttempts(Scan{StartKey: key, Timestamp: startTimestamps[index]}, deadline, done)
		})
	}, done)
}

// scanTails is scanPage for an interval of start timestamps in all evidence tails.
func scanTails[T any](c *Reader, kind mvcc.ScanKind, scan Scan, deadline time.Duration, decode func(key, row []byte) (T, error), done func(Page[T], error)) {
	if len(scan.StartKey) < 2 {
		scan.StartKey = keyspace.AppendEvidenceKey(nil, 0, scan.MinTimestamp)
	}
	tailIndex := scan.StartKey[1]
	scan.EndKey = keyspace.AppendEvidenceKey(nil, tailIndex, scan.Timestamp+1)
	c.VerifyTailCount(deadline, func(err error) {
		if err != nil {
			done(Page[T]{}, err)
			return
		}
		scanPage(c, kind, scan, deadline, decode, func(page Page[T], err error) {
			if err == nil && page.Next == nil && int(tailIndex)+1 < c.CountTails(scan.MinTimestamp, scan.Timestamp) {
				scan.StartKey, page.Next = keyspace.AppendEvidenceKey(nil, tailIndex+1, scan.MinTimestamp), &scan
			}
			done(page, err)
		})
	})
}

// ScanUncommittedByDigest reads a page of the refusals and cancellations whose final timestamp is within
// the bounds of scan. It reads the whole request table, which alone has those that storage format 1 wrote.
func (c *Reader) ScanUncommittedByDigest(scan Scan, deadline time.Duration, done func(Page[UncommittedRequest], error)) {
	scanPage(c, mvcc.ScanUncommittedByDigest, scan, deadline, mvcc.DecodeUncommitted, done)
}

// ScanStoredRequests is ScanRequests with the rows as they are stored, so that they compare with their copies.
func (c *Reader) ScanStoredRequests(scan Scan, deadline time.Duration, done func(Page[UncommittedRequest], error)) {
	scanPage(c, mvcc.ScanRequests, scan, deadline, mvcc.DecodeUncommitted, done)
}
