package multiraft

import (
	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/network/protocol"
)

// maxProvisionalReadCount bounds the provisional reads that wait for a round of one range.
const maxProvisionalReadCount = 1024

// acceptClaim handles the two halves of a read whose quorum the sender collects.
func (r *replica) acceptClaim(request *clientRequest) {
	response := protocol.Response{RequestID: request.ID, Status: protocol.StatusUnconfirmed}
	switch {
	case request.Kind == protocol.KindProvisionalRead:
		if r.startProvisionalRead(request) {
			return
		}
		response.Routes = []protocol.Route{r.getRoute()}
	case r.canConfirm(request.Claim):
		response.Status, response.Results = protocol.StatusConfirmed, codec.AppendUvarint(nil, r.id)
	}
	r.store.sendResponse(request, &response)
}

// startProvisionalRead queues request behind the committed entries, if its claim names this replica.
// The applied index would not do: a follower can apply a split first, and lead its right side.
func (r *replica) startProvisionalRead(request *clientRequest) bool {
	status := r.raft.BasicStatus()
	actual := protocol.Claim{Leader: r.id, Term: r.log.term, Generation: r.descriptor.Generation}
	isLeading := r.isServing && status.Lead == uint64(r.id) && status.GetTerm() == r.log.term
	if !isLeading || request.Claim != actual || len(r.readBatches) >= maxProvisionalReadCount {
		return false
	}
	r.readBatches = append(r.readBatches, readBatch{requests: []*clientRequest{request}, index: status.GetCommit()})
	r.gatewayTick, r.misdirectedCount = r.store.tickCount, 0
	r.store.executable.addReplica(r)
	return true
}

// canConfirm reports whether the replica would now acknowledge a heartbeat of the claimed leader.
// That requires the leader's store to be up, which shows that it does not know this disk to be old.
func (r *replica) canConfirm(claim protocol.Claim) bool {
	leader := r.findMember(claim.Leader)
	return leader != nil && leader.isUp() && r.raft.BasicStatus().GetTerm() == claim.Term
}

// countQuorumRounds returns the number of read batches that the replica confirms itself.
func (r *replica) countQuorumRounds() (count int) {
	for _, batch := range r.readBatches {
		if batch.sequence != 0 {
			count++
		}
	}
	return count
}
