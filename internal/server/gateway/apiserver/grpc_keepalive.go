package apiserver

import (
	"math"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"
)

const frameHeaderBytes = 9

// pingFrame has no flags and 8 bytes of zeros. The gRPC server ignores its acknowledgement.
var pingFrame = [frameHeaderBytes + 8]byte{2: 8, 3: byte(http2.FramePing)}

// keepaliveConnection pings an HTTP/2 client that has been silent for pingInterval, and closes after a further pingTimeout. It
// replaces the keepalive of grpc-go, which compares wall times, and so after a backward step counts no input as activity.
type keepaliveConnection struct {
	net.Conn
	startTime time.Time
	// readTime is that of the latest input, and pingTime that of the latest ping, as durations since startTime.
	readTime, pingTime atomic.Int64
	timer              *time.Timer

	// writeMutex guards the fields below, and is held during each write.
	writeMutex sync.Mutex
	output     frameTracker
	needsPing  bool
}

func newKeepaliveConnection(connection net.Conn) *keepaliveConnection {
	c := &keepaliveConnection{Conn: connection, startTime: time.Now()}
	c.timer = time.AfterFunc(math.MaxInt64, c.checkActivity) // The callback reads c.timer.
	c.timer.Reset(pingInterval)
	return c
}

// Read implements net.Conn.
func (c *keepaliveConnection) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer)
	if byteCount > 0 {
		c.readTime.Store(int64(time.Since(c.startTime)))
	}
	return byteCount, err
}

// Write implements net.Conn.
func (c *keepaliveConnection) Write(data []byte) (int, error) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	byteCount, err := c.Conn.Write(data)
	c.output.skipBytes(data[:byteCount])
	c.sendPingLocked()
	return byteCount, err
}

// Close implements net.Conn.
func (c *keepaliveConnection) Close() error {
	c.timer.Stop()
	return c.Conn.Close()
}

func (c *keepaliveConnection) checkActivity() {
	now, readTime := time.Since(c.startTime), time.Duration(c.readTime.Load())
	switch {
	case time.Duration(c.pingTime.Load()) > readTime:
		_ = c.Close()
	case now-readTime < pingInterval:
		c.timer.Reset(readTime + pingInterval - now)
	default:
		// The timer is set first, because a client that does not read blocks the write.
		c.pingTime.Store(int64(now))
		c.timer.Reset(pingTimeout)
		c.writeMutex.Lock()
		defer c.writeMutex.Unlock()
		c.needsPing = true
		c.sendPingLocked()
	}
}

func (c *keepaliveConnection) sendPingLocked() {
	if c.needsPing && c.output.isAtBoundary() {
		c.needsPing = false
		_, _ = c.Conn.Write(pingFrame[:]) // The timeout follows a failure.
	}
}

// frameTracker follows the HTTP/2 frames of a stream of bytes.
type frameTracker struct {
	// header is that of the current or last frame, of which headerBytes have passed. payloadBytes are still to come.
	header                    [frameHeaderBytes]byte
	headerBytes, payloadBytes int
}

func (t *frameTracker) skipBytes(data []byte) {
	for len(data) > 0 {
		byteCount := min(t.payloadBytes, len(data))
		if t.payloadBytes -= byteCount; byteCount == 0 {
			byteCount = copy(t.header[t.headerBytes:], data)
			if t.headerBytes += byteCount; t.headerBytes == frameHeaderBytes {
				t.headerBytes, t.payloadBytes = 0, int(t.header[0])<<16|int(t.header[1])<<8|int(t.header[2])
			}
		}
		data = data[byteCount:]
	}
}

// isAtBoundary reports whether any frame may follow, which is not so within a block of header fields.
func (t *frameTracker) isAtBoundary() bool {
	frameType, flags := http2.FrameType(t.header[3]), http2.Flags(t.header[4])
	isBlockOpen := (frameType == http2.FrameHeaders || frameType == http2.FrameContinuation) && !flags.Has(http2.FlagHeadersEndHeaders)
	return t.headerBytes == 0 && t.payloadBytes == 0 && !isBlockOpen
}
