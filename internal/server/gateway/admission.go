package gateway

import (
	"math"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/network/protocol"
)

// Admission settings; journal/admission-control.md derives them. A simple transfer or read costs 1.
// Durations are counted in ticks, which follow the cluster's timeout scale.
const (
	admissionTickInterval = 50 * time.Millisecond
	// The window is the work that the cluster completes in windowTickCount ticks, measured over
	// historyTickCount ticks. By Little's law, latency at capacity is then windowTickCount ticks.
	// That must exceed the latency of a degraded cluster, and stay below the timeout of an attempt.
	windowTickCount  = 6
	historyTickCount = 20
	minWindowCost    = 512
	// Beyond maxWindowCost in flight, the cluster's throughput falls (journal/gateway-speed.md).
	maxWindowCost = 8192
	// An item that has run for stallTickCount ticks is stalled. It stops counting against the window
	// as long as other items complete within responsiveTickCount ticks.
	stallTickCount      = 10
	responsiveTickCount = 3
	// The queue is overloaded once it has not been empty for overloadTickCount ticks and a job has
	// meanwhile waited too long, and until it has refused nothing for recoveryTickCount ticks.
	overloadTickCount = 40
	recoveryTickCount = 20
	// A job may wait long enough to outlast a failover, but only briefly under overload.
	maxWaitTickCount           = 15
	maxOverloadedWaitTickCount = 2
	// Under overload, jobs are refused on arrival while more than this fraction of the window waits.
	overloadedQueueDivisor = 6
	// turnCost is how much of one job starts before the next job gets a turn.
	turnCost = 512
	// maxQueuedCost and maxInFlightCost bound memory.
	maxQueuedCost   = 1 << 17
	maxInFlightCost = 1 << 17
)

// Reasons why an item was not started.
var (
	errOverloaded     = status.Error(codes.ResourceExhausted, "the gateway is overloaded; retry after a delay")
	errQueueDeadline  = status.Error(codes.Unavailable, "the deadline passed before the gateway could start the request")
	errIncompleteBody = status.Error(codes.Unavailable, "the request body did not arrive completely")
	errShuttingDown   = status.Error(codes.Unavailable, "the gateway is shutting down; retry on another gateway")
)

// job is the items of one unary call or one stream message.
type job struct {
	// queued holds the items that have been neither started nor refused.
	queued []*item
	// start executes an item and calls done once, possibly before it returns.
	start func(started *item, done func())
	// finish is called once for every item. refusal is nil if the item was started.
	finish func(finished *item, refusal error)
	// arrivalTime is when the gateway received the job, on the scale of Loop.Now.
	arrivalTime time.Duration
	minDeadline time.Duration
	// waitingCost is the cost of the whole job until its first item starts, and then zero.
	waitingCost int
	// usedCost is the cost started in the current turn.
	usedCost int
}

// admissionQueue bounds the work in flight and the time that work waits. It runs on the loop.
//
// Waiting work holds no locks and can be refused without ambiguity, so an overloaded gateway keeps
// its backlog here instead of in the cluster. A job that has begun is refused only at its deadline.
type admissionQueue struct {
	loop          eventloop.Loop
	tickInterval  time.Duration
	scheduleStart func()
	share         *capacityShare
	jobs          []*job
	// queuedCost counts all queued items, and waitingCost those of jobs that have not begun.
	queuedCost  int
	waitingCost int
	// isRefusing is true while arriving jobs are refused. Any goroutine may read it, to refuse a
	// job before the cost of preparing it.
	isRefusing atomic.Bool

	tick int
	// inFlightCost counts all started items, and active those that have not stalled.
	inFlightCost int
	active       slidingSum
	// served counts all completions, and timely those within windowTickCount ticks of their start.
	served, timely slidingSum
	// peakCost is the maximum of timelyCostByTick, the history of timely.
	timelyCostByTick [historyTickCount]int
	peakCost         int
	// Until responsiveEndTick, a recent quick completion shows that stalled items have their own cause.
	responsiveEndTick int
	// isStarting is set during job.start. An item that ends within it measures no capacity.
	isStarting bool

	lastEmptyTick, lastRefusalTick int
	overloadEndTick                int
}

func newAdmissionQueue(loop eventloop.Loop, timing protocol.Timing, share *capacityShare) *admissionQueue {
	q := &admissionQueue{loop: loop, share: share, tickInterval: timing.Apply(admissionTickInterval)}
	q.active, q.served, q.timely = newSlidingSum(stallTickCount), newSlidingSum(historyTickCount), newSlidingSum(windowTickCount)
	q.scheduleStart = eventloop.NewTrigger(loop, q.startJobs)
	eventloop.Repeat(loop, q.tickInterval, q.advanceTick)
	return q
}

// submitJob takes ownership of submitted.
func (q *admissionQueue) submitJob(submitted *job) {
	submitted.minDeadline = math.MaxInt64
	for _, queued := range submitted.queued {
		submitted.waitingCost += queued.cost
		submitted.minDeadline = min(submitted.minDeadline, queued.deadline)
	}
	q.queuedCost += submitted.waitingCost
	q.waitingCost += submitted.waitingCost
	if q.isRefusing.Load() {
		q.refuseJob(submitted)
	} else if len(submitted.queued) > 0 {
		q.jobs = append(q.jobs, submitted)
		q.startJobs()
	}
}

// getWindowCost takes the larger of two estimates. The mean rate is robust but lags. The peak grows
// within a few round trips, and ignores slow completions: those that arrive as one batch would
// otherwise confirm a window of any size.
func (q *admissionQueue) getWindowCost() int {
	return min(maxWindowCost, max(minWindowCost, q.served.total*windowTickCount/historyTickCount, q.peakCost, q.timely.total))
}

// canStartItem always allows minWindowCost of active work, which probes whether the cluster responds.
func (q *admissionQueue) canStartItem() bool {
	countedCost := q.inFlightCost
	if q.tick < q.responsiveEndTick {
		countedCost = q.active.total
	}
	return q.inFlightCost < maxInFlightCost && (q.active.total < minWindowCost || countedCost < q.share.limitWindowCost(q, q.getWindowCost()))
}

func (q *admissionQueue) isOverloaded() bool { return q.tick < q.overloadEndTick }

func (q *admissionQueue) hasWaitedTooLong(waiting *job, now time.Duration) bool {
	limit := maxWaitTickCount * q.tickInterval
	if q.isOverloaded() {
		limit = maxOverloadedWaitTickCount * q.tickInterval
	}
	return waiting.waitingCost > 0 && now-waiting.arrivalTime > limit
}

func (q *admissionQueue) startJobs() {
	now := q.loop.Now()
	for len(q.jobs) > 0 && q.canStartItem() {
		head := q.jobs[0]
		if q.hasWaitedTooLong(head, now) {
			q.refuseJob(head)
		} else {
			q.startNextItem(head, now)
		}
		if len(head.queued) > 0 && head.usedCost < turnCost {
			continue
		}
		q.jobs[0] = nil
		q.jobs = q.jobs[1:]
		if len(head.queued) > 0 {
			head.usedCost = 0
			q.jobs = append(q.jobs, head)
		}
	}
	if len(q.jobs) == 0 {
		q.lastEmptyTick = q.tick
	}
	isShedding := q.isOverloaded() && q.waitingCost > q.getWindowCost()/overloadedQueueDivisor
	if isShedding {
		q.overloadEndTick = q.tick + recoveryTickCount
	}
	q.isRefusing.Store(isShedding || q.queuedCost >= maxQueuedCost)
}

func (q *admissionQueue) startNextItem(owner *job, now time.Duration) {
	next := owner.queued[0]
	owner.queued = owner.queued[1:]
	q.endWaiting(owner)
	if now >= next.deadline {
		q.refuseItem(owner, next, errQueueDeadline)
		return
	}
	owner.usedCost += next.cost
	q.queuedCost -= next.cost
	q.inFlightCost += next.cost
	q.share.recordStart(q, next.cost)
	startTick := q.tick
	q.active.addValue(startTick, next.cost)
	q.isStarting = true
	owner.start(next, func() {
		q.releaseCost(next.cost, startTick)
		owner.finish(next, nil)
	})
	q.isStarting = false
}

func (q *admissionQueue) endWaiting(ended *job) {
	q.waitingCost -= ended.waitingCost
	ended.waitingCost = 0
}

func (q *admissionQueue) releaseCost(cost, startTick int) {
	q.inFlightCost -= cost
	tickCount := q.tick - startTick
	if tickCount < stallTickCount {
		q.active.addValue(startTick, -cost)
	}
	if !q.isStarting {
		q.served.addValue(q.tick, cost)
		if tickCount < windowTickCount {
			q.timely.addValue(q.tick, cost)
		}
		if tickCount < responsiveTickCount {
			q.responsiveEndTick = q.tick + windowTickCount
		}
	}
	if len(q.jobs) > 0 {
		q.scheduleStart()
	}
}

func (q *admissionQueue) refuseItem(owner *job, refused *item, refusal error) {
	q.queuedCost -= refused.cost
	owner.finish(refused, refusal)
}

func (q *admissionQueue) refuseJob(refused *job) {
	for _, queued := range refused.queued {
		q.refuseItem(refused, queued, errOverloaded)
	}
	refused.queued = nil
	q.endWaiting(refused)
	if q.lastRefusalTick = q.tick; q.isOverloaded() {
		q.overloadEndTick = q.tick + recoveryTickCount
	}
}

func (q *admissionQueue) advanceTick() {
	q.timelyCostByTick[q.tick%historyTickCount] = q.timely.total
	q.peakCost = slices.Max(q.timelyCostByTick[:])
	q.tick++
	q.served.beginTick(q.tick)
	q.timely.beginTick(q.tick)
	q.active.beginTick(q.tick)
	if q.tick-q.lastEmptyTick > overloadTickCount && q.lastRefusalTick > q.lastEmptyTick {
		q.overloadEndTick = q.tick + recoveryTickCount
	}

	now := q.loop.Now()
	q.jobs = slices.DeleteFunc(q.jobs, func(waiting *job) bool {
		if q.hasWaitedTooLong(waiting, now) {
			q.refuseJob(waiting)
		} else if nextTickTime := now + q.tickInterval; nextTickTime >= waiting.minDeadline {
			waiting.queued = slices.DeleteFunc(waiting.queued, func(queued *item) bool {
				isExpiring := nextTickTime >= queued.deadline
				if isExpiring {
					q.refuseItem(waiting, queued, errQueueDeadline)
				}
				return isExpiring
			})
		}
		if len(waiting.queued) == 0 {
			q.endWaiting(waiting)
		}
		return len(waiting.queued) == 0
	})
	q.startJobs()
}
