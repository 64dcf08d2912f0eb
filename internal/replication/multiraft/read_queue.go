package multiraft

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/network/protocol"
)

// The reads of a round are bounded, because writes wait for the round, and executor.detectStall hands over
// the leader if it is long. The limit starts at minRoundReadCount. It doubles, up to maxRoundReadCount, after each
// round that reaches it within maxFastRoundDuration, before scaling. Any other round resets it.
// A full round that exceeds maxSlowRoundDuration lowers it in proportion, down to minSlowRoundReadCount. If the rounds
// do not get shorter in proportion, their time goes to writes or to waiting for a processor, and it rises again.
const (
	minRoundReadCount     = 256
	maxRoundReadCount     = 2048
	maxFastRoundDuration  = 20 * time.Millisecond
	minSlowRoundReadCount = 4
	maxSlowRoundDuration  = 200 * time.Millisecond
)

// readQueue holds a replica's reads and admin requests until its leadership is confirmed for them.
type readQueue struct {
	replica  *replica
	queued   []*clientRequest
	batches  []readBatch
	sequence uint64
	// roundReadCount is the number of operations that the latest round has taken.
	roundReadCount int
	// raisedReadLimit and loweredReadLimit are zero while the limit is minRoundReadCount.
	raisedReadLimit, loweredReadLimit int
	// slowReadDuration is the time per read of the round that lowered the limit from there.
	slowReadDuration time.Duration
	// hasQueuedAdmin is set if queued may hold an admin request.
	hasQueuedAdmin bool
}

// readBatch holds the reads, or the admin requests, that one quorum round confirms.
type readBatch struct {
	requests []*clientRequest
	// sequence is zero for a provisional read and a replica read.
	sequence uint64
	// index must be applied before the batch runs. It is zero until the batch is confirmed.
	index uint64
}

func (q *readQueue) queueRead(request *clientRequest) {
	q.queued, q.hasQueuedAdmin = append(q.queued, request), q.hasQueuedAdmin || request.isAdmin()
}

func (c *clientRequest) isAdmin() bool { return c.Kind == protocol.KindAdmin }

func (r *replica) allowsReplicaReads(operations []byte) bool {
	reader, isReader := r.machine.(ReplicaReader)
	return isReader && reader.AllowsReplicaReads(operations)
}

// insertBatch counts the requests of batch against maxQueuedBytes until their round begins or they are redirected.
func (q *readQueue) insertBatch(index int, batch readBatch) {
	for _, request := range batch.requests {
		q.replica.store.requestRouter.queuedBytes.Add(int64(len(request.Operations)))
	}
	q.batches = slices.Insert(q.batches, index, batch)
}

// startReplicaRead puts request before the batches that wait for a quorum, which the range may lack.
func (q *readQueue) startReplicaRead(request *clientRequest) {
	r := q.replica
	q.insertBatch(0, readBatch{requests: []*clientRequest{request}, index: r.applied.Index})
	r.store.executor.executable.addReplica(r)
}

// requestReadIndex asks a quorum to confirm leadership for reads that have already arrived. Admin
// requests repair and relieve an overloaded range, so they do not wait for its backlog of reads.
func (q *readQueue) requestReadIndex() {
	if !q.replica.election.isServing {
		return
	}
	if q.hasQueuedAdmin {
		adminRequests := slices.DeleteFunc(slices.Clone(q.queued), func(request *clientRequest) bool { return !request.isAdmin() })
		q.queued, q.hasQueuedAdmin = slices.DeleteFunc(q.queued, (*clientRequest).isAdmin), false
		if len(adminRequests) > 0 {
			q.startQuorumRound(&adminRequests)
		}
	}
	if len(q.queued) > 0 && q.countQuorumRounds() < maxReadBatchCount {
		q.startQuorumRound(&q.queued)
	}
}

func (q *readQueue) startQuorumRound(queue *[]*clientRequest) {
	r := q.replica
	q.sequence++
	q.insertBatch(len(q.batches), readBatch{requests: r.takeQueue(queue), sequence: q.sequence})
	r.raft.ReadIndex(binary.BigEndian.AppendUint64(nil, q.sequence))
}

func (q *readQueue) confirmReads(state raft.ReadState) {
	index := slices.IndexFunc(q.batches, func(batch readBatch) bool { return batch.sequence == binary.BigEndian.Uint64(state.RequestCtx) })
	if index < 0 {
		return
	}
	q.batches[index].index = state.Index
	q.replica.store.executor.executable.addReplica(q.replica)
	if batch := q.batches[index]; batch.requests[0].isAdmin() {
		firstRead := slices.IndexFunc(q.batches, func(other readBatch) bool { return other.sequence == batch.sequence || !other.requests[0].isAdmin() })
		q.batches = slices.Insert(slices.Delete(q.batches, index, index+1), firstRead, batch)
	}
}

func (q *readQueue) hasReadsDueAt(appliedIndex uint64) bool {
	return len(q.batches) > 0 && q.batches[0].index != 0 && q.batches[0].index <= appliedIndex
}

func (q *readQueue) getReadLimit() int {
	return cmp.Or(q.loweredReadLimit, max(q.raisedReadLimit, minRoundReadCount))
}

// takeDueRequests moves the requests that are due at appliedIndex to the applier, up to the limit. It returns
// the number of read operations. The rest stays queued, so that a split or the end of the term redirects it.
func (q *readQueue) takeDueRequests(appliedIndex uint64) (readCount int) {
	a, limit := &q.replica.applier, q.getReadLimit()
	for readCount < limit && q.hasReadsDueAt(appliedIndex) {
		batch := &q.batches[0]
		request := batch.requests[0]
		if request.Kind != protocol.KindAdmin && request.operationCount > limit-readCount {
			if request.firstIndex == 0 { // A refusal of the rest would discard the answers that are still to come.
				request.arrivalTime = q.replica.store.now
			}
			request, batch.requests[0] = request.splitRead(limit - readCount)
		} else if batch.requests = batch.requests[1:]; len(batch.requests) == 0 {
			q.batches = slices.Delete(q.batches, 0, 1)
		}
		q.replica.store.requestRouter.queuedBytes.Add(-int64(len(request.Operations)))
		if request.Kind == protocol.KindAdmin {
			a.confirmedAdmin = append(a.confirmedAdmin, request)
		} else {
			a.reads, readCount = append(a.reads, request), readCount+request.operationCount
		}
	}
	q.roundReadCount = readCount
	return readCount
}

// splitRead divides a read that has not started after operationCount operations. Both parts answer under its ID.
func (c *clientRequest) splitRead(operationCount int) (head, tail *clientRequest) {
	operations := codec.NewReader(c.Operations)
	for range operationCount {
		operations.ReadBytes()
	}
	head, tail = new(*c), new(*c)
	offset := len(c.Operations) - operations.Len()
	head.Operations, head.operationCount = c.Operations[:offset], operationCount
	tail.Operations, tail.operationCount, tail.firstIndex = c.Operations[offset:], c.operationCount-operationCount, c.firstIndex+operationCount
	return head, tail
}

// updateReadLimit follows a round that took roundDuration.
func (q *readQueue) updateReadLimit(roundDuration time.Duration) {
	limit, timing := q.getReadLimit(), q.replica.store.options.Timing
	if q.raisedReadLimit = 0; q.roundReadCount < limit {
		return
	}
	maxDuration, readDuration := timing.Apply(maxSlowRoundDuration), roundDuration/time.Duration(limit)
	switch isLowered := q.loweredReadLimit != 0; {
	case isLowered && (roundDuration < maxDuration/4 || readDuration > 2*q.slowReadDuration):
		q.loweredReadLimit *= 2
	case roundDuration > maxDuration:
		if q.loweredReadLimit = max(int(maxDuration/2/readDuration), minSlowRoundReadCount); !isLowered {
			q.slowReadDuration = readDuration
		}
	case roundDuration < timing.Apply(maxFastRoundDuration):
		q.raisedReadLimit = min(2*limit, maxRoundReadCount)
	}
	if q.loweredReadLimit >= minRoundReadCount {
		q.loweredReadLimit = 0
	}
}

func (q *readQueue) redirectBatches() {
	for _, batch := range q.batches {
		q.replica.redirectAll(q.replica.takeQueue(&batch.requests))
	}
	q.batches = nil
}
