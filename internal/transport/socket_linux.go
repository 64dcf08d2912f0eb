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
	rawSocket, err := tcpSocket.SyscallConn()
	var optionErr error
	if err == nil {
		err = rawSocket.Control(func(descriptor uintptr) {
			optionErr = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
		})
	}
	if err = errors.Join(err, optionErr); err != nil {
		return fmt.Errorf("set TCP_USER_TIMEOUT=%s: %w", timeout, err)
	}
	return nil
}
