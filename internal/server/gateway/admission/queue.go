// Package admission bounds the work that a gateway accepts, shares it between identities, and refuses
// the rest without ambiguity.
package admission

import (
	"math"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/base/slowtrace"
	"github.com/kalden/kalden/internal/network/protocol"
)

// Admission settings; journal/admission-control.md and journal/fair-admission.md derive them. A simple
// transfer or read costs 1. Durations are counted in ticks, which follow the cluster's timeout scale.
const (
	TickInterval = 50 * time.Millisecond
	// An item that has run for stallTickCount ticks is stalled. It stops counting against the window
	// as long as other items complete within responsiveTickCount ticks.
	stallTickCount      = 10
	responsiveTickCount = 3
	// flowTurnCost is how much a flow starts before the flows are compared again.
	flowTurnCost = 16
	// maxBatchBulkCost is the bulk work that one batch of the loop starts. A large job then passes the
	// gateway, the signer and the nodes as a pipeline, instead of occupying one after the other.
	maxBatchBulkCost = 512
	// MaxQueuedCost and MaxInFlightCost bound memory. Flows share them as identities share a MemoryBudget.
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
	ArrivalTime                 time.Duration
	submissionTime, minDeadline time.Duration
	// waitingCost is the cost of the whole job until its first item starts, and then zero.
	waitingCost int
	// usedCost is the cost started in the current turn.
	usedCost int
}

// Queue bounds the work in flight and the time that work waits. It runs on the loop.
//
// Waiting work holds no locks and can be refused without ambiguity, so an overloaded gateway keeps
// its backlog here instead of in the cluster. A job that has begun is refused only at its deadline.
// The flow with the least work in flight starts next, which gives backlogged flows equal throughput.
type Queue[I Item] struct {
	// OnItemEnd, if set, is called before Job.Finish for each started item.
	OnItemEnd func(ended I, isBulk bool, times slowtrace.CallTimes)
	// IsImmediateResult, if set, reports that the item which is ending has waited for nothing, although Job.Start has returned.
	IsImmediateResult func() bool

	loop         eventloop.Loop
	tickInterval time.Duration
	// scheduleStart starts jobs after the loop's current batch, and schedulePacedStart half a burst later.
	scheduleStart, schedulePacedStart func()
	share                             *capacityShare[I]
	// flowsByClass maps the Class of each of flows to it. backlogged has those with jobs.
	flows, backlogged []*flow[I]
	flowsByClass      sync.Map
	// yieldingCount flows yield. unyieldingCost is the most active work of any other, to which an online flow is entitled too.
	yieldingCount, unyieldingCost int

	// surgeCount counts the instances of readSurge that PublishMetrics has not published.
	surgeCount int

	// maxInFlightCost is MaxInFlightCost, or for writes the lower limit of the nodes.
	maxInFlightCost int

	tick int
	// These fields are the sums of those of flows, and activeBulk is the part of bulk flows in active.
	queuedCost, inFlightCost int
	active, activeBulk       slidingSum
	// excessCost is the part of queuedCost by which flows exceed maxFlowQueuedCost.
	excessCost int
	// heavyCost is the part of active in the flows with isHeavy.
	heavyCost  int
	window     window
	congestion congestion
	latency    latencySampler
	keyBuckets [keyBucketCount]keyBucket
	// Until responsiveEndTick, a recent quick completion shows that stalled items have their own cause.
	responsiveEndTick int
	// newlyStalled is the work that has stalled in the last stallTickCount ticks. It estimates the part of active that
	// will stall too. Until lateEndTick, a stalled item has been served, so they may be the backlog of a busy range.
	newlyStalled slidingSum
	lateEndTick  int
	// batchBulkCost is the bulk work that has started since the last call of endBulkBatch was posted.
	batchBulkCost int
	// isStarting is set during Job.Start. An item that ends within it measures no capacity.
	isStarting bool
	// completionTime is read once for the completions of a batch of the loop, and zero between batches.
	completionTime time.Duration
}

func newQueue[I Item](loop eventloop.Loop, timing protocol.Timing, processorCount int, share *capacityShare[I]) *Queue[I] {
	q := &Queue[I]{loop: loop, share: share, tickInterval: timing.Apply(TickInterval), window: newWindow(processorCount), maxInFlightCost: MaxInFlightCost}
	q.active, q.activeBulk = newSlidingSum(stallTickCount), newSlidingSum(stallTickCount)
	q.newlyStalled, q.congestion = newSlidingSum(stallTickCount), newCongestion()
	q.scheduleStart = eventloop.NewTrigger(loop, func() {
		q.completionTime = 0
		share.yield.updateLimits()
		q.startJobs()
	})
	q.schedulePacedStart = eventloop.NewDelayedTrigger(loop, share.yield.getBurstDuration()/2, q.startJobs)
	return q
}

// IsRefusing reports whether arriving jobs of class are refused. Any goroutine may call it, to refuse
// a job before the cost of preparing it.
func (q *Queue[I]) IsRefusing(class Class) bool {
	found := q.findFlow(class)
	return found != nil && found.isRefusing.Load()
}

// HasBacklog reports whether jobs of class are waiting. Any goroutine may call it.
func (q *Queue[I]) HasBacklog(class Class) bool {
	found := q.findFlow(class)
	return found != nil && found.hasBacklog.Load()
}

func (q *Queue[I]) findFlow(class Class) *flow[I] {
	value, _ := q.flowsByClass.Load(class)
	found, _ := value.(*flow[I])
	return found
}

// GetOnlineCost returns the cost of the started online items that have not stalled.
func (q *Queue[I]) GetOnlineCost() int { return q.active.total - q.activeBulk.total }

// SubmitJob takes ownership of submitted.
func (q *Queue[I]) SubmitJob(submitted *Job[I]) {
	if len(submitted.Items) == 0 {
		return
	}
	owner := q.findFlow(submitted.Class)
	wasPresent := owner != nil && owner.isPresent()
	if owner == nil {
		owner = &flow[I]{Class: submitted.Class, queue: q, lastArrivalTick: q.tick, active: newSlidingSum(stallTickCount)}
		q.flows = append(q.flows, owner)
		q.flowsByClass.Store(owner.Class, owner)
	}
	owner.maxGapTickCount, owner.lastArrivalTick = max(owner.maxGapTickCount, q.tick-owner.lastArrivalTick), q.tick
	if !wasPresent {
		q.share.classifyFlows()
	}
	owner.updateRefusal()
	submitted.submissionTime, submitted.minDeadline = q.loop.Now(), math.MaxInt64
	for _, queued := range submitted.Items {
		submitted.waitingCost += queued.GetCost()
		submitted.minDeadline = min(submitted.minDeadline, queued.GetDeadline())
	}
	q.share.recordArrival(owner, submitted.waitingCost)
	owner.addQueuedCost(submitted.waitingCost)
	owner.waitingCost += submitted.waitingCost
	if owner.isRefusing.Load() {
		owner.refuseJob(submitted)
	} else if owner.jobs = append(owner.jobs, submitted); len(owner.jobs) == 1 {
		q.backlogged = append(q.backlogged, owner)
		q.startJobs()
	}
}

// canStartItem always allows the flows minWindowCost of active work, in equal parts, or of all work in a congested
// cluster. That probes whether the cluster responds, and a flow with few calls never waits for another's.
func (q *Queue[I]) canStartItem(starting *flow[I], now time.Duration) bool {
	activeCost := starting.active.total
	if len(starting.jobs) == 0 || exceedsShare(starting.inFlightCost, q.maxInFlightCost-q.inFlightCost) {
		return false
	}
	if starting.IsBulk && q.batchBulkCost >= maxBatchBulkCost {
		return false
	}
	if starting.isLimitedByYield() {
		yield, cost := &q.share.yield, starting.jobs[0].Items[0].GetCost()
		isWindowFull := activeCost*q.yieldingCount >= min(minYieldCost, yield.cost) && q.heavyCost >= yield.cost
		// A large item arrives at the nodes as one burst, which raises the p99 far more than the mean. So it runs alone.
		if isWindowFull || cost > minYieldCost && activeCost > 0 || yield.isPausedFor(cost) {
			return false
		} else if now < yield.nextStartTime {
			q.schedulePacedStart()
			return false
		}
	}
	if q.congestion.isCongested() && q.inFlightCost >= q.window.getCost() && starting.inFlightCost*len(q.flows) >= minWindowCost {
		return activeCost*len(q.flows) < minProbeCost
	}
	if activeCost*len(q.flows) < minWindowCost {
		return true
	}
	countedCost, windowCost := q.inFlightCost, q.window.getCost()
	if q.tick < q.responsiveEndTick || q.active.total < minWindowCost {
		countedCost = q.active.total
	}
	if q.tick < q.responsiveEndTick && q.tick >= q.lateEndTick {
		countedCost -= q.newlyStalled.total
	}
	if !starting.IsBulk {
		countedCost -= q.activeBulk.total
	}
	return countedCost < windowCost && (activeCost < windowCost/aheadWindowDivisor || !q.share.isAheadOfReads(starting))
}

func (q *Queue[I]) chooseFlow(now time.Duration) (chosen *flow[I]) {
	for _, candidate := range q.backlogged {
		if (chosen == nil || candidate.active.total < chosen.active.total) && q.canStartItem(candidate, now) {
			chosen = candidate
		}
	}
	return chosen
}

func (q *Queue[I]) startJobs() {
	if len(q.backlogged) == 0 {
		return
	}
	now := q.loop.Now()
	for chosen := q.chooseFlow(now); chosen != nil; chosen = q.chooseFlow(now) {
		for endCost := chosen.active.total + flowTurnCost; chosen.active.total < endCost && q.canStartItem(chosen, now); {
			chosen.takeNextItem(now)
		}
	}
	q.backlogged = slices.DeleteFunc(q.backlogged, func(current *flow[I]) bool {
		current.updateRefusal()
		return len(current.jobs) == 0
	})
}

func (q *Queue[I]) startItem(owner *flow[I], job *Job[I], started I, startTime time.Duration) {
	cost, startTick := started.GetCost(), q.tick
	isActive := started.GetKeyHash() == 0 || !q.keyBuckets[started.GetKeyHash()%keyBucketCount].addItem(cost, startTick)
	if owner.IsBulk {
		if q.batchBulkCost == 0 {
			q.loop.Post(q.endBulkBatch)
		}
		q.batchBulkCost += cost
	}
	if owner.isLimitedByYield() {
		q.share.yield.recordStart(cost, startTime)
	}
	q.addStartedCost(owner, cost, startTick, isActive)
	heavyCost := q.share.getHeavyCost()
	q.share.recordStart(q, cost)
	q.isStarting = true
	job.Start(started, func() {
		q.addStartedCost(owner, -cost, startTick, isActive && q.tick-startTick < stallTickCount)
		q.recordCompletion(started, startTick, startTime, heavyCost, isActive)
		if q.OnItemEnd != nil {
			q.OnItemEnd(started, owner.IsBulk, slowtrace.CallTimes{Arrival: job.ArrivalTime, Submission: job.submissionTime, Start: startTime, End: q.completionTime})
		}
		job.Finish(started, nil)
	})
	q.isStarting = false
}

func (q *Queue[I]) endBulkBatch() {
	q.batchBulkCost = 0
	q.startJobs()
}

func (q *Queue[I]) addStartedCost(owner *flow[I], cost, startTick int, isActive bool) {
	q.inFlightCost += cost
	owner.inFlightCost += cost
	if !isActive {
		return
	}
	q.active.addValue(startTick, cost)
	owner.active.addValue(startTick, cost)
	if owner.IsBulk {
		q.activeBulk.addValue(startTick, cost)
	}
	if owner.isHeavy {
		q.heavyCost += cost
	}
}

func (q *Queue[I]) recordCompletion(ended I, startTick int, startTime time.Duration, startHeavyCost int, wasActive bool) {
	if q.completionTime == 0 {
		q.completionTime = q.loop.Now()
		q.scheduleStart()
	}
	cost, tickCount := ended.GetCost(), q.tick-startTick
	// An item that ends at its deadline says nothing about the cluster's capacity.
	isServed := !q.isStarting && q.completionTime < ended.GetDeadline() && (q.IsImmediateResult == nil || !q.IsImmediateResult())
	if hash := ended.GetKeyHash(); hash != 0 {
		q.keyBuckets[hash%keyBucketCount].removeItem(cost, q.tick, isServed)
	}
	if !isServed {
		return
	}
	if q.window.recordCompletion(cost, startTick, q.tick); wasActive { // Otherwise it has waited for its key.
		q.congestion.recordCompletion(cost, startTick, q.tick)
	}
	if tickCount < responsiveTickCount {
		q.responsiveEndTick = q.tick + windowTickCount
	} else if tickCount >= stallTickCount {
		q.lateEndTick = q.tick + historyTickCount
	}
	if cost <= maxSampleCost && tickCount < stallTickCount {
		q.latency.addSample(latencySample{
			latency: q.completionTime - startTime, heavyCost: startHeavyCost, share: float64(cost) / float64(q.active.total+cost),
			isUnloaded: max(startHeavyCost, q.share.getHeavyCost()) <= maxUnloadedCost+q.share.entitledCost,
		}, q.tick, q.tickInterval)
	}
}

func (q *Queue[I]) advanceTick() {
	q.tick++
	q.window.setUsualLatency(q.latency.usualTarget, q.tickInterval)
	q.window.beginTick(q.tick)
	q.congestion.beginTick(q.tick)
	activeCost := q.active.total
	q.active.beginTick(q.tick)
	q.newlyStalled.beginTick(q.tick)
	q.newlyStalled.addValue(q.tick, activeCost-q.active.total)
	q.activeBulk.beginTick(q.tick)
	now := q.loop.Now()
	for _, current := range q.flows {
		current.active.beginTick(q.tick)
		current.updateRefusal()
		current.beginTick(now)
	}
	q.flows = slices.DeleteFunc(q.flows, func(current *flow[I]) bool {
		if current.isIdle() {
			q.flowsByClass.Delete(current.Class)
		}
		return current.isIdle()
	})
}
