package multiraft

import (
	"github.com/tidwall/btree"

	"github.com/kalden/kalden/internal/network/protocol"
)

// spanIndex orders the replicas of a store by start key. Their spans never overlap.
type spanIndex struct {
	btree.Map[string, *replica]
}

// findReplica returns the replica whose span contains key, or nil.
func (i *spanIndex) findReplica(key []byte) (found *replica) {
	i.Descend(string(key), func(_ string, r *replica) bool {
		if r.descriptor.ContainsKey(key) {
			found = r
		}
		return false
	})
	return found
}

// findOverlapping returns a replica of another range whose span overlaps descriptor, or nil.
func (i *spanIndex) findOverlapping(descriptor *protocol.Descriptor) *replica {
	if r := i.findReplica(descriptor.StartKey); r != nil && r.descriptor.ID != descriptor.ID {
		return r
	}
	var found *replica
	i.Ascend(string(descriptor.StartKey), func(_ string, r *replica) bool {
		if r.descriptor.ID != descriptor.ID && r.descriptor.Overlaps(descriptor) {
			found = r
		}
		return r.descriptor.ID == descriptor.ID
	})
	return found
}
