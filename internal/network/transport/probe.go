package transport

import (
	"context"
	"crypto/tls"
)

// IsNodeRunning reports whether the node with the advertised address completes a TLS handshake there
// before ctx is done.
func IsNodeRunning(ctx context.Context, address string, config *tls.Config) bool {
	socket, err := (&tls.Dialer{Config: newTLSConfig(config)}).DialContext(ctx, "tcp", address)
	if err != nil {
		return false
	}
	defer socket.Close()
	identity, _ := getIdentity(socket.(*tls.Conn).ConnectionState().PeerCertificates[0])
	return identity == address
}
