package devcluster

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"strconv"
	"time"

	"github.com/kalden/kalden/internal/base/wait"
)

// Listening ports come from below the ephemeral ranges of Linux (from 32768, on some systems
// 16000) and macOS (from 49152), so that an outgoing connection cannot take the port of a process
// that is down.
const (
	firstPort = 10000
	portCount = 16000 - firstPort
)

const reclaimTimeout = 3 * time.Second

// portRetention is how long the ports of a stopped cluster stay bound, for a restart or restore at the same addresses.
const portRetention = 10 * time.Minute

// portReservations keeps other local clusters off this one's ports. A reservation is a UDP socket
// with the same port number: it does not block the TCP listener, and it ends with this process.
// bindPort keeps outgoing connections off them, also where the ephemeral range includes them.
type portReservations []portReservation

type portReservation struct{ udpSocket, tcpBinding io.Closer }

// reserveAddress fails if address is in use or reserved, or if isExclusive and a stopped cluster retains it.
func (r *portReservations) reserveAddress(address string, isExclusive bool) error {
	reservation, err := net.ListenPacket("udp", address)
	if err != nil {
		return fmt.Errorf("address=%s belongs to another running cluster: %w", address, err)
	}
	binding, err := bindPort(netip.MustParseAddrPort(reservation.LocalAddr().String()), isExclusive)
	if err != nil {
		reservation.Close()
		return fmt.Errorf("address=%s is in use: %w", address, err)
	}
	*r = append(*r, portReservation{reservation, binding})
	return nil
}

// reclaimAddresses is reserveAddress for a reopened cluster, whose killed processes may not have exited yet.
func (r *portReservations) reclaimAddresses(ctx context.Context, addresses ...string) error {
	for _, address := range addresses {
		if address == "" {
			continue
		}
		if err := wait.PollUntilSuccess(ctx, probeInterval, reclaimTimeout, func() error { return r.reserveAddress(address, false) }); err != nil {
			return err
		}
	}
	return nil
}

// reserveFreeAddress returns a free loopback address. It takes one of a stopped cluster only if nearly all others are taken.
func (r *portReservations) reserveFreeAddress() (string, error) {
	var err error
	for attemptIndex := range 2000 {
		address := net.JoinHostPort("127.0.0.1", strconv.Itoa(firstPort+rand.IntN(portCount)))
		if err = r.reserveAddress(address, attemptIndex < 1000); err == nil {
			return address, nil
		}
	}
	return "", fmt.Errorf("find a free loopback port: %w", err)
}

// ReserveAddress returns a free loopback address for a process beside a cluster, and the function that ends the reservation.
func ReserveAddress() (address string, release func(), err error) {
	ports := new(portReservations)
	address, err = ports.reserveFreeAddress()
	return address, ports.releaseAll, err
}

func (r *portReservations) releaseAll() {
	for _, reservation := range *r {
		reservation.udpSocket.Close()
		time.AfterFunc(portRetention, func() { reservation.tcpBinding.Close() })
	}
	*r = nil
}
