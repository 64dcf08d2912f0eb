package apiserver

import (
	"context"
	"slices"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/server/config"
	"github.com/kalden/kalden/internal/server/gateway/admin"
	"github.com/kalden/kalden/internal/server/gateway/authentication"
)

// listServices returns every service of the API.
func (s *Server) listServices() []service {
	return []service{
		newService(&kaldenv1.Ledger_ServiceDesc, &ledgerService{Server: s}, ledgerRoles, kaldenv1.NewLedgerClient, kaldenv1.RegisterLedgerHandlerClient),
		newService(&kaldenv1.Evidence_ServiceDesc, &evidenceService{Server: s}, evidenceRoles, kaldenv1.NewEvidenceClient, kaldenv1.RegisterEvidenceHandlerClient),
		s.newFeedService(),
		newService(&kaldenv1.Proofs_ServiceDesc, &proofsService{Server: s}, proofsRoles, kaldenv1.NewProofsClient, kaldenv1.RegisterProofsHandlerClient),
		newService(&kaldenv1.Import_ServiceDesc, &importService{Server: s}, importRoles, kaldenv1.NewImportClient, kaldenv1.RegisterImportHandlerClient),
		newService(&kaldenv1.Search_ServiceDesc, &searchService{Server: s}, searchRoles, kaldenv1.NewSearchClient, kaldenv1.RegisterSearchHandlerClient),
		s.newCosigningService(),
		s.newHistoryService(),
		newService(&kaldenv1.Backup_ServiceDesc, &backupService{Server: s}, backupRoles, kaldenv1.NewBackupClient, kaldenv1.RegisterBackupHandlerClient),
		newService(&kaldenv1.Admin_ServiceDesc, s.admin, admin.Roles, kaldenv1.NewAdminClient, kaldenv1.RegisterAdminHandlerClient),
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

// authorizeCaller checks the caller of ctx against its current credential. A client decides how long
// after the header its request arrives, so the check of the header does not suffice.
func (s *Server) authorizeCaller(ctx context.Context, method string) (*config.Credential, error) {
	credential, err := authentication.GetCaller(ctx).FindCredential()
	if err != nil {
		return nil, err
	}
	return credential, s.authorizeMethod(credential, method)
}

// authorizeMethod checks that credential has the role of method. A method without a role is denied.
func (s *Server) authorizeMethod(credential *config.Credential, method string) error {
	role, isListed := s.roles[method]
	if !isListed {
		return status.Errorf(codes.PermissionDenied, "no role permits %s", method)
	}
	// A stream of reads also carries GetRequest, which needs RolePost. Each item is checked again.
	if method == kaldenv1.Ledger_StreamReads_FullMethodName && credential.HasRole(config.RolePost) {
		role = config.RolePost
	}
	return authentication.CheckRole(credential, role, method)
}

// authenticateCaller returns ctx with the caller of method on the connection of ctx.
func (s *Server) authenticateCaller(ctx context.Context, method string, authorization []string) (context.Context, error) {
	connection := getConnection(ctx)
	ctx, err := authentication.AuthenticateCaller(ctx, s.credentials, authorization, &connection.tlsState)
	connection.paced.RecordCall(authentication.GetIdentity(ctx))
	if err != nil {
		s.metrics.authenticationFailureCount.Inc()
		s.reportDenial(ctx, method, err)
		return ctx, err
	}
	connection.socket.RecordUse(authentication.GetCaller(ctx).Identity)
	return ctx, nil
}

// authorizeGRPC returns ctx with the caller, or refuses a gRPC call before any of its messages is read.
func (s *Server) authorizeGRPC(ctx context.Context, method string, authorization []string) (context.Context, error) {
	if isStandardMethod(method) {
		return withAnonymousCaller(ctx), nil
	}
	ctx, err := s.authenticateCaller(ctx, method, authorization)
	// The server refuses an unknown method, and a stream needs its role from its first message on. Whatever its
	// roles, the Go client opens StreamReads, whose heartbeats tell it which gateways to send unary calls to.
	if _, isListed := s.roles[method]; err == nil && isListed && method != kaldenv1.Ledger_StreamReads_FullMethodName {
		if err = s.authorizeMethod(authentication.GetCaller(ctx).Credential, method); err != nil {
			s.metrics.recordCall(method, status.Code(err), 0)
			s.reportDenial(ctx, method, err)
		}
	}
	return ctx, err
}

// ListIdentities implements admin.API.
func (s *Server) ListIdentities() (identities []string) {
	credentials, _ := s.credentials.ListCredentials() // The caller has just been authenticated with them.
	for _, credential := range credentials {
		if credential.HasRole(config.RolePost) {
			identities = append(identities, credential.Identity)
		}
	}
	slices.Sort(identities)
	return slices.Compact(identities)
}
