package restore_test

import (
	"crypto/tls"
	"crypto/x509"
	"math/big"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/operations/backup"
	"github.com/kalden/kalden/internal/operations/backup/backuptest"
)

// newRestoreWithGateways returns the options for an attached backup whose writer knows the gateways at addresses.
func newRestoreWithGateways(t *testing.T, c *backuptest.AttestingCluster, addresses ...net.Addr) backuptest.RestoreOptions {
	writer := c.StartWriter(t)
	writer.ReadGatewayURLs = func() (urls []string, _ error) {
		for _, address := range addresses {
			urls = append(urls, "https://"+address.String())
		}
		return urls, nil
	}
	_, err := writer.RunRound(t.Context(), backup.RoundOptions{})
	require.NoError(t, err)
	// An unreadable cluster file neither stops the backup nor erases its gateways.
	writer.ReadGatewayURLs = func() ([]string, error) { return nil, backuptest.ErrInjected }
	c.AddTransfers(1)
	_, err = writer.RunRound(t.Context(), backup.RoundOptions{})
	require.NoError(t, err)
	options := newOptionsWithStartTime(t, c, c.Store)
	options.SkipsGatewayCheck = false
	return options
}

// reserveAddress returns an address that refuses connections, until listen is called with the length of its accept queue.
func reserveAddress(t *testing.T) (address net.Addr, listen func(backlog int)) {
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, unix.Close(socket)) })
	require.NoError(t, unix.Bind(socket, &unix.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}}))
	bound, err := unix.Getsockname(socket)
	require.NoError(t, err)
	return &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: bound.(*unix.SockaddrInet4).Port}, func(backlog int) { assert.NoError(t, unix.Listen(socket, backlog)) }
}

func requireNeedsSkippedCheck(t *testing.T, options backuptest.RestoreOptions, expectedMessage string) {
	t.Helper()
	backuptest.RequireRefusal(t.Context(), t, options, expectedMessage)
	options.SkipsGatewayCheck = true
	_, err := backuptest.RunRestore(t.Context(), options)
	require.NoError(t, err)
}

func requireNeedsAssumeStopped(t *testing.T, options backuptest.RestoreOptions) {
	t.Helper()
	options.AssumesStopped = false
	for _, options.SkipsGatewayCheck = range []bool{true, false} {
		backuptest.RequireRefusal(t.Context(), t, options, "add --assume-stopped")
	}
	options.AssumesStopped = true
	_, err := backuptest.RunRestore(t.Context(), options)
	require.NoError(t, err)
}

func TestRestoreIsRefusedWhileAnOldGatewayAnswers(t *testing.T) {
	gateway := httptest.NewTLSServer(http.NotFoundHandler())
	defer gateway.Close()
	stoppedAddress, _ := reserveAddress(t)
	options := newRestoreWithGateways(t, backuptest.NewAttestingCluster(t), stoppedAddress, gateway.Listener.Addr())
	for _, options.IsMoved = range []bool{true, false} {
		backuptest.RequireRefusal(t.Context(), t, options, gateway.URL)
	}
	require.ErrorContains(t, planRestore(t, options), gateway.URL)
	_, err := backuptest.RunRestore(t.Context(), newRestoreWithGateways(t, backuptest.NewAttestingCluster(t), stoppedAddress))
	require.NoError(t, err)
}

func TestRestoreIsRefusedBesideAPausedGateway(t *testing.T) {
	address, listen := reserveAddress(t)
	listen(16)
	requireNeedsSkippedCheck(t, newRestoreWithGateways(t, backuptest.NewAttestingCluster(t), address), "may be paused")
}

func TestRestoreBesideAnUnreachableGatewayNeedsAssumeStopped(t *testing.T) {
	t.Parallel()
	// With a full accept queue, connections time out.
	address, listen := reserveAddress(t)
	listen(0)
	connection, err := new(net.Dialer).DialContext(t.Context(), "tcp", address.String())
	require.NoError(t, err)
	defer connection.Close()
	requireNeedsAssumeStopped(t, newRestoreWithGateways(t, backuptest.NewAttestingCluster(t), address))
}

func TestRestoreWithoutAttestedGatewaysNeedsAssumeStopped(t *testing.T) {
	requireNeedsAssumeStopped(t, newRestoreWithGateways(t, backuptest.NewAttestingCluster(t)))
	earlier := backuptest.NewAttestingCluster(t)
	earlier.LacksManifestAttestation = true
	stoppedAddress, _ := reserveAddress(t)
	requireNeedsAssumeStopped(t, newRestoreWithGateways(t, earlier, stoppedAddress))
}

func TestRestoreIsRefusedBesideAGatewayThatFailsTheHandshake(t *testing.T) {
	template, key := &x509.Certificate{SerialNumber: big.NewInt(1)}, evidence.GenerateKey()
	certificate, err := x509.CreateCertificate(nil, template, template, key.Public(), key)
	require.NoError(t, err)
	for name, config := range map[string]*tls.Config{
		"unknown CA":          nil,
		"expired certificate": {Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: key}}},
		"TLS alert":           {GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) { return nil, backuptest.ErrInjected }},
		"closed connection":   {GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) { return nil, hello.Conn.Close() }},
	} {
		t.Run(name, func(t *testing.T) {
			gateway := httptest.NewUnstartedServer(http.NotFoundHandler())
			gateway.TLS = config
			gateway.StartTLS()
			defer gateway.Close()
			backuptest.RequireRefusal(t.Context(), t, newRestoreWithGateways(t, backuptest.NewAttestingCluster(t), gateway.Listener.Addr()), gateway.URL)
		})
	}
}

func TestServerWithoutTLSMayHideAnOldGateway(t *testing.T) {
	server := httptest.NewServer(http.NotFoundHandler())
	defer server.Close()
	requireNeedsSkippedCheck(t, newRestoreWithGateways(t, backuptest.NewAttestingCluster(t), server.Listener.Addr()), "accepts connections")
}

func TestGatewayThatReturnsDuringARestorePreventsItsPublication(t *testing.T) {
	var isRunning atomic.Bool
	address, listen := reserveAddress(t)
	options := newRestoreWithGateways(t, backuptest.NewAttestingCluster(t), address)
	options.ReportProgress = func(string, int64, int64) {
		if !isRunning.Swap(true) {
			listen(16)
		}
	}
	backuptest.RequireRefusal(t.Context(), t, options, address.String())
	require.True(t, isRunning.Load())
}
