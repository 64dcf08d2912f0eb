package forwarding

import (
	"slices"

	"github.com/kalden/kalden/internal/network/protocol"
)

// A detour carries the requests for a node that this one cannot reach, but a third can. Without it, the
// locks of a dead gateway would stay while the link to the leader of their primaries is cut.
//
// While a destination is silent, each request also goes through a random peer. The peer that first brings
// a reply becomes the detour, until the destination is silent again or acknowledges a direct probe.

// sendByDetour reports whether the request frame needs no direct transmission.
func (n *Network) sendByDetour(destination string, frame []byte) bool {
	request := envelope{kind: kindRequest, destination: destination, frame: frame}
	if n.options.IsSilent(destination) {
		delete(n.detours, destination)
		if peers := slices.DeleteFunc(n.options.ListLivePeers(), func(peer string) bool { return peer == destination }); len(peers) > 0 {
			n.sendEnvelope(peers[n.options.Loop.GetRandom().IntN(len(peers))], request)
		}
		return false
	}
	forwarder, hasDetour := n.detours[destination]
	if hasDetour {
		n.sendEnvelope(forwarder, request)
		n.sendEnvelope(destination, envelope{kind: kindRequest, destination: destination})
	}
	return hasDetour
}

// updateDetour runs before received is handled.
func (n *Network) updateDetour(forwarder string, received envelope) {
	switch {
	case received.kind == kindAcknowledgement && forwarder == received.origin:
		delete(n.detours, received.origin)
	case received.kind == kindReply && len(received.frame) > 0 && received.frame[0] == protocol.FrameResponse &&
		n.options.IsSilent(received.origin) && n.getForwarder(n.paths[received.origin]) != forwarder:
		n.detours[received.origin] = forwarder
	case received.kind == kindDisconnect && n.detours[received.origin] == forwarder:
		delete(n.detours, received.origin)
		n.options.OnDisconnect(received.origin)
	}
}

// HasDetour reports whether the requests for peer do not depend on a direct connection.
func (n *Network) HasDetour(peer string) bool { return n.detours[peer] != "" }
