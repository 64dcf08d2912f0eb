package router

import (
	"time"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/network/protocol"
)

// SendToReplica executes operation as a background KindReplicaRead on the node at address, once. It fails with
// protocol.ErrNoReplica if that node is down or refuses the read, or if no route is cached.
func (r *Router) SendToReplica(address string, deadline time.Duration, operation protocol.Operation) {
	entry, target := r.cache.findRange(operation.GetKey()), r.getNode(address)
	r.markUsed(target) // Heartbeats then reveal its recovery.
	if entry == nil || target.isDown {
		r.loop.Post(func() { operation.Complete(nil, protocol.ErrNoReplica) })
		return
	}
	descriptor := entry.route.Descriptor
	requestID := r.appendRequest(target, protocol.Request{
		RangeID: descriptor.ID, Epoch: descriptor.Epoch, Kind: protocol.KindReplicaRead, IsBackground: true, Operations: appendOperation(nil, operation),
	})
	r.namedReplicaReads[requestID] = operation
	r.loop.After(deadline-r.loop.Now(), func() { r.completeNamedReplicaRead(requestID, nil, protocol.ErrDeadlineExceeded) })
}

func (r *Router) handleNamedReplicaResponse(response *protocol.Response) {
	results := codec.NewReader(response.Results)
	if response.Status != protocol.StatusOK {
		r.completeNamedReplicaRead(response.RequestID, nil, protocol.ErrNoReplica)
	} else if result := results.ReadBytes(); len(result) > 0 { // Otherwise a later response has the result.
		r.completeNamedReplicaRead(response.RequestID, result, nil)
	}
}

func (r *Router) completeNamedReplicaRead(requestID uint64, result []byte, err error) {
	if operation, isPending := r.namedReplicaReads[requestID]; isPending {
		delete(r.namedReplicaReads, requestID)
		operation.Complete(result, err)
	}
}
