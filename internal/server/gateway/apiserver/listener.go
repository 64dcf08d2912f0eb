package apiserver

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/credentials"

	"github.com/kalden/kalden/internal/network/inbound"
)

const (
	// maxConnectionCount applies unless it exceeds half of the file descriptors. The rest are for nodes and files.
	maxConnectionCount = 10_000
	handshakeTimeout   = 10 * time.Second
	// idleTimeout closes a connection that sends no request.
	idleTimeout = 2 * time.Minute
	// maxPrefixBytes bounds what a client sends up to its first request header and the
	// acknowledgement of the server's settings. The initial HTTP/2 window allows 64 KiB of data.
	maxPrefixBytes   = 256 << 10
	maxHeaderBytes   = 64 << 10
	acceptRetryDelay = 50 * time.Millisecond
	frameHeaderBytes = 9
	hpackTableBytes  = 4096
)

// apiConnection is an established TLS connection whose first bytes can be read again.
type apiConnection struct {
	net.Conn
	// socket is the connection beneath TLS.
	socket   *inbound.Connection
	prefix   []byte
	tlsState tls.ConnectionState
}

func (c *apiConnection) Read(buffer []byte) (int, error) {
	if len(c.prefix) == 0 {
		c.prefix = nil
		return c.Conn.Read(buffer)
	}
	byteCount := copy(buffer, c.prefix)
	c.prefix = c.prefix[byteCount:]
	return byteCount, nil
}

// connectionQueue is a net.Listener that returns the connections of one protocol.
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

// splitConnections accepts TLS connections until listener is closed, and assigns each to gRPC or
// to HTTP by its first request. gRPC's own server is several times faster than gRPC over net/http.
func splitConnections(ctx context.Context, listener net.Listener, settings *tls.Config, grpcQueue, httpQueue *connectionQueue) {
	listener = inbound.LimitListener(listener, min(maxConnectionCount, inbound.GetDescriptorLimit()/2))
	settings = settings.Clone()
	settings.NextProtos = []string{http2.NextProtoTLS, "http/1.1"}
	for {
		raw, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			slog.Warn("accept an API connection", "error", err)
			time.Sleep(acceptRetryDelay)
			continue
		}
		go func() {
			stopClosing := context.AfterFunc(ctx, func() { _ = raw.Close() })
			connection, isGRPC, err := establishConnection(tls.Server(raw, settings))
			stopClosing()
			if err != nil {
				slog.Debug("establish an API connection", "peer", raw.RemoteAddr(), "error", err)
				_ = raw.Close()
				return
			}
			queue := httpQueue
			if isGRPC {
				queue = grpcQueue
			}
			select {
			case queue.connections <- connection:
			case <-queue.closed:
				_ = raw.Close()
			}
		}()
	}
}

func establishConnection(secured *tls.Conn) (connection *apiConnection, isGRPC bool, err error) {
	// SetDeadline fails only on a closed connection, which the next read reports.
	_ = secured.SetDeadline(time.Now().Add(handshakeTimeout))
	if err := secured.Handshake(); err != nil {
		if plaintext, isPlaintext := errors.AsType[tls.RecordHeaderError](err); isPlaintext && plaintext.Conn != nil {
			_, _ = io.WriteString(plaintext.Conn, "HTTP/1.0 400 Bad Request\r\n\r\nThe gateway requires TLS: use https://.\n")
		}
		return nil, false, err
	}
	connection = &apiConnection{Conn: secured, socket: secured.NetConn().(*inbound.Connection), tlsState: secured.ConnectionState()}
	if connection.tlsState.NegotiatedProtocol == http2.NextProtoTLS {
		_ = secured.SetDeadline(time.Now().Add(idleTimeout))
		connection.prefix, isGRPC, err = readFirstRequest(secured)
	}
	_ = secured.SetDeadline(time.Time{})
	return connection, isGRPC, err
}

// readFirstRequest reads an HTTP/2 connection past its first request header, and returns the bytes
// that the connection's server must see. ALPN cannot tell the protocols apart: some JSON clients
// offer only h2, and some gRPC clients offer http/1.1 too.
//
// gRPC clients send no request before they have the server's settings, so it sends empty settings,
// and removes their acknowledgement, which the server would not expect.
func readFirstRequest(connection io.ReadWriter) (prefix []byte, isGRPC bool, err error) {
	var received bytes.Buffer
	reader := io.TeeReader(io.LimitReader(connection, maxPrefixBytes), &received)
	framer := http2.NewFramer(connection, reader)
	framer.ReadMetaHeaders = hpack.NewDecoder(hpackTableBytes, nil)
	framer.MaxHeaderListSize = maxHeaderBytes
	framer.SetMaxReadFrameSize(maxHeaderBytes)
	if err := framer.WriteSettings(); err != nil {
		return nil, false, fmt.Errorf("write HTTP/2 settings: %w", err)
	}
	if _, err := io.CopyN(io.Discard, reader, int64(len(http2.ClientPreface))); err != nil {
		return nil, false, fmt.Errorf("read the HTTP/2 preface: %w", err)
	}
	for hasHeader, hasAcknowledgement := false, false; !hasHeader || !hasAcknowledgement; {
		frame, err := framer.ReadFrame()
		if err != nil {
			return nil, false, fmt.Errorf("read an HTTP/2 frame: %w", err)
		}
		switch frame := frame.(type) {
		case *http2.SettingsFrame:
			if frame.IsAck() {
				hasAcknowledgement = true
				received.Truncate(received.Len() - frameHeaderBytes)
			}
		case *http2.MetaHeadersFrame:
			if !hasHeader {
				hasHeader = true
				isGRPC = slices.ContainsFunc(frame.Fields, func(field hpack.HeaderField) bool {
					return field.Name == "content-type" && strings.HasPrefix(field.Value, "application/grpc")
				})
			}
		}
	}
	return received.Bytes(), isGRPC, nil
}

// establishedTLS gives the gRPC server the state of a handshake that has already taken place.
type establishedTLS struct {
	credentials.TransportCredentials
}

func (establishedTLS) ServerHandshake(connection net.Conn) (net.Conn, credentials.AuthInfo, error) {
	return connection, connection.(*apiConnection), nil
}

// AuthType implements credentials.AuthInfo.
func (*apiConnection) AuthType() string { return "tls" }

type connectionKey struct{}

// storeConnection is an http.Server's ConnContext.
func storeConnection(ctx context.Context, connection net.Conn) context.Context {
	return context.WithValue(ctx, connectionKey{}, connection)
}

func getConnection(ctx context.Context) *apiConnection {
	return ctx.Value(connectionKey{}).(*apiConnection)
}
