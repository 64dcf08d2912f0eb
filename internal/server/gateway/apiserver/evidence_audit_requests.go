package apiserver

import (
	"context"
	"time"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/kv/txn"
)

var outcomesByState = map[mvcc.RequestState]kaldenv1.Outcome{
	mvcc.RequestCommitted: kaldenv1.Outcome_COMMITTED, mvcc.RequestRefused: kaldenv1.Outcome_REFUSED, mvcc.RequestCancelled: kaldenv1.Outcome_CANCELLED,
}

func (s *evidenceService) ScanRequests(ctx context.Context, request *kaldenv1.AuditScanRequest) (*kaldenv1.ScanRequestsResponse, error) {
	rows, nextPageToken, err := scanTable(ctx, s, keyspace.TableRequest, request, (*txn.Client).ScanStoredRequests)
	if err != nil {
		return nil, err
	}
	return s.buildRequestPage(ctx, rows, request.Timestamp, nextPageToken)
}

func (s *evidenceService) ScanRequestCopies(ctx context.Context, request *kaldenv1.AuditScanRequest) (*kaldenv1.ScanRequestsResponse, error) {
	if err := validateSegment(request); err != nil {
		return nil, err
	}
	page, err := runBulkTask(ctx, s.Server, pageCost, func(task *eventloop.Task, deadline time.Duration) (txn.Page[txn.UncommittedRequest], error) {
		return s.core.Sealer.ScanRequestCopies(task, request, deadline)
	})
	if err != nil {
		return nil, err
	}
	var nextPageToken []byte
	if page.Next != nil {
		nextPageToken = page.Next.StartKey
	}
	return s.buildRequestPage(ctx, page.Items, request.Timestamp, nextPageToken)
}

// buildRequestPage keeps the rows that were final by timestamp, and that have a record or a copy to be compared with.
func (s *evidenceService) buildRequestPage(ctx context.Context, rows []txn.UncommittedRequest, timestamp uint64, nextPageToken []byte) (*kaldenv1.ScanRequestsResponse, error) {
	uncommittedFrom, err := runEvidenceTask(ctx, s.Server, s.core.Sealer.ReadUncommittedFrom)
	if err != nil {
		return nil, err
	}
	response := &kaldenv1.ScanRequestsResponse{NextPageToken: nextPageToken}
	for _, row := range rows {
		if row.Timestamp <= timestamp && (row.State == mvcc.RequestCommitted || row.Timestamp >= uncommittedFrom) {
			response.Requests = append(response.Requests, &kaldenv1.AuditRequest{
				RequestDigest: row.Digest[:], TransferId: row.StartTimestamp, CommitTimestamp: row.Timestamp,
				Fingerprint: row.Fingerprint, Outcome: outcomesByState[row.State], Reason: row.Reason,
			})
		}
	}
	return response, nil
}
