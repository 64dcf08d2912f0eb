//go:build !linux

package transport

import (
	"net"
	"time"
)

// setUnacknowledgedTimeout does nothing, because TCP_USER_TIMEOUT is specific to Linux. Recovery
// from a partition then follows TCP's retransmission backoff.
func setUnacknowledgedTimeout(net.Conn, time.Duration) error { return nil }
