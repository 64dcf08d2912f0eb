package transport

import (
	"crypto/rand"
	"crypto/x509"
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/network/inbound"
)

// newExpiringPair returns a node, and a gateway whose certificate expires at expiryTime. Neither is started.
func newExpiringPair(t *testing.T) (node, gateway *endpoint, expiryTime time.Time) {
	issuer := newAuthority(t)
	node, gateway = issuer.newNode(t, listenLoopback(t)), issuer.newGateway(t)
	certificate := &gateway.tlsConfig.Certificates[0]
	handshakeTime := time.Now()
	certificate.Leaf.NotAfter = handshakeTime.Add(2 * time.Second)
	var err error
	certificate.Certificate[0], err = x509.CreateCertificate(rand.Reader, certificate.Leaf, issuer.certificate, certificate.Leaf.PublicKey, issuer.key)
	require.NoError(t, err)
	node.tlsConfig.Time = func() time.Time { return handshakeTime }
	return node, gateway, certificate.Leaf.NotAfter.Truncate(time.Second)
}

func TestProbeConnectionClosesWhenPeerCertificateExpires(t *testing.T) {
	node, gateway, expiryTime := newExpiringPair(t)
	gateway.options.IsGateway = true
	node.SetProbeServer(func(socket net.Conn) { _, _ = io.Copy(io.Discard, socket) })
	node.startNetwork(t)
	socket, err := gateway.startNetwork(t).DialProbe(t.Context(), node.name)
	require.NoError(t, err)
	defer socket.Close()
	require.NoError(t, socket.SetDeadline(expiryTime.Add(eventTimeout)))
	_, err = socket.Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
	require.False(t, time.Now().Before(expiryTime))
}

func TestConnectionClosesWhenPeerCertificateExpires(t *testing.T) {
	node, gateway, expiryTime := newExpiringPair(t)
	node.startNetwork(t)
	gateway.startNetwork(t).Send(node.name, []byte("request"))
	for receiveValue(t, node.events).frame != nil {
		t.Log("the connection carried a frame")
	}
	require.False(t, time.Now().Before(expiryTime))
}

func TestLeakedSocketsDoNotDisplacePeers(t *testing.T) {
	const maxCount = 16
	issuer := newAuthority(t)
	node := issuer.newNode(t, listenLoopback(t))
	node.inbound = inbound.NewLimiter(maxCount)
	node.startNetwork(t)
	requireDelivery := func(sender *endpoint) {
		sender.Send(node.name, []byte("request"))
		require.Equal(t, "request", string(receiveValue(t, node.events).frame))
	}
	connected := issuer.newGateway(t).startNetwork(t)
	requireDelivery(connected)
	var leaked []net.Conn
	for range 3 * maxCount {
		socket, err := new(net.Dialer).DialContext(t.Context(), "tcp", node.name)
		require.NoError(t, err)
		defer socket.Close()
		leaked = append(leaked, socket)
	}
	for _, socket := range leaked[:2*maxCount] {
		require.NoError(t, socket.SetDeadline(time.Now().Add(eventTimeout)))
		_, err := socket.Read(make([]byte, 1))
		require.ErrorIs(t, err, io.EOF)
	}
	requireDelivery(connected)
	requireDelivery(issuer.newGateway(t).startNetwork(t))
}
