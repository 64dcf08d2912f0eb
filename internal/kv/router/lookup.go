package router

import (
	"bytes"
	"slices"
	"time"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/network/protocol"
)

const (
	// The interval between lookups of one key is half of the time spent on it so far, within
	// these bounds. All durations are before scaling.
	minLookupInterval = 10 * time.Millisecond
	maxLookupInterval = 500 * time.Millisecond
	directoryTimeout  = time.Second
	// A lookup asks minLocateFanout nodes, and one more per minLookupInterval spent so far.
	minLocateFanout = 4
	maxLocateFanout = 32
	// backgroundLocateFanout replaces both. If all nodes search at once, each opens that many connections per lookup.
	backgroundLocateFanout = 1
)

// miss holds the operations whose keys fall into one gap between cached ranges. It looks up one of
// their keys at a time. Each result divides the gap, and the parts are looked up concurrently.
type miss struct {
	// gap is the lowest key of the gap.
	gap string
	// key is the key of the latest lookup.
	key       []byte
	queues    [len(queueKinds)][]pendingOperation
	startTime time.Duration
	// isAskingDirectory is set while a Directory call is outstanding.
	isAskingDirectory bool
	// hasAskedDirectory is set once one has ended.
	hasAskedDirectory bool
	isFinished        bool
}

// getLookupDuration returns how long the route of key has been sought, or 0. Another key of its gap may have a range that answers.
func (r *Router) getLookupDuration(key []byte) time.Duration {
	if lookup := r.routes.missesByGap[string(r.routes.findGap(key))]; lookup != nil && bytes.Equal(lookup.key, key) {
		return r.loop.Now() - lookup.startTime
	}
	return 0
}

func (r *Router) addMiss(kind protocol.Kind, pending pendingOperation) {
	key := pending.operation.GetKey()
	gap := r.routes.findGap(key)
	lookup := r.routes.missesByGap[string(gap)]
	if lookup == nil {
		lookup = &miss{gap: string(gap), key: bytes.Clone(key), startTime: r.loop.Now()}
		r.routes.missesByGap[lookup.gap] = lookup
		r.routes.misses = append(r.routes.misses, lookup)
		r.loop.Defer(func() { r.lookUpMiss(lookup, true) })
		r.scheduleSweep()
	}
	index := getQueueIndex(kind)
	lookup.queues[index] = append(lookup.queues[index], pending)
}

func (r *Router) lookUpMiss(lookup *miss, isFirstAttempt bool) {
	if lookup.isFinished {
		return
	}
	if !r.chooseLookupKey(lookup) {
		r.finishMisses(func(other *miss) bool { return other == lookup })
		return
	}
	now := r.loop.Now()
	elapsed := now - lookup.startTime
	r.loop.After(r.getLookupInterval(elapsed), func() { r.lookUpMiss(lookup, false) })
	hasDirectory := r.routes.hasDirectory(lookup.key)
	if hasDirectory && !lookup.isAskingDirectory {
		lookup.isAskingDirectory = true
		r.queryDirectory(lookup.key, now, func() { lookup.isAskingDirectory, lookup.hasAskedDirectory = false, true })
	}
	if hasDirectory && isFirstAttempt {
		return
	}
	// The replicas of the preceding range hold the key if a split created the gap.
	if neighbor := r.routes.findNeighbor(lookup.key); neighbor != nil {
		for _, target := range neighbor.replicaNodes {
			r.nodes.sendLocate(target, lookup.key)
		}
	}
	r.queryDirectoryReplicas(lookup.key)
	// If every node searched whenever the directory is busy, each would connect to all the others.
	if !r.nodes.isBackground || !hasDirectory || lookup.hasAskedDirectory {
		r.nodes.queryKnownNodes(lookup.key, elapsed)
	}
}

// chooseLookupKey draws the key at random, so that a key whose range cannot be found does not block
// the others. It returns false if there is no operation, or if one has a route by now.
func (r *Router) chooseLookupKey(lookup *miss) bool {
	operations := slices.Concat(lookup.queues[:]...)
	hasRoute := func(pending pendingOperation) bool {
		return r.routes.cache.findRange(pending.operation.GetKey()) != nil
	}
	if len(operations) == 0 || slices.ContainsFunc(operations, hasRoute) {
		return false
	}
	lookup.key = bytes.Clone(operations[r.loop.GetRandom().IntN(len(operations))].operation.GetKey())
	return true
}

func (r *Router) resolveMisses() {
	r.finishMisses(func(lookup *miss) bool { return r.routes.cache.findRange(lookup.key) != nil })
}

// finishMisses removes the misses that match, and routes their operations again.
func (r *Router) finishMisses(matches func(*miss) bool) {
	var finished []*miss
	r.routes.misses = slices.DeleteFunc(r.routes.misses, func(lookup *miss) bool {
		if lookup.isFinished = matches(lookup); lookup.isFinished {
			delete(r.routes.missesByGap, lookup.gap)
			finished = append(finished, lookup)
		}
		return lookup.isFinished
	})
	for _, lookup := range finished {
		for index, operations := range lookup.queues {
			r.enqueueAll(getQueueKind(index), operations)
		}
	}
}

func (r *Router) getLookupInterval(elapsed time.Duration) time.Duration {
	return min(max(elapsed/2, r.timing.Apply(minLookupInterval)), r.timing.Apply(maxLookupInterval))
}

// queryDirectory does nothing unless hasDirectory(key). A failure needs no handling, because the
// caller repeats the lookup while operations wait.
func (r *Router) queryDirectory(key []byte, now time.Duration, done func()) {
	if r.routes.hasDirectory(key) {
		r.routes.directory(bytes.Clone(key), now+r.timing.Apply(directoryTimeout), func(routes []protocol.Route, _ error) {
			r.AddRoutes(routes)
			done()
		})
	}
}

// queryDirectoryReplicas asks the replicas of placement while it does not answer. Each has the directory.
func (r *Router) queryDirectoryReplicas(key []byte) {
	entry := r.routes.cache.findRange(keyspace.TablePlacement.GetStartKey())
	if r.routes.hasDirectory(key) && entry != nil && entry.getUnansweredDuration() >= r.timing.Apply(leaderPollInterval) {
		for _, target := range entry.replicaNodes {
			r.nodes.sendLocate(target, key)
		}
	}
}
