package apiserver

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/kalden/kalden/internal/network/inbound"
	"github.com/kalden/kalden/internal/server/gateway/pacing"
)

const (
	// maxConnectionCount applies unless it exceeds half of the file descriptors. The rest are for nodes and files.
	maxConnectionCount = 10_000
	handshakeTimeout   = 10 * time.Second
	// idleTimeout closes a connection that sends no request.
	idleTimeout                  = 2 * time.Minute
	maxHeaderBytes               = 64 << 10
	protocolHTTP1, protocolHTTP2 = "http/1.1", "h2"
	acceptRetryDelay             = 50 * time.Millisecond
	// protocolGRPC is the name by which a client promises in ALPN to send only gRPC. The Go client offers it.
	protocolGRPC = "grpc-exp"
)

// connectionQueue is the net.Listener of one server. Accept returns an *apiConnection, and fails only after Close.
type connectionQueue struct {
	address     net.Addr
	connections chan net.Conn
	closed      chan struct{}
	closeOnce   sync.Once
}

func newConnectionQueue(address net.Addr) *connectionQueue {
	return &connectionQueue{address: address, connections: make(chan net.Conn), closed: make(chan struct{})}
}

func (q *connectionQueue) Accept() (net.Conn, error) {
	select {
	case connection := <-q.connections:
		return connection, nil
	case <-q.closed:
		return nil, net.ErrClosed
	}
}

func (q *connectionQueue) Close() error {
	q.closeOnce.Do(func() { close(q.closed) })
	return nil
}

func (q *connectionQueue) Addr() net.Addr { return q.address }

// acceptor is what the listeners of a gateway share.
type acceptor struct {
	settings *tls.Config
	pacer    *pacing.Pacer
	// grpcQueue receives the connections that carry only gRPC, and httpQueue all others.
	grpcQueue, httpQueue *connectionQueue
	// mutex serializes the calls of limiter.AddConnection.
	mutex   sync.Mutex
	limiter *inbound.Limiter
}

func newAcceptor(address net.Addr, settings *tls.Config, pacer *pacing.Pacer) *acceptor {
	return &acceptor{
		settings: settings, pacer: pacer, grpcQueue: newConnectionQueue(address), httpQueue: newConnectionQueue(address),
		limiter: inbound.NewLimiter(min(maxConnectionCount, inbound.GetDescriptorLimit()/2)),
	}
}

// acceptConnections accepts TLS connections until listener is closed, and assigns each to a server.
func (a *acceptor) acceptConnections(ctx context.Context, listener net.Listener, isGRPCOnly bool) {
	settings := a.settings.Clone()
	if settings.NextProtos = []string{protocolGRPC, protocolHTTP2}; !isGRPCOnly {
		settings.NextProtos = append(settings.NextProtos, protocolHTTP1)
	}
	settings.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		paced := hello.Conn.(*pacing.Connection)
		return nil, paced.BeginHandshake(hello.Context(), paced.Conn.(*inbound.Connection).Conn.(syscall.Conn))
	}
	for {
		raw, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			slog.Warn("accept an API connection", "error", err)
			time.Sleep(acceptRetryDelay)
			continue
		}
		a.mutex.Lock()
		socket := a.limiter.AddConnection(context.Background(), raw)
		a.mutex.Unlock()
		go func() {
			connection, err := a.establishConnection(ctx, socket, settings)
			if err != nil {
				slog.Debug("establish an API connection", "peer", socket.RemoteAddr(), "error", err)
				_ = socket.Close()
				return
			}
			queue := a.httpQueue
			if isGRPCOnly || connection.tlsState.NegotiatedProtocol == protocolGRPC {
				queue = a.grpcQueue
			}
			select {
			case queue.connections <- connection:
			case <-queue.closed:
				_ = socket.Close()
			}
		}()
	}
}

func (a *acceptor) establishConnection(ctx context.Context, socket *inbound.Connection, settings *tls.Config) (*apiConnection, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	defer context.AfterFunc(socket.Context, cancel)()
	paced := a.pacer.PaceReads(socket)
	paced.ExemptClientHello()
	defer paced.EndHandshake()
	secured := tls.Server(paced, settings)
	if err := secured.HandshakeContext(ctx); err != nil {
		if plaintext, isPlaintext := errors.AsType[tls.RecordHeaderError](err); isPlaintext && plaintext.Conn != nil {
			_, _ = io.WriteString(plaintext.Conn, "HTTP/1.0 400 Bad Request\r\n\r\nThe gateway requires TLS: use https://.\n")
		}
		return nil, err
	}
	connection := &apiConnection{Conn: secured, socket: socket, paced: paced, tlsState: secured.ConnectionState()}
	if protocol := connection.tlsState.NegotiatedProtocol; protocol == protocolHTTP2 || protocol == protocolGRPC {
		connection.Conn = paced.EnableMultiplexing(secured)
	}
	return connection, nil
}

// apiConnection is an established TLS connection.
type apiConnection struct {
	net.Conn
	// paced is the connection beneath TLS, and socket the one beneath that.
	paced    *pacing.Connection
	socket   *inbound.Connection
	tlsState tls.ConnectionState
	// ignoresDisconnect is set during an HTTP/1.1 request that is executed even if its client leaves.
	ignoresDisconnect atomic.Bool
	receivedBytes     atomic.Uint64
}

// Read implements net.Conn. Once net/http has a request's body, it reads one byte in another goroutine to detect
// a disconnect, and aborts that read after the response. An empty result ends it at once, and is otherwise ignored.
func (c *apiConnection) Read(buffer []byte) (int, error) {
	if len(buffer) == 1 && c.ignoresDisconnect.Swap(false) {
		return 0, nil
	}
	byteCount, err := c.Conn.Read(buffer)
	c.receivedBytes.Add(uint64(byteCount))
	return byteCount, err
}

type connectionKey struct{}

// storeConnection is an http.Server's ConnContext.
func storeConnection(ctx context.Context, connection net.Conn) context.Context {
	return context.WithValue(ctx, connectionKey{}, connection)
}

func getConnection(ctx context.Context) *apiConnection {
	return ctx.Value(connectionKey{}).(*apiConnection)
}
