package multiraft

import (
	"encoding/binary"
	"slices"

	"go.etcd.io/raft/v3"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/network/transport"
)

const (
	// maxProposalCount and maxReadBatchCount bound the rounds in flight per range. Requests that
	// arrive meanwhile share the next round, so batches grow with the load, with no fixed delay.
	maxProposalCount  = 2
	maxReadBatchCount = 2
	// An entry of fullEntryBytes gains nothing from waiting, and may be one of maxFullProposalCount.
	fullEntryBytes       = 32 << 10
	maxFullProposalCount = 16
	maxEntryBytes        = 1 << 20
	// maxEntryOperationCount bounds the time to apply an entry whose rows are not cached.
	maxEntryOperationCount = 2048
	// maxQueuedBytes bounds the requests that wait for a round, over all ranges but the system ones.
	maxQueuedBytes = 64 << 20
	// leaderWaitTickCount is how long requests wait for an election, or for the end of a transfer.
	leaderWaitTickCount = 2
	// maxRedirectRouteCount bounds the routes in a redirect.
	maxRedirectRouteCount = 4
)

// The first byte of a normal Raft entry gives its type.
const (
	// entryWrite is followed by the epoch and by an S2 block of length-prefixed operations.
	entryWrite byte = iota + 1
	// entrySplit is followed by the two new descriptors.
	entrySplit
	entryChecksum
)

// clientRequest is a protocol.Request that the store has accepted.
type clientRequest struct {
	protocol.Request
	// peer is empty for a write that the state machine proposed.
	peer           string
	operationCount int
	// deferredCount is the number of operations that were started and are not yet answered.
	deferredCount int
	arrivalTick   int
	// isHeld is set while the request is a heldWrite.
	isHeld bool
}

// readBatch holds the reads and admin requests that one quorum round confirms.
type readBatch struct {
	requests []*clientRequest
	// sequence is zero for a provisional read.
	sequence uint64
	// index must be applied before the batch runs. It is zero until the batch is confirmed.
	index uint64
}

// requestQueues holds a replica's requests, from arrival to answer.
type requestQueues struct {
	queuedWrites, queuedReads []*clientRequest
	// proposals has one element for each write entry of this term whose round has not begun.
	proposals    [][]*clientRequest
	readBatches  []readBatch
	readSequence uint64
	// ownWrites holds the operations of Host.Propose until the next dispatch.
	ownWrites [][]byte
	// hasWaitingReads is set if the last round left a read waiting, possibly for a lazy write.
	hasWaitingReads bool
}

func (s *Store) handleRequestFrame(peer string, reader *codec.Reader) {
	s.owners.Observe(protocol.OwnerID(reader.ReadUint64()), peer)
	if reader.Len() == 0 {
		s.getOutbox(0, destination{address: peer})
	}
	for reader.Len() > 0 {
		request := &clientRequest{Request: protocol.ReadRequest(reader), peer: peer, arrivalTick: s.tickCount}
		if reader.Err() == nil && !s.acceptRequest(request) {
			reader.Fail()
		}
	}
}

// acceptRequest queues or answers request. It returns false if request is malformed.
func (s *Store) acceptRequest(request *clientRequest) bool {
	s.countRequest(request)
	if request.Kind == protocol.KindLocate {
		s.locateKey(request)
		return true
	}
	operations := codec.NewReader(request.Operations)
	for ; operations.Len() > 0; request.operationCount++ {
		operations.ReadBytes()
	}
	if operations.Err() != nil || request.Kind < protocol.KindWrite || request.Kind > protocol.KindLazyWrite {
		return false
	}
	if s.queuedBytes.Load() > maxQueuedBytes {
		if r := s.replicas[request.RangeID]; s.canQueueRequest(r, request) && !r.isSystem() {
			s.sendResponse(request, &protocol.Response{RequestID: request.ID, Status: protocol.StatusOverloaded})
			return true
		}
	}
	h := s.getShard(request.RangeID)
	h.requests = append(h.requests, request)
	s.queuedBytes.Add(int64(len(request.Operations)))
	return true
}

func (s *Store) canQueueRequest(r *replica, request *clientRequest) bool {
	return r != nil && r.isRunning() && s.hasJoined && r.descriptor.Epoch == request.Epoch
}

// queueRequest passes an accepted request to its replica, or redirects it.
func (s *Store) queueRequest(h *shard, request *clientRequest) {
	r := s.replicas[request.RangeID]
	if !s.canQueueRequest(r, request) {
		s.queuedBytes.Add(-int64(len(request.Operations)))
		h.runOnLoop(func() { s.redirectRequest(request, s.replicas[request.RangeID]) })
		return
	}
	if request.Kind.HasClaim() {
		s.queuedBytes.Add(-int64(len(request.Operations)))
		r.acceptClaim(request)
		return
	}
	if request.Kind == protocol.KindWrite || request.Kind == protocol.KindLazyWrite {
		r.queueWrite(request)
	} else {
		r.queuedReads = append(r.queuedReads, request)
	}
	if !transport.IsNode(request.peer) {
		r.gatewayTick, r.misdirectedCount = s.tickCount, 0
	}
	r.scheduleDispatch()
}

func (r *replica) hasRequestsToDispatch() bool {
	return len(r.queuedReads)+len(r.ownWrites) > 0 || len(r.queuedWrites) > 0 && (!r.queuedWrites[0].isHeld || !r.isLeader())
}

func (r *replica) scheduleDispatch() {
	if r.hasRequestsToDispatch() {
		r.store.pending.addReplica(r)
	}
}

// locateKey answers with the route of the key. If the store does not hold it, a cached route and a
// few arbitrary ones let the sender find placement, or more nodes to ask while placement is down.
func (s *Store) locateKey(request *clientRequest) {
	if r := s.findReplica(request.Operations); r != nil {
		s.redirectRequest(request, r)
		return
	}
	response := protocol.Response{RequestID: request.ID, Status: protocol.StatusRedirect}
	if getRoute := s.options.GetCachedRoute; getRoute != nil && len(request.Operations) > 0 {
		if route, found := getRoute(request.Operations); found {
			response.Routes = append(response.Routes, route)
		}
	}
	for range min(maxRedirectRouteCount, s.byStartKey.Len()) {
		if _, r, _ := s.byStartKey.GetAt(s.options.Loop.GetRandom().IntN(s.byStartKey.Len())); r.isRunning() {
			response.Routes = append(response.Routes, r.getRoute())
		}
	}
	s.sendResponse(request, &response)
}

// redirectRequest answers request with the route of r, if there is one. If the range has split since the
// request was routed, the ranges to its right follow.
func (s *Store) redirectRequest(request *clientRequest, r *replica) {
	s.markActive()
	response := protocol.Response{RequestID: request.ID, Status: protocol.StatusRedirect}
	for r != nil && r.log != nil && len(response.Routes) < maxRedirectRouteCount {
		response.Routes = append(response.Routes, r.getRoute())
		if request.Epoch == response.Routes[0].Descriptor.Epoch {
			break
		}
		r, _ = s.byStartKey.Get(string(r.descriptor.EndKey))
	}
	s.sendResponse(request, &response)
}

// dispatchRequests starts rounds for the queued requests, or passes them on to the leader.
func (r *replica) dispatchRequests() {
	if !r.hasRequestsToDispatch() {
		return
	}
	r.startTicking()
	switch status := r.raft.BasicStatus(); {
	case status.RaftState == raft.StateLeader && r.isLeader() && status.GetTerm() == r.log.term:
		r.announceTick = r.store.tickCount + announceDelayTickCount
		if status.LeadTransferee == 0 {
			r.proposeWrites()
		}
		r.requestReadIndex()
	case status.Lead != uint64(r.leaderID):
		// The next Ready reports the change, and makes the replica pending again.
	case r.leaderID != 0 && !r.isLeader():
		r.reportMisdirectedRequests()
		r.checkLeader()
		r.redirectQueued()
	}
}

func (r *replica) proposeWrites() {
	for _, operation := range r.ownWrites {
		request := protocol.Request{Epoch: r.descriptor.Epoch, Operations: codec.AppendBytes(nil, operation)}
		r.queuedWrites = append(r.queuedWrites, &clientRequest{Request: request, operationCount: 1})
		r.store.queuedBytes.Add(int64(len(request.Operations)))
	}
	r.ownWrites = nil
	for len(r.queuedWrites) > 0 && r.canPropose() {
		operations, count := r.shard.operationBuffer[:0], 0
		for operationCount := 0; count < len(r.queuedWrites) && len(operations) < maxEntryBytes && operationCount < maxEntryOperationCount; count++ {
			operationCount += r.queuedWrites[count].operationCount
			operations = append(operations, r.queuedWrites[count].Operations...)
		}
		r.shard.operationBuffer, r.shard.entryBuffer = operations, appendWriteEntry(r.shard.entryBuffer[:0], r.descriptor.Epoch, operations)
		if r.raft.Propose(r.shard.entryBuffer) != nil { // The library copies the data of a proposal.
			return
		}
		r.store.queuedBytes.Add(-int64(len(operations)))
		r.proposals = append(r.proposals, slices.Clone(r.queuedWrites[:count]))
		r.queuedWrites = slices.Delete(r.queuedWrites, 0, count)
	}
}

func (r *replica) canPropose() bool {
	if len(r.proposals) < maxProposalCount {
		return true
	}
	byteCount := 0
	for index := 0; len(r.proposals) < maxFullProposalCount && index < len(r.queuedWrites); index++ {
		if byteCount += len(r.queuedWrites[index].Operations); byteCount >= fullEntryBytes {
			return true
		}
	}
	return false
}

// requestReadIndex asks a quorum to confirm leadership for reads that have already arrived.
func (r *replica) requestReadIndex() {
	if !r.isServing || len(r.queuedReads) == 0 || r.countQuorumRounds() >= maxReadBatchCount {
		return
	}
	r.readSequence++
	r.readBatches = append(r.readBatches, readBatch{requests: r.takeQueue(&r.queuedReads), sequence: r.readSequence})
	r.raft.ReadIndex(binary.BigEndian.AppendUint64(nil, r.readSequence))
}

func (r *replica) confirmReads(state raft.ReadState) {
	for index := range r.readBatches {
		if batch := &r.readBatches[index]; batch.sequence == binary.BigEndian.Uint64(state.RequestCtx) {
			batch.index = state.Index
			r.store.executable.addReplica(r)
		}
	}
}

func (r *replica) takeQueue(queue *[]*clientRequest) []*clientRequest {
	requests := *queue
	*queue = nil
	for _, request := range requests {
		r.store.queuedBytes.Add(-int64(len(request.Operations)))
	}
	return requests
}

// expireQueued redirects requests that have waited too long for a leader.
func (r *replica) expireQueued() {
	for _, queue := range []*[]*clientRequest{&r.queuedWrites, &r.queuedReads} {
		switch {
		case len(*queue) == 0:
		case r.store.tickCount-(*queue)[0].arrivalTick >= leaderWaitTickCount:
			r.redirectAll(r.takeQueue(queue))
		default:
			r.startTicking()
		}
	}
}

func (r *replica) redirectQueued() {
	r.redirectAll(r.takeQueue(&r.queuedWrites))
	r.redirectAll(r.takeQueue(&r.queuedReads))
}

// redirectDispatched redirects the requests whose round has started.
func (r *replica) redirectDispatched() {
	for _, requests := range r.proposals {
		r.redirectAll(requests)
	}
	r.proposals = nil
	r.redirectReads()
}

func (r *replica) redirectReads() {
	for _, batch := range r.readBatches {
		r.redirectAll(batch.requests)
	}
	r.sendAnswers()
	r.pruneDeferred()
	r.redirectAll(r.deferred)
	r.redirectAll(r.confirmedAdmin)
	r.readBatches, r.deferred, r.confirmedAdmin, r.ownWrites = nil, nil, nil, nil
}

func (r *replica) redirectAll(requests []*clientRequest) {
	if len(requests) == 0 {
		return
	}
	r.runOnLoop(func() {
		for _, request := range requests {
			r.store.redirectRequest(request, r)
		}
	})
}
