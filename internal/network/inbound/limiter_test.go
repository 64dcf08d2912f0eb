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
