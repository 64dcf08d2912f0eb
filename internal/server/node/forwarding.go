package node

import (
	"slices"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/network/protocol"
)

// shouldForward selects the frames that all nodes send to the same few, unless a connection exists
// anyway: counter reports, requests to placement, and searches for a route at the seeds.
func (n *Node) shouldForward(destination string, frame []byte) bool {
	if n.Store.IsPeer(destination) {
		return false
	}
	if frame[0] == protocol.FrameCounter || slices.Contains(n.seeds, destination) && startsWithLocate(frame) {
		return true
	}
	route, isKnown := n.router.GetRoute(keyspace.TablePlacement.GetStartKey())
	return !isKnown || slices.ContainsFunc(route.Descriptor.Replicas, func(host protocol.Replica) bool { return host.Address == destination })
}

func startsWithLocate(requestFrame []byte) bool {
	reader := codec.NewReader(requestFrame[1:])
	reader.ReadUint64() // The owner.
	return protocol.ReadRequest(&reader).Kind == protocol.KindLocate
}
