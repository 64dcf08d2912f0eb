package apiserver

import (
	"context"
	"path/filepath"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/server/config"
	"github.com/kalden/kalden/internal/server/gateway/admission"
	"github.com/kalden/kalden/internal/server/gateway/authentication"
)

// newTestServer returns a Server without a core, and the context of a caller that has roles.
func newTestServer(t *testing.T, roles ...config.Role) (*Server, context.Context) {
	path := filepath.Join(t.TempDir(), "credentials.json")
	credential := config.Credential{Name: "app", Identity: "app", Roles: roles, TokenSHA256: config.GetDigest([]byte("token"))}
	require.NoError(t, config.WriteJSON(path, config.CredentialsFile{Version: config.FormatVersion, Credentials: []config.Credential{credential}}, config.SecretMode))
	credentials, err := config.OpenCredentials(path)
	require.NoError(t, err)
	ctx, err := authentication.AuthenticateCaller(t.Context(), credentials, []string{"Bearer token"}, nil)
	require.NoError(t, err)
	return &Server{roles: ledgerRoles, metrics: newMetrics(prometheus.NewRegistry()), memory: admission.NewMemoryBudget(memoryBudgetBytes)}, ctx
}
