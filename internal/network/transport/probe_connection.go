package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
)

// probeProtocol is the ALPN name of a connection that carries package probe instead of frames. It needs no
// cluster version, because a node without it selects no protocol.
const probeProtocol = "kalden-probe"

func addProbeProtocol(base *tls.Config) *tls.Config {
	config := base.Clone()
	config.NextProtos = []string{probeProtocol}
	return config
}

// SetProbeServer passes each authenticated connection of DialProbe to serve, until that returns. Call it before Run.
func (n *TLSNetwork) SetProbeServer(serve func(net.Conn)) { n.serveProbe = serve }

// DialProbe returns a connection to the probe server of the node at address. A node dials on behalf of others, so only its own peers.
func (n *TLSNetwork) DialProbe(ctx context.Context, address string) (net.Conn, error) {
	n.mutex.Lock()
	isPeer := n.peers[address] != nil
	n.mutex.Unlock()
	if !isPeer && !n.options.IsGateway {
		return nil, fmt.Errorf("it is no peer of the node at %s", n.options.Name)
	}
	socket, err := dialNode(ctx, address, addProbeProtocol(n.tlsConfig))
	if err != nil {
		return nil, err
	}
	if socket.(*tls.Conn).ConnectionState().NegotiatedProtocol != probeProtocol {
		return nil, errors.Join(errors.New("the node's release has no probes"), socket.Close())
	}
	return socket, nil
}

// isProbe requires a complete TLS handshake.
func (c *connection) isProbe() bool {
	return c.secured.ConnectionState().NegotiatedProtocol == probeProtocol
}
