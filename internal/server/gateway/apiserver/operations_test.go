package apiserver

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/server/config"
)

func TestOpeningWithCreditNeedsManageOrTheRolesOfAnImport(t *testing.T) {
	for _, test := range []struct {
		roles    []config.Role
		expected codes.Code
	}{
		{nil, codes.PermissionDenied},
		{[]config.Role{config.RoleImport}, codes.PermissionDenied},
		{[]config.Role{config.RoleForce}, codes.PermissionDenied},
		{[]config.Role{config.RoleManage}, codes.OK},
		{[]config.Role{config.RoleImport, config.RoleForce}, codes.OK},
	} {
		credential := &config.Credential{Roles: append(test.roles, config.RolePost)}
		require.NoError(t, authorizeContent(credential, &kaldenv1.OpenAccountRequest{}))
		for _, opening := range []*kaldenv1.OpenAccountRequest{{AllowNegative: true}, {OverdraftLimit: 1}} {
			for _, request := range []any{opening, &kaldenv1.BatchOpenAccountsRequest{Accounts: []*kaldenv1.OpenAccountRequest{nil, opening}}} {
				require.Equal(t, test.expected, status.Code(authorizeContent(credential, request)), "roles=%v request=%v", test.roles, request)
			}
		}
	}
}
