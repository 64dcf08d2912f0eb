package inbound

import (
	"log/slog"
	"math"
)

// maxChargedBytes bounds what all unauthenticated connections of a listener make it buffer. A handshake
// and a first request take about 4 KiB.
const maxChargedBytes = 64 << 20

// Read implements net.Conn. It charges the bytes, because any of them may stay in a buffer.
func (c *Connection) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer)
	c.ChargeBytes(byteCount)
	return byteCount, err
}

// ChargeBytes counts memory that the connection holds, unless it is authenticated. Above maxChargedBytes,
// the connection with the highest charge is closed.
func (c *Connection) ChargeBytes(byteCount int) {
	if c.isAuthenticated.Load() {
		return
	}
	if evicted := c.limiter.addCharge(c, byteCount); evicted != nil {
		_ = evicted.Close()
		c.limiter.warnings.Do(func() {
			slog.Warn("closed a connection because unauthenticated ones are at their memory limit", "address", c.LocalAddr(), "peer", evicted.RemoteAddr())
		})
	}
}

// IsAuthenticated reports whether RecordUse has been called, after which ChargeBytes has no effect.
func (c *Connection) IsAuthenticated() bool { return c.isAuthenticated.Load() }

// ClearCharge notes that the connection has no request in progress.
func (c *Connection) ClearCharge() { c.ChargeBytes(math.MinInt) }

// addCharge returns the connection to close, or nil. Its charge is at least byteCount, so one suffices.
func (l *Limiter) addCharge(charged *Connection, byteCount int) (evicted *Connection) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if charged.element == nil || charged.identity != "" {
		return nil
	}
	byteCount = max(byteCount, -charged.chargedBytes)
	charged.chargedBytes += byteCount
	if l.chargedBytes += byteCount; l.chargedBytes <= maxChargedBytes {
		return nil
	}
	for element := l.connections[""].Front(); element != nil; element = element.Next() {
		if candidate := element.Value.(*Connection); evicted == nil || candidate.chargedBytes > evicted.chargedBytes {
			evicted = candidate
		}
	}
	l.removeLocked(evicted)
	return evicted
}
