package backupsource

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"time"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/domain/sealer"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/kv/txn"
)

// A response takes no further page of a tail once it has maxRefusalCount requests, or after maxRefusalScanDuration.
const (
	maxRefusalCount        = 2048
	maxRefusalScanDuration = 250 * time.Millisecond
)

type refusalPage = txn.Page[txn.UncommittedRequest]

// ScanUncommittedRequests reads a page of the refusals and cancellations in a sealed interval. Each belongs
// to one timestamp: its start timestamp or, if it precedes Head.UncommittedFrom, its final one. Only an
// interval that begins before that bound reads request ranges.
func (s *Service) ScanUncommittedRequests(
	task *eventloop.Task, request *kaldenv1.ScanUncommittedRequestsRequest, deadline time.Duration,
) (*kaldenv1.ScanUncommittedRequestsResponse, error) {
	if request.MaxTimestamp < max(request.MinTimestamp, 1) {
		return nil, fmt.Errorf("%w: max_timestamp=%d is zero or below min_timestamp=%d", sealer.ErrInvalidArgument, request.MaxTimestamp, request.MinTimestamp)
	}
	if err := s.log.CheckSealed(task, "max_timestamp", request.MaxTimestamp, deadline); err != nil {
		return nil, err
	}
	uncommittedFrom := cmp.Or(s.log.GetLastHead().UncommittedFrom, math.MaxUint64)
	scan := txn.Scan{StartKey: request.PageToken, MinTimestamp: max(request.MinTimestamp, 1), Timestamp: request.MaxTimestamp}
	response := &kaldenv1.ScanUncommittedRequestsResponse{}
	var page refusalPage
	var err error
	isByDigest := scan.MinTimestamp < uncommittedFrom && (len(scan.StartKey) == 0 || keyspace.GetTable(scan.StartKey) == keyspace.TableRequest)
	if isByDigest {
		scan.Timestamp, response.NextPageToken = min(scan.Timestamp, uncommittedFrom-1), keyspace.TableEvidence.GetStartKey()
		page, err = eventloop.Await(task, func(done func(refusalPage, error)) { s.getReadClient().ScanUncommittedByDigest(scan, deadline, done) })
	} else if err = sealer.ValidateEvidenceToken(scan); err == nil {
		page, err = s.scanTails(task, scan, deadline)
	}
	if err != nil {
		return nil, err
	}
	for _, row := range page.Items {
		if isByDigest || row.Timestamp >= uncommittedFrom {
			response.Requests = append(response.Requests, convertUncommitted(row))
		}
	}
	if page.Next != nil {
		response.NextPageToken = page.Next.StartKey
	}
	if request.Checkpoint != "" {
		response.Attestation, err = s.attestRequests(task, request, response, deadline)
	}
	return response, err
}

// scanTails joins consecutive pages of txn.Client.ScanUncommitted. A scan that begins reads the first
// page of every tail at once, so the interval of a round takes one round trip.
func (s *Service) scanTails(task *eventloop.Task, scan txn.Scan, deadline time.Duration) (joined refusalPage, err error) {
	endTime := s.options.Loop.Now() + maxRefusalScanDuration
	var firstPages []refusalPage
	if len(scan.StartKey) == 0 {
		firstPages, err = eventloop.Await(task, func(done func([]refusalPage, error)) {
			s.getReadClient().ScanUncommittedOfEachTail(scan, deadline, done)
		})
		if err != nil {
			return joined, err
		}
		scan.StartKey = keyspace.AppendEvidenceKey(nil, 0, scan.MinTimestamp)
	}
	for joined.Next = &scan; joined.Next != nil && len(joined.Items) < maxRefusalCount; {
		var page refusalPage
		switch startKey := joined.Next.StartKey; {
		case len(firstPages) > 0 && bytes.Equal(startKey, keyspace.AppendEvidenceKey(nil, startKey[1], scan.MinTimestamp)):
			page = firstPages[startKey[1]]
		case joined.Next != &scan && s.options.Loop.Now() >= endTime:
			return joined, nil
		default:
			page, err = eventloop.Await(task, func(done func(refusalPage, error)) { s.getReadClient().ScanUncommitted(*joined.Next, deadline, done) })
			if err != nil {
				return joined, err
			}
		}
		joined.Items, joined.Next = append(joined.Items, page.Items...), page.Next
	}
	return joined, nil
}

func convertUncommitted(row txn.UncommittedRequest) *kaldenv1.UncommittedRequest {
	return &kaldenv1.UncommittedRequest{
		RequestDigest: row.Digest[:], Cancelled: row.State == mvcc.RequestCancelled, Timestamp: row.Timestamp,
		StartTimestamp: row.StartTimestamp, Fingerprint: row.Fingerprint, Reason: row.Reason,
	}
}
