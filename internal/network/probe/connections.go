package probe

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/rpc"
	"sync"
	"time"

	"github.com/kalden/kalden/internal/base/invariant"
	"github.com/kalden/kalden/internal/network/protocol"
)

const (
	// callTimeout, before scaling, bounds each dial and each call.
	callTimeout = 3 * time.Second
	idleTimeout = time.Minute
)

// Client keeps one connection to each node that it has recently probed. It is safe for concurrent use.
type Client struct {
	dial    func(ctx context.Context, address string) (net.Conn, error)
	timeout time.Duration

	mutex       sync.Mutex
	connections map[string]*connection
}

type connection struct {
	// client and err are set before dialed is closed.
	dialed    chan struct{}
	client    *rpc.Client
	err       error
	idleTimer *time.Timer
}

// NewClient returns a Client without connections.
func NewClient(dial func(ctx context.Context, address string) (net.Conn, error), timing protocol.Timing) *Client {
	return &Client{dial: dial, timeout: timing.Apply(callTimeout), connections: map[string]*connection{}}
}

// getConnection waits for the dial, which concurrent callers share.
func (c *Client) getConnection(address string) (_ *connection, hasDialed bool) {
	c.mutex.Lock()
	found, exists := c.connections[address]
	if !exists {
		found = &connection{dialed: make(chan struct{})}
		found.idleTimer = time.AfterFunc(idleTimeout, func() { c.closeConnection(address, found) })
		c.connections[address] = found
	}
	found.idleTimer.Reset(idleTimeout)
	c.mutex.Unlock()
	if !exists {
		ctx, cancel := context.WithTimeout(context.Background(), c.timeout)
		defer cancel()
		var socket net.Conn
		if socket, found.err = c.dial(ctx, address); found.err == nil {
			found.client = rpc.NewClient(socket)
		}
		close(found.dialed)
	}
	select {
	case <-found.dialed:
		return found, !exists
	default:
		<-found.dialed
		return found, true
	}
}

// closeConnection fails the calls in progress. It may be repeated.
func (c *Client) closeConnection(address string, closed *connection) {
	c.mutex.Lock()
	if closed.idleTimer.Stop(); c.connections[address] == closed {
		delete(c.connections, address)
	}
	c.mutex.Unlock()
	if <-closed.dialed; closed.client != nil {
		_ = closed.client.Close()
	}
}

// callNode closes the connection unless the node answers in time.
func callNode[Reply any](c *Client, address, method string, arguments any) (reply Reply, hasDialed bool, err error) {
	used, hasDialed := c.getConnection(address)
	if err = used.err; err == nil {
		timer := time.AfterFunc(c.timeout, func() { c.closeConnection(address, used) })
		if err = used.client.Call(method, arguments, &reply); !timer.Stop() && err != nil {
			err = fmt.Errorf("no answer within timeout=%s", c.timeout)
		}
	}
	if err == nil {
		return reply, hasDialed, nil
	}
	if _, isAnswer := errors.AsType[rpc.ServerError](err); !isAnswer {
		c.closeConnection(address, used)
	}
	return reply, hasDialed, fmt.Errorf("probe address=%s: %w", address, err)
}

// NewServer returns a function that serves a connection until it closes. client probes the node's followers.
func NewServer(client *Client, getStatistics func(context.Context) (Statistics, error)) func(net.Conn) {
	server := rpc.NewServer()
	if err := server.Register(&Service{client, getStatistics}); err != nil {
		invariant.Failf("register the probe service: %v", err)
	}
	return func(socket net.Conn) { server.ServeConn(socket) }
}
