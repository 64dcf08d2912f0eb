package multiraft

import (
	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/network/protocol"
)

// A leader can lose power when only the member that it has removed knows of that commit. The others still list
// that member, and may need its answer (see package rejoin), so its store remembers the descriptor without it.

func (r *replica) rememberRemoval(descriptor *protocol.Descriptor) {
	pr := &r.store.peerRouter
	if pr.removals == nil {
		pr.removals = make(map[protocol.RangeID]*protocol.Descriptor)
	}
	pr.removals[r.rangeID] = descriptor
}

func (r *replica) handleRemovalDescriptor(body []byte) {
	reader := codec.NewReader(body)
	if descriptor := protocol.ReadDescriptor(&reader); reader.Finish() == nil && isRemoved(descriptor, r.id) {
		r.rememberRemoval(descriptor)
	}
}
