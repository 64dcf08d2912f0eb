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
// A round that exceeds maxSlowRoundDuration lowers it in proportion, down to minSlowRoundReadCount.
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
}

// readBatch holds the reads and admin requests that one quorum round confirms.
type readBatch struct {
	requests []*clientRequest
	// sequence is zero for a provisional read and a replica read.
	sequence uint64
	// index must be applied before the batch runs. It is zero until the batch is confirmed.
	index uint64
}

func (q *readQueue) queueRead(request *clientRequest) { q.queued = append(q.queued, request) }

func (r *replica) allowsReplicaReads(operations []byte) bool {
	reader, isReader := r.machine.(ReplicaReader)
	return isReader && reader.AllowsReplicaReads(operations)
}

// startReplicaRead puts request before the batches that wait for a quorum, which the range may lack.
func (q *readQueue) startReplicaRead(request *clientRequest) {
	r := q.replica
	q.batches = slices.Insert(q.batches, 0, readBatch{requests: []*clientRequest{request}, index: r.applied.index})
	r.store.executor.executable.addReplica(r)
}

// requestReadIndex asks a quorum to confirm leadership for reads that have already arrived.
func (q *readQueue) requestReadIndex() {
	r := q.replica
	if !r.election.isServing || len(q.queued) == 0 || q.countQuorumRounds() >= maxReadBatchCount {
		return
	}
	q.sequence++
	q.batches = append(q.batches, readBatch{requests: r.takeQueue(&q.queued), sequence: q.sequence})
	r.raft.ReadIndex(binary.BigEndian.AppendUint64(nil, q.sequence))
}

func (q *readQueue) confirmReads(state raft.ReadState) {
	for index := range q.batches {
		if batch := &q.batches[index]; batch.sequence == binary.BigEndian.Uint64(state.RequestCtx) {
			batch.index = state.Index
			q.replica.store.executor.executable.addReplica(q.replica)
		}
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
			request, batch.requests[0] = request.splitRead(limit - readCount)
		} else if batch.requests = batch.requests[1:]; len(batch.requests) == 0 {
			q.batches = slices.Delete(q.batches, 0, 1)
		}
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
	if limit := q.getReadLimit(); q.roundReadCount == limit && roundDuration < q.replica.store.options.Timing.Apply(maxFastRoundDuration) {
		q.raisedReadLimit = min(2*limit, maxRoundReadCount)
	} else {
		q.raisedReadLimit = 0
	}
	if q.roundReadCount < minSlowRoundReadCount {
		return
	}
	maxDuration := q.replica.store.options.Timing.Apply(maxSlowRoundDuration)
	if roundDuration > maxDuration {
		q.loweredReadLimit = max(int(time.Duration(q.roundReadCount)*maxDuration/roundDuration/2), minSlowRoundReadCount)
	} else if q.roundReadCount == q.loweredReadLimit && roundDuration < maxDuration/4 {
		q.loweredReadLimit *= 2
	}
	if q.loweredReadLimit >= minRoundReadCount {
		q.loweredReadLimit = 0
	}
}

func (q *readQueue) redirectBatches() {
	for _, batch := range q.batches {
		q.replica.redirectAll(batch.requests)
	}
	q.batches = nil
}
