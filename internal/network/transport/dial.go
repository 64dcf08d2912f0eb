package transport

import (
	"context"
	"net"
	"time"
)

const (
	// lookupTimeout allows for a resolver's retry, which follows after 5 s. It is not scaled.
	lookupTimeout = 12 * time.Second
	// connectTimeout, before scaling, is below TCP's first SYN retransmission after 1 s.
	connectTimeout = 500 * time.Millisecond
)

// dialPeer tries each IP address of remote. While its name does not resolve, it tries the previous ones.
func (n *TLSNetwork) dialPeer(remote *peer) (socket net.Conn, err error) {
	host, port, err := net.SplitHostPort(remote.name)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(n.ctx, lookupTimeout)
	defer cancel()
	addresses, err := n.lookUpHost(ctx, host)
	if err == nil {
		remote.ipAddresses = addresses
	} else if n.ctx.Err() == nil {
		n.logWarning("cannot resolve a host name", remote.name, err)
	}
	dialer := net.Dialer{Timeout: n.options.Timing.Apply(connectTimeout)}
	for _, address := range remote.ipAddresses {
		if socket, err = dialer.DialContext(n.ctx, "tcp", net.JoinHostPort(address, port)); err == nil {
			break
		}
	}
	return socket, err
}
