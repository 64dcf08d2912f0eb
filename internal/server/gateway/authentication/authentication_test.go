package authentication

import (
	"crypto/tls"
	"crypto/x509"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kalden/kalden/internal/server/config"
)

func openCredentials(t *testing.T, credential config.Credential) (credentials *config.Credentials, path string) {
	credential.Name, credential.Identity, credential.Roles = "app", "app", config.AllRoles
	path = filepath.Join(t.TempDir(), "credentials.json")
	require.NoError(t, config.WriteJSON(path, config.CredentialsFile{Version: config.FormatVersion, Credentials: []config.Credential{credential}}, config.SecretMode))
	credentials, err := config.OpenCredentials(path)
	require.NoError(t, err)
	return credentials, path
}

func TestCertificateExpiresOnAnOpenConnection(t *testing.T) {
	for expiringIndex := range 2 {
		synctest.Test(t, func(t *testing.T) {
			chain := []*x509.Certificate{{Raw: []byte("leaf"), NotAfter: time.Now().Add(time.Hour)}, {NotAfter: time.Now().Add(time.Hour)}}
			chain[expiringIndex].NotAfter = time.Now().Add(time.Minute)
			credentials, _ := openCredentials(t, config.Credential{CertificateSHA256: config.GetDigest(chain[0].Raw)})
			connection := &tls.ConnectionState{VerifiedChains: [][]*x509.Certificate{chain}}
			stream, err := AuthenticateCaller(t.Context(), credentials, nil, connection)
			require.NoError(t, err)

			time.Sleep(time.Minute + time.Second)
			_, err = GetCaller(stream).FindCredential()
			require.Equal(t, codes.Unauthenticated, status.Code(err))
			_, err = AuthenticateCaller(t.Context(), credentials, nil, connection)
			require.ErrorContains(t, err, "expired at")
		})
	}
}

func TestUnreadableFileAcceptsNobody(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		credentials, path := openCredentials(t, config.Credential{TokenSHA256: config.GetDigest([]byte("token"))})
		stream, err := AuthenticateCaller(t.Context(), credentials, []string{"Bearer token"}, nil)
		require.NoError(t, err)
		require.NoError(t, os.Remove(path))
		time.Sleep(time.Second)
		_, err = GetCaller(stream).FindCredential()
		require.ErrorIs(t, err, ErrCredentialsUnavailable)
	})
}

func TestUnrecordedCredentialOnlyObservesAndRepairs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		credentials, _ := openCredentials(t, config.Credential{TokenSHA256: config.GetDigest([]byte("token"))})
		admission := config.NewAdmission()
		credentials.ObserveVersions(func(list []*config.Credential) { list[0].Admission = admission })
		ctx, err := AuthenticateCaller(t.Context(), credentials, []string{"Bearer token"}, &tls.ConnectionState{})
		require.NoError(t, err)
		listPermitted := func(credential *config.Credential) (permitted []config.Role) {
			for _, role := range append([]config.Role{AnyRole, LogReaderRole, ActionReaderRole}, credential.Roles...) {
				if err := CheckRole(credential, role, "call"); err == nil {
					permitted = append(permitted, role)
				} else {
					require.Equal(t, codes.Unavailable, status.Code(err))
				}
			}
			return permitted
		}
		credential := GetCaller(ctx).Credential
		require.Equal(t, []config.Role{AnyRole, ActionReaderRole, config.RoleMonitor, config.RoleAdmin}, listPermitted(credential))
		require.Equal(t, []config.Role{AnyRole}, listPermitted(&config.Credential{Roles: []config.Role{config.RoleAudit}, Admission: admission}))
		admission.Grant()
		require.Len(t, listPermitted(credential), 3+len(config.AllRoles))
	})
}
