package apiserver

import (
	"context"
	"fmt"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/domain/ledger"
	"github.com/kalden/kalden/internal/server/config"
	"github.com/kalden/kalden/internal/server/gateway/admission"
	"github.com/kalden/kalden/internal/server/gateway/authentication"
)

var importRoles = map[string]config.Role{kaldenv1.Import_ImportTransfers_FullMethodName: config.RoleImport}

type importService struct {
	kaldenv1.UnimplementedImportServer
	*Server
}

// ImportTransfers is one item of admission control, because its transfers wait for each other.
func (s *importService) ImportTransfers(ctx context.Context, request *kaldenv1.ImportTransfersRequest) (*kaldenv1.ImportTransfersResponse, error) {
	caller := authentication.GetCaller(ctx)
	credential, err := caller.FindCredential()
	for _, role := range []config.Role{config.RoleForce, config.RolePost} {
		if err == nil {
			err = authentication.CheckRole(credential, role, kaldenv1.Import_ImportTransfers_FullMethodName)
		}
	}
	if err != nil {
		return nil, err
	}
	kind := admission.KindTransfer
	if request.CompareOnly {
		kind = admission.KindLookup
	}
	call := ledger.NewImportCall(caller.Identity, request)
	if credential.IsLimited() {
		call = ledger.GuardImport(caller.Identity, request, call, func() error {
			return newScopeDenial(credential, fmt.Errorf("another identity has begun the import with import_id=%q", request.ImportId))
		})
	}
	items := []item{{kind: kind, cost: min(max(ledger.CountImportPostings(request), 1), ledger.MaxImportPostingCount), call: call}}
	s.executeItems(ctx, items)
	return takeResult[*kaldenv1.ImportTransfersResponse](&items[0])
}
