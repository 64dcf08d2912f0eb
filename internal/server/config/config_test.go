package config

import (
	"crypto/x509"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const validNode = `{
  "version": 1, "name": "node-1", "rack": "a", "address": "10.0.0.1:7400", "listen_address": ":7400",
  "seeds": ["10.0.0.2:7400"], "data_directory": "data", "memory_mib": 64, "placement": {"replace_after": "90s"},
  "cluster_tls": {"ca_file": "/etc/ca.crt", "certificate_file": "node.pem", "key_file": "node.pem"}
}`

func writeTemporaryFile(t *testing.T, content string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "file.json")
	require.NoError(t, os.WriteFile(path, []byte(content), SecretMode))
	return path
}

func TestLoadNodeResolvesPathsAgainstTheFile(t *testing.T) {
	path := writeTemporaryFile(t, "\ufeff"+validNode)
	node, err := LoadNode(path)
	require.NoError(t, err)
	require.Equal(t, filepath.Join(filepath.Dir(path), "data"), node.DataDirectory)
	require.Equal(t, filepath.Join(filepath.Dir(path), "node.pem"), node.ClusterTLS.KeyFile)
	require.Equal(t, "/etc/ca.crt", node.ClusterTLS.CAFile)
	require.Equal(t, 90*time.Second, node.Placement.GetSettings().ReplaceAfter)
	require.Equal(t, int64(64<<20), node.GetMemoryBytes())
}

func TestLoadNodeNamesTheBadField(t *testing.T) {
	for _, test := range []struct{ old, replacement, expected string }{
		{`"version": 1`, `"version": 2, "added_later": 1`, "version=2 is not supported"},
		{`"90s"`, `"90s",`, "line 3: invalid character"},
		{`"rack"`, `"rak"`, `unknown field "rak"`},
		{`"rack": "a"`, `"rack": "a", "rack": "b"`, `line 2: field "rack" occurs twice`},
		{`"90s"`, `"90s", "Replace_After": "1s"`, `line 3: field "Replace_After" occurs twice`},
		{`"node-1"`, `"../node"`, `name="../node"`},
		{`"10.0.0.1:7400"`, `"0.0.0.0:7400"`, `address="0.0.0.0:7400"`},
		{`"10.0.0.2:7400"`, `"10.0.0.2"`, `seeds[0]="10.0.0.2"`},
		{`":7400"`, `":74000"`, `listen_address=":74000"`},
		{`64`, `64, "cpu_affinity": {"loop_cpu": 2}`, "cpu_affinity.worker_cpus=[] must list CPUs other than loop_cpu=2"},
		{`64`, `64, "cpu_affinity": {"loop_cpu": 2, "worker_cpus": [1, 2]}`, "cpu_affinity.worker_cpus=[1 2]"},
		{`64`, `64, "cpu_affinity": {"loop_cpu": -1, "worker_cpus": [1]}`, "cpu_affinity.loop_cpu=-1"},
		{`64`, `1`, "memory_mib=1"},
		{`"90s"`, `"-1s"`, "placement.replace_after=-1s"},
		{`"90s"`, `"soon"`, `"soon"`},
		{`"/etc/ca.crt"`, `""`, "cluster_tls.ca_file is required"},
	} {
		_, err := LoadNode(writeTemporaryFile(t, strings.Replace(validNode, test.old, test.replacement, 1)))
		require.ErrorContains(t, err, test.expected)
	}
}

func TestCredentialsFollowTheFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		certificate := &x509.Certificate{Raw: []byte("certificate")}
		byToken := Credential{Name: "old", Identity: "app", Roles: []Role{RolePost}, TokenSHA256: GetDigest([]byte("token"))}
		byCertificate := Credential{Name: "new", Identity: "app", Roles: []Role{RoleRead}, CertificateSHA256: GetDigest(certificate.Raw)}
		path := filepath.Join(t.TempDir(), "credentials.json")
		writeCredentials := func(credentials ...Credential) {
			require.NoError(t, WriteJSON(path, CredentialsFile{Version: FormatVersion, Credentials: credentials}, SecretMode))
			time.Sleep(reloadInterval)
		}

		requireResult := func(credential *Credential, err error) *Credential {
			require.NoError(t, err)
			return credential
		}

		writeCredentials(byToken, byCertificate)
		credentials, err := OpenCredentials(path)
		require.NoError(t, err)
		require.Equal(t, &byToken, requireResult(credentials.FindCredential(NewTokenKey("token"))))
		require.Equal(t, &byCertificate, requireResult(credentials.FindCredential(NewCertificateKey(certificate))))
		require.Nil(t, requireResult(credentials.FindCredential(NewTokenKey("other"))))
		require.Nil(t, requireResult(credentials.FindCredential(NewTokenKey(string(certificate.Raw)))), "a certificate is public, so it must not work as a token")

		writeCredentials(byCertificate)
		require.Nil(t, requireResult(credentials.FindCredential(NewTokenKey("token"))))

		byToken.Roles = []Role{"superuser"}
		writeCredentials(byToken)
		_, err = credentials.FindCredential(NewCertificateKey(certificate))
		require.ErrorContains(t, err, `"superuser"`, "an invalid file must not leave a removed credential in use")
		_, err = OpenCredentials(path)
		require.ErrorContains(t, err, `"superuser"`)
	})
}
