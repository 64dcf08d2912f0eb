package multiraft

import (
	"slices"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/network/protocol"
)

// A serving leader numbers the write requests that it queues, and acknowledges at once those that ask
// for it. These invariants give protocol.QueuedOperation its guarantee:
//
//   - Writes are proposed in the order of their numbers.
//   - A numbered write is in proposer.queued, in proposer.proposals or in the current round until it is
//     applied or dropped. A round shows the first two to the QueueObserver before it runs a read.
//   - A result repeats a position only if the leader has served without interruption since it gave it.

// QueueObserver is a StateMachine whose reads consider the writes that the leader has accepted and not
// applied. Its methods run like Apply. SetLeader(false) must empty its view.
type QueueObserver interface {
	// ObserveQueued shows a serving leader an operation of the request with sequence, at most once and in order. The
	// operation may be malformed, or belong to the other side of a split.
	ObserveQueued(operation []byte, sequence uint64)
	// BeginApplying precedes the operations of the request with sequence, and ReleaseQueued follows them.
	BeginApplying(sequence uint64)
	// ReleaseQueued reports that all requests up to sequence have been applied or dropped.
	ReleaseQueued(sequence uint64)
}

// queueNumbers is the part of a proposer that numbers its writes.
type queueNumbers struct {
	lastSequence uint64
	// unobservedWrites holds, in order, the numbered writes that no round has shown or released.
	unobservedWrites []*clientRequest
}

// queueUpdate is what one round tells the QueueObserver between its writes and its reads.
type queueUpdate struct {
	releasedSequence uint64
	unobserved       []*clientRequest
}

// numberWrite gives request, which is the last of p.queued, its position.
func (p *proposer) numberWrite(request *clientRequest) {
	r := p.replica
	if !r.election.isServing {
		return
	}
	p.lastSequence = max(p.lastSequence+1, request.MinSequence)
	request.position = protocol.QueuePosition{RangeID: request.RangeID, Term: r.log.term, Sequence: p.lastSequence}
	p.unobservedWrites = append(p.unobservedWrites, request)
	p.scheduleObservation()
	if request.MinSequence != 0 {
		r.store.frameSender.sendResponse(request, &protocol.Response{RequestID: request.ID, Status: protocol.StatusQueued, Position: request.position})
	}
}

// scheduleObservation starts a round if a waiting read may need a write that has not been shown.
func (p *proposer) scheduleObservation() {
	if p.hasWaitingReads && len(p.unobservedWrites) > 0 {
		p.replica.store.executor.executable.addReplica(p.replica)
	}
}

// revokePositions ends a term. Its queued writes can still be proposed in a later one, but another
// leader may meanwhile have served reads that did not see them.
func (p *proposer) revokePositions() {
	p.unobservedWrites = nil
	for _, request := range p.queued {
		request.position = protocol.QueuePosition{}
	}
}

// getAcknowledgedPosition returns the position that the result of the request repeats.
func (c *clientRequest) getAcknowledgedPosition() protocol.QueuePosition {
	if c.MinSequence == 0 {
		return protocol.QueuePosition{}
	}
	return c.position
}

// findReleasedSequence returns the number before that of the oldest write that awaits its round.
func (p *proposer) findReleasedSequence() uint64 {
	for index := range len(p.proposals) + 1 {
		requests := p.queued
		if index < len(p.proposals) {
			requests = p.proposals[index]
		}
		for _, request := range requests {
			if request.position.Sequence != 0 {
				return request.position.Sequence - 1
			}
		}
	}
	return p.lastSequence
}

// prepareQueueUpdate completes beginRound. A range without reads never pays for the view.
func (a *applier) prepareQueueUpdate() {
	p, count := &a.replica.proposer, 0
	a.releasedSequence, a.unobserved = p.findReleasedSequence(), clearSlice(a.unobserved)
	for count < len(p.unobservedWrites) && p.unobservedWrites[count].position.Sequence <= a.releasedSequence {
		count++
	}
	if p.unobservedWrites = slices.Delete(p.unobservedWrites, 0, count); len(a.reads) > 0 || p.hasWaitingReads {
		a.unobserved, p.unobservedWrites = p.unobservedWrites, a.unobserved
	}
}

// deliverQueueUpdate runs in the round.
func (a *applier) deliverQueueUpdate() {
	if observer, isObserver := a.replica.machine.(QueueObserver); isObserver {
		observer.ReleaseQueued(a.releasedSequence)
		for _, request := range a.unobserved {
			for operations := codec.NewReader(request.Operations); operations.Len() > 0; {
				observer.ObserveQueued(operations.ReadBytes(), request.position.Sequence)
			}
		}
	}
	a.unobserved = clearSlice(a.unobserved)
}

func (a *applier) beginApplying(request *clientRequest) {
	if observer, isObserver := a.replica.machine.(QueueObserver); isObserver {
		observer.BeginApplying(request.position.Sequence)
	}
}

// releaseApplied follows the operations of request, so that a read that waited for them does not also
// wait for the locks of the round's later requests.
func (a *applier) releaseApplied(request *clientRequest) {
	if observer, isObserver := a.replica.machine.(QueueObserver); isObserver {
		observer.ReleaseQueued(request.position.Sequence)
	}
}
