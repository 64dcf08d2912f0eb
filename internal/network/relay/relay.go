// Package relay forwards TCP connections with a delay, which gives a cluster on one machine the round
// trip of a real network, and the faults of one. The processes behind it run unchanged.
package relay

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"time"
)

const (
	maxChunkSize = 64 << 10
	// maxQueuedBytes bounds each direction of a connection. Beyond it, TCP flow control slows the sender.
	maxQueuedBytes = 16 << 20
)

// Serve accepts the connections of listener until ctx is done, and closes it. It forwards each to
// targetAddress until both ends have closed it, and delays each direction by half of roundTrip.
func Serve(ctx context.Context, listener net.Listener, targetAddress string, roundTrip time.Duration) error {
	defer listener.Close()
	defer context.AfterFunc(ctx, func() { _ = listener.Close() })()
	for {
		source, err := listener.Accept()
		if ctx.Err() != nil {
			return nil
		} else if err != nil {
			return fmt.Errorf("accept connections: address=%s: %w", listener.Addr(), err)
		}
		go relayConnection(ctx, source, targetAddress, roundTrip/2)
	}
}

func relayConnection(ctx context.Context, source net.Conn, targetAddress string, delay time.Duration) {
	defer source.Close()
	connection := Connection{SourcePort: source.RemoteAddr().(*net.TCPAddr).Port, ListenAddress: source.LocalAddr().String(), OpenTime: time.Now()}
	target, err := new(net.Dialer).DialContext(ctx, "tcp", targetAddress)
	if err != nil {
		return
	}
	defer target.Close()
	if err := joinConnections([2]*net.TCPConn{source.(*net.TCPConn), target.(*net.TCPConn)}, connection, delay); err != nil {
		slog.Warn("cannot relay a connection", "target", targetAddress, "error", err)
	}
}
