package client

import (
	"bytes"
	"context"
	"net"
	"os"
	"sync/atomic"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/status"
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

// handleRejection makes gRPC reconnect, and returns a transient error, if err rejects a certificate that certificateFile no longer has.
// presented is the value of latest before the failed call. It returns any other err unchanged.
func (r *rotatingCredentials) handleRejection(presented *presentedCertificate, err error) error {
	if presented == nil || status.Code(err) != codes.Unauthenticated {
		return err
	}
	if content, readErr := os.ReadFile(r.certificateFile); readErr != nil || bytes.Equal(content, presented.content) {
		return err
	}
	presented.connection.Close()
	return status.Errorf(codes.Unavailable, "reconnecting with the new content of CertificateFile=%q", r.certificateFile)
}
