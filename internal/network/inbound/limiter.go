// Package inbound bounds the connections of a listener, so that leaked connections can neither use
// up the file descriptors of a process nor keep other clients out.
package inbound

import (
	"cmp"
	"container/list"
	"context"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/time/rate"
)

// At the limit, unauthenticated connections keep this fraction of it, so that handshakes can finish.
const unauthenticatedDivisor = 8

// GetDescriptorLimit returns the number of file descriptors that the process may have.
func GetDescriptorLimit() int {
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // It fails only for invalid arguments.
	return int(min(limit.Cur, 1<<30))
}

// Limiter admits every new connection, and at its limit closes another. Refusing new ones instead
// would let a leak lock out clients and health checks. It is safe for concurrent use.
type Limiter struct {
	maxCount int
	warnings rate.Sometimes

	mutex sync.Mutex
	count int
	// chargedBytes is the sum of Connection.chargedBytes.
	chargedBytes int
	// connections has the unauthenticated ones under the identity "", and no empty list. Each list is an LRU list with second chances:
	// a use only marks the connection, so it takes no mutex.
	connections map[string]*list.List
}

// NewLimiter returns a Limiter of maxCount connections.
func NewLimiter(maxCount int) *Limiter {
	return &Limiter{maxCount: max(1, maxCount), warnings: rate.Sometimes{Interval: time.Minute}, connections: map[string]*list.List{}}
}

// Connection counts against its Limiter until it is closed.
type Connection struct {
	net.Conn
	// Context ends when the connection is closed.
	Context context.Context

	cancel  context.CancelFunc
	limiter *Limiter
	// isUsed is set by a use since element last moved to the end of its list. Limiter.mutex guards element, which is nil after Close.
	isUsed  atomic.Bool
	element *list.Element
	// isAuthenticated is set with identity. Limiter.mutex guards identity.
	isAuthenticated atomic.Bool
	identity        string
	// chargedBytes is zero once the connection is authenticated or closed. Limiter.mutex guards it.
	chargedBytes int
}

// AddConnection counts an accepted socket as unauthenticated. Calls must not overlap.
func (l *Limiter) AddConnection(ctx context.Context, socket net.Conn) *Connection {
	if evicted := l.chooseEviction(); evicted != nil {
		_ = evicted.Close()
		l.warnings.Do(func() {
			slog.Warn("closed a connection because the listener is at its limit", "address", socket.LocalAddr(), "limit", l.maxCount, "peer", evicted.RemoteAddr())
		})
	}
	added := &Connection{Conn: socket, limiter: l}
	added.Context, added.cancel = context.WithCancel(ctx)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.insertLocked(added)
	return added
}

// chooseEviction returns nil below the limit. Otherwise it returns the least recently used of the
// unauthenticated connections or, if those are few, of the identity that has the most connections.
func (l *Limiter) chooseEviction() *Connection {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.count < l.maxCount {
		return nil
	}
	candidates := cmp.Or(l.connections[""], list.New())
	if candidates.Len() <= l.maxCount/unauthenticatedDivisor {
		for _, owned := range l.connections {
			if owned.Len() > candidates.Len() {
				candidates = owned
			}
		}
	}
	for range candidates.Len() {
		if !candidates.Front().Value.(*Connection).isUsed.Swap(false) {
			break
		}
		candidates.MoveToBack(candidates.Front())
	}
	return candidates.Front().Value.(*Connection)
}

func (l *Limiter) insertLocked(inserted *Connection) {
	if l.connections[inserted.identity] == nil {
		l.connections[inserted.identity] = list.New()
	}
	inserted.element = l.connections[inserted.identity].PushBack(inserted)
	l.count++
}

func (l *Limiter) removeLocked(removed *Connection) (wasPresent bool) {
	if removed.element == nil {
		return false
	}
	owned := l.connections[removed.identity]
	if owned.Remove(removed.element); owned.Len() == 0 {
		delete(l.connections, removed.identity)
	}
	l.count--
	l.chargedBytes, removed.chargedBytes, removed.element = l.chargedBytes-removed.chargedBytes, 0, nil
	return true
}

// RecordUse notes an authenticated request. A connection belongs to the first identity that uses it.
func (c *Connection) RecordUse(identity string) {
	if c.isAuthenticated.Swap(true) {
		c.isUsed.Store(true)
		return
	}
	c.limiter.mutex.Lock()
	defer c.limiter.mutex.Unlock()
	if c.limiter.removeLocked(c) {
		c.identity = identity
		c.limiter.insertLocked(c)
	}
}

// Close implements net.Conn.
func (c *Connection) Close() error {
	c.limiter.mutex.Lock()
	c.limiter.removeLocked(c)
	c.limiter.mutex.Unlock()
	c.cancel()
	return c.Conn.Close()
}

// LimitListener returns a listener with a Limiter of maxCount. Its Accept returns a *Connection.
func LimitListener(listener net.Listener, maxCount int) net.Listener {
	return &limitedListener{listener, NewLimiter(maxCount)}
}

type limitedListener struct {
	net.Listener
	limiter *Limiter
}

func (l *limitedListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return l.limiter.AddConnection(context.Background(), socket), nil
}
