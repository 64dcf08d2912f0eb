package multiraft

import (
	"time"

	"go.etcd.io/raft/v3"

	"github.com/kalden/kalden/internal/network/protocol"
)

const (
	// Under steady load, a range has about pipelineDepth entries in flight. Up to minProposalCount may have any size.
	minProposalCount = 2
	pipelineDepth    = 16
	maxProposalCount = 2 * pipelineDepth
	// maxReadBatchCount bounds the quorum rounds in flight for the reads of a range that no sender confirms.
	maxReadBatchCount = 2
	// An entry of fullEntryBytes gains nothing from waiting.
	fullEntryBytes = 32 << 10
	maxEntryBytes  = 1 << 20
	// maxEntryOperationCount bounds the time to apply an entry whose rows are not cached.
	maxEntryOperationCount = 2048
	// maxQueuedBytes bounds the requests that wait for a round, over all ranges but the system ones.
	maxQueuedBytes = 64 << 20
	// Reads are refused from maxQueuedReadBytes on, so that they cannot take the room of the writes.
	maxQueuedReadBytes = maxQueuedBytes * 3 / 4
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
	// entryEncodedWrite is followed by the epoch, the size of the operations and the output of a BatchMachine.
	entryEncodedWrite
	// entryForce is followed by a protocol.ForceCommand in JSON, and entryDescriptor by one with the same span and members.
	entryForce
	entryDescriptor
)

// clientRequest is a protocol.Request that the store has accepted.
type clientRequest struct {
	protocol.Request
	// peer is empty for a write that the state machine proposed.
	peer           string
	operationCount int
	// firstIndex is the index of the first operation in the request on the wire. Only splitRead sets it.
	firstIndex int
	// deferredCount is the number of operations that were started and are not yet answered.
	deferredCount int
	arrivalTick   int
	arrivalTime   time.Duration
	// isHeld is set while the request is a heldWrite.
	isHeld bool
	// position is zero unless the request is a write that arrived in the term that its replica serves.
	position protocol.QueuePosition
	// refinement is nil unless it began when the request was queued.
	refinement *startedRefinement
}

func (r *replica) hasRequestsToDispatch() bool {
	return len(r.readQueue.queued)+len(r.proposer.ownWrites) > 0 || len(r.proposer.queued) > 0 && (!r.proposer.queued[0].isHeld || !r.isLeader())
}

func (r *replica) scheduleDispatch() {
	if r.hasRequestsToDispatch() {
		r.store.pending.addReplica(r)
	}
}

// dispatchRequests starts rounds for the queued requests, or passes them on to the leader.
func (r *replica) dispatchRequests() {
	if !r.hasRequestsToDispatch() {
		return
	}
	r.replicator.startTicking()
	switch status := r.raft.BasicStatus(); {
	case status.RaftState == raft.StateLeader && r.isLeader() && status.GetTerm() == r.log.term:
		r.replicator.postponeAnnouncement()
		if status.LeadTransferee == 0 {
			r.proposer.proposeWrites()
		}
		r.readQueue.requestReadIndex()
	case status.Lead != uint64(r.election.leaderID):
		// The next Ready reports the change, and makes the replica pending again.
	case r.election.leaderID != 0 && !r.isLeader():
		r.election.checkLeader()
		r.redirectQueued()
	}
}

func (r *replica) takeQueue(queue *[]*clientRequest) []*clientRequest {
	requests := *queue
	*queue = nil
	for _, request := range requests {
		r.store.requestRouter.queuedBytes.Add(-int64(len(request.Operations)))
	}
	return requests
}

// expireQueued redirects requests that have waited too long for a leader.
func (r *replica) expireQueued() {
	for _, queue := range []*[]*clientRequest{&r.proposer.queued, &r.readQueue.queued} {
		switch {
		case len(*queue) == 0:
		case r.store.tickCount-(*queue)[0].arrivalTick >= leaderWaitTickCount:
			r.redirectAll(r.takeQueue(queue))
			r.store.executor.executable.addReplica(r) // A round releases the reads that waited for these writes.
		default:
			r.replicator.startTicking()
		}
	}
}

func (r *replica) redirectQueued() {
	r.redirectAll(r.takeQueue(&r.proposer.queued))
	r.redirectAll(r.takeQueue(&r.readQueue.queued))
}

func (r *replica) redirectAll(requests []*clientRequest) {
	if len(requests) == 0 {
		return
	}
	r.runOnLoop(func() {
		for _, request := range requests {
			r.store.requestRouter.redirectRequest(request, r)
		}
	})
}

// redirectReads redirects the reads and admin requests whose quorum round has started.
func (r *replica) redirectReads() {
	r.readQueue.redirectBatches()
	r.applier.redirectDeferred()
	r.proposer.dropOwnWrites()
}
