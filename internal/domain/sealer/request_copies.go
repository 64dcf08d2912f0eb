package sealer

import (
	"cmp"
	"fmt"
	"math"
	"time"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/kv/txn"
)

// ReadUncommittedFrom returns Head.UncommittedFrom, or the highest timestamp while that is not set.
func (s *Sealer) ReadUncommittedFrom(task *eventloop.Task, deadline time.Duration) (_ uint64, err error) {
	if s.head.UncommittedFrom == 0 {
		_, err = s.ReadHead(task, deadline)
	}
	return cmp.Or(s.head.UncommittedFrom, math.MaxUint64), err
}

// CheckSealed fails with ErrInvalidArgument, naming field, unless the log is sealed up to timestamp.
func (s *Sealer) CheckSealed(task *eventloop.Task, field string, timestamp uint64, deadline time.Duration) (err error) {
	if s.head.Timestamp < timestamp {
		_, err = s.ReadHead(task, deadline)
	}
	if err == nil && s.head.Timestamp < timestamp {
		err = fmt.Errorf("%w: %s=%d is above the sealed timestamp %d", ErrInvalidArgument, field, timestamp, s.head.Timestamp)
	}
	return err
}

// ScanRequestCopies reads a page of the refusals and cancellations that started in one segment of a sealed
// snapshot. The segments divide the time since the first record, or since MinStartTimestamp, equally.
func (s *Sealer) ScanRequestCopies(task *eventloop.Task, request *kaldenv1.AuditScanRequest, deadline time.Duration) (page txn.Page[txn.UncommittedRequest], err error) {
	if err := s.CheckSealed(task, "timestamp", request.Timestamp, deadline); err != nil {
		return page, err
	}
	scan, err := s.NewSegmentScan(task, request, request.Timestamp, deadline)
	if err != nil || scan.MinTimestamp > scan.Timestamp {
		return page, err
	}
	return eventloop.Await(task, func(done func(txn.Page[txn.UncommittedRequest], error)) {
		s.options.Transactions.GetBackgroundClient().ScanUncommitted(scan, deadline, done)
	})
}

// NewSegmentScan returns the scan of the request's segment of the start timestamps up to maxTimestamp. It may be empty.
func (s *Sealer) NewSegmentScan(task *eventloop.Task, request *kaldenv1.AuditScanRequest, maxTimestamp uint64, deadline time.Duration) (txn.Scan, error) {
	firstTimestamp, err := s.readFirstTransferID(task, deadline)
	if err != nil {
		return txn.Scan{}, err
	}
	count := uint64(max(1, request.SegmentCount))
	length := (maxTimestamp - min(max(firstTimestamp, request.MinStartTimestamp), maxTimestamp)) / count
	scan := txn.Scan{StartKey: request.PageToken, MinTimestamp: max(request.MinStartTimestamp, 1), Timestamp: maxTimestamp - (count-1-uint64(request.SegmentIndex))*length}
	if request.SegmentIndex > 0 {
		scan.MinTimestamp = scan.Timestamp - length + 1
	}
	return scan, ValidateEvidenceToken(scan)
}

// readFirstTransferID returns the highest timestamp for an empty log.
func (s *Sealer) readFirstTransferID(task *eventloop.Task, deadline time.Duration) (uint64, error) {
	reader, err := s.newLogReader(task, 1, deadline)
	if err != nil || reader.head.Tree.Size == 0 {
		return math.MaxUint64, err
	}
	if err := reader.loadBundles(0); err != nil {
		return 0, err
	}
	return reader.bundles[0].transferIDs[0], nil
}

// ValidateEvidenceToken fails with ErrInvalidArgument unless the start key of scan, which a client has sent, belongs to it.
func ValidateEvidenceToken(scan txn.Scan) error {
	if key := scan.StartKey; len(key) > 0 && (keyspace.GetTable(key) != keyspace.TableEvidence || mvcc.GetEvidenceTimestamp(key) > scan.Timestamp) {
		return fmt.Errorf("%w: page_token=%.32x does not belong to this scan", ErrInvalidArgument, key)
	}
	return nil
}
