package multiraft

import (
	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/network/protocol"
)

// maxProvisionalReadCount bounds the provisional reads that wait for a round of one range.
const maxProvisionalReadCount = 1024

// acceptClaim handles the two halves of a read whose quorum the sender collects.
func (q *readQueue) acceptClaim(request *clientRequest) {
	r := q.replica
	response := protocol.Response{RequestID: request.ID, Status: protocol.StatusUnconfirmed}
	switch {
	case request.Kind == protocol.KindProvisionalRead:
		if q.startProvisionalRead(request) {
			return
		}
		response.Routes = []protocol.Route{r.getRoute()}
	case q.canConfirm(request.Claim):
		response.Status, response.Results = protocol.StatusConfirmed, codec.AppendUvarint(nil, r.id)
	}
	r.store.frameSender.sendResponse(request, &response)
}

// startProvisionalRead queues request behind the committed entries, if its claim names this replica.
// The applied index would not do: a follower can apply a split first, and lead its right side.
func (q *readQueue) startProvisionalRead(request *clientRequest) bool {
	r := q.replica
	status := r.raft.BasicStatus()
	actual := protocol.Claim{Leader: r.id, Term: r.log.term, Generation: r.descriptor.Generation}
	isLeading := r.election.isServing && status.Lead == uint64(r.id) && status.GetTerm() == r.log.term
	if !isLeading || request.Claim != actual || len(q.batches) >= maxProvisionalReadCount {
		return false
	}
	q.insertBatch(len(q.batches), readBatch{requests: []*clientRequest{request}, index: status.GetCommit()})
	r.store.executor.executable.addReplica(r)
	return true
}

// canConfirm reports whether the replica would now acknowledge a heartbeat of the claimed leader.
// That requires the leader's store to be up, which shows that it does not know this disk to be old.
func (q *readQueue) canConfirm(claim protocol.Claim) bool {
	leader := q.replica.membership.findMember(claim.Leader)
	return !q.replica.isPassive() && leader != nil && leader.isUp() && q.replica.raft.BasicStatus().GetTerm() == claim.Term
}

// countQuorumRounds returns the number of read batches that the replica confirms itself.
func (q *readQueue) countQuorumRounds() (count int) {
	for _, batch := range q.batches {
		if batch.sequence != 0 {
			count++
		}
	}
	return count
}
