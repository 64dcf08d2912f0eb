package restore_test

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"math/big"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/operations/backup"
	"github.com/kalden/kalden/internal/operations/backup/backuptest"
	"github.com/kalden/kalden/internal/operations/backupformat"
	"github.com/kalden/kalden/internal/operations/objectstore"
)

// writeBackupWithGateway returns an attached backup whose writer knows one gateway, and one CA in DER encoding.
func writeBackupWithGateway(t *testing.T, c *backuptest.Cluster, gateway *httptest.Server, authority []byte) objectstore.Store {
	store := c.WriteBackup(t)
	writer := c.NewWriter(store)
	writer.ReadGateways = func() (backupformat.Gateways, error) {
		return backupformat.Gateways{
			URLs: []string{"https://" + gateway.Listener.Addr().String()}, Authorities: string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: authority})),
		}, nil
	}
	_, err := writer.RunRound(t.Context(), backup.RoundOptions{})
	require.NoError(t, err)
	// An unreadable cluster file neither stops the backup nor erases its gateways.
	writer.ReadGateways = func() (backupformat.Gateways, error) { return backupformat.Gateways{}, backuptest.ErrInjected }
	c.AddTransfers(1)
	_, err = writer.RunRound(t.Context(), backup.RoundOptions{})
	require.NoError(t, err)
	return store
}

func TestRestoreIsRefusedWhileAnOldGatewayAnswers(t *testing.T) {
	old, gateway := backuptest.NewCluster(3), httptest.NewTLSServer(http.NotFoundHandler())
	defer gateway.Close()
	options := old.NewRestoreOptions(t, writeBackupWithGateway(t, old, gateway, gateway.Certificate().Raw))
	for _, options.IsMoved = range []bool{true, false} {
		backuptest.RequireRefusal(t.Context(), t, options, gateway.URL)
	}
	require.ErrorContains(t, planRestore(t, options), gateway.URL)
	gateway.Close()
	_, err := backuptest.RunRestore(t.Context(), options)
	require.NoError(t, err)
}

func TestRestoreBesideAPausedGatewayNeedsAssumeStopped(t *testing.T) {
	t.Parallel()
	old, gateway := backuptest.NewCluster(3), httptest.NewUnstartedServer(http.NotFoundHandler())
	defer gateway.Close()
	options := old.NewRestoreOptions(t, writeBackupWithGateway(t, old, gateway, nil))
	backuptest.RequireRefusal(t.Context(), t, options, "may be paused")
	options.AssumesStopped = true
	_, err := backuptest.RunRestore(t.Context(), options)
	require.NoError(t, err)
}

func TestServerOfAnotherAuthorityIsNoOldGateway(t *testing.T) {
	old, server := backuptest.NewCluster(3), httptest.NewTLSServer(http.NotFoundHandler())
	defer server.Close()
	template, key := &x509.Certificate{SerialNumber: big.NewInt(1), IsCA: true, BasicConstraintsValid: true}, evidence.GenerateKey()
	authority, err := x509.CreateCertificate(nil, template, template, key.Public(), key)
	require.NoError(t, err)
	_, err = backuptest.RunRestore(t.Context(), old.NewRestoreOptions(t, writeBackupWithGateway(t, old, server, authority)))
	require.NoError(t, err)
}

func TestGatewayThatReturnsDuringARestorePreventsItsPublication(t *testing.T) {
	var isRunning atomic.Bool
	old, gateway := backuptest.NewCluster(3), httptest.NewUnstartedServer(http.NotFoundHandler())
	gateway.TLS = &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (_ *tls.Config, err error) {
		if !isRunning.Load() {
			err = hello.Conn.Close()
		}
		return nil, err
	}}
	gateway.StartTLS()
	defer gateway.Close()
	options := old.NewRestoreOptions(t, writeBackupWithGateway(t, old, gateway, gateway.Certificate().Raw))
	options.ReportProgress = func(string, int64, int64) { isRunning.Store(true) }
	backuptest.RequireRefusal(t.Context(), t, options, gateway.URL)
	require.True(t, isRunning.Load())
}

func TestPrivateKeyInACAFileIsNotBackedUp(t *testing.T) {
	certificate := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: []byte("public")})
	privateKey := pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: []byte("secret")})
	require.Equal(t, string(certificate), backupformat.NewGateways(nil, append(privateKey, certificate...)).Authorities)
}
