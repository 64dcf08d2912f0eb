package multiraft

import (
	"math"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/kalden/kalden/internal/network/protocol"
)

// AttemptLister is a StateMachine whose range keeps its uncommitted entries in a force.
type AttemptLister interface {
	// ListAttempts fills the fields of extent that list the attempts after minTimestamp, including those that the length-prefixed operations add.
	ListAttempts(extent *protocol.ReplicaExtent, minTimestamp uint64, operations []byte)
}

// describeExtent requires an idle machine. It changes nothing.
func (r *replica) describeExtent(minTimestamp uint64) *protocol.ReplicaExtent {
	extent := &protocol.ReplicaExtent{Watermark: r.descriptor.Recovery.GetWatermark()}
	if !r.descriptor.IsIncomplete() {
		extent.Watermark = r.measureWatermark()
	}
	if lister, canList := r.machine.(AttemptLister); canList {
		r.applier.runGuarded(func() {
			var operations []byte
			for _, entry := range r.log.getEntries(r.applied.Index+1, max(r.log.getLastIndex(), r.applied.Index)+1, math.MaxUint64) {
				if entry.GetType() == raftpb.EntryNormal && isWriteEntry(entry.GetData()) {
					operations = append(operations, decodeOperations(entry, r.machine)...)
				}
			}
			lister.ListAttempts(extent, max(minTimestamp, extent.Watermark), operations)
		})
	}
	if r.applier.failure != nil {
		return nil
	}
	return extent
}
