package multiraft

import (
	"encoding/binary"
	"slices"

	"go.etcd.io/raft/v3"
)

// readQueue holds a replica's reads and admin requests until its leadership is confirmed for them.
type readQueue struct {
	replica  *replica
	queued   []*clientRequest
	batches  []readBatch
	sequence uint64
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

func (r *replica) allowsReplicaReads() bool {
	reader, isReader := r.machine.(ReplicaReader)
	return isReader && reader.AllowsReplicaReads()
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

// takeBatch removes the oldest batch and returns its requests.
func (q *readQueue) takeBatch() []*clientRequest {
	requests := q.batches[0].requests
	q.batches = slices.Delete(q.batches, 0, 1)
	return requests
}

func (q *readQueue) redirectBatches() {
	for _, batch := range q.batches {
		q.replica.redirectAll(batch.requests)
	}
	q.batches = nil
}
