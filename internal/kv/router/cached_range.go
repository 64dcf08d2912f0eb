package router

import (
	"slices"
	"time"

	"github.com/kalden/kalden/internal/network/protocol"
)

// pendingOperation is an operation without a result. In a request, a nil operation has completed.
type pendingOperation struct {
	operation protocol.Operation
	deadline  time.Duration
	// minSequence is zero unless operation came from SendQueued.
	minSequence uint64
}

// getQueuedOperation returns nil unless the operation is unanswered and came from SendQueued.
func (p *pendingOperation) getQueuedOperation() (queued protocol.QueuedOperation) {
	if p.minSequence != 0 {
		queued, _ = p.operation.(protocol.QueuedOperation)
	}
	return queued
}

// operationQueue holds the unsent operations of one range and kind.
type operationQueue struct {
	operations []pendingOperation
	// isReleased is false while the queue holds only lazy writes that may wait longer.
	isReleased bool
	// isLazy is set while the queue holds only lazy writes that have waited for lazyDelay.
	isLazy bool
}

// cachedRange is the route of one range at one epoch, and the state of the traffic to it.
type cachedRange struct {
	// startPrefix and endPrefix are the first 8 bytes of the bounds; see keyspace.GetKeyPrefix.
	startPrefix, endPrefix uint64
	// isRemoved is set once the cache has dropped the entry. Its queues then stay empty.
	isRemoved bool
	// isReferenced is the reference bit of the cache's CLOCK eviction.
	isReferenced bool
	// isDirty, isLazy and isBlocked record membership in the Router's lists of those names.
	isDirty, isLazy, isBlocked bool
	isProbing                  bool
	queues                     [len(queueKinds)]operationQueue

	route protocol.Route
	// replicaNodes parallels route.Descriptor.Replicas. It is nil after a change of descriptor.
	replicaNodes []*node
	// leader is the node that receives batches, or nil. Responses override route.Leader.
	leader *node
	// search is set while the range has no live leader.
	search *leaderSearch
	// replicaCursor rotates through replicaNodes, across searches.
	replicaCursor int

	overloadCount      int
	overloadedUntil    time.Duration
	retryTime          time.Duration
	nextLeaderPollTime time.Duration
	// Until nextProvisionalTime, the leader confirms its reads itself.
	nextProvisionalTime time.Duration
	// Until nextBareQuorumTime all voters are asked, because one has refused to confirm.
	nextBareQuorumTime time.Duration

	// Operations were outstanding and none was answered in [firstUnansweredTime, lastUnansweredTime].
	isUnanswered                            bool
	firstUnansweredTime, lastUnansweredTime time.Duration
}

func (c *cachedRange) getQueue(kind protocol.Kind) *operationQueue {
	return &c.queues[getQueueIndex(kind)]
}

// queueKinds has the kind of each queue of a range.
var queueKinds = [...]protocol.Kind{
	protocol.KindWrite, protocol.KindRead, protocol.KindAdmin, protocol.KindWrite | protocol.KindBackground, protocol.KindRead | protocol.KindBackground,
}

func getQueueIndex(kind protocol.Kind) int {
	if kind&protocol.KindBackground != 0 {
		kind = kind&^protocol.KindBackground + protocol.KindAdmin
	}
	return int(kind - protocol.KindWrite)
}

func getQueueKind(queueIndex int) protocol.Kind { return queueKinds[queueIndex] }

// findQueuedKey returns the key of any queued operation, or nil if all queues are empty.
func (c *cachedRange) findQueuedKey() []byte {
	for index := range c.queues {
		if operations := c.queues[index].operations; len(operations) > 0 {
			return operations[0].operation.GetKey()
		}
	}
	return nil
}

func (c *cachedRange) hasLiveLeader() bool { return c.leader != nil && !c.leader.isDown }

// findHintedLeader returns the node of route.Leader, or nil.
func (c *cachedRange) findHintedLeader() *node {
	isLeader := func(replica protocol.Replica) bool { return replica.ID == c.route.Leader }
	if index := slices.IndexFunc(c.route.Descriptor.Replicas, isLeader); index >= 0 {
		return c.replicaNodes[index]
	}
	return nil
}

func (c *cachedRange) getUnansweredDuration() time.Duration {
	if !c.isUnanswered {
		return 0
	}
	return c.lastUnansweredTime - c.firstUnansweredTime
}

// measuresAvailability reports whether an unanswered operation of kind shows that the range is unavailable.
// Any replica of a final range answers reads, while other operations need a leader.
func (c *cachedRange) measuresAvailability(kind protocol.Kind) bool {
	kind &^= protocol.KindBackground
	return !c.route.Descriptor.IsFinal || kind == protocol.KindRead || kind == protocol.KindProvisionalRead
}

// recordQueued calls recordUnanswered if a queued operation measures availability.
func (c *cachedRange) recordQueued(now, maxGap time.Duration) {
	for index := range c.queues {
		if len(c.queues[index].operations) > 0 && c.measuresAvailability(getQueueKind(index)) {
			c.recordUnanswered(now, maxGap)
			return
		}
	}
}

// recordUnanswered notes that an operation is outstanding at now. A gap of at least maxGap since
// the last call starts a new interval.
func (c *cachedRange) recordUnanswered(now, maxGap time.Duration) {
	if !c.isUnanswered || now-c.lastUnansweredTime >= maxGap {
		c.isUnanswered, c.firstUnansweredTime = true, now
	}
	c.lastUnansweredTime = now
}
