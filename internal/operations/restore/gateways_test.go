package restore_test

import (
	"crypto/tls"
	"crypto/x509"
	"math/big"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/operations/backup"
	"github.com/kalden/kalden/internal/operations/backup/backuptest"
	"github.com/kalden/kalden/internal/operations/objectstore"
)

// writeBackupWithGateway returns an attached backup whose writer knows one gateway.
func writeBackupWithGateway(t *testing.T, c *backuptest.Cluster, gateway *httptest.Server) objectstore.Store {
	store := c.WriteBackup(t)
	writer := c.NewWriter(store)
	writer.ReadGatewayURLs = func() ([]string, error) {
		return []string{"https://" + gateway.Listener.Addr().String()}, nil
	}
	_, err := writer.RunRound(t.Context(), backup.RoundOptions{})
	require.NoError(t, err)
	// An unreadable cluster file neither stops the backup nor erases its gateways.
	writer.ReadGatewayURLs = func() ([]string, error) { return nil, backuptest.ErrInjected }
	c.AddTransfers(1)
	_, err = writer.RunRound(t.Context(), backup.RoundOptions{})
	require.NoError(t, err)
	return store
}

func TestRestoreIsRefusedWhileAnOldGatewayAnswers(t *testing.T) {
	old, gateway := backuptest.NewCluster(3), httptest.NewTLSServer(http.NotFoundHandler())
	defer gateway.Close()
	options := old.NewRestoreOptions(t, writeBackupWithGateway(t, old, gateway))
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
	options := old.NewRestoreOptions(t, writeBackupWithGateway(t, old, gateway))
	backuptest.RequireRefusal(t.Context(), t, options, "may be paused")
	options.AssumesStopped = true
	_, err := backuptest.RunRestore(t.Context(), options)
	require.NoError(t, err)
}

func TestRestoreIsRefusedBesideAGatewayThatFailsTheHandshake(t *testing.T) {
	template, key := &x509.Certificate{SerialNumber: big.NewInt(1)}, evidence.GenerateKey()
	certificate, err := x509.CreateCertificate(nil, template, template, key.Public(), key)
	require.NoError(t, err)
	for name, config := range map[string]*tls.Config{
		"unknown CA":          nil,
		"expired certificate": {Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: key}}},
		"TLS alert":           {GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) { return nil, backuptest.ErrInjected }},
	} {
		t.Run(name, func(t *testing.T) {
			old, gateway := backuptest.NewCluster(3), httptest.NewUnstartedServer(http.NotFoundHandler())
			gateway.TLS = config
			gateway.StartTLS()
			defer gateway.Close()
			backuptest.RequireRefusal(t.Context(), t, old.NewRestoreOptions(t, writeBackupWithGateway(t, old, gateway)), gateway.URL)
		})
	}
}

func TestServerWithoutTLSIsNoOldGateway(t *testing.T) {
	old, server := backuptest.NewCluster(3), httptest.NewServer(http.NotFoundHandler())
	defer server.Close()
	_, err := backuptest.RunRestore(t.Context(), old.NewRestoreOptions(t, writeBackupWithGateway(t, old, server)))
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
	options := old.NewRestoreOptions(t, writeBackupWithGateway(t, old, gateway))
	options.ReportProgress = func(string, int64, int64) { isRunning.Store(true) }
	backuptest.RequireRefusal(t.Context(), t, options, gateway.URL)
	require.True(t, isRunning.Load())
}
