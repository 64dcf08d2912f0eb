package router

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/network/protocol"
)

// Delays before a KindReplicaRead asks one more replica, before scaling. A short fixed one would add load
// exactly when the network is overloaded, so it follows the replica's latency and doubles each time.
const (
	minHedgeDelay      = 15 * time.Millisecond
	maxHedgeDelay      = 500 * time.Millisecond
	hedgeLatencyFactor = 3
)

// While a replica answers at all, only one read in readsPerHedge may ask another one, in bursts of
// maxHedgeBurst. A slow cluster would otherwise execute each read several times, and stay slow.
const (
	readsPerHedge = 20
	maxHedgeBurst = 32
)

const (
	// replicaLatencyHalfLife makes a node that was slow receive a read again.
	replicaLatencyHalfLife = time.Second
	// baseReplicaCost lets the pending reads count on a node without a latency sample.
	baseReplicaCost = time.Millisecond
)

// replicaLoad is what the router knows about the replica reads of one node.
type replicaLoad struct {
	pendingCount                        int
	meanLatency, sampleTime, answerTime time.Duration
}

func (l *replicaLoad) getLatency(now time.Duration) time.Duration {
	return l.meanLatency >> ((now - l.sampleTime) / replicaLatencyHalfLife)
}

func (l *replicaLoad) getCost(now time.Duration) time.Duration {
	return time.Duration(l.pendingCount+1) * (baseReplicaCost + l.getLatency(now))
}

func (l *replicaLoad) recordLatency(now, sample time.Duration) {
	mean := cmp.Or(l.getLatency(now), sample)
	l.meanLatency, l.sampleTime = mean+(sample-mean)/meanSampleCount, now
}

// replicaAttempt is one request of a replicaRead. Its requestID is zero once it has ended.
type replicaAttempt struct {
	target    *node
	requestID uint64
	sendTime  time.Duration
}

// replicaRead is a KindReplicaRead. It asks the replica with the lowest cost, and the next one after a refusal or
// a hedge delay. An ordinary read of the leader, which finds the route and retries, is its last resort.
type replicaRead struct {
	// EncodedOperation is a copy of operation, because the read of the leader can outlive it.
	protocol.EncodedOperation
	operation              protocol.ReplicaOperation
	router                 *Router
	flags                  protocol.Kind
	hasAskedLeader, isDone bool
	deadline, hedgeDelay   time.Duration
	attempts               []replicaAttempt
}

// startReplicaRead sends a background read to the leader first, because that path is paced.
// replicaReads holds the unanswered reads of protocol.KindReplicaRead, by request ID.
type replicaReads struct {
	byRequestID map[uint64]*replicaRead
	// named holds the calls of SendToReplica.
	named map[uint64]protocol.Operation
	// hedgeDebt is the number of replica reads that must start to pay for the past hedges.
	hedgeDebt int
}

func (r *Router) startReplicaRead(flags protocol.Kind, deadline time.Duration, operation protocol.ReplicaOperation) {
	read := &replicaRead{operation: operation, router: r, flags: flags, deadline: deadline, hedgeDelay: r.timing.Apply(minHedgeDelay)}
	read.Key, read.Payload = bytes.Clone(operation.GetKey()), operation.AppendTo(nil)
	r.replicaReads.hedgeDebt = max(r.replicaReads.hedgeDebt-1, 0)
	entry, now := r.routes.cache.findRange(read.Key), r.loop.Now()
	if flags != 0 {
		read.hedgeDelay = r.timing.Apply(maxHedgeDelay)
	} else if target, _ := read.selectReplica(entry); target != nil && now < deadline {
		read.askReplica(entry, target)
		read.hedgeDelay = min(max(read.hedgeDelay, hedgeLatencyFactor*target.replicaLoad.getLatency(now)), r.timing.Apply(maxHedgeDelay))
		read.scheduleHedge(read.hedgeDelay)
		return
	}
	if read.askLeader(); entry != nil && !r.isLeaderAnswering(entry) {
		read.scheduleHedge(0)
	} else {
		read.scheduleHedge(read.hedgeDelay)
	}
}

// isLeaderAnswering reports whether the range has a leader that has answered recently, or has not been asked.
func (r *Router) isLeaderAnswering(entry *cachedRange) bool {
	return entry.hasLiveLeader() && entry.getUnansweredDuration() < r.timing.Apply(leaderPollInterval)
}

// selectReplica returns the cheapest of the live replicas that read has asked least often, and that count.
// entry may be nil. It keeps the other replicas under heartbeats, so that their recovery is noticed.
func (read *replicaRead) selectReplica(entry *cachedRange) (best *node, bestAskCount int) {
	if entry == nil {
		return nil, 0
	}
	now := read.router.loop.Now()
	for _, candidate := range entry.replicaNodes {
		if candidate.isDown {
			read.router.nodes.markUsed(candidate)
			continue
		}
		askCount := 0
		if read.hasAskedLeader && candidate == entry.leader {
			askCount++
		}
		for _, attempt := range read.attempts {
			if attempt.target == candidate {
				askCount++
			}
		}
		if best == nil || cmp.Or(askCount-bestAskCount, cmp.Compare(candidate.replicaLoad.getCost(now), best.replicaLoad.getCost(now))) < 0 {
			best, bestAskCount = candidate, askCount
		}
	}
	return best, bestAskCount
}

func (read *replicaRead) askReplica(entry *cachedRange, target *node) {
	r, descriptor := read.router, entry.route.Descriptor
	r.encodeBuffer = appendOperation(r.encodeBuffer[:0], read)
	id := r.nodes.appendRequest(target, protocol.Request{
		RangeID: descriptor.ID, Epoch: descriptor.Epoch, Kind: protocol.KindReplicaRead, IsBackground: read.flags != 0, Operations: r.encodeBuffer,
	})
	r.operationCount++
	target.replicaLoad.pendingCount++
	r.replicaReads.byRequestID[id], read.attempts = read, append(read.attempts, replicaAttempt{target, id, r.loop.Now()})
}

func (read *replicaRead) askLeader() {
	if !read.hasAskedLeader {
		read.hasAskedLeader = true
		read.router.Send(protocol.KindRead|read.flags, read.deadline, read)
	}
}

func (read *replicaRead) scheduleHedge(delay time.Duration) {
	loop := read.router.loop
	if !read.hasAskedLeader {
		delay = min(delay, read.deadline-loop.Now())
	}
	loop.After(delay, read.sendHedge)
}

// takeHedge reports whether read may ask one more replica of entry.
func (read *replicaRead) takeHedge(entry *cachedRange) bool {
	r := read.router
	if read.hasAskedLeader {
		if !r.isLeaderAnswering(entry) {
			return true
		}
	} else if last := read.attempts[len(read.attempts)-1]; last.target.isDown ||
		r.loop.Now()-max(last.sendTime, last.target.replicaLoad.answerTime) >= r.timing.Apply(leaderPollInterval) {
		return true
	}
	if r.replicaReads.hedgeDebt >= readsPerHedge*maxHedgeBurst {
		return false
	}
	r.replicaReads.hedgeDebt += readsPerHedge
	return true
}

func (read *replicaRead) sendHedge() {
	if read.isDone {
		return
	}
	r := read.router
	entry := r.routes.cache.findRange(read.Key)
	target, askCount := read.selectReplica(entry)
	switch {
	case r.loop.Now() >= read.deadline:
		read.Complete(nil, protocol.ErrDeadlineExceeded)
		return
	case target == nil && r.IsUnavailable(read.Key):
		read.Complete(nil, protocol.ErrNoReplica)
		return
	case target != nil && (askCount == 0 || read.hasAskedLeader) && read.takeHedge(entry):
		read.askReplica(entry, target)
	case target == nil || read.hedgeDelay == r.timing.Apply(maxHedgeDelay) || askCount > 0 && !read.hasAskedLeader && read.takeHedge(entry):
		read.askLeader()
	}
	read.scheduleHedge(read.hedgeDelay)
	read.hedgeDelay = min(2*read.hedgeDelay, r.timing.Apply(maxHedgeDelay))
}

// endAttempt records the duration of an online attempt, or minSample if that is longer.
func (read *replicaRead) endAttempt(attempt *replicaAttempt, minSample time.Duration) {
	now, load := read.router.loop.Now(), &attempt.target.replicaLoad
	if load.pendingCount--; read.flags == 0 {
		load.recordLatency(now, min(max(now-attempt.sendTime, minSample), read.router.timing.Apply(maxHedgeDelay)))
	}
	delete(read.router.replicaReads.byRequestID, attempt.requestID)
	attempt.requestID = 0
}

// Complete implements protocol.Operation. The first answer counts.
func (read *replicaRead) Complete(result []byte, err error) {
	if read.isDone {
		return
	}
	read.isDone = true
	for index := range read.attempts {
		if attempt := &read.attempts[index]; attempt.requestID != 0 {
			read.endAttempt(attempt, attempt.target.replicaLoad.getLatency(read.router.loop.Now()))
		}
	}
	read.operation.Complete(result, err)
}

// handleResponse asks another replica at once if this one is overloaded, is behind or lacks the range.
func (read *replicaRead) handleResponse(response *protocol.Response) {
	r, results := read.router, codec.NewReader(response.Results)
	result := results.ReadBytes()
	if response.Status == protocol.StatusOK && len(result) == 0 {
		return // A later response has the result.
	}
	attempt := &read.attempts[slices.IndexFunc(read.attempts, func(attempt replicaAttempt) bool { return attempt.requestID == response.RequestID })]
	attempt.target.replicaLoad.answerTime = r.loop.Now()
	if response.Status == protocol.StatusOK && read.operation.IsCurrent(result) {
		read.endAttempt(attempt, 0)
		read.Complete(result, nil)
		return
	}
	read.endAttempt(attempt, attempt.target.replicaLoad.getLatency(r.loop.Now())+r.timing.Apply(minHedgeDelay))
	entry := r.routes.cache.findRange(read.Key)
	if target, askCount := read.selectReplica(entry); target != nil && askCount == 0 {
		read.askReplica(entry, target)
	} else {
		read.askLeader()
	}
}
