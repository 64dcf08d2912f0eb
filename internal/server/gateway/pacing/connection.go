package pacing

import (
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxOutputBytes is one TLS record.
	maxOutputBytes = 16 << 10
	closeTimeout   = time.Second
	// A request of minBatchBytes or more is a batch. It takes less CPU time per byte than single calls,
	// so only 1/batchChargeDivisor of it counts against the allowance of a tick.
	minBatchBytes, batchChargeDivisor = 2 << 10, 4
)

// Connection is a socket whose reads a Pacer schedules. Calls of Read must not overlap.
type Connection struct {
	net.Conn
	pacer    *Pacer
	released chan struct{}
	// identity is the string of the first authenticated call.
	identity atomic.Value
	// isExempt is set while the latest input was a stream's message, which is a batch already, and after ExemptClientHello.
	isExempt atomic.Bool
	// hasPermit is set while the connection has a permit of Pacer.handshakes.
	hasPermit atomic.Bool
	// batchBytes is the announced input of batches that has not been deducted from a read.
	batchBytes atomic.Int64

	readDeadline, writeDeadline lazyDeadline

	// These fields belong to Read. hasMoreInput means that the last read filled its buffer.
	isMultiplexed, hasMoreInput bool
	lastReadBytes               int
}

// PaceReads returns socket with scheduled reads.
func (p *Pacer) PaceReads(socket net.Conn) *Connection {
	c := &Connection{Conn: socket, pacer: p, released: make(chan struct{}, 1)}
	c.readDeadline.applyDeadline, c.writeDeadline.applyDeadline = socket.SetReadDeadline, socket.SetWriteDeadline
	return c
}

// SetReadDeadline implements net.Conn.
func (c *Connection) SetReadDeadline(deadline time.Time) error {
	c.readDeadline.setDeadline(deadline)
	return nil
}

// SetWriteDeadline implements net.Conn.
func (c *Connection) SetWriteDeadline(deadline time.Time) error {
	c.writeDeadline.setDeadline(deadline)
	return nil
}

// SetDeadline implements net.Conn.
func (c *Connection) SetDeadline(deadline time.Time) error {
	return errors.Join(c.SetReadDeadline(deadline), c.SetWriteDeadline(deadline))
}

// Write implements net.Conn.
func (c *Connection) Write(data []byte) (int, error) {
	c.EndHandshake()
	c.writeDeadline.addUsers(1)
	defer c.writeDeadline.addUsers(-1)
	return c.Conn.Write(data)
}

func (c *Connection) readSocket(buffer []byte) (int, error) {
	c.readDeadline.addUsers(1)
	defer c.readDeadline.addUsers(-1)
	return c.Conn.Read(buffer)
}

// RecordCall notes the start of a call. identity is empty if the call is not authenticated.
func (c *Connection) RecordCall(identity string) {
	c.pacer.callCount.Add(1)
	c.isExempt.Store(false)
	if identity != "" && c.identity.Load() == nil {
		c.identity.Store(identity)
	}
}

// RecordStreamMessage exempts the connection from pacing until its next call.
func (c *Connection) RecordStreamMessage() { c.isExempt.Store(true) }

// RecordRequestSize notes the length of a request that is about to be read.
func (c *Connection) RecordRequestSize(byteCount int) {
	if byteCount >= minBatchBytes && c.isPaced() {
		c.batchBytes.Add(int64(byteCount))
	}
}

// getCharge returns the part of a read of byteCount that counts against the allowance of a tick.
func (c *Connection) getCharge(byteCount int) int {
	batchBytes := min(c.batchBytes.Load(), int64(byteCount))
	if batchBytes > 0 {
		c.batchBytes.Add(-batchBytes)
	}
	return byteCount - int(batchBytes-batchBytes/batchChargeDivisor)
}

func (c *Connection) isPaced() bool { return c.pacer.isActive.Load() && !c.isExempt.Load() }

// Read implements net.Conn. A multiplexed connection waits before it reads, so that one read returns
// several calls. Any other is idle most of the time, and waits once it has input.
func (c *Connection) Read(buffer []byte) (byteCount int, err error) {
	c.EndHandshake()
	var chargedBytes int
	if c.isMultiplexed {
		chargedBytes = c.waitForTurn()
	}
	byteCount, err = c.readSocket(buffer)
	if c.lastReadBytes = c.getCharge(byteCount); !c.isMultiplexed && byteCount > 0 {
		chargedBytes = c.waitForTurn()
	}
	if c.hasMoreInput = byteCount == len(buffer); c.isPaced() {
		c.pacer.availableBytes.Add(int64(chargedBytes - c.lastReadBytes))
	}
	return byteCount, err
}

func (c *Connection) waitForTurn() (chargedBytes int) {
	if !c.isPaced() || c.hasMoreInput && c.pacer.availableBytes.Load() > 0 {
		return 0
	}
	return c.pacer.waitForTurn(c)
}

// EnableMultiplexing notes that c carries concurrent calls. It returns secured, the TLS connection
// above c, with the writes of each tick joined into one. Call it between two reads.
func (c *Connection) EnableMultiplexing(secured net.Conn) net.Conn {
	c.isMultiplexed = true
	return &bufferedConnection{Conn: secured, socket: c}
}

var outputBuffers = sync.Pool{New: func() any { return new([maxOutputBytes]byte) }}

type bufferedConnection struct {
	net.Conn
	socket *Connection

	// mutex is held during each write. While output is not nil, a flush is scheduled.
	mutex  sync.Mutex
	output []byte
}

// Write implements net.Conn. If a delayed write fails, the socket is closed.
func (b *bufferedConnection) Write(data []byte) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if len(b.output)+len(data) > maxOutputBytes {
		b.flushLocked()
	} else if b.output == nil && b.socket.isPaced() && b.socket.pacer.scheduleFlush(b) {
		b.output = outputBuffers.Get().(*[maxOutputBytes]byte)[:0]
	}
	if b.output == nil {
		return b.Conn.Write(data)
	}
	b.output = append(b.output, data...)
	return len(data), nil
}

func (b *bufferedConnection) flushOutput() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.flushLocked()
}

func (b *bufferedConnection) flushLocked() {
	if b.output == nil {
		return
	}
	if _, err := b.Conn.Write(b.output); err != nil {
		_ = b.socket.Close()
	}
	outputBuffers.Put((*[maxOutputBytes]byte)(b.output[:maxOutputBytes]))
	b.output = nil
}

// Close implements net.Conn. It waits up to closeTimeout for the delayed output to be written.
func (b *bufferedConnection) Close() error {
	defer time.AfterFunc(closeTimeout, func() { _ = b.socket.Close() }).Stop()
	b.flushOutput()
	return b.Conn.Close()
}
