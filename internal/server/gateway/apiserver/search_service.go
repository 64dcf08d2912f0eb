package apiserver

import (
	"context"
	"time"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/domain/ledger"
	"github.com/kalden/kalden/internal/domain/search"
	"github.com/kalden/kalden/internal/server/config"
	"github.com/kalden/kalden/internal/server/gateway/admission"
)

var searchRoles = map[string]config.Role{
	kaldenv1.Search_ListAccounts_FullMethodName:    config.RoleRead,
	kaldenv1.Search_ListTransfers_FullMethodName:   config.RoleRead,
	kaldenv1.Search_ListHolds_FullMethodName:       config.RoleRead,
	kaldenv1.Search_GetTrialBalance_FullMethodName: config.RoleRead,
	kaldenv1.Search_ScanIndex_FullMethodName:       config.RoleAudit,
	kaldenv1.Search_RebuildIndex_FullMethodName:    config.RoleAdmin,
}

type searchService struct {
	kaldenv1.UnimplementedSearchServer
	*Server
}

// executeSearch waits for the index outside admission control.
func executeSearch[Request, Response any](ctx context.Context, s *Server, request Request, newQuery func(Request) (search.Query[*Response], error)) (*Response, error) {
	query, err := newQuery(request)
	if err != nil {
		return nil, err
	}
	// A cancellation does not end this call before its task, which only the call's reservation of memory accounts for.
	deadline, _ := ctx.Deadline()
	waitContext, cancel := context.WithDeadline(context.WithoutCancel(ctx), deadline)
	defer cancel()
	head, err := runEvidenceTask(waitContext, s, func(task *eventloop.Task, deadline time.Duration) (search.Head, error) {
		return s.core.Search.WaitForHead(ctx, task, query.Timestamp, query.AllowsStale, min(deadline, s.core.Loop.Now()+maxIndexWait))
	})
	if err != nil {
		return nil, err
	}
	kind, cost := admission.KindBulkRead, pageCost
	if paged, isPaged := any(request).(pageRequest); isPaged && getPageSize(paged) <= ledger.DefaultPageSize {
		kind, cost = admission.KindLog, lookupCost+getPageSize(paged)/entriesPerCost
	}
	return runAdmittedTask(ctx, s, kind, cost, func(task *eventloop.Task, deadline time.Duration) (*Response, error) {
		return query.Execute(s.core.Search, task, head, min(deadline, s.core.Loop.Now()+maxIndexWait))
	})
}

// maxIndexWait bounds each step of a search, and so the time by which it outlives its caller.
const maxIndexWait = 10 * time.Second

func (s *searchService) ListAccounts(ctx context.Context, request *kaldenv1.ListAccountsRequest) (*kaldenv1.ListAccountsResponse, error) {
	return executeSearch(ctx, s.Server, request, search.NewAccountsQuery)
}

func (s *searchService) ListTransfers(ctx context.Context, request *kaldenv1.ListTransfersRequest) (*kaldenv1.ListTransfersResponse, error) {
	return executeSearch(ctx, s.Server, request, search.NewTransfersQuery)
}

func (s *searchService) ListHolds(ctx context.Context, request *kaldenv1.ListHoldsRequest) (*kaldenv1.ListHoldsResponse, error) {
	return executeSearch(ctx, s.Server, request, search.NewHoldsQuery)
}

func (s *searchService) GetTrialBalance(ctx context.Context, request *kaldenv1.GetTrialBalanceRequest) (*kaldenv1.TrialBalance, error) {
	return executeSearch(ctx, s.Server, request, search.NewTrialBalanceQuery)
}

func (s *searchService) ScanIndex(ctx context.Context, request *kaldenv1.ScanIndexRequest) (*kaldenv1.ScanIndexResponse, error) {
	return executeSearch(ctx, s.Server, request, search.NewScanQuery)
}

func (s *searchService) RebuildIndex(ctx context.Context, _ *kaldenv1.RebuildIndexRequest) (*kaldenv1.RebuildIndexResponse, error) {
	return runEvidenceTask(ctx, s.Server, func(task *eventloop.Task, deadline time.Duration) (*kaldenv1.RebuildIndexResponse, error) {
		return &kaldenv1.RebuildIndexResponse{}, s.core.Search.RebuildIndex(task, s.core.Transactions, deadline)
	})
}
