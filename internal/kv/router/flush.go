package router

import (
	"time"

	"github.com/kalden/kalden/internal/network/protocol"
)

// Intervals of a leader search, before scaling.
const (
	// The interval between attempts is minSearchInterval plus an eighth of the search's duration.
	minSearchInterval = 5 * time.Millisecond
	maxSearchInterval = 200 * time.Millisecond
	// staleRouteAfter is the duration of a search after which the cached replicas are doubted.
	staleRouteAfter = 500 * time.Millisecond
	// maxRetainedOperations bounds the capacity that an empty queue or free request keeps.
	maxRetainedOperations = 4096
)

// leaderSearch is the state of a range without a live leader. Each attempt sends one operation to
// the next replica and the rest stay queued, so an election costs the same under any load.
type leaderSearch struct {
	startTime, nextAttemptTime, nextRefreshTime time.Duration
	// disownedCount counts the redirects that did not carry the range's route. Others do not reset it,
	// because a replica that has missed its removal still sends the old route.
	disownedCount int
}

func (r *Router) markDirty(entry *cachedRange) {
	if !entry.isDirty {
		entry.isDirty = true
		r.dirtyRanges = append(r.dirtyRanges, entry)
		r.scheduleFlush()
	}
}

// releaseQueues schedules the transmission of all queued operations of entry, lazy writes included.
func (r *Router) releaseQueues(entry *cachedRange) {
	for index := range entry.queues {
		if queue := &entry.queues[index]; len(queue.operations) > 0 {
			queue.isReleased = true
			r.markDirty(entry)
		}
	}
}

func (r *Router) releaseLazyWrites() {
	for _, entry := range r.lazyRanges {
		writes := entry.getQueue(protocol.KindWrite)
		entry.isLazy, writes.isLazy = false, !writes.isReleased && len(writes.operations) > 0 && entry.hasLiveLeader()
		r.releaseQueues(entry)
	}
	r.lazyRanges = resetSlice(r.lazyRanges)
}

// flushOperations turns the operations that the loop's batch produced into one frame per node.
func (r *Router) flushOperations() {
	now := r.loop.Now()
	if r.postponeFlush(now) {
		return
	}
	if r.routes.hasNewLeaders {
		r.routes.hasNewLeaders = false
		r.rerouteLateRequests(now)
	}
	if r.routes.hasNewRanges {
		r.routes.hasNewRanges = false
		r.resolveMisses()
	}
	// A Directory call can append to dirtyRanges.
	for index := 0; index < len(r.dirtyRanges); index++ { // The length can grow.
		entry := r.dirtyRanges[index]
		entry.isDirty = false
		r.flushRange(entry, now)
	}
	r.dirtyRanges = resetSlice(r.dirtyRanges)
	r.confirmer.askQuorums(now)
	r.pacer.recordFlush(now, len(r.nodes.framed))
	r.nodes.sendFrames()
}

func (r *Router) flushRange(entry *cachedRange, now time.Duration) {
	if entry.findQueuedKey() == nil {
		return
	}
	r.scheduleSweep()
	entry.recordQueued(now, r.timing.Apply(unavailableAfter))
	if !entry.hasLiveLeader() {
		r.searchLeader(entry, now)
		return
	}
	r.traceSearch(entry, now)
	entry.search = nil
	if now < entry.overloadedUntil {
		r.blockRange(entry, now, entry.overloadedUntil)
		return
	}
	for index := range entry.queues {
		queue := &entry.queues[index]
		if !queue.isReleased {
			continue
		}
		for unsent := queue.operations; len(unsent) > 0; {
			unsent = r.startRequest(entry, entry.leader, getQueueKind(index), unsent, now)
		}
		*queue = operationQueue{operations: recycleOperations(queue.operations)}
	}
}

func (r *Router) searchLeader(entry *cachedRange, now time.Duration) {
	if entry.search == nil || now-entry.search.nextAttemptTime > r.timing.Apply(maxSearchInterval) {
		entry.search = &leaderSearch{startTime: now, nextAttemptTime: now}
	}
	search := entry.search
	if now < search.nextAttemptTime {
		r.blockRange(entry, now, search.nextAttemptTime)
		return
	}
	elapsed := now - search.startTime
	search.nextAttemptTime = now + min(r.timing.Apply(minSearchInterval)+elapsed/8, r.timing.Apply(maxSearchInterval))
	r.blockRange(entry, now, search.nextAttemptTime)

	key := entry.findQueuedKey()
	target, liveCount := r.chooseReplica(entry)
	if target != nil {
		r.sendOneOperation(entry, target, now)
	}
	isStale := search.disownedCount >= liveCount || elapsed >= r.timing.Apply(staleRouteAfter)
	if isStale && now >= search.nextRefreshTime {
		search.nextRefreshTime = now + r.getLookupInterval(elapsed)
		r.queryDirectory(key, now, func() {})
		r.queryDirectoryReplicas(key)
		r.nodes.queryKnownNodes(key, elapsed)
	}
}

// chooseReplica returns the next replica in rotation that is not down, or nil, and the number of
// such replicas. It keeps the others under heartbeats, so that their recovery is noticed.
func (r *Router) chooseReplica(entry *cachedRange) (target *node, liveCount int) {
	firstIndex := entry.replicaCursor
	for offset := range entry.replicaNodes {
		candidate := entry.replicaNodes[(firstIndex+offset)%len(entry.replicaNodes)]
		if candidate.isDown {
			r.nodes.markUsed(candidate)
			continue
		}
		liveCount++
		if target == nil {
			target, entry.replicaCursor = candidate, firstIndex+offset+1
		}
	}
	return target, liveCount
}

// sendOneOperation sends one per queue of a final range, whose reads must not wait behind an operation that needs a leader.
func (r *Router) sendOneOperation(entry *cachedRange, target *node, now time.Duration) {
	for index := range entry.queues {
		if queue := &entry.queues[index]; len(queue.operations) > 0 {
			r.startRequest(entry, target, getQueueKind(index), queue.operations[:1], now)
			queue.operations[0] = pendingOperation{}
			queue.operations = queue.operations[1:]
			if !entry.route.Descriptor.IsFinal {
				return
			}
		}
	}
}

// blockRange leaves the queued operations of entry to the sweep, and flushes them at retryTime.
func (r *Router) blockRange(entry *cachedRange, now, retryTime time.Duration) {
	if !entry.isBlocked {
		entry.isBlocked = true
		r.blockedRanges = append(r.blockedRanges, entry)
	}
	if entry.retryTime != retryTime {
		entry.retryTime = retryTime
		r.loop.After(retryTime-now, func() { r.releaseQueues(entry) })
	}
}

// resetSlice empties values for reuse, and releases what its elements reference.
func resetSlice[T any](values []T) []T {
	clear(values)
	return values[:0]
}

// recycleOperations is resetSlice for a slice that a burst may have made too large to keep.
func recycleOperations(operations []pendingOperation) []pendingOperation {
	if cap(operations) > maxRetainedOperations {
		return nil
	}
	return resetSlice(operations)
}
