package transport

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"log/slog"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/network/protocol"
)

// eventTimeout only ends a test that would otherwise hang.
const eventTimeout = 30 * time.Second

// slowTiming keeps the timeouts of the transport from firing on a loaded machine.
var slowTiming = protocol.Timing{Scale: 20}

type authority struct {
	certificate *x509.Certificate
	key         ed25519.PrivateKey
}

func newAuthority(tb testing.TB) *authority {
	tb.Helper()
	issuer := &authority{}
	root := issuer.issueCertificate(tb, &x509.Certificate{
		Subject: pkix.Name{CommonName: "test CA"}, IsCA: true, BasicConstraintsValid: true, KeyUsage: x509.KeyUsageCertSign,
	})
	issuer.certificate = root.Leaf
	issuer.key, _ = root.PrivateKey.(ed25519.PrivateKey)
	return issuer
}

// issueCertificate self-signs template if the authority has no certificate yet.
func (a *authority) issueCertificate(tb testing.TB, template *x509.Certificate) tls.Certificate {
	tb.Helper()
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	require.NoError(tb, err)
	template.NotAfter = time.Now().Add(time.Hour)
	parent, signer := a.certificate, a.key
	if parent == nil {
		parent, signer = template, privateKey
	}
	encoded, err := x509.CreateCertificate(rand.Reader, template, parent, publicKey, signer)
	require.NoError(tb, err)
	leaf, err := x509.ParseCertificate(encoded)
	require.NoError(tb, err)
	return tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: privateKey, Leaf: leaf}
}

func (a *authority) newConfig(tb testing.TB, unit, commonName string) *tls.Config {
	tb.Helper()
	roots := x509.NewCertPool()
	roots.AddCert(a.certificate)
	certificate := a.issueCertificate(tb, &x509.Certificate{
		Subject:     pkix.Name{CommonName: commonName, OrganizationalUnit: []string{unit}},
		IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)},
	})
	return &tls.Config{RootCAs: roots, Certificates: []tls.Certificate{certificate}, MinVersion: tls.VersionTLS13}
}

// event is a frame, or a disconnect if frame is nil.
type event struct {
	peer  string
	frame []byte
}

// endpoint is a running TLSNetwork that records its events and its log.
type endpoint struct {
	*TLSNetwork

	name     string
	events   chan event
	logLines chan string
	stop     func()
}

func (e *endpoint) HandleFrame(peer string, frame []byte) { e.events <- event{peer, frame} }
func (e *endpoint) HandleDisconnect(peer string)          { e.events <- event{peer: peer} }

func (e *endpoint) Write(line []byte) (int, error) {
	e.logLines <- string(line)
	return len(line), nil
}

func newEndpoint(options Options) *endpoint {
	result := &endpoint{name: options.Name, events: make(chan event, 1<<16), logLines: make(chan string, 100)}
	options.Loop, options.Logger = eventloop.NewRunner(), slog.New(slog.NewTextHandler(result, nil))
	if options.Timing.Scale == 0 {
		options.Timing = slowTiming
	}
	result.TLSNetwork = New(options)
	return result
}

func (e *endpoint) startNetwork(tb testing.TB) *endpoint {
	tb.Helper()
	ctx, cancel := context.WithCancel(tb.Context())
	var goroutines sync.WaitGroup
	runner, _ := e.options.Loop.(*eventloop.Runner)
	goroutines.Go(func() { runner.Run(ctx) })
	goroutines.Go(func() {
		if err := e.Run(ctx, e); err != nil {
			tb.Error(err)
		}
	})
	e.stop = func() {
		cancel()
		goroutines.Wait()
	}
	tb.Cleanup(e.stop)
	return e
}

func listenLoopback(tb testing.TB) net.Listener {
	tb.Helper()
	listener, err := new(net.ListenConfig).Listen(tb.Context(), "tcp", "127.0.0.1:0")
	require.NoError(tb, err)
	tb.Cleanup(func() { _ = listener.Close() })
	return listener
}

func (a *authority) newNode(tb testing.TB, listener net.Listener) *endpoint {
	tb.Helper()
	name := listener.Addr().String()
	return newEndpoint(Options{Name: name, Listener: listener, TLS: a.newConfig(tb, NodeUnit, name)})
}

func (a *authority) newGateway(tb testing.TB) *endpoint {
	tb.Helper()
	return newEndpoint(Options{TLS: a.newConfig(tb, GatewayUnit, "first")})
}

func receiveValue[T any](tb testing.TB, values <-chan T) (value T) {
	tb.Helper()
	select {
	case value = <-values:
	case <-time.After(eventTimeout):
		require.FailNow(tb, "no value arrived", "timeout=%s", eventTimeout)
	}
	return value
}

// recordingListener passes each accepted socket to the test.
type recordingListener struct {
	net.Listener

	sockets chan net.Conn
}

func newRecordingListener(tb testing.TB) *recordingListener {
	tb.Helper()
	return &recordingListener{listenLoopback(tb), make(chan net.Conn, 100)}
}

func (l *recordingListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err == nil {
		l.sockets <- socket
	}
	return socket, err
}

func (e *endpoint) getConnection(peerName string) *connection {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.peers[peerName].current
}
