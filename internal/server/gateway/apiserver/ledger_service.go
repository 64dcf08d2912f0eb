package apiserver

import (
	"context"
	"time"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/domain/ledger"
	"github.com/kalden/kalden/internal/server/config"
	"github.com/kalden/kalden/internal/server/gateway/admission"
	"github.com/kalden/kalden/internal/server/gateway/authentication"
)

// Each item of a stream needs the role of the equivalent unary call. authorizeContent adds further roles.
var ledgerRoles = map[string]config.Role{
	kaldenv1.Ledger_StreamReads_FullMethodName:        config.RoleRead,
	kaldenv1.Ledger_OpenAccount_FullMethodName:        config.RolePost,
	kaldenv1.Ledger_BatchOpenAccounts_FullMethodName:  config.RolePost,
	kaldenv1.Ledger_PostTransfer_FullMethodName:       config.RolePost,
	kaldenv1.Ledger_BatchPostTransfers_FullMethodName: config.RolePost,
	kaldenv1.Ledger_ReverseTransfer_FullMethodName:    config.RolePost,
	kaldenv1.Ledger_CreateHold_FullMethodName:         config.RolePost,
	kaldenv1.Ledger_CaptureHold_FullMethodName:        config.RolePost,
	kaldenv1.Ledger_UpdateHold_FullMethodName:         config.RolePost,
	kaldenv1.Ledger_VoidHold_FullMethodName:           config.RolePost,
	kaldenv1.Ledger_UpdateAccount_FullMethodName:      config.RolePost,
	kaldenv1.Ledger_GetRequest_FullMethodName:         config.RolePost,
	kaldenv1.Ledger_CancelRequest_FullMethodName:      config.RolePost,
	kaldenv1.Ledger_GetAccount_FullMethodName:         config.RoleRead,
	kaldenv1.Ledger_ReadBalances_FullMethodName:       config.RoleRead,
	kaldenv1.Ledger_ListEntries_FullMethodName:        config.RoleRead,
	kaldenv1.Ledger_GetHold_FullMethodName:            config.RoleRead,
	kaldenv1.Ledger_GetTransfer_FullMethodName:        config.RoleRead,
	kaldenv1.Ledger_GetEvidence_FullMethodName:        config.RoleRead,
}

// ledgerService implements kaldenv1.LedgerServer.
type ledgerService struct {
	kaldenv1.UnimplementedLedgerServer
	*Server
}

func executeRequest[Response any](ctx context.Context, s *Server, request any) (Response, error) {
	items, caller := make([]item, 1), authentication.GetCaller(ctx)
	items[0].setRequest(caller.Identity, request)
	items[0].applyScope(caller.Credential, request)
	s.executeItems(ctx, items)
	return takeResult[Response](&items[0])
}

// ReadRequest implements admin.API.
func (s *Server) ReadRequest(ctx context.Context, identity, requestKey string) (*kaldenv1.TransferResult, error) {
	// The lookup waits in the caller's queue, not in that of identity.
	items := make([]item, 1)
	items[0].setRequest(identity, &kaldenv1.GetRequestRequest{RequestKey: requestKey})
	s.executeItems(ctx, items)
	return takeResult[*kaldenv1.TransferResult](&items[0])
}

func (l *ledgerService) OpenAccount(ctx context.Context, request *kaldenv1.OpenAccountRequest) (*kaldenv1.Account, error) {
	return executeRequest[*kaldenv1.Account](ctx, l.Server, request)
}

func (l *ledgerService) CancelRequest(ctx context.Context, request *kaldenv1.CancelRequestRequest) (*kaldenv1.TransferResult, error) {
	return executeRequest[*kaldenv1.TransferResult](ctx, l.Server, request)
}

func (l *ledgerService) GetAccount(ctx context.Context, request *kaldenv1.GetAccountRequest) (*kaldenv1.Account, error) {
	return executeRequest[*kaldenv1.Account](ctx, l.Server, request)
}

func (l *ledgerService) ReadBalances(ctx context.Context, request *kaldenv1.ReadBalancesRequest) (*kaldenv1.ReadBalancesResponse, error) {
	return executeRequest[*kaldenv1.ReadBalancesResponse](ctx, l.Server, request)
}

func (l *ledgerService) ListEntries(ctx context.Context, request *kaldenv1.ListEntriesRequest) (*kaldenv1.ListEntriesResponse, error) {
	return executeRequest[*kaldenv1.ListEntriesResponse](ctx, l.Server, request)
}

func (l *ledgerService) GetRequest(ctx context.Context, request *kaldenv1.GetRequestRequest) (*kaldenv1.TransferResult, error) {
	return executeRequest[*kaldenv1.TransferResult](ctx, l.Server, request)
}

func (l *ledgerService) GetTransfer(ctx context.Context, request *kaldenv1.GetTransferRequest) (*kaldenv1.Transfer, error) {
	return executeRequest[*kaldenv1.Transfer](ctx, l.Server, request)
}

func (l *ledgerService) GetHold(ctx context.Context, request *kaldenv1.GetHoldRequest) (*kaldenv1.Hold, error) {
	return executeRequest[*kaldenv1.Hold](ctx, l.Server, request)
}

func (l *ledgerService) GetEvidence(ctx context.Context, request *kaldenv1.GetEvidenceRequest) (*kaldenv1.TransferEvidence, error) {
	return executeRequest[*kaldenv1.TransferEvidence](ctx, l.Server, request)
}

func (l *ledgerService) BatchOpenAccounts(ctx context.Context, request *kaldenv1.BatchOpenAccountsRequest) (*kaldenv1.BatchOpenAccountsResponse, error) {
	if err := ledger.ValidateBatchSize("accounts", len(request.Accounts)); err != nil {
		return nil, err
	}
	identity := authentication.GetCaller(ctx).Identity
	items := make([]item, len(request.Accounts))
	for index, account := range request.Accounts {
		if items[index].err, items[index].cost = checkFields(account), 1; items[index].err == nil {
			items[index].setRequest(identity, account)
		}
	}
	l.executeItems(ctx, items)
	response := &kaldenv1.BatchOpenAccountsResponse{Results: make([]*kaldenv1.OpenAccountResult, len(items))}
	for index := range items {
		if account, err := takeResult[*kaldenv1.Account](&items[index]); err != nil {
			response.Results[index] = &kaldenv1.OpenAccountResult{Error: ledger.NewError(err)}
		} else {
			response.Results[index] = &kaldenv1.OpenAccountResult{Account: account}
		}
	}
	return response, nil
}

func (l *ledgerService) PostTransfer(ctx context.Context, request *kaldenv1.TransferRequest) (*kaldenv1.TransferResult, error) {
	return l.postTransfers(ctx, []*kaldenv1.TransferRequest{request})[0], nil
}

func (l *ledgerService) BatchPostTransfers(ctx context.Context, request *kaldenv1.BatchPostTransfersRequest) (*kaldenv1.BatchPostTransfersResponse, error) {
	if err := ledger.ValidateBatchSize("transfers", len(request.Transfers)); err != nil {
		return nil, err
	}
	return &kaldenv1.BatchPostTransfersResponse{Results: l.postTransfers(ctx, request.Transfers)}, nil
}

// isRefusingBatch spares a batch that admission control would refuse its validation, its hashes and its time on the loop.
func (l *ledgerService) isRefusingBatch(identity string, transfers []*kaldenv1.TransferRequest) bool {
	cost := 0
	for _, transfer := range transfers {
		cost += getTransferCost(transfer)
	}
	return len(transfers) > 1 && l.scheduler.RefuseEarly(admission.Class{Identity: identity, Kind: getKind(admission.KindTransfer, cost)}, cost)
}

func (l *ledgerService) postTransfers(ctx context.Context, transfers []*kaldenv1.TransferRequest) []*kaldenv1.TransferResult {
	startTime := l.core.Loop.Now()
	identity := authentication.GetCaller(ctx).Identity
	items := make([]item, len(transfers))
	if l.isRefusingBatch(identity, transfers) {
		for index, transfer := range transfers {
			items[index].err, items[index].requestKey = admission.ErrOverloaded, transfer.GetRequestKey()
			items[index].state.Store(itemFinished)
		}
	} else {
		for index, transfer := range transfers {
			items[index].setTransfer(identity, transfer)
		}
		l.executeItems(ctx, items)
	}
	latency := l.core.Loop.Now() - startTime
	results := make([]*kaldenv1.TransferResult, len(items))
	for index := range items {
		results[index] = l.takeOperationResult(identity, &items[index], latency)
	}
	return results
}

// takeOperationResult is takeResult for a kaldenv1.Operation, and records its latency.
func (l *ledgerService) takeOperationResult(identity string, taken *item, latency time.Duration) *kaldenv1.TransferResult {
	result, err := takeResult[*kaldenv1.TransferResult](taken)
	if err != nil {
		result = buildTransferFailure(identity, taken.requestKey, err)
	}
	l.metrics.recordTransfer(result.Outcome, latency)
	return result
}
