package multiraft

import (
	"bytes"
	"slices"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/network/protocol"
)

// proposer holds a replica's writes from their arrival until their round begins.
type proposer struct {
	replica *replica
	queued  []*clientRequest
	// proposals has one element for each write entry of this term whose round has not begun.
	proposals [][]*clientRequest
	// proposedBytes is the size of the operations in proposals.
	proposedBytes int
	// ownWrites holds the operations of Host.Propose until the next dispatch.
	ownWrites [][]byte
	// hasWaitingReads is set if the last round left a read waiting, possibly for a lazy write.
	hasWaitingReads bool
	queueNumbers
}

func (p *proposer) queueOwnWrite(operation []byte) {
	r := p.replica
	if r.isLeader() {
		p.ownWrites = append(p.ownWrites, bytes.Clone(operation))
		r.store.pending.addReplica(r)
		r.store.scheduler.triggerStep()
	}
}

// clearUnknownWrites empties the operations of request that an OperationChecker does not know.
func (p *proposer) clearUnknownWrites(request *clientRequest) {
	checker, hasChecker := p.replica.machine.(OperationChecker)
	hasUnknown := false
	for reader := codec.NewReader(request.Operations); hasChecker && !hasUnknown && reader.Len() > 0; {
		hasUnknown = checker.IsUnknownWrite(reader.ReadBytes())
	}
	if !hasUnknown {
		return
	}
	var cleared []byte
	for reader := codec.NewReader(request.Operations); reader.Len() > 0; {
		operation := reader.ReadBytes()
		if checker.IsUnknownWrite(operation) {
			operation = nil
		}
		cleared = codec.AppendBytes(cleared, operation)
	}
	p.replica.store.requestRouter.queuedBytes.Add(int64(len(cleared) - len(request.Operations)))
	request.Operations = cleared
}

func (p *proposer) proposeWrites() {
	r := p.replica
	for _, operation := range p.ownWrites {
		request := protocol.Request{Epoch: r.descriptor.Epoch, Operations: codec.AppendBytes(nil, operation)}
		p.queued = append(p.queued, &clientRequest{Request: request, operationCount: 1})
		r.store.requestRouter.queuedBytes.Add(int64(len(request.Operations)))
	}
	p.ownWrites = nil
	for len(p.queued) > 0 && p.canPropose() {
		operations, count := r.shard.operationBuffer[:0], 0
		for operationCount := 0; count < len(p.queued) && len(operations) < maxEntryBytes && operationCount < maxEntryOperationCount; count++ {
			operationCount += p.queued[count].operationCount
			operations = append(operations, p.queued[count].Operations...)
		}
		r.shard.operationBuffer, r.shard.entryBuffer = operations, appendWriteEntry(r.shard.entryBuffer[:0], r.descriptor.Epoch, operations, r.machine)
		if r.raft.Propose(r.shard.entryBuffer) != nil { // The library copies the data of a proposal.
			return
		}
		r.shard.proposedEntryCount++
		p.proposedBytes += len(operations)
		r.store.requestRouter.queuedBytes.Add(-int64(len(operations)))
		p.proposals = append(p.proposals, slices.Clone(p.queued[:count]))
		p.queued = slices.Delete(p.queued, 0, count)
	}
}

// canPropose reports whether the queued writes are worth an entry. By Little's law, proposedBytes is
// what arrives during one replication. An entry of 1/pipelineDepth of that therefore gathers for that
// fraction of a replication at any rate and round trip, and grows with both (journal/decisions/pipelining.md).
// No timer is needed: a write that waits is reconsidered whenever a proposal ends.
func (p *proposer) canPropose() bool {
	if len(p.proposals) < minProposalCount {
		return true
	}
	byteCount, requiredBytes := 0, min(p.proposedBytes/pipelineDepth, fullEntryBytes)
	for index := 0; len(p.proposals) < maxProposalCount && index < len(p.queued); index++ {
		if byteCount += len(p.queued[index].Operations); byteCount >= requiredBytes {
			return true
		}
	}
	return false
}

// takeProposal returns the requests of the oldest proposal, whose round begins.
func (p *proposer) takeProposal() []*clientRequest {
	requests := p.proposals[0]
	for _, request := range requests {
		p.proposedBytes -= len(request.Operations)
	}
	p.proposals = slices.Delete(p.proposals, 0, 1)
	p.replica.scheduleDispatch()
	return requests
}

func (p *proposer) redirectProposals() {
	for _, requests := range p.proposals {
		p.replica.redirectAll(requests)
	}
	p.proposals, p.proposedBytes = nil, 0
}

func (p *proposer) dropOwnWrites() { p.ownWrites = nil }
