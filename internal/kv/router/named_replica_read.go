package router

import (
	"time"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/network/protocol"
)

// namedReadResendInterval, before scaling, exceeds the time for which a node paces a background read.
const namedReadResendInterval = time.Second

// SendToReplica executes operation as a background KindReplicaRead on the node at address. It fails with
// protocol.ErrNoReplica if that node is down or refuses the read, or if no route is cached.
func (r *Router) SendToReplica(address string, deadline time.Duration, operation protocol.Operation) {
	r.nodes.lastRequestID++
	requestID := r.nodes.lastRequestID
	r.replicaReads.named[requestID] = operation
	r.transmitNamedReplicaRead(requestID, r.nodes.getNode(address))
	r.loop.After(deadline-r.loop.Now(), func() { r.completeNamedReplicaRead(requestID, nil, protocol.ErrDeadlineExceeded) })
}

// NewReplicaSender returns a sender whose Send is SendToReplica with address.
func (r *Router) NewReplicaSender(address string) protocol.QueueingSender {
	return replicaSender{r, address}
}

type replicaSender struct {
	*Router
	address string
}

func (s replicaSender) Send(_ protocol.Kind, deadline time.Duration, operation protocol.Operation) {
	s.SendToReplica(s.address, deadline, operation)
}

func (r *Router) transmitNamedReplicaRead(requestID uint64, target *node) {
	operation, isPending := r.replicaReads.named[requestID]
	if !isPending {
		return
	}
	r.nodes.markUsed(target) // Heartbeats then reveal its recovery.
	entry := r.routes.cache.findRange(operation.GetKey())
	if entry == nil || target.isDown {
		r.loop.Post(func() { r.completeNamedReplicaRead(requestID, nil, protocol.ErrNoReplica) })
		return
	}
	descriptor := entry.route.Descriptor
	r.nodes.appendToFrame(target, &protocol.Request{
		ID: requestID, RangeID: descriptor.ID, Epoch: descriptor.Epoch, Kind: protocol.KindReplicaRead, IsBackground: true, Operations: appendOperation(nil, operation),
	})
	r.loop.After(r.timing.Apply(namedReadResendInterval), func() { r.transmitNamedReplicaRead(requestID, target) })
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
	if operation, isPending := r.replicaReads.named[requestID]; isPending {
		delete(r.replicaReads.named, requestID)
		operation.Complete(result, err)
	}
}
