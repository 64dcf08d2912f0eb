// Package router delivers operations to range leaders. It caches routes, batches operations into
// one request per range and one frame per node, detects failed nodes, and retries until a deadline.
//
// A pending operation is in exactly one container: the queue of a cachedRange, an in-flight
// request, a miss, or the list of expired operations. All methods run on the event loop.
package router

import (
	"slices"
	"time"

	"github.com/kalden/kalden/internal/base/background"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/base/slowtrace"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/network/transport"
)

const (
	// lazyDelay is the longest time that a lazy write waits for another write or a read, before scaling.
	lazyDelay = 2 * time.Millisecond
	// unavailableAfter is the time without an answer after which a range is reported as
	// unavailable, before scaling. The report lapses as long after the last unanswered attempt.
	unavailableAfter = time.Second
	// probeTimeout must be below probeAfter, so that a probe never causes another probe.
	probeTimeout = 400 * time.Millisecond
	// maxCachedRanges bounds the route cache.
	maxCachedRanges = 1 << 17
)

// Directory looks up the route of key, and possibly of its neighbors, and calls done exactly once.
type Directory func(key []byte, deadline time.Duration, done func([]protocol.Route, error))

// Options configures a Router.
type Options struct {
	Loop    eventloop.Loop
	Network transport.Network
	Timing  protocol.Timing
	// Seeds are the advertised addresses of the first nodes that are asked for routes.
	Seeds []string
	// Directory is optional, and is never asked about system tables.
	Directory Directory
	// IsBackground suits a process that holds no locks and serves no clients, of which a cluster
	// has many. It sends heartbeats only while a request is unanswered, and searches few nodes at a time.
	IsBackground bool
	// Pacer, if set, paces the operations with protocol.KindBackground by the latency of the writes.
	Pacer *background.Pacer
}

// Router implements protocol.QueueingSender, and transport.Handler for FrameResponse.
type Router struct {
	loop            eventloop.Loop
	timing          protocol.Timing
	backgroundPacer *background.Pacer

	routes       routeTable
	nodes        nodeSet
	confirmer    readConfirmer
	replicaReads replicaReads
	pacer        pacer
	trace        slowtrace.Trace

	// dirtyRanges are flushed at the end of the loop's batch, and lazyRanges after lazyDelay.
	// blockedRanges had operations left in their queues after a flush.
	dirtyRanges, lazyRanges, blockedRanges []*cachedRange
	expired                                []protocol.Operation
	operationCount                         uint64

	transmissions map[uint64]transmission
	freeRequests  []*request
	encodeBuffer  []byte

	scheduleFlush, scheduleLazyFlush, scheduleSweep func()
}

// New returns a Router with an empty cache. It sends nothing and sets no timer while idle.
func New(options Options) *Router {
	loop := options.Loop
	r := &Router{
		loop:            loop,
		timing:          options.Timing,
		backgroundPacer: options.Pacer,
		routes:          routeTable{cache: newRangeCache(maxCachedRanges), directory: options.Directory, missesByGap: make(map[string]*miss)},
		replicaReads:    replicaReads{byRequestID: make(map[uint64]*replicaRead), named: make(map[uint64]protocol.Operation)},
		transmissions:   make(map[uint64]transmission),
	}
	r.scheduleFlush = eventloop.NewTrigger(loop, r.flushOperations)
	r.scheduleLazyFlush = eventloop.NewDelayedTrigger(loop, r.timing.Apply(lazyDelay), r.releaseLazyWrites)
	r.scheduleSweep = eventloop.NewDelayedTrigger(loop, sweepInterval, r.sweepOperations)
	r.nodes = nodeSet{
		loop: loop, network: options.Network, timing: r.timing, trace: &r.trace, observer: r, isBackground: options.IsBackground,
		owner:             protocol.OwnerID(loop.GetRandom().Uint64() | 1),
		lastRequestID:     loop.GetRandom().Uint64(),
		byAddress:         make(map[string]*node),
		scheduleFlush:     r.scheduleFlush,
		scheduleHeartbeat: eventloop.NewDelayedTrigger(loop, r.timing.GetHeartbeatInterval(), r.nodes.checkNodes),
	}
	r.confirmer = readConfirmer{loop: loop, nodes: &r.nodes, transmissions: r.transmissions}
	for _, address := range options.Seeds {
		r.nodes.getNode(address)
	}
	return r
}

// SetDirectory replaces Options.Directory, for a directory that sends through this router.
func (r *Router) SetDirectory(directory Directory) { r.routes.directory = directory }

// GetOwner implements protocol.Sender.
func (r *Router) GetOwner() protocol.OwnerID { return r.nodes.owner }

// Send implements protocol.Sender. kind is one of queueKinds, or KindReplicaRead.
func (r *Router) Send(kind protocol.Kind, deadline time.Duration, operation protocol.Operation) {
	if kind&^protocol.KindBackground == protocol.KindReplicaRead {
		r.startReplicaRead(kind&protocol.KindBackground, deadline, operation.(protocol.ReplicaOperation))
		return
	}
	if kind&protocol.KindBackground != 0 && r.backgroundPacer != nil {
		r.paceOperation(kind, pendingOperation{operation: operation, deadline: deadline})
		return
	}
	r.enqueueOperation(kind, pendingOperation{operation: operation, deadline: deadline})
}

// SendQueued implements protocol.QueueingSender.
func (r *Router) SendQueued(deadline time.Duration, minSequence uint64, operation protocol.QueuedOperation) {
	r.enqueueOperation(protocol.KindWrite, pendingOperation{operation: operation, deadline: deadline, minSequence: minSequence})
}

// SendLazily implements protocol.Sender.
func (r *Router) SendLazily(deadline time.Duration, operation protocol.Operation) {
	pending := pendingOperation{operation: operation, deadline: deadline}
	entry := r.routes.cache.findRange(operation.GetKey())
	if entry == nil {
		r.addMiss(protocol.KindWrite, pending)
		return
	}
	queue := entry.getQueue(protocol.KindWrite)
	queue.operations = append(queue.operations, pending)
	if !entry.isLazy {
		entry.isLazy = true
		r.lazyRanges = append(r.lazyRanges, entry)
		r.scheduleLazyFlush()
	}
}

// IsUnavailable implements protocol.Sender. A true result also keeps a probe of the range in flight.
func (r *Router) IsUnavailable(key []byte) bool {
	if !r.PeekUnavailable(key) {
		return false
	}
	if entry := r.routes.cache.findRange(key); entry != nil {
		r.probeRange(entry, r.loop.Now())
	}
	return true
}

// PeekUnavailable is IsUnavailable without side effects. Several threads may call it while no other method runs.
func (r *Router) PeekUnavailable(key []byte) bool {
	entry, _ := r.routes.cache.peekRange(key)
	limit := r.timing.Apply(unavailableAfter)
	if entry == nil {
		return r.getLookupDuration(key) >= limit
	}
	return entry.getUnansweredDuration() >= limit && r.loop.Now()-entry.lastUnansweredTime < limit
}

// GetRoute returns the cached route of the range that contains key. Its Leader is the replica that
// receives operations, which can be newer than Term because a result does not carry a term.
func (r *Router) GetRoute(key []byte) (protocol.Route, bool) {
	entry := r.routes.cache.findRange(key)
	if entry == nil {
		return protocol.Route{}, false
	}
	route := entry.route
	if entry.leader != entry.findHintedLeader() {
		route.Leader = 0
		if index := slices.Index(entry.replicaNodes, entry.leader); index >= 0 {
			route.Leader = route.Descriptor.Replicas[index].ID
		}
	}
	return route, true
}

// AddRoutes caches those of routes that are newer than the cached ones that they overlap.
func (r *Router) AddRoutes(routes []protocol.Route) {
	for _, route := range routes {
		r.addRoute(route)
	}
}

func (r *Router) addRoute(route protocol.Route) {
	if r.routes.isExcluded(route.Descriptor) {
		return
	}
	entry, superseded := r.routes.cache.insertRange(route.Descriptor)
	if entry == nil {
		return
	}
	isChanged := entry.replicaNodes == nil
	if isChanged {
		for _, replica := range entry.route.Descriptor.Replicas {
			entry.replicaNodes = append(entry.replicaNodes, r.nodes.getNode(replica.Address))
		}
		r.routes.hasNewRanges = true
		r.scheduleFlush()
	}
	// A term names at most one leader. Accepting it only once prevents a redirect loop between a
	// deposed leader and the followers that still name it.
	// A removed replica can have a term that the range has not reached, but knows no leader of it.
	mayBeRemoved := route.Leader == 0 && route.Descriptor.Generation < entry.route.Descriptor.Generation
	if route.Term > entry.route.Term && !mayBeRemoved || route.Term == entry.route.Term && entry.route.Leader == 0 && route.Leader != 0 {
		entry.route.Leader, entry.route.Term = route.Leader, route.Term
		isChanged = true
	}
	if isChanged {
		previous := entry.leader
		if entry.leader = entry.findHintedLeader(); entry.leader != nil && entry.leader != previous && entry.isUnanswered {
			r.routes.hasNewLeaders = true
			r.scheduleFlush()
		}
		r.releaseQueues(entry)
	}
	r.rerouteQueues(superseded)
}

// rerouteQueues routes the queued operations of ranges that have left the cache again.
func (r *Router) rerouteQueues(removed []*cachedRange) {
	for _, old := range removed {
		for index := range old.queues {
			operations := old.queues[index].operations
			old.queues[index].operations = nil
			r.enqueueAll(getQueueKind(index), operations)
		}
	}
}

// enqueueOperation routes pending by its key and schedules its transmission.
func (r *Router) enqueueOperation(kind protocol.Kind, pending pendingOperation) {
	r.operationCount++
	entry := r.routes.cache.findRange(pending.operation.GetKey())
	if entry == nil {
		r.addMiss(kind, pending)
		return
	}
	queue := entry.getQueue(kind)
	queue.operations = append(queue.operations, pending)
	queue.isReleased, queue.isLazy = true, false
	r.markDirty(entry)
	// A read may have to wait for a lock that a lazy write removes.
	if writes := entry.getQueue(protocol.KindWrite); kind&^protocol.KindBackground == protocol.KindRead && len(writes.operations) > 0 {
		writes.isReleased = true
	}
}

func (r *Router) enqueueAll(kind protocol.Kind, operations []pendingOperation) {
	for _, pending := range operations {
		if pending.operation != nil {
			r.enqueueOperation(kind, pending)
		}
	}
}

// probeRange sends an empty read, which a leader with a quorum answers with an error result.
func (r *Router) probeRange(entry *cachedRange, now time.Duration) {
	if entry.isProbing {
		return
	}
	entry.isProbing = true
	r.Send(protocol.KindRead, now+r.timing.Apply(probeTimeout), &protocol.EncodedOperation{
		Key:  entry.route.Descriptor.StartKey,
		Done: func([]byte, error) { entry.isProbing = false },
	})
}

// HandleDisconnect implements transport.Handler.
func (r *Router) HandleDisconnect(peer string) { r.nodes.handleDisconnect(peer) }

func (r *Router) handleNodeUp(source *node) {
	for _, entry := range r.blockedRanges {
		if entry.leader == source {
			r.releaseQueues(entry)
		}
	}
}

func (r *Router) handleNodeDown(target *node) {
	for len(target.requests) > 0 {
		r.finishRequest(target.requests[0])
	}
}

func (r *Router) hasBlockedOperations() bool { return len(r.blockedRanges)+len(r.routes.misses) > 0 }
