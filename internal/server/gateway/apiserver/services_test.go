package apiserver

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/server/config"
)

func TestEveryUnaryMethodHasARole(t *testing.T) {
	for _, registered := range (&Server{}).listServices() {
		for _, method := range registered.descriptor.Methods {
			require.Contains(t, registered.roles, "/"+registered.descriptor.ServiceName+"/"+method.MethodName)
		}
		// A stream passes no interceptor, so its handler must authorize each item itself.
		if registered.descriptor != &kaldenv1.Ledger_ServiceDesc && registered.descriptor.ServiceName != kaldenv1.Feed_ServiceDesc.ServiceName {
			require.Empty(t, registered.descriptor.Streams, registered.descriptor.ServiceName)
		}
	}
}

func TestMethodWithoutRoleIsDenied(t *testing.T) {
	err := (&Server{roles: ledgerRoles}).authorizeMethod(&config.Credential{Roles: config.AllRoles}, "/kalden.v1.Ledger/Unlisted")
	require.Equal(t, codes.PermissionDenied, status.Code(err))
}

func TestAuditAndAdminReadWhatTheirCommandsVerify(t *testing.T) {
	for method, expectedRoles := range map[string][]config.Role{
		kaldenv1.Evidence_GetCheckpoint_FullMethodName:       {config.RoleRead, config.RoleAudit},
		kaldenv1.Evidence_GetConsistencyProof_FullMethodName: {config.RoleRead, config.RoleAudit},
		kaldenv1.Evidence_GetSigningKey_FullMethodName:       {config.RoleRead, config.RoleAudit, config.RoleAdmin},
		kaldenv1.Evidence_GetReceipt_FullMethodName:          {config.RoleRead},
	} {
		var roles []config.Role
		for _, role := range config.AllRoles {
			if (&Server{roles: evidenceRoles}).authorizeMethod(&config.Credential{Roles: []config.Role{role}}, method) == nil {
				roles = append(roles, role)
			}
		}
		require.ElementsMatch(t, expectedRoles, roles, method)
	}
}
