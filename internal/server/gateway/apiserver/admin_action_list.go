package apiserver

import (
	"cmp"
	"context"
	"strconv"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/domain/adminlog"
	"github.com/kalden/kalden/internal/domain/ledger"
)

// maxActionPageSize actions with maxParameterBytes each fit in maxResponseBytes.
const defaultActionPageSize, maxActionPageSize = 100, 200

func (s *evidenceService) ListAdminActions(ctx context.Context, request *kaldenv1.ListAdminActionsRequest) (*kaldenv1.ListAdminActionsResponse, error) {
	if request.PageSize > maxActionPageSize {
		return nil, status.Errorf(codes.InvalidArgument, "page_size=%d exceeds %d", request.PageSize, maxActionPageSize)
	}
	startNumber, err := strconv.ParseUint(cmp.Or(request.PageToken, "1"), 10, 62)
	if err != nil || startNumber == 0 {
		return nil, status.Errorf(codes.InvalidArgument, "page_token=%.64q must be the number of an action, from 1", request.PageToken)
	}
	count := cmp.Or(int(request.PageSize), defaultActionPageSize)
	return runBulkTask(ctx, s.Server, pageCost+2*count/rowsPerCost, func(task *eventloop.Task, deadline time.Duration) (*kaldenv1.ListAdminActionsResponse, error) {
		// Counting first ensures that an action which commits meanwhile is counted or listed.
		response := &kaldenv1.ListAdminActionsResponse{PendingCount: uint32(s.actions.recorder.GetPendingCount())}
		page, err := adminlog.ReadPage(task, s.core.Transactions, startNumber, count, deadline)
		if err != nil {
			return nil, err
		}
		for index := range page.Leaves {
			response.Actions = append(response.Actions, convertAdminAction(&page.Leaves[index]))
		}
		if page.NextNumber != 0 {
			response.NextPageToken = strconv.FormatUint(page.NextNumber, 10)
		}
		return response, nil
	})
}

func convertAdminAction(leaf *evidence.Leaf) *kaldenv1.AdminAction {
	action := leaf.AdminAction
	return &kaldenv1.AdminAction{
		Number: action.Number, Identity: leaf.Caller, Credential: action.Credential, Method: action.Method, Parameters: action.Parameters, Gateway: action.Gateway,
		RequestTime: ledger.FormatTimestamp(action.RequestTime), TransferId: leaf.TransferID, CommitTime: ledger.FormatTimestamp(leaf.CommitTimestamp),
	}
}
