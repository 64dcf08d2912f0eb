package multiraft

import (
	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/replication/storage"
)

// A leader can lose power when only the member that it has removed knows of that commit. The others still list
// that member, and may need its answer (see package rejoin), so its store remembers the descriptor without it.

// removal has the latest such descriptor of a range. stored is the one in the metadata, or nil.
type removal struct{ descriptor, stored *protocol.Descriptor }

// getRemovalKey holds the descriptor itself, because releases up to b2df62df skip an unknown key only if its value is empty.
func getRemovalKey(descriptor *protocol.Descriptor) []byte {
	return descriptor.AppendTo([]byte{metadataRemoval})
}

func (r *replica) rememberRemoval(descriptor *protocol.Descriptor) {
	pr := &r.store.peerRouter
	pr.removals[r.rangeID] = removal{descriptor, pr.removals[r.rangeID].stored}
}

// takeRemovalWrites returns the writes that store the removal of a range, if there is one, with its tombstone.
func (pr *peerRouter) takeRemovalWrites(rangeID protocol.RangeID) (writes []storage.MetadataWrite) {
	known, isKnown := pr.removals[rangeID]
	if !isKnown {
		return nil
	}
	if known.stored != nil {
		writes = append(writes, storage.MetadataWrite{Key: getRemovalKey(known.stored)})
	}
	pr.removals[rangeID] = removal{known.descriptor, known.descriptor}
	return append(writes, storage.MetadataWrite{Key: getRemovalKey(known.descriptor), Value: []byte{}})
}

// loadRemoval skips a descriptor that only a later release can decode. A range then waits as if this store had not learned of it.
func (pr *peerRouter) loadRemoval(keyReader *codec.Reader) {
	if descriptor := protocol.ReadDescriptor(keyReader); keyReader.Finish() == nil {
		pr.removals[descriptor.ID] = removal{descriptor, descriptor}
	}
}

func (r *replica) handleRemovalDescriptor(body []byte) {
	reader := codec.NewReader(body)
	if descriptor := protocol.ReadDescriptor(&reader); reader.Finish() == nil && isRemoved(descriptor, r.id) {
		r.rememberRemoval(descriptor)
	}
}
