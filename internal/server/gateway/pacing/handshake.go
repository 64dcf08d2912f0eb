package pacing

import (
	"container/list"
	"context"
	"errors"
	"runtime"
	"sync"
	"syscall"
	"time"
)

const (
	// Handshakes take at most 1/handshakeProcessorDivisor of the processors, and at least one.
	handshakeProcessorDivisor = 2
	// While established connections wait for a processor, a permit stays unused for busyHandshakeInterval after each handshake.
	busyHandshakeInterval = 4 * time.Millisecond
)

var errClientLeft = errors.New("the client closed the connection while its handshake was waiting")

// handshakeQueue bounds the handshakes that compute at once. One costs as much as several calls, and an HTTP/1.1 client reconnects after
// each timeout, so unbounded handshakes would keep calls timing out. The newest goes first, because its client is most likely still waiting.
type handshakeQueue struct {
	mutex       sync.Mutex
	activeCount int
	// waiters has a channel for each waiting handshake, which is closed to grant it a permit.
	waiters list.List
}

func (q *handshakeQueue) acquirePermit(ctx context.Context) error {
	q.mutex.Lock()
	if q.activeCount < max(1, runtime.GOMAXPROCS(0)/handshakeProcessorDivisor) {
		q.activeCount++
		q.mutex.Unlock()
		return nil
	}
	granted := make(chan struct{})
	element := q.waiters.PushBack(granted)
	q.mutex.Unlock()
	select {
	case <-granted:
		return nil
	case <-ctx.Done():
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	select {
	case <-granted:
		return nil
	default:
		q.waiters.Remove(element)
		return ctx.Err()
	}
}

func (q *handshakeQueue) releasePermit() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if newest := q.waiters.Back(); newest != nil {
		close(q.waiters.Remove(newest).(chan struct{}))
	} else {
		q.activeCount--
	}
}

// ExemptClientHello suspends pacing until BeginHandshake, so that new connections take no turns from established ones.
func (c *Connection) ExemptClientHello() { c.isExempt.Store(true) }

// BeginHandshake waits for a permit to answer the ClientHello that has been read from c. socket is the TCP connection beneath c.
// The next Read, Write or EndHandshake returns the permit, so a slow client cannot hold it. Reads are paced from then on.
func (c *Connection) BeginHandshake(ctx context.Context, socket syscall.Conn) error {
	if err := c.pacer.handshakes.acquirePermit(ctx); err != nil {
		return err
	}
	if hasClientLeft(socket) {
		c.pacer.handshakes.releasePermit()
		return errClientLeft
	}
	c.hasPermit.Store(true)
	c.isExempt.Store(false)
	return nil
}

// EndHandshake returns the permit of BeginHandshake, if c has it.
func (c *Connection) EndHandshake() {
	if !c.hasPermit.Load() || !c.hasPermit.Swap(false) {
		return
	}
	if c.pacer.isBehind.Load() {
		time.AfterFunc(busyHandshakeInterval, c.pacer.handshakes.releasePermit)
	} else {
		c.pacer.handshakes.releasePermit()
	}
}

// hasClientLeft reports whether the next read of socket would fail. It consumes no input and does not block.
func hasClientLeft(socket syscall.Conn) (hasLeft bool) {
	raw, err := socket.SyscallConn()
	if err == nil {
		err = raw.Control(func(descriptor uintptr) {
			byteCount, _, err := syscall.Recvfrom(int(descriptor), make([]byte, 1), syscall.MSG_PEEK)
			hasLeft = err == nil && byteCount == 0 || errors.Is(err, syscall.ECONNRESET)
		})
	}
	return hasLeft || err != nil
}
