package transport

import (
	"fmt"
	"time"

	"github.com/kalden/kalden/internal/base/wait"
	"github.com/kalden/kalden/internal/network/inbound"
)

const (
	// redialInterval is the least time between two dials of one peer. It is not scaled.
	redialInterval = 20 * time.Millisecond
	// After maxQuickHandshakeFailures consecutive failed handshakes, which cost far more CPU than a
	// refused connection and usually mean a wrong certificate, slowRedialInterval applies instead.
	maxQuickHandshakeFailures = 3
	slowRedialInterval        = 500 * time.Millisecond
	// simultaneousDialWindow, before scaling, is the time within which two connections in opposite
	// directions count as a simultaneous dial and not as a replacement.
	simultaneousDialWindow = time.Second
)

// peer is the state for one remote process. TLSNetwork.mutex guards it.
type peer struct {
	name        string
	queue       [][]byte
	queuedBytes int
	// current is the connection that sends the queue, or nil. Any other connection to the peer only
	// receives, until it fails or is closed for being idle.
	current *connection
	// process is that of all open connections.
	process               processID
	isDialing             bool
	nextDialTime          time.Time
	handshakeFailureCount int
	// lookup, ipAddresses and hasDialFailed belong to the goroutine that dials.
	lookup        *hostLookup
	ipAddresses   []string
	hasDialFailed bool
}

func (n *TLSNetwork) getPeerLocked(name string) *peer {
	remote := n.peers[name]
	if remote == nil {
		remote = &peer{name: name}
		n.peers[name] = remote
	}
	return remote
}

func (n *TLSNetwork) enqueueLocked(remote *peer, frame []byte) {
	if remote.queuedBytes >= maxQueuedBytes || remote.queuedBytes >= minQueuedBytes && n.unsentBytes.Load() >= maxUnsentBytes {
		return
	}
	remote.queue = append(remote.queue, frame)
	remote.queuedBytes += len(frame) + frameOverhead
	n.unsentBytes.Add(int64(len(frame) + frameOverhead))
	switch {
	case remote.current != nil:
		remote.current.wakeWriter()
	case !remote.isDialing:
		remote.isDialing = true
		delay := time.Until(remote.nextDialTime)
		n.goroutines.Go(func() { n.serveOutbound(remote, delay) })
	}
}

// serveOutbound dials remote after delay and serves the connection until it closes.
func (n *TLSNetwork) serveOutbound(remote *peer, delay time.Duration) {
	wait.Sleep(n.ctx, delay)
	startTime := time.Now()
	socket, dialErr := n.dialPeer(remote)
	var link *connection
	if dialErr == nil {
		link = n.openConnection(n.ctx, socket, remote.name)
	} else if !remote.hasDialFailed && n.ctx.Err() == nil {
		n.options.Logger.Info("cannot connect", "peer", remote.name, "error", dialErr)
	}
	remote.hasDialFailed = dialErr != nil

	n.mutex.Lock()
	remote.isDialing, remote.nextDialTime = false, startTime.Add(redialInterval)
	if dialErr == nil && link == nil {
		remote.handshakeFailureCount++
	} else {
		remote.handshakeFailureCount = 0
	}
	if remote.handshakeFailureCount >= maxQuickHandshakeFailures {
		remote.nextDialTime = startTime.Add(slowRedialInterval)
	}
	if link != nil {
		n.attachLocked(remote, link)
	} else if remote.current == nil {
		n.disconnectLocked(remote)
	}
	n.mutex.Unlock()
	if link != nil {
		n.serveConnection(remote, link)
	}
}

// serveInbound authenticates an accepted socket and serves it until it closes.
func (n *TLSNetwork) serveInbound(accepted *inbound.Connection) {
	defer accepted.Close()
	link := n.openConnection(accepted.Context, accepted.Conn, "")
	if link == nil {
		return
	}
	defer link.close()
	if link.process == probeProcessID {
		return
	}
	if accepted.RecordUse(link.identity); link.isProbe() {
		defer link.closeAtExpiry().Stop()
		n.serveProbe(link.secured)
		return
	}
	if n.isContested(link) && n.refuseDuplicate(link) {
		return
	}
	n.reportNewerGateway(link)
	n.mutex.Lock()
	if n.isReplacedGatewayLocked(link) {
		n.mutex.Unlock()
		n.refuseReplacedGateway(link)
		return
	}
	name := link.identity
	if !IsNode(name) {
		n.gatewayCount++
		name = fmt.Sprintf("%s#%d", name, n.gatewayCount)
	}
	remote := n.getPeerLocked(name)
	n.attachLocked(remote, link)
	n.mutex.Unlock()
	n.serveConnection(remote, link)
}

// attachLocked makes link the current connection, because a peer that dials again has lost the
// previous one. After a simultaneous dial, both sides keep the one dialed by the lower name.
func (n *TLSNetwork) attachLocked(remote *peer, link *connection) {
	n.closeOtherProcessesLocked(remote, link)
	n.connections[link] = remote
	previous := remote.current
	if previous != nil && previous.isOutbound != link.isOutbound &&
		previous.isOutbound == (n.options.Name < remote.name) &&
		time.Since(previous.openTime) < n.options.Timing.Apply(simultaneousDialWindow) {
		return
	}
	remote.current = link
	link.wakeWriter()
}

// closeAtExpiry closes c when the peer's certificate expires. The next handshake checks the one that the peer has by then.
func (c *connection) closeAtExpiry() *time.Timer {
	return time.AfterFunc(time.Until(GetChainExpiry(c.secured.ConnectionState().VerifiedChains[0])), c.close)
}

func (n *TLSNetwork) serveConnection(remote *peer, link *connection) {
	defer link.closeAtExpiry().Stop()
	n.goroutines.Go(func() { n.writeFrames(remote, link) })
	if link.polled != nil {
		n.pollFrames(remote.name, link)
	} else {
		n.postFrames(remote.name, link)
	}
	link.close()
	n.mutex.Lock()
	defer n.mutex.Unlock()
	delete(n.connections, link)
	if remote.current == link {
		n.disconnectLocked(remote)
	}
}

func (n *TLSNetwork) disconnectLocked(remote *peer) {
	n.unsentBytes.Add(-int64(remote.queuedBytes))
	remote.current, remote.queue, remote.queuedBytes = nil, nil, 0
	if !IsNode(remote.name) {
		delete(n.peers, remote.name)
	}
	n.options.Loop.Post(func() { n.handler.HandleDisconnect(remote.name) })
}
