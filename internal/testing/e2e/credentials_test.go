//go:build cluster

package e2e

import (
	"crypto/tls"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/client"
	"github.com/kalden/kalden/internal/operations/provision"
	"github.com/kalden/kalden/internal/server/config"
)

func (f *fixture) createCredential(t *testing.T, name, identity string, role config.Role, useCertificate bool) client.Options {
	require.NoError(t, f.layout.Update(func(directory *provision.Directory) error {
		return directory.CreateCredential(name, identity, []config.Role{role}, useCertificate)
	}))
	return loadOptions(t, f.layout.GetClusterFile(name))
}

// waitUntilAccepted waits until every gateway has loaded the credential in options.
func waitUntilAccepted(t *testing.T, options client.Options) {
	h := newHTTPClient(t, options)
	for _, h.url = range options.URLs {
		waitUntil(t, func() bool {
			httpStatus, _ := h.sendRequest("/metrics", "")
			return httpStatus == http.StatusOK
		})
	}
}

func (f *fixture) testRoles(t *testing.T) {
	newHTTPClient(t, f.admin).openAccounts("roles")
	calls := []struct {
		path, body string
		role       config.Role
	}{
		{"/v1/accounts", `{"id": "roles-bob", "currency": "EUR"}`, config.RolePost},
		{"/v1/accounts:batch", `{}`, config.RolePost},
		{"/v1/transfers", formatDeposit("roles", "1", 1), config.RolePost},
		{"/v1/transfers:batch", `{}`, config.RolePost},
		{"/v1/requests/roles-1", "", config.RolePost},
		{"/v1/requests:cancel", `{"request_key": "roles-cancelled"}`, config.RolePost},
		{"/v1/holds", `{}`, config.RolePost},
		{"/v1/holds/1:capture", `{}`, config.RolePost},
		{"/v1/holds/1:void", `{}`, config.RolePost},
		{"/v1/transfers/1:reverse", `{}`, config.RolePost},
		{"/v1/holds/1", "", config.RoleRead},
		{"/v1/accounts/roles-alice", "", config.RoleRead},
		{"/v1/accounts/roles-alice/entries", "", config.RoleRead},
		{"/v1/balances:read", `{"account_ids": ["roles-alice"]}`, config.RoleRead},
		{"/v1/transfers/1/evidence", "", config.RoleRead},
		{"/v1/audit/accounts", "", config.RoleAudit},
		{"/v1/feed", "", config.RoleAudit},
		{"/v1/transfers:import", `{}`, "import and force"},
		{"/v1/cosigning/checkpoint", "", config.RoleWitness},
		{"/v1/overview", "", config.RoleMonitor},
		{"/v1/call-profile", "", config.RoleMonitor},
		{"/v1/floor", "", config.RoleMonitor},
		{"/v1/requests:look-up?identity=admin&request_key=roles-1", "", config.RoleMonitor},
		{"/v1/nodes:undrain", `{}`, config.RoleAdmin},
		{"/debug/pprof/", "", config.RoleAdmin},
	}
	optionsByRole := map[config.Role]client.Options{}
	for _, role := range config.AllRoles {
		optionsByRole[role] = f.createCredential(t, "only-"+string(role), string(role)+"-client", role, false)
	}
	for role, options := range optionsByRole {
		waitUntilAccepted(t, options)
		h := newHTTPClient(t, options)
		for _, call := range calls {
			httpStatus, content := h.sendRequest(call.path, call.body)
			require.Equal(t, role != call.role, httpStatus == http.StatusForbidden, "role=%s path=%s: %d %s", role, call.path, httpStatus, content)
		}
		// The client uses the streams, also to select the gateway of a unary call.
		c := openClient(t, options)
		_, statusErr := c.Admin.GetStatus(t.Context(), &kaldenv1.GetStatusRequest{})
		require.NoError(t, statusErr, "role=%s", role)
		result := c.PostTransfer(t.Context(), buildDeposit("roles", "2", 1))
		require.Equal(t, role == config.RolePost, result.Outcome == kaldenv1.Outcome_COMMITTED, "role=%s: %v", role, result)
		require.Equal(t, role != config.RolePost, result.Outcome == kaldenv1.Outcome_NOT_ATTEMPTED, "role=%s: %v", role, result)
		_, err := c.Ledger.GetAccount(t.Context(), &kaldenv1.GetAccountRequest{Id: "roles-alice"})
		require.Equal(t, role != config.RoleRead, status.Code(err) == codes.PermissionDenied, "role=%s: %v", role, err)
		_, err = f.dialGRPC(t, options).GetAccount(attachToken(t.Context(), options), &kaldenv1.GetAccountRequest{Id: "roles-alice"})
		require.Equal(t, role != config.RoleRead, status.Code(err) == codes.PermissionDenied, "role=%s: %v", role, err)
		stream, err := f.dialGRPC(t, options).StreamReads(attachToken(t.Context(), options))
		require.NoError(t, err)
		require.NoError(t, stream.Send(&kaldenv1.StreamReadsRequest{Items: []*kaldenv1.ReadItem{{ItemId: 1}}}))
		for response := new(kaldenv1.StreamReadsResponse); err == nil && len(response.Results) == 0; { // It skips heartbeats.
			response, err = stream.Recv()
		}
		require.Equal(t, role != config.RoleRead && role != config.RolePost, status.Code(err) == codes.PermissionDenied, "role=%s: %v", role, err)
	}

	for _, token := range []string{"", "wrong"} {
		options := f.admin
		options.Token = token
		h := newHTTPClient(t, options)
		for _, call := range calls {
			h.requireResponse(call.path, call.body, http.StatusUnauthorized, nil)
		}
		_, err := f.dialGRPC(t, options).PostTransfer(attachToken(t.Context(), options), buildDeposit("roles", "3", 1))
		requireCode(t, codes.Unauthenticated, err)
	}
	admin := newHTTPClient(t, f.admin)
	admin.requireBalance("roles-alice", 2)
	admin.requireResponse("/v1/requests/roles-1", "", http.StatusOK, object{"outcome": "NOT_FOUND"})
}

func (f *fixture) testClientCertificate(t *testing.T) {
	admin := newHTTPClient(t, f.admin)
	admin.openAccounts("certificate")
	admin.requireResponse("/v1/transfers", formatDeposit("certificate", "1", 1), http.StatusOK, nil)

	// A second credential of the same identity shares its request keys.
	options := f.createCredential(t, "certificate", provision.AdminCredential, config.RolePost, true)
	waitUntilAccepted(t, options)
	newHTTPClient(t, options).requireResponse("/v1/transfers", formatDeposit("certificate", "1", 1), http.StatusOK, object{"replayed": true})
	require.True(t, openClient(t, options).PostTransfer(t.Context(), buildDeposit("certificate", "1", 1)).Replayed)

	// The client trusts the node here, so that only the node's verification can fail.
	gateway, err := config.LoadGateway(provision.GetConfigFile(f.layout.GetGatewayDirectory(f.cluster.Gateways[0].Name)))
	require.NoError(t, err)
	options.CAFile = gateway.ClusterTLS.CAFile
	connection, err := tls.Dial("tcp", f.cluster.Nodes[0].Address, loadTLS(t, options))
	require.NoError(t, err, "in TLS 1.3 the server's verdict follows the client's handshake")
	defer connection.Close()
	require.NoError(t, connection.SetDeadline(time.Now().Add(testTimeout)))
	_, err = connection.Read(make([]byte, 1))
	require.ErrorContains(t, err, "remote error: tls: unknown certificate authority")
}

func (f *fixture) testRevocation(t *testing.T) {
	options := f.createCredential(t, "revoked", "revoked", config.RoleRead, false)
	waitUntilAccepted(t, options)
	stream, err := f.dialGRPC(t, options).StreamReads(attachToken(t.Context(), options))
	require.NoError(t, err)
	_, err = stream.Recv()
	require.NoError(t, err)
	c := openClient(t, options)

	require.NoError(t, f.layout.Update(func(directory *provision.Directory) error { return directory.RevokeCredential("revoked") }))
	waitUntil(t, func() bool {
		_, err = stream.Recv()
		return err != nil
	})
	requireCode(t, codes.Unauthenticated, err)
	newHTTPClient(t, options).requireResponse("/v1/accounts/any", "", http.StatusUnauthorized, nil)
	waitUntil(t, func() bool {
		_, err := c.Ledger.GetAccount(t.Context(), &kaldenv1.GetAccountRequest{Id: "any"})
		return status.Code(err) == codes.Unauthenticated
	})
}

func (f *fixture) testClientCertificateRotation(t *testing.T) {
	previous, next := f.createCredential(t, "rotated-1", "rotated", config.RoleRead, true), f.createCredential(t, "rotated-2", "rotated", config.RoleRead, true)
	waitUntilAccepted(t, next)
	c := openClient(t, previous)
	readAccount := func(caller *client.Client) codes.Code {
		_, err := caller.Ledger.GetAccount(t.Context(), &kaldenv1.GetAccountRequest{Id: "any"})
		return status.Code(err)
	}
	require.Equal(t, codes.NotFound, readAccount(c))
	kept := previous
	kept.CertificateFile = filepath.Join(t.TempDir(), "kept.pem")
	kept.KeyFile = kept.CertificateFile
	require.NoError(t, os.Link(previous.CertificateFile, kept.CertificateFile))
	require.NoError(t, os.Rename(next.CertificateFile, previous.CertificateFile))
	require.NoError(t, f.layout.Update(func(directory *provision.Directory) error { return directory.RevokeCredential("rotated-1") }))
	revoked := openClient(t, kept)
	waitUntil(t, func() bool {
		isRevoked := readAccount(revoked) == codes.Unauthenticated
		require.Equal(t, codes.NotFound, readAccount(c))
		return isRevoked
	})
}

func (f *fixture) testCertificateRenewal(t *testing.T) {
	gateway := f.cluster.Gateways[0]
	getSerialNumber := func() string {
		connection, err := tls.Dial("tcp", gateway.Address, loadTLS(t, f.admin))
		require.NoError(t, err)
		defer connection.Close()
		return connection.ConnectionState().PeerCertificates[0].SerialNumber.String()
	}
	previous := getSerialNumber()
	require.NoError(t, f.layout.Update(func(directory *provision.Directory) error {
		_, err := directory.RenewCertificates([]string{gateway.Name})
		return err
	}))
	waitUntil(t, func() bool { return getSerialNumber() != previous })
}
