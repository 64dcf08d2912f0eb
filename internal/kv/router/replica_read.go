package router

import (
	"bytes"
	"time"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/network/protocol"
)

// Delays before a KindReplicaRead asks one more replica, before scaling. A short fixed one would add load
// exactly when the network is overloaded, so it follows the leader's latency and doubles each time.
const (
	minHedgeDelay      = 15 * time.Millisecond
	maxHedgeDelay      = 500 * time.Millisecond
	hedgeLatencyFactor = 3
)

// While a leader answers at all, only one read in readsPerHedge may ask another replica, in bursts of
// maxHedgeBurst. A slow cluster would otherwise execute each read several times, and stay slow.
const (
	readsPerHedge = 20
	maxHedgeBurst = 32
)

// isLeaderAnswering reports whether the range has a leader that has answered recently, or has not been asked.
func (r *Router) isLeaderAnswering(entry *cachedRange) bool {
	return entry.hasLiveLeader() && entry.getUnansweredDuration() < r.timing.Apply(leaderPollInterval)
}

// takeHedge reports whether a read may ask one more replica of entry.
func (r *Router) takeHedge(entry *cachedRange) bool {
	if !r.isLeaderAnswering(entry) {
		return true
	}
	if r.hedgeDebt >= readsPerHedge*maxHedgeBurst {
		return false
	}
	r.hedgeDebt += readsPerHedge
	return true
}

// replicaRead is a KindReplicaRead. It is an ordinary read of the leader, which finds the route and shares a
// request with others. While that is unanswered, it also asks one replica after another.
type replicaRead struct {
	// EncodedOperation is a copy of operation, because the read of the leader can outlive it.
	protocol.EncodedOperation
	operation    protocol.ReplicaOperation
	router       *Router
	isBackground bool
	isDone       bool
	hedgeDelay   time.Duration
	requestIDs   []uint64
}

func (r *Router) startReplicaRead(flags protocol.Kind, deadline time.Duration, operation protocol.ReplicaOperation) {
	read := &replicaRead{operation: operation, router: r, isBackground: flags != 0, hedgeDelay: r.timing.Apply(minHedgeDelay)}
	read.Key, read.Payload = bytes.Clone(operation.GetKey()), operation.AppendTo(nil)
	r.Send(protocol.KindRead|flags, deadline, read)
	r.hedgeDebt = max(r.hedgeDebt-1, 0)
	firstDelay := read.hedgeDelay
	switch entry := r.cache.findRange(operation.GetKey()); {
	case entry != nil && !r.isLeaderAnswering(entry):
		firstDelay = 0
	case read.isBackground:
		firstDelay = r.timing.Apply(maxHedgeDelay)
	case entry != nil:
		firstDelay = max(firstDelay, hedgeLatencyFactor*entry.leader.latency.mean)
	}
	if read.hedgeDelay = max(read.hedgeDelay, firstDelay); read.isBackground {
		read.hedgeDelay = r.timing.Apply(maxHedgeDelay)
	}
	r.loop.After(firstDelay, read.askNextReplica)
}

// Complete implements protocol.Operation. The first answer counts.
func (read *replicaRead) Complete(result []byte, err error) {
	if read.isDone {
		return
	}
	read.isDone = true
	for _, id := range read.requestIDs {
		delete(read.router.replicaReads, id)
	}
	read.operation.Complete(result, err)
}

func (read *replicaRead) askNextReplica() {
	if read.isDone {
		return
	}
	r := read.router
	if entry := r.cache.findRange(read.GetKey()); entry != nil && r.takeHedge(entry) {
		target, liveCount := r.chooseReplica(entry)
		if target == entry.leader && liveCount > 1 && len(read.requestIDs) == 0 {
			target, _ = r.chooseReplica(entry)
		}
		if target != nil {
			descriptor := entry.route.Descriptor
			id := r.appendRequest(target, protocol.Request{
				RangeID: descriptor.ID, Epoch: descriptor.Epoch, Kind: protocol.KindReplicaRead, IsBackground: read.isBackground, Operations: appendOperation(nil, read),
			})
			r.replicaReads[id], read.requestIDs = read, append(read.requestIDs, id)
		} else if r.IsUnavailable(read.GetKey()) {
			read.Complete(nil, protocol.ErrNoReplica)
			return
		}
	}
	r.loop.After(read.hedgeDelay, read.askNextReplica)
	read.hedgeDelay = min(2*read.hedgeDelay, r.timing.Apply(maxHedgeDelay))
}

// handleResponse ignores a redirect and the result of a replica that is behind.
func (read *replicaRead) handleResponse(response *protocol.Response) {
	results := codec.NewReader(response.Results)
	if result := results.ReadBytes(); response.Status == protocol.StatusOK && len(result) > 0 && read.operation.IsCurrent(result) {
		read.Complete(result, nil)
	}
}
