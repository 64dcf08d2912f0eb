package multiraft

import (
	"bytes"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/kalden/kalden/internal/codec"
	"github.com/kalden/kalden/internal/protocol"
)

// minParallelBytes is the volume of operations from which a round is worth waking other threads.
const minParallelBytes = 16 << 10

// execution is the state that a replica's share of a parallel round may change.
type execution struct {
	committed []*raftpb.Entry
	// applyResponses are stepped once committed is empty.
	applyResponses []*raftpb.Message
	answers        []answer
	// ownWrites holds the operations of Host.Propose until the next dispatch.
	ownWrites [][]byte
	// confirmedAdmin holds admin requests until the round ends, because they run on the loop.
	confirmedAdmin []*clientRequest
	// isInRound is set while other goroutines may be executing, so the store must not be touched.
	isInRound bool
}

// answer is a response that waits for the end of the round.
type answer struct {
	request *clientRequest
	index   int
	// results is nil for a redirect.
	results []byte
}

func (r *replica) enqueueEntries(message *raftpb.Message) {
	r.committed = append(r.committed, message.GetEntries()...)
	r.applyResponses = append(r.applyResponses, message.GetResponses()...)
	r.store.executable.add(r)
}

// executeReplicas applies committed entries and runs confirmed reads. Ranges share no state, so a
// large round runs them in parallel.
func (s *Store) executeReplicas() {
	byteCount := 0
	replicas := slices.DeleteFunc(s.executable.take(), func(r *replica) bool {
		if r.isRunning() && len(r.committed) > 0 && !r.isSystem() && s.isBufferFull() {
			s.flusher.blocked.add(r)
			return true
		}
		return !r.isRunning()
	})
	for _, r := range replicas {
		r.isInRound = true
		byteCount += measureEntries(r.committed)
		for _, batch := range r.readBatches {
			for _, request := range batch.requests {
				byteCount += readCostBytes * request.operationCount
			}
		}
	}
	if len(replicas) > 1 && byteCount >= minParallelBytes {
		s.options.Loop.Parallel(len(replicas), func(index int) { replicas[index].execute() })
	} else {
		for _, r := range replicas {
			r.execute()
		}
	}
	for _, r := range replicas {
		r.isInRound = false
		r.finishRound()
	}
}

// readCostBytes is the size of a write that takes about as long as a read.
const readCostBytes = 200

// execute applies entries up to the first that needs the loop, and then runs the reads that are due.
func (r *replica) execute() {
	count := 0
	for ; count < len(r.committed) && isWrite(r.committed[count]); count++ {
		r.applyWrite(r.committed[count])
	}
	r.committed = slices.Delete(r.committed, 0, count)
	for r.hasDueReads() {
		for _, request := range r.readBatches[0].requests {
			if request.Kind == protocol.KindAdmin {
				r.confirmedAdmin = append(r.confirmedAdmin, request)
			} else {
				r.runReads(request)
			}
		}
		r.readBatches = slices.Delete(r.readBatches, 0, 1)
	}
}

func isWrite(entry *raftpb.Entry) bool {
	return entry.GetType() == raftpb.EntryNormal && bytes.HasPrefix(entry.GetData(), []byte{entryWrite})
}

func (r *replica) hasDueReads() bool {
	return len(r.readBatches) > 0 && r.readBatches[0].index != 0 && r.readBatches[0].index <= r.applied.index
}

// isOwnEntry reports whether this replica proposed entry during the term in which it still leads.
func (r *replica) isOwnEntry(entry *raftpb.Entry) bool {
	return r.isLeader() && entry.GetTerm() == r.log.term
}

func (r *replica) applyWrite(entry *raftpb.Entry) {
	r.applied = position{entry.GetIndex(), entry.GetTerm()}
	operations := codec.NewReader(entry.GetData()[1:])
	// A split can precede the entry in the log, after which its keys may belong to another range.
	isCurrent := operations.ReadUvarint() == r.descriptor.Epoch
	if !r.isOwnEntry(entry) {
		for result := make([]byte, 0, 64); isCurrent && operations.Len() > 0; r.operationCount++ {
			result = r.machine.Apply(operations.ReadBytes(), result[:0])
		}
		return
	}
	for _, request := range r.proposals[0] {
		var results []byte
		if isCurrent {
			results = r.collectResults(request, func(_ int, results []byte) []byte {
				return r.machine.Apply(operations.ReadBytes(), results)
			})
		}
		r.answers = append(r.answers, answer{request: request, results: results})
	}
	r.proposals = slices.Delete(r.proposals, 0, 1)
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
	r.operationCount += uint64(request.operationCount)
	return results
}

// finishRound does the part of a round that needs the loop.
func (r *replica) finishRound() {
	s := r.store
	r.sendAnswers()
	if !r.isRunning() {
		return
	}
	for _, request := range r.confirmedAdmin {
		r.runAdminRequest(request)
	}
	r.confirmedAdmin = nil
	if len(r.committed) > 0 {
		entry := r.committed[0]
		r.committed = slices.Delete(r.committed, 0, 1)
		if r.applyControlEntry(entry); !r.isRunning() {
			return
		}
	}
	if len(r.committed) > 0 || r.hasDueReads() {
		s.executable.add(r)
	}
	if len(r.committed) == 0 {
		for _, response := range r.applyResponses {
			r.step(response)
		}
		r.applyResponses = slices.Delete(r.applyResponses, 0, len(r.applyResponses))
	}
	if r.applied.index > r.log.flushedIndex {
		r.markDirty()
	}
	if r.isServing && r.machine.IsBusy() {
		s.busy.add(r)
	}
	s.active.add(r)
	s.pending.add(r)
}

// applyControlEntry applies an entry that is not a write.
func (r *replica) applyControlEntry(entry *raftpb.Entry) {
	previous := r.applied
	r.applied = position{entry.GetIndex(), entry.GetTerm()}
	data, isOwn := entry.GetData(), r.isOwnEntry(entry)
	switch {
	case entry.GetType() == raftpb.EntryConfChangeV2:
		r.applyMembershipChange(data, previous)
	case len(data) == 0: // The first entry of a term, or a membership change that the library dropped.
	case data[0] == entrySplit:
		r.applySplit(data[1:])
	case data[0] == entryChecksum:
		r.applyChecksum(isOwn)
		return
	default:
		panic(fmt.Sprintf("range %d: entry %d has unknown type %d", r.descriptor.ID, entry.GetIndex(), data[0]))
	}
	if isOwn && r.isLeader() {
		r.isChanging = false
		if !r.isServing {
			r.isServing = true
			r.machine.SetLeader(true)
		}
	}
}

func (r *replica) sendAnswers() {
	for _, a := range r.answers {
		if a.results == nil {
			r.store.redirect(a.request, r)
			continue
		}
		r.store.sendResponse(a.request.peer, &protocol.Response{
			RequestID: a.request.ID, Status: protocol.StatusOK, FirstIndex: a.index, Results: a.results,
		})
	}
	r.answers = slices.Delete(r.answers, 0, len(r.answers))
	r.deferred = slices.DeleteFunc(r.deferred, func(request *clientRequest) bool { return request.deferredCount == 0 })
}

// Propose implements Host.
func (r *replica) Propose(operation []byte) {
	if !r.isLeader() {
		return
	}
	if r.ownWrites = append(r.ownWrites, bytes.Clone(operation)); !r.isInRound {
		r.store.pending.add(r)
		r.store.triggerStep()
	}
}

// CompleteRead implements Host.
func (r *replica) CompleteRead(ticket ReadTicket, result []byte) {
	ticket.request.deferredCount--
	if r.answers = append(r.answers, answer{ticket.request, ticket.index, codec.AppendBytes(nil, result)}); !r.isInRound {
		r.sendAnswers()
	}
}
