package transport

import (
	"context"
	"net"
	"time"
)

const (
	// lookupTimeout allows for a resolver's retry, which follows after 5 s. It is not scaled.
	lookupTimeout = 12 * time.Second
	// A dial that has previous IP addresses waits for a lookup until maxLookupWait after its start. It is not scaled.
	maxLookupWait = 50 * time.Millisecond
	// connectTimeout, before scaling, is below TCP's first SYN retransmission after 1 s.
	connectTimeout = 500 * time.Millisecond
)

// hostLookup is one resolution of a host name. It can outlast the dial that started it.
type hostLookup struct {
	startTime time.Time
	// addresses and err are valid once done is closed.
	done      chan struct{}
	addresses []string
	err       error
}

func (n *TLSNetwork) startLookup(peerName, host string) *hostLookup {
	lookup := &hostLookup{startTime: time.Now(), done: make(chan struct{})}
	n.goroutines.Go(func() {
		defer close(lookup.done)
		ctx, cancel := context.WithTimeout(n.ctx, lookupTimeout)
		defer cancel()
		if lookup.addresses, lookup.err = n.lookUpHost(ctx, host); lookup.err != nil && n.ctx.Err() == nil {
			n.logWarning("cannot resolve a host name", peerName, lookup.err)
		}
	})
	return lookup
}

// resolvePeer updates remote.ipAddresses. It keeps the previous ones while the lookup fails or is slow,
// and a later dial takes the result of a slow one.
func (n *TLSNetwork) resolvePeer(remote *peer, host string) error {
	if remote.lookup == nil {
		remote.lookup = n.startLookup(remote.name, host)
	}
	lookup := remote.lookup
	var timeout <-chan time.Time
	if len(remote.ipAddresses) > 0 {
		timeout = time.After(max(maxLookupWait-time.Since(lookup.startTime), time.Millisecond))
	}
	select {
	case <-lookup.done:
		if remote.lookup = nil; lookup.err == nil {
			remote.ipAddresses = lookup.addresses
		}
		return lookup.err
	case <-timeout:
		return nil
	}
}

// dialPeer tries each IP address of remote.
func (n *TLSNetwork) dialPeer(remote *peer) (socket net.Conn, err error) {
	host, port, err := net.SplitHostPort(remote.name)
	if err != nil {
		return nil, err
	}
	err = n.resolvePeer(remote, host)
	dialer := net.Dialer{Timeout: n.options.Timing.Apply(connectTimeout)}
	for _, address := range remote.ipAddresses {
		if socket, err = dialer.DialContext(n.ctx, "tcp", net.JoinHostPort(address, port)); err == nil {
			break
		}
	}
	return socket, err
}
