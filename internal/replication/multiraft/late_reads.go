package multiraft

import (
	"slices"
	"time"

	"github.com/kalden/kalden/internal/network/protocol"
)

// maxQueuedReadWait, before scaling, is less than the time after which a router repeats a request. A longer backlog would
// fill with repetitions and with reads whose deadlines have passed, and the range would answer nothing else.
const maxQueuedReadWait = 500 * time.Millisecond

// refuseLateReads follows the answers of a round. The sender of a refused request sends again the reads that it still awaits.
// Only a full round refuses any, so a range that is slow for another reason than its reads answers them all.
func (q *readQueue) refuseLateReads() {
	r, s := q.replica, q.replica.store
	if q.roundReadCount < q.getReadLimit() || r.isSystem() {
		return
	}
	maxWait := s.options.Timing.Apply(maxQueuedReadWait)
	refuseIfLate := func(request *clientRequest) bool {
		isLate := s.now-request.arrivalTime >= maxWait && !request.isAdmin() && !request.IsBackground
		if isLate {
			s.requestRouter.queuedBytes.Add(-int64(len(request.Operations)))
			s.frameSender.sendResponse(request, &protocol.Response{RequestID: request.ID, Status: protocol.StatusOverloaded})
		}
		return isLate
	}
	for index := range q.batches {
		q.batches[index].requests = slices.DeleteFunc(q.batches[index].requests, refuseIfLate)
	}
	q.batches = slices.DeleteFunc(q.batches, func(batch readBatch) bool { return len(batch.requests) == 0 })
	q.queued = slices.DeleteFunc(q.queued, refuseIfLate)
}
