package apiserver

import (
	"cmp"
	"context"
	"net/http"
	"regexp"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/domain/ledger"
	"github.com/kalden/kalden/internal/server/config"
	"github.com/kalden/kalden/internal/server/gateway/authentication"
)

// operationPathPattern matches the paths of the calls whose request is a kaldenv1.Operation.
var operationPathPattern = regexp.MustCompile(`^/v1/(transfers(/[^/]*:reverse)?|holds(/[^/]*:(capture|update|void))?|accounts/[^/]*:update)$`)

func isOperationRequest(request *http.Request) bool {
	return request.Method == http.MethodPost && operationPathPattern.MatchString(request.URL.EscapedPath())
}

// authorizeContent checks the roles that request needs besides that of its method. A batch fails as a whole.
func authorizeContent(credential *config.Credential, request any) (err error) {
	requireRole := func(isRequired bool, role config.Role, subject string) {
		if isRequired && err == nil {
			err = authentication.CheckRole(credential, role, subject)
		}
	}
	switch request := request.(type) {
	case *kaldenv1.TransferRequest:
		requireRole(request.GetForce(), config.RoleForce, "force=true")
		requireRole(request.GetOriginalTime() != "", config.RoleImport, "original_time")
	case *kaldenv1.ReverseTransferRequest:
		requireRole(request.Force, config.RoleForce, "force=true")
	case *kaldenv1.OpenAccountRequest:
		requireRole(request.GetOriginalTime() != "", config.RoleImport, "original_time")
		// The roles of an import suffice, because they can already overdraw any account.
		if !credential.HasRole(config.RoleImport) || !credential.HasRole(config.RoleForce) {
			requireRole(request.GetAllowNegative(), config.RoleManage, "allow_negative=true")
			requireRole(request.GetOverdraftLimit() > 0, config.RoleManage, "overdraft_limit")
		}
	case *kaldenv1.UpdateAccountRequest:
		requireRole(true, config.RoleManage, "an account update")
	case *kaldenv1.BatchPostTransfersRequest:
		for _, transfer := range request.Transfers {
			err = cmp.Or(err, authorizeContent(credential, transfer))
		}
	case *kaldenv1.BatchOpenAccountsRequest:
		for _, account := range request.Accounts {
			err = cmp.Or(err, authorizeContent(credential, account))
		}
	}
	return err
}

// setStreamOperation prepares an item of StreamTransfers, unless refusal is set.
func (i *item) setStreamOperation(credential *config.Credential, received *kaldenv1.TransferItem, refusal error) {
	operation, operationCount := received.GetOperation()
	if operation != nil {
		i.requestKey = operation.GetRequestKey()
	}
	if operationCount != 1 {
		i.err = status.Errorf(codes.InvalidArgument, "the item has %d of transfer, create_hold, capture_hold, update_hold, void_hold, reverse_transfer and update_account; one is required", operationCount)
	} else if i.err = cmp.Or(authorizeContent(credential, operation), checkOwnFields(received), authorizeScope(credential, config.RolePost, operation), refusal); i.err == nil {
		i.setOperation(credential.Identity, operation)
		i.applyScope(credential, operation)
		i.reservedBytes = estimateCallBytes(operation)
	}
}

func (i *item) setOperation(identity string, operation kaldenv1.Operation) {
	if transfer, isTransfer := operation.(*kaldenv1.TransferRequest); isTransfer {
		i.setTransfer(identity, transfer)
		return
	}
	if i.requestKey, i.cost, i.err = operation.GetRequestKey(), 1, checkFields(operation); i.err != nil {
		return
	}
	var call ledger.Call[*kaldenv1.TransferResult]
	switch request := operation.(type) {
	case *kaldenv1.CreateHoldRequest:
		call = ledger.NewCreateHoldCall(identity, request)
	case *kaldenv1.CaptureHoldRequest:
		call = ledger.NewCaptureHoldCall(identity, request)
	case *kaldenv1.UpdateHoldRequest:
		call = ledger.NewUpdateHoldCall(identity, request)
	case *kaldenv1.VoidHoldRequest:
		call = ledger.NewVoidHoldCall(identity, request)
	case *kaldenv1.ReverseTransferRequest:
		call = ledger.NewReverseTransferCall(identity, request)
	case *kaldenv1.UpdateAccountRequest:
		call = ledger.NewUpdateAccountCall(identity, request)
	}
	i.call = restrictAmbiguousCall(identity, operation, call)
}

func (l *ledgerService) executeOperation(ctx context.Context, operation kaldenv1.Operation) (*kaldenv1.TransferResult, error) {
	startTime, caller := l.core.Loop.Now(), authentication.GetCaller(ctx)
	items := make([]item, 1)
	items[0].setOperation(caller.Identity, operation)
	items[0].applyScope(caller.Credential, operation)
	l.executeItems(ctx, items)
	result := l.takeOperationResult(caller.Identity, &items[0], l.core.Loop.Now()-startTime)
	if result.Reason == kaldenv1.Reason_PERMISSION_DENIED {
		return nil, status.Error(codes.PermissionDenied, result.Message)
	}
	return result, nil
}

func (l *ledgerService) CreateHold(ctx context.Context, request *kaldenv1.CreateHoldRequest) (*kaldenv1.TransferResult, error) {
	return l.executeOperation(ctx, request)
}

func (l *ledgerService) CaptureHold(ctx context.Context, request *kaldenv1.CaptureHoldRequest) (*kaldenv1.TransferResult, error) {
	return l.executeOperation(ctx, request)
}

func (l *ledgerService) UpdateHold(ctx context.Context, request *kaldenv1.UpdateHoldRequest) (*kaldenv1.TransferResult, error) {
	return l.executeOperation(ctx, request)
}

func (l *ledgerService) VoidHold(ctx context.Context, request *kaldenv1.VoidHoldRequest) (*kaldenv1.TransferResult, error) {
	return l.executeOperation(ctx, request)
}

func (l *ledgerService) ReverseTransfer(ctx context.Context, request *kaldenv1.ReverseTransferRequest) (*kaldenv1.TransferResult, error) {
	return l.executeOperation(ctx, request)
}

func (l *ledgerService) UpdateAccount(ctx context.Context, request *kaldenv1.UpdateAccountRequest) (*kaldenv1.TransferResult, error) {
	return l.executeOperation(ctx, request)
}
