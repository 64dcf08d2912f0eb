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

func TestNewClusterAvoidsThePortsOfAStoppedOne(t *testing.T) {
	var stopped, other, restored portReservations
	t.Cleanup(other.releaseAll)
	t.Cleanup(restored.releaseAll)
	reserveAddresses := func(ports *portReservations) (addresses []string) {
		for range 250 { // Two independent choices of this size share about ten ports.
			address, err := ports.reserveFreeAddress()
			require.NoError(t, err)
			addresses = append(addresses, address)
		}
		return addresses
	}
	addresses := reserveAddresses(&stopped)
	stopped.releaseAll()
	reserveAddresses(&other)
	require.NoError(t, restored.reclaimAddresses(t.Context(), addresses...))
}
