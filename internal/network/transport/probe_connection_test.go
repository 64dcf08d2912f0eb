package transport

import (
	"io"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestProbeConnectionsBypassTheFrames(t *testing.T) {
	issuer := newAuthority(t)
	echoing, earlier := issuer.newNode(t, listenLoopback(t)), issuer.newNode(t, listenLoopback(t)).startNetwork(t)
	echoing.SetProbeServer(func(socket net.Conn) { _, _ = io.Copy(socket, socket) })
	echoing.startNetwork(t)
	gateway := issuer.newGateway(t)
	gateway.options.IsGateway = true
	gateway.startNetwork(t)

	socket, err := gateway.DialProbe(t.Context(), echoing.name)
	require.NoError(t, err)
	defer socket.Close()
	buffer := []byte("probe")
	_, err = socket.Write(buffer)
	require.NoError(t, err)
	clear(buffer)
	_, err = io.ReadFull(socket, buffer)
	require.NoError(t, err)
	require.Equal(t, "probe", string(buffer))
	gateway.Send(echoing.name, []byte("frame"))
	require.Equal(t, "frame", string(receiveValue(t, echoing.events).frame))

	_, err = gateway.DialProbe(t.Context(), earlier.name)
	require.ErrorContains(t, err, "the node's release has no probes")
	_, err = earlier.DialProbe(t.Context(), echoing.name)
	require.ErrorContains(t, err, "no peer of the node")
	stranger := newAuthority(t).newGateway(t)
	stranger.options.IsGateway, stranger.tlsConfig.RootCAs = true, gateway.tlsConfig.RootCAs
	// In TLS 1.3, a client learns of the refusal of its certificate only when it reads.
	if socket, err = stranger.DialProbe(t.Context(), echoing.name); err == nil {
		defer socket.Close()
		_, _ = socket.Write(buffer)
		_, err = socket.Read(buffer)
	}
	require.Error(t, err)
}
