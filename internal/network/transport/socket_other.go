//go:build !linux

package transport

import (
	"errors"
	"io"
	"net"
	"syscall"
	"time"
)

// setUnacknowledgedTimeout does nothing, because TCP_USER_TIMEOUT is specific to Linux. Recovery
// from a partition then follows TCP's retransmission backoff.
func setUnacknowledgedTimeout(net.Conn, time.Duration) error { return nil }

func setMinRetransmissionTimeout(net.Conn, time.Duration) {}

// polledSocket is never created on this system, where the loop is no socketWatcher.
type polledSocket struct {
	io.ReadWriter
	raw        syscall.RawConn
	isReadable bool
}

func newPolledSocket(net.Conn) (*polledSocket, error)    { return nil, errors.ErrUnsupported }
func (*polledSocket) closeSocket()                       {}
func (*polledSocket) writeAvailable([]byte) (int, error) { return 0, errors.ErrUnsupported }
