package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
)

// IsNodeRunning reports whether the node with the advertised address completes a TLS handshake there
// before ctx is done.
func IsNodeRunning(ctx context.Context, address string, config *tls.Config) bool {
	socket, err := dialNode(ctx, address, newTLSConfig(config))
	if err == nil {
		_ = socket.Close()
	}
	return err == nil
}

// dialNode returns a TLS connection to the node with the advertised address.
func dialNode(ctx context.Context, address string, config *tls.Config) (net.Conn, error) {
	socket, err := (&tls.Dialer{Config: config}).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	if identity, _ := getIdentity(socket.(*tls.Conn).ConnectionState().PeerCertificates[0]); identity != address {
		return nil, errors.Join(fmt.Errorf("certificate belongs to %q, expected address=%q", identity, address), socket.Close())
	}
	return socket, nil
}
