package apiserver

import (
	"context"
	"time"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/domain/ledger"
)

func (s *evidenceService) ReadAuditRows(ctx context.Context, request *kaldenv1.ReadAuditRowsRequest) (*kaldenv1.ReadAuditRowsResponse, error) {
	if err := ledger.ValidateAuditRows(request); err != nil {
		return nil, err
	}
	return runBulkTask(ctx, s.Server, pageCost, func(task *eventloop.Task, deadline time.Duration) (*kaldenv1.ReadAuditRowsResponse, error) {
		if err := s.core.Sealer.CheckSealed(task, "timestamp", request.Timestamp, deadline); err != nil {
			return nil, err
		}
		response, err := ledger.ReadAuditRows(task, s.core.RandomReads, request, deadline)
		if err == nil {
			s.core.Transactions.RememberScan(request.Timestamp)
		}
		return response, err
	})
}
