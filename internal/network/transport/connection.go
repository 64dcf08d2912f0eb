package transport

import (
	"context"
	"crypto/tls"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kalden/kalden/internal/network/versions"
)

const (
	// frameHeaderSize is the size of the big-endian length that precedes each frame.
	frameHeaderSize = 4
	// maxRecordPayload is the largest plaintext of one TLS record.
	maxRecordPayload = 16 << 10
	// unacknowledgedTimeout, before scaling, is how long sent data may go unacknowledged before the
	// connection is closed. A new connection recovers from a partition without TCP's backoff.
	unacknowledgedTimeout = time.Second
	// minRetransmissionTimeout, before scaling, replaces TCP's 200 ms, which exceeds the time after which a peer is suspected.
	minRetransmissionTimeout = 20 * time.Millisecond
	// A connection is closed after a whole idleTimeout without a frame either way, or after
	// scaledIdleTimeout if scaling makes that longer. It spans three heartbeats of idle stores.
	idleTimeout       = time.Minute
	scaledIdleTimeout = 3 * time.Second
)

// connection is one authenticated TCP connection.
type connection struct {
	progress

	socket  *bufferedSocket
	secured *tls.Conn
	// identity comes from the peer's verified certificate.
	identity string
	// peerVersion is versions.Latest of the peer.
	peerVersion versions.Version
	process     processID
	isOutbound  bool
	openTime    time.Time
	// close cancels ctx, which closes the socket.
	ctx        context.Context // It is the lifetime of the connection.
	close      context.CancelFunc
	wakeup     chan struct{}
	hasTraffic atomic.Bool
	// polled is nil unless the loop reads the socket.
	polled *polledSocket
	reader frameReader
	// writeMutex is held from the choice of the next frames until they are written.
	writeMutex sync.Mutex
}

// openConnection authenticates socket, or logs the failure, closes socket and returns nil.
// dialedAddress is empty for an accepted socket. The connection closes when ctx ends.
func (n *TLSNetwork) openConnection(ctx context.Context, socket net.Conn, dialedAddress string) *connection {
	link := &connection{
		socket:     &bufferedSocket{Conn: socket, stream: socket},
		isOutbound: dialedAddress != "",
		wakeup:     make(chan struct{}, 1),
	}
	link.ctx, link.close = context.WithCancel(ctx)
	context.AfterFunc(link.ctx, func() { _ = socket.Close() })
	setMinRetransmissionTimeout(socket, n.options.Timing.Apply(minRetransmissionTimeout))
	err := setUnacknowledgedTimeout(socket, n.options.Timing.Apply(unacknowledgedTimeout))
	if err == nil {
		err = n.performHandshake(link, dialedAddress)
	}
	if err == nil && link.isProbe() {
		return link
	}
	if err == nil && n.watcher != nil {
		err = link.detachSocket()
	}
	if err != nil {
		link.close()
		if n.ctx.Err() == nil {
			n.logWarning("cannot set up a connection", socket.RemoteAddr().String(), err)
		}
		return nil
	}
	link.openTime, link.socket.isBuffering = time.Now(), true
	return link
}

func (c *connection) wakeWriter() {
	select {
	case c.wakeup <- struct{}{}:
	default:
	}
}

// detachSocket takes the socket from the runtime's poller, for the loop to read.
func (c *connection) detachSocket() (err error) {
	if c.polled, err = newPolledSocket(c.socket.Conn); c.polled != nil {
		c.socket.stream = c.polled
		context.AfterFunc(c.ctx, c.polled.closeSocket)
	}
	return err
}
