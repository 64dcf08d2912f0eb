package router

import (
	"math"
	"slices"
	"time"

	"github.com/kalden/kalden/internal/network/protocol"
)

// sweepInterval is the precision of deadlines. It is not scaled.
const sweepInterval = 10 * time.Millisecond

// Ages of an unanswered request, before scaling.
const (
	// Every leaderPollInterval, the other replicas are asked whether the leader has changed. This
	// finds the successor of a leader that still answers heartbeats but has lost its quorum or disk.
	leaderPollInterval = 100 * time.Millisecond
	// After probeAfter, a probe distinguishes a slow operation from an unavailable range.
	probeAfter = 500 * time.Millisecond
	// After resendAfter the request is sent again. The interval doubles up to maxResendDoublings
	// times, which limits the extra load on a node that is slow.
	resendAfter        = 750 * time.Millisecond
	maxResendDoublings = 2
)

// maxRationedPollCount bounds the polls per heartbeat interval for the late ranges of a node that serves others.
// Such a node is probably overloaded, and so are the followers. Its other late ranges are polled every probeAfter.
const maxRationedPollCount = 4

// sweepOperations enforces deadlines and retransmits. It runs every sweepInterval while operations are pending.
func (r *Router) sweepOperations() {
	now := r.loop.Now()
	r.trace.SetSource(now, 0)
	for _, target := range r.nodes.active {
		// Descending order tolerates the removal of the current request.
		for _, batch := range slices.Backward(target.requests) {
			r.sweepRequest(batch, now)
		}
	}
	r.blockedRanges = slices.DeleteFunc(r.blockedRanges, func(entry *cachedRange) bool {
		for index := range entry.queues {
			queue := &entry.queues[index]
			queue.operations = r.removeExpired(queue.operations, now)
		}
		if entry.isBlocked = entry.findQueuedKey() != nil; entry.isBlocked {
			entry.recordQueued(now, r.timing.Apply(unavailableAfter))
		}
		return !entry.isBlocked
	})
	for _, lookup := range r.routes.misses {
		for index, operations := range lookup.queues {
			lookup.queues[index] = r.removeExpired(operations, now)
		}
	}
	if len(r.transmissions) > 0 || len(r.blockedRanges) > 0 || len(r.routes.misses) > 0 {
		r.scheduleSweep()
	}
	expired := r.expired
	r.expired = nil
	for _, operation := range expired {
		operation.Complete(nil, protocol.ErrDeadlineExceeded)
	}
}

// rerouteLateRequests moves the requests to a silent leader's successor without waiting for the next sweep.
func (r *Router) rerouteLateRequests(now time.Duration) {
	for _, target := range r.nodes.active {
		for index := 0; index < len(target.requests); {
			if batch := target.requests[index]; r.hasOtherLeader(batch, now) {
				r.finishRequest(batch)
			} else {
				index++
			}
		}
	}
}

// hasOtherLeader reports whether batch is late, or its target silent, and another node leads its range.
func (r *Router) hasOtherLeader(batch *request, now time.Duration) bool {
	return batch.entry.hasLiveLeader() && batch.entry.leader != batch.target &&
		(now-batch.sendTime >= r.timing.Apply(leaderPollInterval) || batch.target.silentCount > 0)
}

func (r *Router) removeExpired(operations []pendingOperation, now time.Duration) []pendingOperation {
	return slices.DeleteFunc(operations, func(pending pendingOperation) bool {
		if pending.deadline <= now {
			r.expired = append(r.expired, pending.operation)
		}
		return pending.deadline <= now
	})
}

func (r *Router) sweepRequest(batch *request, now time.Duration) {
	if batch.earliestDeadline <= now {
		r.expireInFlight(batch, now)
	}
	entry, age := batch.entry, now-batch.sendTime
	if batch.unansweredCount == 0 && !batch.isAcknowledged {
		// Calls that are rare, and shorter than leaderPollInterval, would otherwise never find a successor.
		r.pollLeader(entry, batch.target, now)
		// The late answer will be ignored, so calls that are shorter than a round trip would add up to an outage.
		if entry.isUnanswered && !entry.isRemoved {
			r.probeRange(entry, now)
		}
	}
	isResendDue := age >= r.timing.Apply(resendAfter)<<min(len(batch.ids)-1, maxResendDoublings)
	switch {
	case batch.unansweredCount == 0, r.hasOtherLeader(batch, now), isResendDue && (entry.isRemoved || !entry.hasLiveLeader()):
		r.finishRequest(batch)
	case isResendDue:
		r.resendRequest(batch, now)
	case r.isConfirmationLate(batch, now):
		r.fallBackToLeader(batch, now)
	case !batch.isAcknowledged:
		unansweredDuration := age
		if entry.measuresAvailability(batch.kind) {
			entry.recordUnanswered(now, r.timing.Apply(unavailableAfter))
			unansweredDuration = min(age, entry.getUnansweredDuration())
		}
		if unansweredDuration >= r.timing.Apply(leaderPollInterval) {
			r.pollLateLeader(batch, unansweredDuration, now)
		}
		if unansweredDuration >= r.timing.Apply(probeAfter) && !entry.isRemoved {
			r.probeRange(entry, now)
		}
	}
}

func (r *Router) expireInFlight(batch *request, now time.Duration) {
	batch.earliestDeadline = math.MaxInt64
	for index, pending := range batch.operations {
		switch {
		case pending.operation == nil:
		case pending.deadline <= now:
			r.expired = append(r.expired, pending.operation)
			batch.operations[index].operation = nil
			batch.unansweredCount--
		default:
			batch.earliestDeadline = min(batch.earliestDeadline, pending.deadline)
		}
	}
}

func (r *Router) pollLateLeader(batch *request, unansweredDuration, now time.Duration) {
	switch entry, target := batch.entry, batch.target; {
	case now < entry.nextLeaderPollTime:
	case now >= target.servingEndTime:
		r.pollLeader(entry, target, now)
	case target.rationedPollCount < maxRationedPollCount:
		target.rationedPollCount++
		r.pollLeader(entry, target, now)
	case unansweredDuration >= r.timing.Apply(probeAfter):
		r.pollLeader(entry, target, now)
		entry.nextLeaderPollTime = now + r.timing.Apply(probeAfter)
	}
}

func (r *Router) pollLeader(entry *cachedRange, unresponsive *node, now time.Duration) {
	if now < entry.nextLeaderPollTime {
		return
	}
	entry.nextLeaderPollTime = now + r.timing.Apply(leaderPollInterval)
	for _, target := range entry.replicaNodes {
		if target != unresponsive {
			r.nodes.sendLocate(target, entry.route.Descriptor.StartKey)
		}
	}
}
