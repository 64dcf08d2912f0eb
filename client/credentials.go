package client

import (
	"bytes"
	"context"
	"net"
	"os"
	"sync/atomic"

	"google.golang.org/grpc/credentials"
)

// rotatingCredentials remembers which certificate the latest connection to one gateway has presented, and counts what its connections receive.
type rotatingCredentials struct {
	credentials.TransportCredentials
	certificateFile string
	latest          atomic.Pointer[presentedCertificate]
	receivedBytes   atomic.Int64
}

// countingConnection adds the size of each read to receivedBytes.
type countingConnection struct {
	net.Conn
	receivedBytes *atomic.Int64
}

func (c countingConnection) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer)
	c.receivedBytes.Add(int64(byteCount))
	return byteCount, err
}

type presentedCertificate struct {
	connection net.Conn
	content    []byte
}

// ClientHandshake implements credentials.TransportCredentials.
func (r *rotatingCredentials) ClientHandshake(ctx context.Context, authority string, connection net.Conn) (net.Conn, credentials.AuthInfo, error) {
	// A client with a token has no file, and the handshake reports any other error.
	if content, err := os.ReadFile(r.certificateFile); err == nil {
		r.latest.Store(&presentedCertificate{connection, content})
	}
	return r.TransportCredentials.ClientHandshake(ctx, authority, countingConnection{connection, &r.receivedBytes})
}

// closeOutdatedConnection makes gRPC reconnect if certificateFile has changed since the latest handshake.
func (r *rotatingCredentials) closeOutdatedConnection() {
	presented := r.latest.Load()
	if presented == nil {
		return
	}
	if content, err := os.ReadFile(r.certificateFile); err == nil && !bytes.Equal(content, presented.content) {
		presented.connection.Close()
	}
}
