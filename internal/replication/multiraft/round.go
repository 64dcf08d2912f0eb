package multiraft

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/network/protocol"
)

// Rounds share a thread until they cost jobCostBytes. Even the smallest leaves the loop, as it may read from the disk.
const jobCostBytes = 8 << 10

// typicalResultBytes sizes the buffer for the results of writes, with their length prefixes.
const typicalResultBytes = 7

// maxMeanResultBytes is about a short statement page.
const maxMeanResultBytes = 2 << 10

// round is one turn of a state machine: some write entries, and then some reads that are due. It is
// all that runRound may change.
type round struct {
	// tasks come from Host.RunOffLoop.
	tasks  []func()
	writes []committedWrite
	reads  []*clientRequest
	// responses tell the raft library of the applied entries.
	responses []*raftpb.Message
	startTime time.Duration
	// readsAhead and areOutcomesRequested hold from the beginning of the round.
	readsAhead, areOutcomesRequested bool
	queueUpdate

	// meanResultBytes sizes the results of the next reads, which would otherwise be copied several times as they grow.
	meanResultBytes int
	executedCount   int
	answers         []answer
	unsentOutcomes  []entryOutcomes
	detachedReads   []detachedRead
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
	// refinement, if set, has yet to be applied to results.
	refinement *startedRefinement
}

// beginRound moves entries up to the next control entry, and reads, into the round. It returns their cost.
func (a *applier) beginRound() (costBytes int) {
	r := a.replica
	lastIndex, count := r.applied.Index, 0
	for ; count < len(a.committed) && !isControl(a.committed[count]) && costBytes < maxRoundBytes; count++ {
		write := committedWrite{entry: a.committed[count]}
		if a.isAwaitingOutcomes(write.entry.GetIndex()) {
			break
		}
		if write.outcomes = a.takeOutcomes(position{Index: write.entry.GetIndex(), Term: write.entry.GetTerm()}); a.isOwnEntry(write.entry) {
			write.requests = r.proposer.takeProposal()
			r.shard.sampleWrites(write.requests, r.store.now)
		}
		a.writes, lastIndex = append(a.writes, write), write.entry.GetIndex()
		_, byteCount, _ := cutWriteEntry(write.entry)
		costBytes += byteCount
	}
	if a.committed = slices.Delete(a.committed, 0, count); len(a.committed) == 0 {
		a.responses, a.applyResponses = a.applyResponses, a.responses
	}
	costBytes += readCostBytes * r.readQueue.takeDueRequests(lastIndex)
	a.prepareQueueUpdate()
	a.startTime, a.areOutcomesRequested = r.store.now, r.store.now < a.outcomeRequestExpiry
	if a.readsAhead = a.isMissingCache(); a.readsAhead {
		a.requestOutcomes()
		return max(costBytes, jobCostBytes)
	}
	return costBytes
}

// runRound does nothing after a failure, which can follow openMachine within a split.
func (a *applier) runRound() {
	if a.failure == nil {
		a.failure = catchFailure(a.executeOperations)
	}
}

func (a *applier) executeOperations() {
	for _, task := range a.tasks {
		task()
	}
	a.tasks = nil
	a.replica.splitter.runAlignments()
	if a.readsAhead {
		a.readAhead()
	}
	applied := a.replica.applied
	for _, write := range a.writes {
		applied = advancePosition(applied, write.entry)
		a.applyWrite(write)
	}
	if counter, isCounter := a.replica.machine.(OperationCounter); isCounter {
		a.executedCount += counter.TakeExtraOperationCount()
	}
	a.deliverQueueUpdate()
	for _, request := range a.reads {
		a.runReads(request)
	}
}

// readAhead covers the whole round. An entry has few operations, and waiting for the disk once per
// entry would take longer than the entries take to arrive.
func (a *applier) readAhead() {
	var batches [][]byte
	for index := range a.writes {
		if write := &a.writes[index]; write.outcomes == nil && a.isCurrentEntry(write.entry) {
			batches = append(batches, decodeOperations(write.entry, a.replica.machine))
		}
	}
	for _, request := range a.reads {
		batches = append(batches, request.Operations)
	}
	if len(batches) > 0 {
		a.replica.machine.(StorageReader).ReadAhead(batches)
	}
}

// isCurrentEntry is false if a split precedes entry in the log, after which its keys may belong to another range.
func (a *applier) isCurrentEntry(entry *raftpb.Entry) bool {
	epoch, _, _ := cutWriteEntry(entry)
	return epoch == a.replica.descriptor.Epoch
}

func (a *applier) applyWrite(write committedWrite) {
	if !a.isCurrentEntry(write.entry) {
		for _, request := range write.requests {
			a.answers = append(a.answers, a.refineAnswer(answer{request: request}))
		}
		return
	}
	batch := openBatch(write.entry, a.replica.machine)
	if write.requests == nil {
		a.executedCount += batch.ApplyAsFollower(write.outcomes)
	} else {
		a.applyRequests(write, batch)
	}
	assertEntryDecoded(batch.Close(), write.entry)
}

// applyRequests applies an entry that this replica has proposed.
func (a *applier) applyRequests(write committedWrite, batch Batch) {
	operationCount := 0
	for _, request := range write.requests {
		operationCount += request.operationCount
	}
	var outcomes *Outcomes
	if machine, hasBatches := a.replica.machine.(BatchMachine); hasBatches && (a.areOutcomesRequested || machine.UsesOutcomes() && operationCount >= minOutcomeCount) {
		outcomes = &Outcomes{Encoded: make([]byte, 0, 2*operationCount), AreRequested: a.areOutcomesRequested}
	}
	results := make([]byte, 0, 16+typicalResultBytes*operationCount)
	for _, request := range write.requests {
		a.beginApplying(request)
		results = batch.ApplyAsLeader(request.operationCount, results[len(results):], outcomes)
		a.releaseApplied(request)
		a.answers = append(a.answers, a.refineAnswer(answer{request: request, results: slices.Clip(results)}))
	}
	if a.executedCount += operationCount; outcomes != nil {
		a.unsentOutcomes = append(a.unsentOutcomes, entryOutcomes{position{Index: write.entry.GetIndex(), Term: write.entry.GetTerm()}, outcomes.Encoded})
	}
}

// runReads answers request in parts of about maxFrameBytes. Results can be thousands of times as large as
// their operations, and the transport drops a frame above its size limit.
func (a *applier) runReads(request *clientRequest) {
	operations := codec.NewReader(request.Operations)
	part := answer{request: request, results: make([]byte, 0, min(32+(8+a.meanResultBytes*5/4)*request.operationCount, maxFrameBytes))}
	for index := range request.operationCount {
		if len(part.results) >= maxFrameBytes {
			a.answers = append(a.answers, a.refineAnswer(part))
			part.index, part.results = index, make([]byte, 0, len(part.results))
		}
		results, offset := codec.BeginBytes(part.results)
		extended := a.replica.machine.Read(operations.ReadBytes(), results, ReadTicket{request, index})
		if len(extended) == len(results) {
			request.deferredCount++
		}
		part.results = codec.EndBytes(extended, offset)
	}
	a.meanResultBytes += (min(len(part.results)/max(request.operationCount-part.index, 1), maxMeanResultBytes) - a.meanResultBytes) / 4
	a.answers, a.executedCount = append(a.answers, a.refineAnswer(part)), a.executedCount+request.operationCount
	if request.deferredCount > 0 {
		a.deferred = append(a.deferred, request)
	}
}

// finishRound publishes the results of the round, in its shard or on the loop.
func (a *applier) finishRound() {
	if a.failure != nil {
		a.abandonRound()
		return
	}
	r := a.replica
	s := r.store
	a.sendAnswers()
	r.proposer.setWaitingReads(len(a.deferred) > 0)
	r.readQueue.refuseLateReads()
	r.readQueue.updateReadLimit(s.now - a.startTime)
	a.sendOutcomes()
	if reads := a.detachedReads; len(reads) > 0 {
		r.runOnLoop(func() { s.executor.addDetachedReads(reads) })
	}
	a.detachedReads = nil
	if len(a.writes) > 0 {
		last := a.writes[len(a.writes)-1].entry
		r.applied = position{Index: last.GetIndex(), Term: last.GetTerm()}
		a.markDirty()
	}
	for _, response := range a.responses {
		r.stepRaft(response)
	}
	r.operationCount, a.executedCount = r.operationCount+uint64(a.executedCount), 0
	a.writes, a.reads, a.responses = clearSlice(a.writes), clearSlice(a.reads), clearSlice(a.responses)
	if len(a.committed)+len(a.applyResponses)+len(a.confirmedAdmin) > 0 || r.readQueue.hasReadsDueAt(r.applied.Index) {
		s.executor.executable.addReplica(r)
	}
	a.updateBusyState()
	s.active.addReplica(r)
	r.scheduleDispatch()
	s.scheduler.triggerStep()
}

// clearSlice empties values and keeps its capacity.
func clearSlice[T any](values []T) []T { return slices.Delete(values, 0, len(values)) }

func (a *applier) sendAnswers() {
	for _, unsent := range a.answers {
		if unsent.results == nil {
			a.replica.redirectAll([]*clientRequest{unsent.request})
			continue
		}
		response := protocol.Response{
			RequestID: unsent.request.ID, Status: protocol.StatusOK, FirstIndex: unsent.request.firstIndex + unsent.index, Results: unsent.results,
			Position: unsent.request.getAcknowledgedPosition(),
		}
		if unsent.refinement == nil {
			a.replica.store.frameSender.sendResponse(unsent.request, &response)
		} else {
			a.replica.sendRefined(unsent, response)
		}
	}
	// Tens of thousands of reads can wait for a lock that is in doubt, and they expire one by one.
	if a.unprunedAnswerCount += len(a.answers); 4*a.unprunedAnswerCount >= len(a.deferred) {
		a.pruneDeferred()
	}
	a.answers = clearSlice(a.answers)
}

func (a *applier) pruneDeferred() {
	a.deferred = slices.DeleteFunc(a.deferred, func(request *clientRequest) bool { return request.deferredCount == 0 })
	a.unprunedAnswerCount = 0
}

func (a *applier) completeRead(ticket ReadTicket, result []byte) {
	ticket.request.deferredCount--
	if a.answers = append(a.answers, answer{request: ticket.request, index: ticket.index, results: codec.AppendBytes(nil, result)}); a.job == nil {
		a.sendAnswers()
	}
}

func (a *applier) redirectDeferred() {
	a.sendAnswers()
	a.pruneDeferred()
	a.replica.redirectAll(a.deferred)
	a.replica.redirectAll(a.confirmedAdmin)
	a.deferred, a.confirmedAdmin = nil, nil
}
