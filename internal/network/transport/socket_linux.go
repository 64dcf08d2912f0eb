package transport

import (
	"errors"
	"fmt"
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// setUnacknowledgedTimeout sets TCP_USER_TIMEOUT. It does nothing if socket is not a TCP socket.
func setUnacknowledgedTimeout(socket net.Conn, timeout time.Duration) error {
	tcpSocket, isTCP := socket.(*net.TCPConn)
	if !isTCP {
		return nil
	}
	err := controlSocket(tcpSocket, func(descriptor int) error {
		return unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
	})
	if err != nil {
		return fmt.Errorf("set TCP_USER_TIMEOUT=%s: %w", timeout, err)
	}
	return nil
}

// setMinRetransmissionTimeout sets TCP_RTO_MIN_US, which also bounds the delay of acknowledgements.
// Kernels before Linux 6.15 lack it, and keep their 200 ms.
func setMinRetransmissionTimeout(socket net.Conn, timeout time.Duration) {
	if tcpSocket, isTCP := socket.(*net.TCPConn); isTCP {
		_ = controlSocket(tcpSocket, func(descriptor int) error {
			return unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_RTO_MIN_US, int(timeout.Microseconds()))
		})
	}
}

func controlSocket(socket *net.TCPConn, control func(descriptor int) error) error {
	rawSocket, err := socket.SyscallConn()
	if err != nil {
		return err
	}
	var controlErr error
	err = rawSocket.Control(func(descriptor uintptr) { controlErr = control(int(descriptor)) })
	return errors.Join(err, controlErr)
}
