package client

import (
	"bytes"
	"context"
	"net"
	"os"
	"sync/atomic"

	"google.golang.org/grpc/credentials"
)

// rotatingCredentials remembers which certificate the latest connection to one gateway has presented.
type rotatingCredentials struct {
	credentials.TransportCredentials
	certificateFile string
	latest          atomic.Pointer[presentedCertificate]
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
	return r.TransportCredentials.ClientHandshake(ctx, authority, connection)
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
