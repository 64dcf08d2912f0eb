package apiserver

import (
	"context"
	"math"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/domain/ledger"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/kv/txn"
)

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
	if request.PartCount > 1 {
		return nil, status.Errorf(codes.InvalidArgument, "part_count=%d does not apply to ScanRequestCopies", request.PartCount)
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
	if request.MinStartTimestamp != 0 {
		return s.buildRequestPage(ctx, page.Items, math.MaxUint64, nextPageToken)
	}
	return s.buildRequestPage(ctx, page.Items, request.Timestamp, nextPageToken)
}

func (s *evidenceService) CountHistoryRecords(ctx context.Context, request *kaldenv1.AuditScanRequest) (*kaldenv1.CountHistoryRecordsResponse, error) {
	if err := validateSegment(request); err != nil {
		return nil, err
	}
	if request.PartCount > 1 || request.MinStartTimestamp != 0 {
		return nil, status.Errorf(codes.InvalidArgument, "part_count=%d and min_start_timestamp=%d do not apply to CountHistoryRecords", request.PartCount, request.MinStartTimestamp)
	}
	return runBulkTask(ctx, s.Server, pageCost, func(task *eventloop.Task, deadline time.Duration) (*kaldenv1.CountHistoryRecordsResponse, error) {
		return s.core.History.CountHistoryRecords(task, request, deadline)
	})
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
			response.Requests = append(response.Requests, ledger.NewAuditRequest(&row))
		}
	}
	return response, nil
}
