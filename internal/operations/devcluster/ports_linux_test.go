package devcluster

import (
	"net"
	"net/netip"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAReservedPortAdmitsAListenerButNoOutgoingConnection(t *testing.T) {
	var ports portReservations
	t.Cleanup(ports.releaseAll)
	listenAddress, err := ports.reserveFreeAddress()
	require.NoError(t, err)
	unusedAddress, err := ports.reserveFreeAddress()
	require.NoError(t, err)
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", listenAddress)
	require.NoError(t, err)
	defer listener.Close()
	dialer := net.Dialer{LocalAddr: net.TCPAddrFromAddrPort(netip.MustParseAddrPort(unusedAddress))}
	_, err = dialer.DialContext(t.Context(), "tcp", listenAddress)
	require.ErrorIs(t, err, syscall.EADDRINUSE)
}
