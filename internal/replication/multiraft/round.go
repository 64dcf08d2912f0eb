package multiraft

import (
	"bytes"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/network/protocol"
)

// round is one turn of a state machine: some write entries, and then the reads that are due. It is
// all that runRound may change.
type round struct {
	writes []committedWrite
	reads  []*clientRequest
	// responses tell the raft library of the applied entries.
	responses []*raftpb.Message
	startTime time.Duration

	executedCount  int
	answers        []answer
	unsentOutcomes []entryOutcomes
	detachedReads  []detachedRead
	// deferred holds the requests with operations that are started and not yet answered. Of the
	// last unprunedAnswerCount answers, it may also hold the requests.
	deferred            []*clientRequest
	unprunedAnswerCount int
}

type committedWrite struct {
	entry *raftpb.Entry
	// requests is nil unless this replica proposed the entry and must answer.
	requests []*clientRequest
	// outcomes is nil unless the leader has sent them.
	outcomes []byte
}

// answer is a response that waits for the end of the round.
type answer struct {
	request *clientRequest
	index   int
	// results is nil for a redirect.
	results []byte
}

type detachedRead struct {
	ticket  ReadTicket
	compute func() []byte
}

// beginRound moves entries up to the next control entry, and reads, into the round. It returns their cost.
func (r *replica) beginRound() (costBytes int) {
	lastIndex, count := r.applied.index, 0
	for ; count < len(r.committed) && !isControl(r.committed[count]) && costBytes < maxRoundBytes; count++ {
		write := committedWrite{entry: r.committed[count]}
		if write.outcomes = r.takeOutcomes(write.entry.GetIndex()); r.isOwnEntry(write.entry) {
			write.requests = r.proposals[0]
			r.proposals = slices.Delete(r.proposals, 0, 1)
			r.scheduleDispatch()
		}
		r.writes, lastIndex = append(r.writes, write), write.entry.GetIndex()
		costBytes += measureOperations(write.entry)
	}
	if r.committed = slices.Delete(r.committed, 0, count); len(r.committed) == 0 {
		r.responses, r.applyResponses = r.applyResponses, r.responses
	}
	for ; r.hasReadsDueAt(lastIndex); r.readBatches = slices.Delete(r.readBatches, 0, 1) {
		for _, request := range r.readBatches[0].requests {
			if request.Kind == protocol.KindAdmin {
				r.confirmedAdmin = append(r.confirmedAdmin, request)
			} else {
				r.reads = append(r.reads, request)
				costBytes += readCostBytes * request.operationCount
			}
		}
	}
	r.startTime = r.store.now
	return costBytes
}

func (r *replica) hasReadsDueAt(appliedIndex uint64) bool {
	return len(r.readBatches) > 0 && r.readBatches[0].index != 0 && r.readBatches[0].index <= appliedIndex
}

func (r *replica) runRound() {
	for _, write := range r.writes {
		r.applyWrite(write)
	}
	for _, request := range r.reads {
		r.runReads(request)
	}
}

func (r *replica) applyWrite(write committedWrite) {
	epoch, block := cutWriteEntry(write.entry)
	// A split can precede the entry in the log, after which its keys may belong to another range.
	isCurrent := epoch == r.descriptor.Epoch
	operations := newOperationReader(block, r.machine)
	defer operations.releaseReader()
	if write.requests == nil {
		if isCurrent {
			r.applyAsFollower(operations, write.outcomes)
		}
		return
	}
	var outcomes []byte
	follower, usesOutcomes := r.machine.(OutcomeFollower)
	usesOutcomes = usesOutcomes && follower.UsesOutcomes()
	for _, request := range write.requests {
		var results []byte
		if isCurrent {
			results = r.collectResults(request, func(_ int, results []byte) []byte {
				extended := r.machine.Apply(operations.readOperation(), results)
				if usesOutcomes {
					outcomes = append(outcomes, extended[len(results)])
				}
				return extended
			})
		}
		r.answers = append(r.answers, answer{request: request, results: results})
	}
	if len(outcomes) >= minOutcomeCount {
		r.unsentOutcomes = append(r.unsentOutcomes, entryOutcomes{write.entry.GetIndex(), outcomes})
	}
}

func (r *replica) applyAsFollower(operations *operationReader, outcomes []byte) {
	follower, _ := r.machine.(OutcomeFollower)
	result := make([]byte, 0, 64)
	for index := 0; operations.hasOperation(); index++ {
		if index < len(outcomes) {
			follower.ApplyOutcome(operations.readOperation(), outcomes[index])
		} else {
			result = r.machine.Apply(operations.readOperation(), result[:0])
		}
		r.executedCount++
	}
}

func (r *replica) runReads(request *clientRequest) {
	operations := codec.NewReader(request.Operations)
	results := r.collectResults(request, func(index int, results []byte) []byte {
		extended := r.machine.Read(operations.ReadBytes(), results, ReadTicket{request, index})
		if len(extended) == len(results) {
			request.deferredCount++
		}
		return extended
	})
	r.answers = append(r.answers, answer{request: request, results: results})
	if request.deferredCount > 0 {
		r.deferred = append(r.deferred, request)
	}
}

// collectResults calls appendResult for each operation of request, and length-prefixes the results.
func (r *replica) collectResults(request *clientRequest, appendResult func(index int, results []byte) []byte) []byte {
	results := make([]byte, 0, 32+8*request.operationCount)
	for index := range request.operationCount {
		extended, offset := codec.BeginBytes(results)
		results = codec.EndBytes(appendResult(index, extended), offset)
	}
	r.executedCount += request.operationCount
	return results
}

// finishRound publishes the results of the round, in its shard or on the loop.
func (r *replica) finishRound() {
	s := r.store
	r.sendAnswers()
	if r.hasWaitingReads = len(r.deferred) > 0; r.hasWaitingReads {
		r.releaseWrites()
	}
	r.sendOutcomes()
	for _, read := range r.detachedReads {
		r.runOnLoop(func() { s.startDetachedRead(read) })
	}
	r.detachedReads = nil
	if len(r.writes) > 0 {
		last := r.writes[len(r.writes)-1].entry
		r.applied = position{last.GetIndex(), last.GetTerm()}
		r.markDirty()
	}
	for _, response := range r.responses {
		r.stepRaft(response)
	}
	r.operationCount, r.executedCount = r.operationCount+uint64(r.executedCount), 0
	r.writes, r.reads, r.responses = clearSlice(r.writes), clearSlice(r.reads), clearSlice(r.responses)
	if len(r.committed)+len(r.applyResponses)+len(r.confirmedAdmin) > 0 || r.hasReadsDueAt(r.applied.index) {
		s.executable.addReplica(r)
	}
	r.updateBusyState()
	s.active.addReplica(r)
	r.scheduleDispatch()
	s.triggerStep()
}

// clearSlice empties values and keeps its capacity.
func clearSlice[T any](values []T) []T { return slices.Delete(values, 0, len(values)) }

func (r *replica) sendAnswers() {
	for _, a := range r.answers {
		if a.results == nil {
			r.redirectAll([]*clientRequest{a.request})
			continue
		}
		r.store.sendResponse(a.request, &protocol.Response{
			RequestID: a.request.ID, Status: protocol.StatusOK, FirstIndex: a.index, Results: a.results,
		})
	}
	// Tens of thousands of reads can wait for a lock that is in doubt, and they expire one by one.
	if r.unprunedAnswerCount += len(r.answers); 4*r.unprunedAnswerCount >= len(r.deferred) {
		r.pruneDeferred()
	}
	r.answers = clearSlice(r.answers)
}

func (r *replica) pruneDeferred() {
	r.deferred = slices.DeleteFunc(r.deferred, func(request *clientRequest) bool { return request.deferredCount == 0 })
	r.unprunedAnswerCount = 0
}

// GetTime implements Host.
func (r *replica) GetTime() time.Duration {
	if r.job != nil {
		return r.startTime
	}
	return r.store.now
}

// Propose implements Host.
func (r *replica) Propose(operation []byte) {
	if r.isLeader() {
		r.ownWrites = append(r.ownWrites, bytes.Clone(operation))
		r.store.pending.addReplica(r)
		r.store.triggerStep()
	}
}

// CompleteRead implements Host.
func (r *replica) CompleteRead(ticket ReadTicket, result []byte) {
	ticket.request.deferredCount--
	if r.answers = append(r.answers, answer{ticket.request, ticket.index, codec.AppendBytes(nil, result)}); r.job == nil {
		r.sendAnswers()
	}
}

// DetachRead implements Host.
func (r *replica) DetachRead(ticket ReadTicket, compute func() []byte) {
	ticket.request.deferredCount--
	r.detachedReads = append(r.detachedReads, detachedRead{ticket, compute})
}

// startDetachedRead responds even after a leader change: the read's data was fixed under confirmed leadership.
func (s *Store) startDetachedRead(read detachedRead) {
	request := read.ticket.request
	response := &protocol.Response{RequestID: request.ID, Status: protocol.StatusOK, FirstIndex: read.ticket.index}
	s.options.Loop.Go(func() { response.Results = codec.AppendBytes(nil, read.compute()) }, func() { s.sendResponse(request, response) })
}
