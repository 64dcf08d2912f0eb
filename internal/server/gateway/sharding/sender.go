package sharding

import (
	"time"

	"github.com/kalden/kalden/internal/base/prefetch"
	"github.com/kalden/kalden/internal/base/slowtrace"
	"github.com/kalden/kalden/internal/network/protocol"
)

const (
	// A sender keeps up to maxFreeBufferCount unused buffers of up to maxFreeBufferBytes.
	maxFreeBufferCount = 8
	maxFreeBufferBytes = 1 << 20
	// prefetchDistance is the number of items by which the loop loads a shard's memory ahead of its use.
	prefetchDistance = 16
)

// sender is the protocol.QueueingSender of a shard. It encodes the operations and handles their results
// within the step, so the loop copies bytes and touches none of the state of a call.
type sender struct {
	shard  *Shard
	unsent []unsentOperation
	// unsentBuffer has the encodings of unsent, from encodeOperations on.
	unsentBuffer *encodingBuffer
	results      []operationResult
	resultRuns   []resultRun
	freeBuffers  []*encodingBuffer
}

// unsentOperation holds the arguments of Send, of SendQueued if minSequence is set, or of SendLazily if kind is KindLazyWrite.
type unsentOperation struct {
	operation   protocol.Operation
	deadline    time.Duration
	minSequence uint64
	// encodeOperations sets key, and endOffset, at which the encoding ends in sender.unsentBuffer.
	key       []byte
	endOffset uint32
	kind      protocol.Kind
}

// resultType names the method of the operation that receives an operationResult.
type resultType uint8

const (
	resultComplete resultType = iota
	resultHandleQueued
	resultCompleteQueued
)

// operationResult is small, because one thread writes it and another reads it.
type operationResult struct {
	operation protocol.Operation
	result    []byte
}

// resultRun has what count consecutive results have in common. Those of one response form one run.
type resultRun struct {
	count      int
	err        error
	position   protocol.QueuePosition
	resultType resultType
	sourceID   slowtrace.NodeID
}

// encodingBuffer holds the operations of one step. userCount counts the proxies that refer to it.
type encodingBuffer struct {
	content   []byte
	userCount int
}

// Send implements protocol.Sender.
func (s *sender) Send(kind protocol.Kind, deadline time.Duration, operation protocol.Operation) {
	s.addOperation(unsentOperation{operation: operation, deadline: deadline, kind: kind})
}

// SendLazily implements protocol.Sender.
func (s *sender) SendLazily(deadline time.Duration, operation protocol.Operation) {
	s.addOperation(unsentOperation{operation: operation, deadline: deadline, kind: protocol.KindLazyWrite})
}

// SendQueued implements protocol.QueueingSender.
func (s *sender) SendQueued(deadline time.Duration, minSequence uint64, operation protocol.QueuedOperation) {
	s.addOperation(unsentOperation{operation: operation, deadline: deadline, minSequence: minSequence})
}

func (s *sender) addOperation(unsent unsentOperation) {
	s.unsent = appendPrefetching(s.unsent, unsent)
	s.shard.requestStep()
}

// IsUnavailable implements protocol.Sender.
func (s *sender) IsUnavailable(key []byte) bool {
	options := &s.shard.group.options
	if !options.PeekUnavailable(key) {
		return false
	}
	s.shard.RunOnLoop(func() { options.Sender.IsUnavailable(key) }) // It keeps a probe of the range in flight.
	return true
}

// GetOwner implements protocol.Sender.
func (s *sender) GetOwner() protocol.OwnerID { return s.shard.group.options.Sender.GetOwner() }

// encodeOperations ends the shard's part of a step.
func (s *sender) encodeOperations() {
	if len(s.unsent) == 0 {
		return
	}
	buffer := &encodingBuffer{}
	if lastIndex := len(s.freeBuffers) - 1; lastIndex >= 0 {
		buffer, s.freeBuffers = s.freeBuffers[lastIndex], s.freeBuffers[:lastIndex]
	}
	content := buffer.content[:0]
	for index := range s.unsent {
		prefetch.ForBatch(s.unsent, index, func(next *unsentOperation) any { return next.operation })
		unsent := &s.unsent[index]
		content = unsent.operation.AppendTo(content)
		unsent.key, unsent.endOffset = unsent.operation.GetKey(), uint32(len(content))
	}
	buffer.content, buffer.userCount, s.unsentBuffer = content, len(s.unsent), buffer
}

// forwardOperations runs on the loop, after encodeOperations. It creates the proxies, so that only the loop's thread touches them.
func (s *sender) forwardOperations() {
	target, proxies := s.shard.group.options.Sender, make([]operationProxy, len(s.unsent))
	var startOffset uint32
	for index := range s.unsent {
		if index+prefetchDistance < len(s.unsent) {
			prefetch.ForRead(s.unsent[index+prefetchDistance].key, 1)
		}
		unsent, proxy := &s.unsent[index], &proxies[index]
		prefetch.ForRead(s.unsentBuffer.content[startOffset:], uintptr(unsent.endOffset-startOffset))
		*proxy = operationProxy{sender: s, operation: unsent.operation, key: unsent.key, buffer: s.unsentBuffer, startOffset: startOffset, endOffset: unsent.endOffset}
		switch startOffset = unsent.endOffset; {
		case unsent.minSequence != 0:
			target.SendQueued(unsent.deadline, unsent.minSequence, proxy)
		case unsent.kind == protocol.KindLazyWrite:
			target.SendLazily(unsent.deadline, proxy)
		default:
			target.Send(unsent.kind, unsent.deadline, proxy)
		}
	}
	s.unsent, s.unsentBuffer = recycleSlice(s.unsent), nil
}

func (s *sender) deliverResults() {
	index := 0
	for _, run := range s.resultRuns {
		s.shard.setSource(run.sourceID)
		for endIndex := index + run.count; index < endIndex; index++ {
			prefetch.ForBatch(s.results, index, func(next *operationResult) any { return next.operation })
			switch received := &s.results[index]; run.resultType {
			case resultComplete:
				received.operation.Complete(received.result, run.err)
			case resultHandleQueued:
				received.operation.(protocol.QueuedOperation).HandleQueued(run.position)
			case resultCompleteQueued:
				received.operation.(protocol.QueuedOperation).CompleteQueued(received.result, run.position)
			}
		}
	}
	s.results, s.resultRuns = recycleSlice(s.results), recycleSlice(s.resultRuns)
}

// addResult runs on the loop.
func (s *sender) addResult(added operationResult, resultType resultType, err error, position protocol.QueuePosition) {
	group := s.shard.group
	sourceID := group.options.Trace.GetSourceID()
	s.results = appendPrefetching(s.results, added)
	if runCount := len(s.resultRuns); runCount == 0 {
		group.scheduleStep()
	} else if last := &s.resultRuns[runCount-1]; err == nil && last.err == nil && last.position == position && last.resultType == resultType && last.sourceID == sourceID {
		last.count++
		return
	}
	s.resultRuns = append(s.resultRuns, resultRun{1, err, position, resultType, sourceID})
}

// operationProxy represents an operation of a shard in the router. Its methods run on the loop.
type operationProxy struct {
	sender    *sender
	operation protocol.Operation
	key       []byte
	// buffer has the encoding between the two offsets. It is nil once that has been used.
	buffer                 *encodingBuffer
	startOffset, endOffset uint32
}

// PrefetchSelf implements prefetch.Target.
func (p *operationProxy) PrefetchSelf() { prefetch.ForWrite(p) }

// PrefetchReferences implements prefetch.Target.
func (*operationProxy) PrefetchReferences() {}

// GetKey implements protocol.Operation.
func (p *operationProxy) GetKey() []byte { return p.key }

// AppendTo implements protocol.Operation.
func (p *operationProxy) AppendTo(output []byte) []byte {
	if p.buffer == nil {
		return p.operation.AppendTo(output) // This is a retransmission.
	}
	output = append(output, p.buffer.content[p.startOffset:p.endOffset]...)
	p.releaseBuffer()
	return output
}

func (p *operationProxy) releaseBuffer() {
	buffer, s := p.buffer, p.sender
	p.buffer = nil
	if buffer.userCount--; buffer.userCount == 0 && len(s.freeBuffers) < maxFreeBufferCount && cap(buffer.content) <= maxFreeBufferBytes {
		s.freeBuffers = append(s.freeBuffers, buffer)
	}
}

// IsCurrent implements protocol.ReplicaOperation, if the operation does.
func (p *operationProxy) IsCurrent(result []byte) bool {
	return p.operation.(protocol.ReplicaOperation).IsCurrent(result)
}

// HandleQueued implements protocol.QueuedOperation.
func (p *operationProxy) HandleQueued(position protocol.QueuePosition) {
	p.sender.addResult(operationResult{operation: p.operation}, resultHandleQueued, nil, position)
}

// CompleteQueued implements protocol.QueuedOperation.
func (p *operationProxy) CompleteQueued(result []byte, position protocol.QueuePosition) {
	p.sender.addResult(operationResult{p.takeOperation(), result}, resultCompleteQueued, nil, position)
}

// Complete implements protocol.Operation.
func (p *operationProxy) Complete(result []byte, err error) {
	p.sender.addResult(operationResult{p.takeOperation(), result}, resultComplete, err, protocol.QueuePosition{})
}

// takeOperation drops the references of p. The proxies of a step share an allocation, which one slow operation keeps alive.
func (p *operationProxy) takeOperation() protocol.Operation {
	operation := p.operation
	if p.operation, p.key = nil, nil; p.buffer != nil {
		p.releaseBuffer()
	}
	return operation
}
