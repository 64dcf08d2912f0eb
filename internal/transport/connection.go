package transport

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/binary"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// frameHeaderSize is the size of the big-endian length that precedes each frame.
	frameHeaderSize = 4
	// maxRecordPayload is the largest plaintext of one TLS record.
	maxRecordPayload = 16 << 10
	// unacknowledgedTimeout, before scaling, is how long sent data may go unacknowledged before the
	// connection is closed. A new connection recovers from a partition without TCP's backoff.
	unacknowledgedTimeout = time.Second
	// A connection is closed after a whole idleTimeout, before scaling, without a frame either way.
	idleTimeout = time.Minute
)

// recordWriters merge small frames into full TLS records. An idle connection holds none.
var recordWriters = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, maxRecordPayload) }}

// connection is one authenticated TCP connection, with a reading and a writing goroutine.
type connection struct {
	socket  *bufferedSocket
	secured *tls.Conn
	// identity comes from the peer's verified certificate.
	identity   string
	isOutbound bool
	openTime   time.Time
	// close cancels ctx, which closes the socket.
	ctx        context.Context // It is the lifetime of the connection.
	close      context.CancelFunc
	wakeup     chan struct{}
	hasTraffic atomic.Bool
}

// openConnection authenticates socket, or logs the failure, closes socket and returns nil.
// dialedAddress is empty for an accepted socket.
func (n *TLSNetwork) openConnection(socket net.Conn, dialedAddress string) *connection {
	link := &connection{
		socket:     &bufferedSocket{Conn: socket},
		isOutbound: dialedAddress != "",
		wakeup:     make(chan struct{}, 1),
	}
	link.ctx, link.close = context.WithCancel(n.ctx)
	context.AfterFunc(link.ctx, func() { _ = socket.Close() })
	err := setUnacknowledgedTimeout(socket, n.options.Timing.Apply(unacknowledgedTimeout))
	if err == nil {
		err = n.performHandshake(link, dialedAddress)
	}
	if err != nil {
		link.close()
		if n.ctx.Err() == nil {
			n.logWarning("cannot set up a connection", socket.RemoteAddr().String(), err)
		}
		return nil
	}
	link.openTime = time.Now()
	return link
}

func (c *connection) wakeWriter() {
	select {
	case c.wakeup <- struct{}{}:
	default:
	}
}

// readFrames posts the frames of link to the handler until link fails.
func (n *TLSNetwork) readFrames(peerName string, link *connection) {
	header := make([]byte, frameHeaderSize)
	for {
		if _, err := io.ReadFull(link.secured, header); err != nil {
			return
		}
		size := int(binary.BigEndian.Uint32(header))
		if err := checkFrameSize(size); err != nil {
			n.logWarning("closing a connection after an invalid frame", peerName, err)
			return
		}
		frame := make([]byte, size)
		if _, err := io.ReadFull(link.secured, frame); err != nil {
			return
		}
		link.hasTraffic.Store(true)
		weight := int64(size + frameOverhead)
		if n.unhandledBytes.Acquire(link.ctx, weight) != nil {
			return
		}
		n.options.Loop.Post(func() {
			n.unhandledBytes.Release(weight)
			n.handler.HandleFrame(peerName, frame)
		})
	}
}

// writeFrames sends the queue of remote whenever link is its current connection. It closes link
// when a write fails or link is idle.
func (n *TLSNetwork) writeFrames(remote *peer, link *connection) {
	defer link.close()
	idleTicker := time.NewTicker(n.idleTimeout)
	defer idleTicker.Stop()
	var frames [][]byte
	for {
		select {
		case <-link.ctx.Done():
			return
		case <-idleTicker.C:
			if !link.hasTraffic.Swap(false) {
				return
			}
		case <-link.wakeup:
			frames = n.takeQueue(remote, link, frames[:0])
			if len(frames) > 0 && link.writeBatch(frames) != nil {
				return
			}
			clear(frames)
		}
	}
}

func (c *connection) writeBatch(frames [][]byte) error {
	c.hasTraffic.Store(true)
	records, _ := recordWriters.Get().(*bufio.Writer)
	records.Reset(c.secured)
	defer recordWriters.Put(records)
	defer records.Reset(nil)
	return c.socket.coalesceWrites(func() error {
		// A bufio.Writer keeps its first error, and Flush returns it.
		for _, frame := range frames {
			_, _ = records.Write(binary.BigEndian.AppendUint32(records.AvailableBuffer(), uint32(len(frame))))
			_, _ = records.Write(frame)
		}
		return records.Flush()
	})
}
