package inbound

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLeakClosesOnlyItsOwnConnections(t *testing.T) {
	for _, leakingIdentity := range []string{"", "leaking"} {
		limiter := NewLimiter(16)
		openConnection := func(identity string) *Connection {
			socket, _ := net.Pipe()
			connection := limiter.AddConnection(t.Context(), socket)
			if identity != "" {
				connection.RecordUse(identity)
			}
			return connection
		}
		idle, busy := openConnection("other"), openConnection("leaking")
		var leaked []*Connection
		for range 100 {
			leaked = append(leaked, openConnection(leakingIdentity))
			busy.RecordUse("leaking")
		}
		for index, connection := range append(leaked, idle, busy) {
			require.Equal(t, index < 102-16, connection.Context.Err() != nil, "identity=%q index=%d", leakingIdentity, index)
			require.NoError(t, connection.Close())
			connection.RecordUse("late")
		}
		require.Zero(t, limiter.count)
		require.Empty(t, limiter.connections)
	}
}

func TestUnauthenticatedMemoryIsBounded(t *testing.T) {
	limiter, content := NewLimiter(10_000), make([]byte, 1<<20)
	openConnection := func(byteCount int) *Connection {
		socket, client := net.Pipe()
		go func() { _, _ = client.Write(content[:byteCount]) }()
		connection := limiter.AddConnection(t.Context(), socket)
		_, err := connection.Read(make([]byte, byteCount))
		require.NoError(t, err)
		return connection
	}
	small, authenticated, idle := openConnection(4<<10), openConnection(1<<20), openConnection(1<<20)
	authenticated.RecordUse("client")
	authenticated.ChargeBytes(maxChargedBytes)
	idle.ClearCharge()
	for range 200 {
		openConnection(512 << 10)
	}
	require.Equal(t, 3+127, limiter.count)
	for _, connection := range []*Connection{small, authenticated, idle} {
		require.NoError(t, connection.Context.Err())
	}
}
