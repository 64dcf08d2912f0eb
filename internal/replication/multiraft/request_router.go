package multiraft

import (
	"bytes"
	"sync/atomic"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/network/protocol"
)

// requestRouter passes the requests that a store receives to its replicas, or redirects them.
type requestRouter struct {
	store *Store
	// queuedBytes is the size of the requests that wait for a round.
	queuedBytes         atomic.Int64
	triggerWriteRelease func()
}

func (rr *requestRouter) handleRequestFrame(peer string, reader *codec.Reader) {
	s := rr.store
	s.owners.Observe(protocol.OwnerID(reader.ReadUint64()), peer)
	if reader.Len() == 0 {
		s.frameSender.getOutbox(0, destination{address: peer})
	}
	for now := s.options.Loop.Now(); reader.Len() > 0; {
		request := &clientRequest{Request: protocol.ReadRequest(reader), peer: peer, arrivalTick: s.tickCount, arrivalTime: now}
		if reader.Err() == nil && !rr.acceptRequest(request) {
			reader.Fail()
		}
	}
}

// acceptRequest queues or answers request. It returns false if request is malformed.
func (rr *requestRouter) acceptRequest(request *clientRequest) bool {
	s := rr.store
	s.ticker.countRequest(request)
	if request.Kind == protocol.KindLocate {
		rr.locateKey(request)
		return true
	}
	operations := codec.NewReader(request.Operations)
	for ; operations.Len() > 0; request.operationCount++ {
		operations.ReadBytes()
	}
	if operations.Err() != nil || request.Kind < protocol.KindWrite || request.Kind > protocol.KindReplicaRead {
		return false
	}
	if request.Kind == protocol.KindReplicaRead && !request.IsBackground && s.executor.countWaitingReads() >= maxWaitingReplicaReadCount {
		s.executor.refuseReplicaRead(request)
		return true
	}
	if rr.isQueueFull(request.Kind) {
		if r := s.replicas[request.RangeID]; rr.canQueueRequest(r, request) && !r.isSystem() {
			s.frameSender.sendResponse(request, &protocol.Response{RequestID: request.ID, Status: protocol.StatusOverloaded})
			return true
		}
	}
	if rr.queuedBytes.Add(int64(len(request.Operations))); request.IsBackground {
		rr.paceRequest(request)
		return true
	}
	h := s.getShard(request.RangeID)
	h.requests = append(h.requests, request)
	return true
}

func (rr *requestRouter) isQueueFull(kind protocol.Kind) bool {
	switch kind {
	case protocol.KindAdmin:
		return false // It moves the load off an overloaded node.
	case protocol.KindRead, protocol.KindProvisionalRead, protocol.KindReplicaRead:
		return rr.queuedBytes.Load() > maxQueuedReadBytes
	default:
		return rr.queuedBytes.Load() > maxQueuedBytes
	}
}

func (rr *requestRouter) canQueueRequest(r *replica, request *clientRequest) bool {
	return r != nil && r.isRunning() && rr.store.handshake.hasJoined && r.descriptor.Epoch == request.Epoch
}

// queueRequest passes an accepted request to its replica, or redirects it.
func (rr *requestRouter) queueRequest(h *shard, request *clientRequest) {
	r := rr.store.replicas[request.RangeID]
	if !rr.canQueueRequest(r, request) {
		rr.queuedBytes.Add(-int64(len(request.Operations)))
		h.runOnLoop(func() { rr.redirectRequest(request, rr.store.replicas[request.RangeID]) })
		return
	}
	// A request that waits would keep its whole frame in memory, with the finished requests of other ranges.
	if request.Operations = bytes.Clone(request.Operations); r.answersAlone(request) {
		rr.queuedBytes.Add(-int64(len(request.Operations)))
		r.readQueue.startReplicaRead(request)
		return
	}
	if r.descriptor.IsIncomplete() && r.rejectIncompleteWrite(request) {
		return
	}
	if r.election.leaderID == 0 {
		r.election.addWaiter(request.peer)
	}
	r.queueRowPrefetch(request)
	if request.Kind.HasClaim() {
		rr.queuedBytes.Add(-int64(len(request.Operations)))
		r.readQueue.acceptClaim(request)
		return
	}
	if request.Kind == protocol.KindWrite || request.Kind == protocol.KindLazyWrite {
		r.proposer.clearUnknownWrites(request)
		r.beginEarlyRefinement(h, request)
		r.proposer.queueWrite(request)
	} else {
		r.readQueue.queueRead(request)
	}
	r.scheduleDispatch()
}

// locateKey answers with the route of the key. If the store does not hold it, a cached route and a
// few arbitrary ones let the sender find placement, or more nodes to ask while placement is down.
func (rr *requestRouter) locateKey(request *clientRequest) {
	s := rr.store
	if r := s.byStartKey.findReplica(request.Operations); r != nil {
		rr.redirectRequest(request, r)
		return
	}
	response := protocol.Response{RequestID: request.ID, Status: protocol.StatusRedirect}
	if getRoute := s.options.GetCachedRoute; getRoute != nil && len(request.Operations) > 0 {
		if route, found := getRoute(request.Operations); found {
			response.Routes = append(response.Routes, route)
		}
	}
	// Every store knows the hosts of the observer range (the oracle) without placement. They in turn
	// know every node, so they find placement if this node has not.
	if descriptor := s.handshake.observerGroup.GetDescriptor(); descriptor != nil {
		response.Routes = append(response.Routes, protocol.Route{Descriptor: descriptor})
	}
	for range min(maxRedirectRouteCount, s.byStartKey.Len()) {
		if _, r, _ := s.byStartKey.GetAt(s.options.Loop.GetRandom().IntN(s.byStartKey.Len())); r.isRunning() {
			response.Routes = append(response.Routes, r.getRoute())
		}
	}
	s.frameSender.sendResponse(request, &response)
}

// redirectRequest answers request with the route of r, if there is one. If the range has split since the
// request was routed, the ranges to its right follow.
func (rr *requestRouter) redirectRequest(request *clientRequest, r *replica) {
	s := rr.store
	s.ticker.markActive()
	response := protocol.Response{RequestID: request.ID, Status: protocol.StatusRedirect}
	if r != nil {
		r.election.addWaiter(request.peer)
	}
	for r != nil && r.log != nil && len(response.Routes) < maxRedirectRouteCount {
		response.Routes = append(response.Routes, r.getRoute())
		if request.Epoch == response.Routes[0].Descriptor.Epoch {
			break
		}
		r, _ = s.byStartKey.Get(string(r.descriptor.EndKey))
	}
	s.frameSender.sendResponse(request, &response)
}
