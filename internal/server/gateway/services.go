package gateway

import (
	"context"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"google.golang.org/grpc"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/server/config"
)

// listServices returns every service of the API.
func (s *server) listServices() []service {
	return []service{
		newService(&kaldenv1.Ledger_ServiceDesc, &ledgerService{server: s}, ledgerRoles, kaldenv1.NewLedgerClient, kaldenv1.RegisterLedgerHandlerClient),
		newService(&kaldenv1.Evidence_ServiceDesc, &evidenceService{server: s}, evidenceRoles, kaldenv1.NewEvidenceClient, kaldenv1.RegisterEvidenceHandlerClient),
		newService(&kaldenv1.Backup_ServiceDesc, &backupService{server: s}, backupRoles, kaldenv1.NewBackupClient, kaldenv1.RegisterBackupHandlerClient),
		newService(&kaldenv1.Admin_ServiceDesc, &adminService{server: s}, adminRoles, kaldenv1.NewAdminClient, kaldenv1.RegisterAdminHandlerClient),
	}
}

// service is a gRPC service with its HTTP mapping and the role that each method needs.
type service struct {
	descriptor     *grpc.ServiceDesc
	implementation any
	roles          map[string]config.Role
	registerHTTP   func(*runtime.ServeMux, grpc.ClientConnInterface) error
}

func newService[Client any](
	descriptor *grpc.ServiceDesc, implementation any, roles map[string]config.Role,
	newClient func(grpc.ClientConnInterface) Client, register func(context.Context, *runtime.ServeMux, Client) error,
) service {
	return service{descriptor, implementation, roles, func(mux *runtime.ServeMux, connection grpc.ClientConnInterface) error {
		return register(context.Background(), mux, newClient(connection))
	}}
}
