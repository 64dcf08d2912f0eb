package router

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/prefetch"
	"github.com/kalden/kalden/internal/network/protocol"
)

const (
	// maxRequestBytes and maxFrameBytes are each exceeded by at most their last element.
	maxRequestBytes = 512 << 10
	maxFrameBytes   = 4 << 20
	maxFreeRequests = 1024

	// The delay after StatusOverloaded starts at minOverloadDelay, before scaling, and doubles up
	// to maxOverloadDoublings times. Up to half of it is subtracted at random.
	minOverloadDelay     = 4 * time.Millisecond
	maxOverloadDoublings = 5
)

// request is a batch of operations in flight to one node.
type request struct {
	entry      *cachedRange
	target     *node
	kind       protocol.Kind
	operations []pendingOperation
	// ids has one element per transmission. A resend does not cancel earlier transmissions, so a
	// response that is merely slow still completes its operations.
	ids             []uint64
	unansweredCount int
	// byteCount is the size of the operations.
	byteCount int
	// minSequence is the highest one of the operations.
	minSequence uint64
	// earliestDeadline is a lower bound on the deadlines of the unanswered operations.
	earliestDeadline time.Duration
	// sendTime is that of the latest transmission, plus the time for which the leader may hold it.
	sendTime time.Duration
	// firstSendTime is the first sendTime. queuedTime is that of the first StatusQueued, or zero.
	firstSendTime, queuedTime time.Duration
	// isAcknowledged is set once the latest transmission, or an earlier one since, got StatusOK.
	isAcknowledged bool
	// targetIndex is the index in target.requests.
	targetIndex  int
	confirmation confirmation
}

// transmission is one protocol.Request on the wire.
type transmission struct {
	request *request
	// operationIndexes maps positions on the wire to request.operations. nil is the identity.
	operationIndexes []int
	// isProvisional means that request.confirmation applies.
	isProvisional bool
}

// startRequest sends a prefix of operations that fits maxRequestBytes, and returns the rest.
func (r *Router) startRequest(
	entry *cachedRange, target *node, kind protocol.Kind, operations []pendingOperation, now time.Duration,
) []pendingOperation {
	batch := r.allocateRequest()
	batch.entry, batch.target, batch.kind, batch.earliestDeadline = entry, target, kind, math.MaxInt64
	batch.targetIndex = len(target.requests)
	target.requests = append(target.requests, batch)

	encoded := r.encodeBuffer[:0]
	index := 0
	for ; index < len(operations) && len(encoded) < maxRequestBytes; index++ {
		prefetch.ForBatch(operations, index, getOperation)
		pending := operations[index]
		if pending.deadline <= now {
			r.expired = append(r.expired, pending.operation)
			continue
		}
		encoded = appendOperation(encoded, pending.operation)
		batch.operations, batch.minSequence = append(batch.operations, pending), max(batch.minSequence, pending.minSequence)
		batch.earliestDeadline = min(batch.earliestDeadline, pending.deadline)
	}
	batch.unansweredCount, batch.byteCount = len(batch.operations), len(encoded)
	if batch.unansweredCount == 0 {
		r.finishRequest(batch)
	} else {
		r.transmitRequest(transmission{request: batch}, encoded, now)
	}
	return operations[index:]
}

// resendRequest sends the unanswered operations of batch to the same node again.
func (r *Router) resendRequest(batch *request, now time.Duration) {
	encoded := r.encodeBuffer[:0]
	operationIndexes := make([]int, 0, batch.unansweredCount)
	for index, pending := range batch.operations {
		if pending.operation != nil {
			encoded = appendOperation(encoded, pending.operation)
			operationIndexes = append(operationIndexes, index)
		}
	}
	r.transmitRequest(transmission{request: batch, operationIndexes: operationIndexes}, encoded, now)
}

func appendOperation(buffer []byte, operation protocol.Operation) []byte {
	buffer, offset := codec.BeginBytes(buffer)
	return codec.EndBytes(operation.AppendTo(buffer), offset)
}

func (r *Router) transmitRequest(sent transmission, encoded []byte, now time.Duration) {
	batch := sent.request
	descriptor := batch.entry.route.Descriptor
	message := protocol.Request{RangeID: descriptor.ID, Epoch: descriptor.Epoch, MinSequence: batch.minSequence, Operations: encoded}
	message.Kind, message.IsBackground = batch.kind&^protocol.KindBackground, batch.kind&protocol.KindBackground != 0
	if len(batch.ids) == 0 {
		if message.Claim, sent.isProvisional = r.beginConfirmation(batch, now); sent.isProvisional {
			message.Kind = protocol.KindProvisionalRead
		} else if batch.entry.getQueue(batch.kind).isLazy {
			message.Kind = protocol.KindLazyWrite
		}
	}
	if message.ID = r.nodes.appendRequest(batch.target, message); sent.isProvisional {
		r.confirmer.queueConfirmation(batch, message)
	}
	r.encodeBuffer = encoded
	r.transmissions[message.ID] = sent
	batch.ids = append(batch.ids, message.ID)
	if batch.sendTime, batch.isAcknowledged = now, false; message.Kind == protocol.KindLazyWrite {
		batch.sendTime += r.timing.Apply(protocol.MaxLazyDelay)
	}
	if len(batch.ids) == 1 {
		batch.firstSendTime = batch.sendTime
	}
}

func (r *Router) allocateRequest() *request {
	lastIndex := len(r.freeRequests) - 1
	if lastIndex < 0 {
		return &request{}
	}
	batch := r.freeRequests[lastIndex]
	r.freeRequests = r.freeRequests[:lastIndex]
	return batch
}

// finishRequest routes the unanswered operations of batch again and frees it. It moves the last
// element of batch.target.requests to the index of batch.
func (r *Router) finishRequest(batch *request) {
	r.traceRequest(batch)
	if batch.unansweredCount > 0 {
		r.enqueueAll(batch.kind, batch.operations)
	}
	for _, id := range batch.ids {
		delete(r.transmissions, id)
	}
	requests := batch.target.requests
	last := requests[len(requests)-1]
	requests[batch.targetIndex], last.targetIndex = last, batch.targetIndex
	requests[len(requests)-1] = nil
	batch.target.requests = requests[:len(requests)-1]
	batch.confirmation = confirmation{heldResponses: resetSlice(batch.confirmation.heldResponses)}
	if len(r.freeRequests) < maxFreeRequests {
		*batch = request{operations: recycleOperations(batch.operations), ids: batch.ids[:0], confirmation: batch.confirmation}
		r.freeRequests = append(r.freeRequests, batch)
	}
}

// HandleFrame implements transport.Handler. It ignores frames of other types than FrameResponse,
// frames from peers that the router never addressed, and everything after a malformed response.
func (r *Router) HandleFrame(peer string, frame []byte) {
	source := r.nodes.byAddress[peer]
	reader := codec.NewReader(frame)
	if source == nil || reader.ReadUint8() != protocol.FrameResponse {
		return
	}
	r.nodes.recordResponse(source)
	now := r.loop.Now()
	r.trace.SetSource(now, source.traceID)
	for reader.Len() > 0 {
		response := protocol.ReadResponse(&reader)
		if reader.Err() != nil {
			return
		}
		source.latency.recordResponse(response.RequestID, now)
		r.AddRoutes(response.Routes)
		if sent, isInFlight := r.transmissions[response.RequestID]; sent.isProvisional {
			r.handleProvisionalResponse(sent, source, &response, now)
		} else if isInFlight && sent.request.target == source {
			r.handleResponse(sent, &response)
		} else if read := r.replicaReads.byRequestID[response.RequestID]; read != nil {
			read.handleResponse(&response)
		} else {
			r.handleNamedReplicaResponse(&response)
		}
	}
}

func (r *Router) handleResponse(sent transmission, response *protocol.Response) {
	batch := sent.request
	entry := batch.entry
	if r.routes.isExcluded(entry.route.Descriptor) {
		r.finishRequest(batch) // The recovery may already have decided otherwise.
		return
	}
	switch response.Status {
	case protocol.StatusQueued:
		// A leader without a quorum sends this too, so it does not count as an answer of the range.
		batch.queuedTime = cmp.Or(batch.queuedTime, r.trace.GetSourceTime())
		reportQueued(batch, response.Position)
		return
	case protocol.StatusOK:
		r.recordAnswer(batch)
		batch.isAcknowledged, entry.overloadCount = true, 0
		batch.target.servingEndTime = r.loop.Now() + r.timing.Apply(leaderPollInterval)
		r.reportToPacer(batch, response)
		completeOperations(sent, response)
		if batch.unansweredCount > 0 {
			return
		}
	case protocol.StatusOverloaded:
		r.recordAnswer(batch)
		if now := r.loop.Now(); now >= entry.overloadedUntil {
			delay := r.timing.Apply(minOverloadDelay) << min(entry.overloadCount, maxOverloadDoublings)
			entry.overloadedUntil = now + delay - time.Duration(r.loop.GetRandom().Int64N(int64(delay/2)+1))
			entry.overloadCount++
		}
	case protocol.StatusRedirect:
		if entry.leader == batch.target {
			entry.leader = nil
		}
		isSameRange := func(route protocol.Route) bool { return route.Descriptor.ID == entry.route.Descriptor.ID }
		if entry.search != nil && !slices.ContainsFunc(response.Routes, isSameRange) {
			entry.search.disownedCount++
		}
	default:
		return
	}
	r.finishRequest(batch)
}

// recordAnswer notes that the target of batch acts as the leader of its range. For the reads of a final range, any replica does.
func (r *Router) recordAnswer(batch *request) {
	entry := batch.entry
	entry.isUnanswered = false
	if !entry.hasLiveLeader() {
		entry.leader = batch.target
		r.releaseQueues(entry)
	}
}

func getOperation(pending *pendingOperation) any { return pending.operation }

// reportQueued passes on an acknowledgement. Every transmission of batch holds all its unanswered operations.
func reportQueued(batch *request, position protocol.QueuePosition) {
	for index := range batch.operations {
		prefetch.ForBatch(batch.operations, index, getOperation)
		if queued := batch.operations[index].getQueuedOperation(); queued != nil {
			queued.HandleQueued(position)
		}
	}
}

func completeOperations(sent transmission, response *protocol.Response) {
	batch := sent.request
	operationCount := len(batch.operations)
	if sent.operationIndexes != nil {
		operationCount = len(sent.operationIndexes)
	}
	results := codec.NewReader(response.Results)
	for position := response.FirstIndex; position < operationCount && results.Len() > 0; position++ {
		index := position
		if sent.operationIndexes != nil {
			index = sent.operationIndexes[position]
		}
		prefetch.ForBatch(batch.operations, index, getOperation)
		result, pending := results.ReadBytes(), batch.operations[index]
		if len(result) == 0 || pending.operation == nil {
			continue
		}
		batch.operations[index].operation = nil
		batch.unansweredCount--
		if queued := pending.getQueuedOperation(); queued != nil {
			queued.CompleteQueued(result, response.Position)
		} else {
			pending.operation.Complete(result, nil)
		}
	}
}
