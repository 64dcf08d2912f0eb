// Package forwarding carries the periodic reports of a node through another node, so that the few
// nodes that receive the reports of all hold one connection per group of nodes instead of one per node.
//
// Forwarding delays a request by at most acknowledgementTimeout per forwarder, but loses none that a
// direct connection would deliver: the destination acknowledges each request, and one that it has not
// acknowledged is sent again through the next forwarder, and finally directly. A reply takes the path
// of the latest request, and is lost only with that path, which both ends learn as a disconnect.
package forwarding

import (
	"maps"
	"slices"
	"time"

	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/network/liveness"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/network/transport"
)

// acknowledgementTimeout is before scaling. Two of them fit well into the silence that placement tolerates.
const acknowledgementTimeout = 100 * time.Millisecond

// maxProbeRoundTrip, before scaling, keeps a path direct while a forwarder would only miss acknowledgementTimeout again.
const maxProbeRoundTrip = acknowledgementTimeout / 2

// Options configures a Network.
type Options struct {
	Loop    eventloop.Loop
	Direct  transport.Network
	Timing  protocol.Timing
	Address string
	// Forwarders are tried in order. A node without any still forwards for others.
	Forwarders []string
	// ShouldForward selects among the frames of type protocol.FrameRequest and protocol.FrameCounter.
	ShouldForward func(destination string, frame []byte) bool
	// IsSilent reports whether destination has stopped answering requests. ListLivePeers returns, in a new
	// slice, the candidates for a detour.
	IsSilent      func(destination string) bool
	ListLivePeers func() []string
	// OnFrame receives a forwarded frame. OnDisconnect reports that the forwarded path to peer has failed.
	OnFrame      func(peer string, frame []byte)
	OnDisconnect func(peer string)
}

// Network is the transport.Network of a node. All methods run on the loop.
type Network struct {
	options      Options
	lastSequence uint64
	// paths is the state of the node as an origin, by destination.
	paths map[string]*path
	// detours has the forwarder for each destination without a working direct link.
	detours map[string]string
	// returnPaths is its state as a destination: the forwarder of each origin's latest request.
	returnPaths map[returnKey]string
	// partners is its state as a forwarder: the nodes that must learn of the disconnect of each node.
	partners map[string]map[string]bool
}

type path struct {
	destination string
	// forwarderIndex is len(Options.Forwarders) while frames are sent directly.
	forwarderIndex int
	probeCount     int
	// probeSequence and probeTime are those of the latest probe of a forwarder.
	probeSequence  uint64
	probeTime      time.Duration
	unacknowledged []envelope
}

type returnKey struct {
	origin    string
	replyType byte
}

// New returns a Network that sets no timer while it has nothing to send.
func New(options Options) *Network {
	return &Network{
		options: options, lastSequence: uint64(options.Loop.GetWallTime().UnixNano()),
		detours: map[string]string{},
		paths:   map[string]*path{}, returnPaths: map[returnKey]string{}, partners: map[string]map[string]bool{},
	}
}

// getReplyType returns the type of the replies to frame, or zero if frame is no request.
func getReplyType(frame []byte) byte {
	switch {
	case frame[0] == protocol.FrameRequest:
		return protocol.FrameResponse
	case liveness.IsCounterReport(frame):
		return protocol.FrameCounter
	}
	return 0
}

// Send implements transport.Network.
func (n *Network) Send(peer string, frame []byte) {
	if getReplyType(frame) != 0 {
		if n.shouldForward(peer, frame) {
			n.sendRequest(n.getPath(peer), frame)
			return
		}
	} else if forwarder := n.returnPaths[returnKey{peer, frame[0]}]; forwarder != "" {
		n.sendEnvelope(forwarder, envelope{kind: kindReply, destination: peer, frame: frame})
		return
	}
	n.sendWithoutForwarder(peer, frame)
}

func (n *Network) sendWithoutForwarder(peer string, frame []byte) {
	if frame[0] != protocol.FrameRequest || !n.sendByDetour(peer, frame) {
		n.options.Direct.Send(peer, frame)
	}
}

func (n *Network) shouldForward(peer string, frame []byte) bool {
	options := &n.options
	return len(options.Forwarders) > 0 && transport.IsNode(peer) && peer != options.Address &&
		!slices.Contains(options.Forwarders, peer) && options.ShouldForward(peer, frame)
}

func (n *Network) getPath(destination string) *path {
	if n.paths[destination] == nil {
		n.paths[destination] = &path{destination: destination}
	}
	return n.paths[destination]
}

// getForwarder returns the current forwarder of p, which may be nil, or "" if there is none.
func (n *Network) getForwarder(p *path) string {
	if p == nil || p.forwarderIndex == len(n.options.Forwarders) {
		return ""
	}
	return n.options.Forwarders[p.forwarderIndex]
}

func (n *Network) sendEnvelope(forwarder string, sent envelope) {
	sent.origin = n.options.Address
	n.options.Direct.Send(forwarder, sent.encodeFrame())
}

func (n *Network) sendRequest(p *path, frame []byte) {
	n.lastSequence++
	request := envelope{kind: kindRequest, destination: p.destination, sequence: n.lastSequence}
	forwarder := n.getForwarder(p)
	if forwarder == "" {
		n.sendWithoutForwarder(p.destination, frame)
		if now := n.options.Loop.Now(); now-p.probeTime >= n.options.Timing.Apply(maxProbeRoundTrip) {
			p.probeCount, p.probeSequence, p.probeTime = p.probeCount+1, request.sequence, now
			n.sendEnvelope(n.options.Forwarders[p.probeCount%len(n.options.Forwarders)], request)
		}
		return
	}
	request.frame = frame
	p.unacknowledged = append(p.unacknowledged, request)
	n.sendEnvelope(forwarder, request)
	n.options.Loop.After(n.options.Timing.Apply(acknowledgementTimeout), func() {
		if slices.ContainsFunc(p.unacknowledged, request.hasSameSequence) {
			n.failPath(p)
		}
	})
}

func (e envelope) hasSameSequence(other envelope) bool { return e.sequence == other.sequence }

// failPath gives up the current forwarder of p.
func (n *Network) failPath(p *path) {
	unacknowledged := p.unacknowledged
	p.forwarderIndex, p.unacknowledged = p.forwarderIndex+1, nil
	for _, request := range unacknowledged {
		n.sendRequest(p, request.frame)
	}
	n.options.OnDisconnect(p.destination)
}

// HandleFrame must see every frame of a direct connection to a node. It reports whether it has consumed frame.
func (n *Network) HandleFrame(peer string, frame []byte) bool {
	if frame[0] != protocol.FrameForwarded {
		delete(n.returnPaths, returnKey{peer, getReplyType(frame)})
		return false
	}
	switch received, err := decodeEnvelope(frame); {
	case err != nil || !transport.IsNode(received.origin) || !transport.IsNode(received.destination):
	case received.destination == n.options.Address:
		n.handleEnvelope(peer, received)
	case received.origin == peer:
		n.addPartner(received.origin, received.destination)
		n.addPartner(received.destination, received.origin)
		n.options.Direct.Send(received.destination, frame)
	}
	return true
}

func (n *Network) addPartner(address, partner string) {
	if n.partners[address] == nil {
		n.partners[address] = map[string]bool{}
	}
	n.partners[address][partner] = true
}

func (n *Network) handleEnvelope(forwarder string, received envelope) {
	n.updateDetour(forwarder, received)
	switch received.kind {
	case kindRequest:
		n.sendEnvelope(forwarder, envelope{kind: kindAcknowledgement, destination: received.origin, sequence: received.sequence})
		if len(received.frame) > 0 {
			n.returnPaths[returnKey{received.origin, getReplyType(received.frame)}] = forwarder
			n.options.OnFrame(received.origin, received.frame)
		}
	case kindAcknowledgement:
		if p := n.paths[received.origin]; p != nil {
			p.unacknowledged = slices.DeleteFunc(p.unacknowledged, received.hasSameSequence)
			isPrompt := received.sequence == p.probeSequence && n.options.Loop.Now()-p.probeTime < n.options.Timing.Apply(maxProbeRoundTrip)
			if index := slices.Index(n.options.Forwarders, forwarder); index >= 0 && isPrompt && n.getForwarder(p) == "" {
				p.forwarderIndex = index
			}
		}
	case kindReply:
		if len(received.frame) > 0 {
			n.options.OnFrame(received.origin, received.frame)
		}
	case kindDisconnect:
		n.handleLostPath(forwarder, received.origin)
	}
}

func (n *Network) handleLostPath(forwarder, peer string) {
	if p := n.paths[peer]; n.getForwarder(p) == forwarder {
		n.failPath(p)
	} else if n.returnPaths[returnKey{peer, protocol.FrameResponse}] == forwarder {
		n.options.OnDisconnect(peer)
	}
}

// IsForwarded reports whether the latest protocol.FrameRequest of peer came through a forwarder.
// The end of a direct connection to such a peer does not suggest that its process has ended.
func (n *Network) IsForwarded(peer string) bool {
	return n.returnPaths[returnKey{peer, protocol.FrameResponse}] != ""
}

// HandleDisconnect must be called when a direct connection has closed or could not be opened.
func (n *Network) HandleDisconnect(peer string) {
	for _, partner := range slices.Sorted(maps.Keys(n.partners[peer])) {
		n.options.Direct.Send(partner, envelope{kind: kindDisconnect, origin: peer, destination: partner}.encodeFrame())
	}
	delete(n.partners, peer)
	var affected []string
	for destination, p := range n.paths {
		if n.getForwarder(p) == peer {
			affected = append(affected, destination)
		}
	}
	for key, forwarder := range n.returnPaths {
		if forwarder == peer {
			affected = append(affected, key.origin)
		}
	}
	slices.Sort(affected)
	for _, address := range slices.Compact(affected) {
		n.handleLostPath(peer, address)
	}
}
