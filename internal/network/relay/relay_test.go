package relay

import (
	"bytes"
	"crypto/rand"
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func openListener(t *testing.T) net.Listener {
	t.Helper()
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	return listener
}

func dialThroughRelay(t *testing.T, target net.Listener, roundTrip time.Duration) *net.TCPConn {
	t.Helper()
	listener := openListener(t)
	go func() { _ = Serve(t.Context(), listener, target.Addr().String(), roundTrip) }()
	connection, err := new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String())
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	return connection.(*net.TCPConn)
}

func TestRelayDelaysAndPreservesTheStream(t *testing.T) {
	const roundTrip = 40 * time.Millisecond
	echo := openListener(t)
	go func() {
		if connection, err := echo.Accept(); err == nil {
			_, _ = io.Copy(connection, connection)
			_ = connection.Close()
		}
	}()
	connection := dialThroughRelay(t, echo, roundTrip)
	sent := make([]byte, 2*maxQueuedBytes)
	_, _ = rand.Read(sent)
	startTime := time.Now()
	go func() {
		_, _ = connection.Write(sent)
		_ = connection.CloseWrite()
	}()
	first := make([]byte, 1)
	_, err := io.ReadFull(connection, first)
	require.NoError(t, err)
	require.GreaterOrEqual(t, time.Since(startTime), roundTrip-time.Millisecond/2)
	rest, err := io.ReadAll(connection)
	require.NoError(t, err)
	require.True(t, bytes.Equal(sent, append(first, rest...)))
}

func TestRelayClosesAConnectionToAStoppedTarget(t *testing.T) {
	stopped := openListener(t)
	require.NoError(t, stopped.Close())
	_, err := dialThroughRelay(t, stopped, time.Millisecond).Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
}
