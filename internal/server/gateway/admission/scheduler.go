// Package admission bounds the work that a gateway accepts, shares it between identities, and refuses
// the rest without ambiguity.
package admission

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/base/slowtrace"
	"github.com/kalden/kalden/internal/network/protocol"
)

// Admission settings; journal/decisions/admission-scheduler.md derives them. A simple
// transfer or read costs 1. Durations are counted in ticks, which follow the cluster's timeout scale.
const (
	TickInterval = 50 * time.Millisecond
	// An item that has run for stallTickCount ticks is stalled. If none of a flow's items has been served for
	// that long, stallProbeCost more start in each tick, to learn whether the cluster serves others.
	stallTickCount, stallProbeCost = 10, 32
	// Stalled items do not count against the limit of a flow whose other items end within responsiveTickCount ticks.
	responsiveTickCount = 3
	// flowTurnCost is how much a flow starts before the flows are compared again.
	flowTurnCost = 16
	// maxBatchBulkCost is the bulk work that one batch of the loop starts. A large job then passes the
	// gateway, the signer and the nodes as a pipeline, instead of occupying one after the other.
	maxBatchBulkCost = 512
	// MaxQueuedCost and MaxInFlightCost bound the memory of writes, and that of reads. Flows share them as identities share a MemoryBudget.
	MaxQueuedCost   = 1 << 17
	MaxInFlightCost = 1 << 17
)

// Reasons why an item was not started.
var (
	ErrOverloaded    = status.Error(codes.ResourceExhausted, "the gateway is overloaded; retry after a delay")
	ErrQueueDeadline = status.Error(codes.Unavailable, "the deadline passed before the gateway could start the request")
)

// Item is one unit of work. Its methods return the same values on every call.
type Item interface {
	// GetCost is positive. A simple transfer or read costs 1.
	GetCost() int
	// GetDeadline is on the scale of Loop.Now.
	GetDeadline() time.Duration
	// GetKeyHash identifies the one row for which the item can wait, or is zero.
	GetKeyHash() uint32
}

// Job is the items of one unary call or one stream message.
type Job[I Item] struct {
	Class Class
	// Items holds the items that have been neither started nor refused.
	Items []I
	// Start executes an item and calls done once, possibly before it returns.
	Start func(started I, done func())
	// Finish is called once for every item. refusal is nil if the item was started.
	Finish func(finished I, refusal error)
	// IsAbandoned reports whether the caller has left. No further item is then started.
	IsAbandoned func() bool
	// ArrivalTime is when the gateway received the job, on the scale of Loop.Now.
	ArrivalTime time.Duration
	// waitStartTime is ArrivalTime, or the end of the job's latest turn.
	waitStartTime               time.Duration
	submissionTime, minDeadline time.Duration
	// waitingCost is the cost of the whole job until its first item starts, and then zero.
	waitingCost int
	// usedCost is the cost started in the current turn.
	usedCost int
}

// pool is what all writes, or all reads, have in common.
type pool struct {
	queuedCost, inFlightCost int
	// excessCost is the part of queuedCost by which flows exceed maxFlowQueuedCost.
	excessCost int
	// maxInFlightCost is MaxInFlightCost, or for writes the lower limit of the nodes.
	maxInFlightCost int
	latency         latencySampler
}

// Scheduler bounds the work in flight and the time that work waits. It runs on the loop.
//
// Waiting work holds no locks and can be refused without ambiguity, so an overloaded gateway keeps its backlog here instead
// of in the cluster. Each identity and Kind has a flow, whose work in flight is limited by its measured latency (limit.go).
// Flows that ask for too much (demand.go) and bulk flows also yield to the others (priority.go, yield.go).
type Scheduler[I Item] struct {
	// OnItemEnd, if set, is called before Job.Finish for each started item.
	OnItemEnd func(ended I, isBulk bool, times slowtrace.CallTimes)
	// IsImmediateResult, if set, reports that the item which is ending has waited for nothing, although Job.Start has returned.
	IsImmediateResult func() bool

	loop         eventloop.Loop
	peers        Peers
	tickInterval time.Duration
	tick         int
	// scheduleStart starts jobs after the loop's current batch, and schedulePacedStart half a burst later.
	scheduleStart, schedulePacedStart func()
	// flowsByClass maps the Class of each of flows to it. busyFlows has those with work, and backlogged those with jobs.
	flows, busyFlows, backlogged []*flow[I]
	flowsByClass                 sync.Map
	// refusingCount flows have isRefusing.
	refusingCount atomic.Int32
	writes, reads pool
	keyBuckets    [keyBucketCount]keyBucket
	contention    contention
	// peerRate is the latest result of Peers.GetPeerTransferRate.
	peerRate int

	yield      yieldWindow
	bulkWrites bulkWriteLimit
	// isExcessiveByIdentity has the identities with a present protected flow.
	isExcessiveByIdentity map[string]bool
	// yieldingCount flows with work yield. heavyCost is the active work of the flows with isHeavy.
	yieldingCount, heavyCost int

	// batchBulkCost is the bulk work that has started since the last call of endBulkBatch was posted.
	batchBulkCost int
	// isStarting is set during Job.Start. An item that ends within it measures no capacity.
	isStarting bool
	// completionTime is read once for the completions of a batch of the loop, and zero between batches.
	completionTime time.Duration
}

// NewScheduler returns a Scheduler that runs on loop.
func NewScheduler[I Item](loop eventloop.Loop, timing protocol.Timing, peers Peers) *Scheduler[I] {
	s := &Scheduler[I]{loop: loop, peers: peers, tickInterval: timing.Apply(TickInterval), isExcessiveByIdentity: map[string]bool{}}
	s.writes.maxInFlightCost, s.reads.maxInFlightCost = MaxInFlightCost, MaxInFlightCost
	s.yield = yieldWindow{tickInterval: s.tickInterval, cost: minYieldCost, samplers: [...]*latencySampler{&s.writes.latency, &s.reads.latency}}
	s.scheduleStart = eventloop.NewTrigger(loop, func() {
		s.updateLimits(s.completionTime)
		s.completionTime = 0
		s.yield.updateLimits()
		s.startJobs()
	})
	s.schedulePacedStart = eventloop.NewDelayedTrigger(loop, s.yield.getBurstDuration()/2, s.startJobs)
	eventloop.Repeat(loop, s.tickInterval, s.advanceTick)
	return s
}

// RefuseEarly reports whether a job of class would be refused, and if so counts cost as demand. Any goroutine may call it, to refuse
// a job before the cost of preparing it.
func (s *Scheduler[I]) RefuseEarly(class Class, cost int) bool {
	if s.refusingCount.Load() == 0 {
		return false
	}
	found := s.findFlow(class)
	if found == nil || !found.isRefusing.Load() {
		return false
	}
	found.demand.refusedCost.Add(int64(cost))
	return true
}

// CountWithheldCost adds calls that a client has not sent to the demand of class. Any goroutine may call it.
func (s *Scheduler[I]) CountWithheldCost(class Class, cost int) {
	if found := s.findFlow(class); found != nil {
		found.demand.refusedCost.Add(int64(cost))
	}
}

// GetRetryDelay returns how long the client of a refused call of class should wait. Any goroutine may call it.
func (s *Scheduler[I]) GetRetryDelay(class Class) time.Duration {
	if found := s.findFlow(class); found != nil {
		return time.Duration(max(found.demand.retryTickCount.Load(), 1)) * TickInterval
	}
	return TickInterval
}

// HasBacklog reports whether jobs of class are waiting. Any goroutine may call it.
func (s *Scheduler[I]) HasBacklog(class Class) bool {
	found := s.findFlow(class)
	return found != nil && found.hasBacklog.Load()
}

func (s *Scheduler[I]) findFlow(class Class) *flow[I] {
	value, _ := s.flowsByClass.Load(class)
	found, _ := value.(*flow[I])
	return found
}

// GetOnlineCost returns the cost of the started transfers, lookups and pages that have not stalled.
func (s *Scheduler[I]) GetOnlineCost() (cost int) {
	for _, current := range s.busyFlows {
		if current.Kind.isProtected() {
			cost += current.active.total
		}
	}
	return cost
}

func (s *Scheduler[I]) addFlow(class Class, timeout time.Duration) *flow[I] {
	added := &flow[I]{Class: class, scheduler: s, pool: &s.reads, meanTimeout: timeout, lastArrivalTick: s.tick, active: newSlidingSum(stallTickCount)}
	added.demand.arrived, added.demand.served = newSlidingSum(arrivalTickCount), newSlidingSum(servedTickCount)
	if class.Kind.IsWrite() {
		added.pool = &s.writes
	}
	s.flows = append(s.flows, added)
	s.flowsByClass.Store(class, added)
	return added
}

// SubmitJob takes ownership of submitted.
func (s *Scheduler[I]) SubmitJob(submitted *Job[I]) {
	if len(submitted.Items) == 0 {
		return
	}
	submitted.waitStartTime, submitted.submissionTime, submitted.minDeadline = submitted.ArrivalTime, s.loop.Now(), math.MaxInt64
	var maxDeadline time.Duration
	for _, queued := range submitted.Items {
		submitted.waitingCost += queued.GetCost()
		submitted.minDeadline, maxDeadline = min(submitted.minDeadline, queued.GetDeadline()), max(maxDeadline, queued.GetDeadline())
	}
	owner, timeout := s.findFlow(submitted.Class), maxDeadline-submitted.ArrivalTime
	wasPresent := owner != nil && owner.isPresent()
	if owner == nil {
		owner = s.addFlow(submitted.Class, timeout)
	}
	owner.meanTimeout += (timeout - owner.meanTimeout) / meanTimeoutJobCount
	owner.maxGapTickCount, owner.lastArrivalTick = max(owner.maxGapTickCount, s.tick-owner.lastArrivalTick), s.tick
	if owner.demand.arrived.addValue(s.tick, submitted.waitingCost); !wasPresent {
		s.classifyFlows()
	}
	if !owner.isBusy {
		owner.isBusy, owner.lastServedTick, s.busyFlows = true, s.tick, append(s.busyFlows, owner)
		owner.updateLimit()
	}
	owner.updateRefusal()
	hadJobs := owner.hasJobs()
	owner.addQueuedCost(submitted.waitingCost)
	owner.waitingCost += submitted.waitingCost
	if owner.isRefusing.Load() {
		owner.dropJob(submitted)
	} else if owner.jobs = append(owner.jobs, submitted); !hadJobs {
		s.backlogged = append(s.backlogged, owner)
		s.startJobs()
	}
}

func (s *Scheduler[I]) canStartItem(starting *flow[I], now time.Duration) bool {
	if !starting.hasJobs() || starting.isAtLimit() ||
		exceedsShare(starting.inFlightCost+starting.blockedCost, starting.pool.maxInFlightCost-starting.pool.inFlightCost) ||
		starting.Kind.IsBulk() && s.batchBulkCost >= maxBatchBulkCost {
		return false
	}
	if starting.Kind == KindBulkWrite && s.bulkWrites.rate > 0 && now < s.bulkWrites.nextStartTime {
		return false
	}
	if !starting.isYielding {
		return true
	}
	if !s.canStartYielding(starting, starting.getNextJob().Items[0].GetCost()) {
		return false
	}
	if now < s.yield.nextStartTime {
		s.schedulePacedStart()
	}
	return now >= s.yield.nextStartTime
}

// chooseFlow returns the flow with the least work in flight for its weight.
func (s *Scheduler[I]) chooseFlow(now time.Duration) (chosen *flow[I]) {
	for _, candidate := range s.backlogged {
		isAhead := chosen != nil && candidate.active.total*kindWeights[chosen.Kind] >= chosen.active.total*kindWeights[candidate.Kind]
		if !isAhead && s.canStartItem(candidate, now) {
			chosen = candidate
		}
	}
	return chosen
}

func (s *Scheduler[I]) startJobs() {
	if len(s.backlogged) == 0 {
		return
	}
	now := s.loop.Now()
	for chosen := s.chooseFlow(now); chosen != nil; chosen = s.chooseFlow(now) {
		for endCost := chosen.active.total + flowTurnCost; chosen.active.total < endCost && s.canStartItem(chosen, now); {
			chosen.takeNextItem(now)
		}
	}
	s.backlogged = slices.DeleteFunc(s.backlogged, func(current *flow[I]) bool {
		current.updateRefusal()
		return !current.hasJobs()
	})
}

// startedItem is what the scheduler knew at the start of an item.
type startedItem struct {
	startTime time.Duration
	// inFlightCost is that of the item's flow, the item included.
	startTick, inFlightCost, heavyCost int32
	isBlocked                          bool
}

func (s *Scheduler[I]) startItem(owner *flow[I], job *Job[I], next I, now time.Duration) {
	cost := next.GetCost()
	isBlocked := next.GetKeyHash() != 0 && s.keyBuckets[next.GetKeyHash()%keyBucketCount].addItem(cost, s.tick)
	if owner.Kind.IsBulk() {
		if s.batchBulkCost == 0 {
			s.loop.Post(s.endBulkBatch)
		}
		s.batchBulkCost += cost
	}
	if owner.Kind == KindBulkWrite {
		s.bulkWrites.recordStart(cost, now, s.tickInterval)
	}
	if owner.isYielding {
		s.yield.recordStart(cost, owner.meter.meanLatency, now)
	}
	if !isBlocked {
		owner.probeCost -= cost
	}
	s.addStartedCost(owner, cost, s.tick, isBlocked)
	started := startedItem{now, int32(s.tick), int32(owner.inFlightCost), int32(s.heavyCost), isBlocked}
	s.isStarting = true
	job.Start(next, func() {
		s.recordCompletion(owner, next, started)
		if s.OnItemEnd != nil {
			times := slowtrace.CallTimes{Arrival: job.ArrivalTime, Submission: job.submissionTime, Start: started.startTime, End: s.completionTime}
			s.OnItemEnd(next, owner.Kind.IsBulk(), times)
		}
		job.Finish(next, nil)
	})
	s.isStarting = false
}

func (s *Scheduler[I]) endBulkBatch() {
	s.batchBulkCost = 0
	s.startJobs()
}

func (s *Scheduler[I]) addStartedCost(owner *flow[I], cost, startTick int, isBlocked bool) {
	if owner.pool.inFlightCost += cost; isBlocked {
		owner.blockedCost += cost
		return
	}
	if owner.inFlightCost += cost; s.tick-startTick >= stallTickCount {
		return
	}
	if owner.active.addValue(startTick, cost); owner.isHeavy {
		s.heavyCost += cost
	}
}

func (s *Scheduler[I]) recordCompletion(owner *flow[I], ended I, started startedItem) {
	cost, startTick := ended.GetCost(), int(started.startTick)
	if s.addStartedCost(owner, -cost, startTick, started.isBlocked); s.completionTime == 0 {
		s.completionTime = s.loop.Now()
		s.scheduleStart()
	}
	isImmediate := s.isStarting || s.IsImmediateResult != nil && s.IsImmediateResult()
	isServed := !isImmediate && s.completionTime < ended.GetDeadline()
	if hash := ended.GetKeyHash(); hash != 0 {
		s.keyBuckets[hash%keyBucketCount].removeItem(cost, s.tick, isServed)
	}
	// An item that ends at its deadline while others are served has waited for its key or its range.
	if isImmediate || started.isBlocked || !isServed && owner.lastServedTick > startTick {
		return
	}
	latency := s.completionTime - started.startTime
	// The calls of one slow range must not lower the limit for all others, unless they are the majority.
	if owner.meter.addSample(cost, int(started.inFlightCost), min(latency, stallTickCount*s.tickInterval)); !isServed {
		return
	}
	if owner.demand.served.addValue(s.tick, cost); s.tick-startTick < responsiveTickCount {
		owner.responsiveEndTick = s.tick + targetTickCount
	}
	if owner.lastServedTick = s.tick; cost <= maxSampleCost && owner.Kind != KindLog && s.tick-startTick < stallTickCount {
		s.yield.addSample(&owner.pool.latency, latencySample{
			startTime: started.startTime, latency: latency, startHeavyCost: int(started.heavyCost), endHeavyCost: s.heavyCost,
			isHeavy: owner.isHeavy, share: float64(cost) / float64(owner.pool.inFlightCost+cost),
		})
	}
}

func (s *Scheduler[I]) advanceTick() {
	s.tick++
	s.writes.maxInFlightCost = min(max(s.peers.GetMaxWriteCost(), minLimitCost), MaxInFlightCost)
	s.peerRate = s.peers.GetPeerTransferRate()
	now := s.loop.Now()
	for _, current := range s.flows {
		current.beginTick(now)
	}
	s.busyFlows = slices.DeleteFunc(s.busyFlows, func(current *flow[I]) bool {
		current.meter.updateMeans(now, s.tickInterval)
		current.isBusy = current.hasJobs() || current.inFlightCost+current.blockedCost > 0
		return !current.isBusy
	})
	s.flows = slices.DeleteFunc(s.flows, func(current *flow[I]) bool {
		if current.isIdle() {
			s.flowsByClass.Delete(current.Class)
		}
		return current.isIdle()
	})
	s.classifyFlows()
	s.yield.beginTick(s.yieldingCount > 0, now, s.loop.GetWallTime())
	s.updateLimits(now)
	s.startJobs()
}
