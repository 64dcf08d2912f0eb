// Package admission bounds the work that a gateway accepts, and refuses the rest without ambiguity.
package admission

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
	TickInterval = 50 * time.Millisecond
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
	// turnCost is how much of one Job.Starts before the next job gets a turn.
	turnCost = 512
	// MaxQueuedCost and MaxInFlightCost bound memory.
	MaxQueuedCost   = 1 << 17
	MaxInFlightCost = 1 << 17
)

// Reasons why an item was not started.
var (
	ErrOverloaded    = status.Error(codes.ResourceExhausted, "the gateway is overloaded; retry after a delay")
	ErrQueueDeadline = status.Error(codes.Unavailable, "the deadline passed before the gateway could start the request")
)

// Item is one unit of work.
type Item interface {
	// GetCost returns the same value on every call. A simple transfer or read costs 1.
	GetCost() int
	// GetDeadline is on the scale of Loop.Now.
	GetDeadline() time.Duration
}

// Job is the items of one unary call or one stream message.
type Job[I Item] struct {
	// Items holds the items that have been neither started nor refused.
	Items []I
	// Start executes an item and calls done once, possibly before it returns.
	Start func(started I, done func())
	// Finish is called once for every item. refusal is nil if the item was started.
	Finish func(finished I, refusal error)
	// ArrivalTime is when the gateway received the job, on the scale of Loop.Now.
	ArrivalTime time.Duration
	minDeadline time.Duration
	// waitingCost is the cost of the whole job until its first item starts, and then zero.
	waitingCost int
	// usedCost is the cost started in the current turn.
	usedCost int
}

// Queue bounds the work in flight and the time that work waits. It runs on the loop.
//
// Waiting work holds no locks and can be refused without ambiguity, so an overloaded gateway keeps
// its backlog here instead of in the cluster. A job that has begun is refused only at its deadline.
type Queue[I Item] struct {
	loop          eventloop.Loop
	tickInterval  time.Duration
	scheduleStart func()
	share         *capacityShare[I]
	jobs          []*Job[I]
	// queuedCost counts all queued items, and waitingCost those of jobs that have not begun.
	queuedCost  int
	waitingCost int
	// isRefusing is true while arriving jobs are refused.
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
	// isStarting is set during Job.Start. An item that ends within it measures no capacity.
	isStarting bool

	lastEmptyTick, lastRefusalTick int
	overloadEndTick                int
}

func newQueue[I Item](loop eventloop.Loop, timing protocol.Timing, share *capacityShare[I]) *Queue[I] {
	q := &Queue[I]{loop: loop, share: share, tickInterval: timing.Apply(TickInterval)}
	q.active, q.served, q.timely = newSlidingSum(stallTickCount), newSlidingSum(historyTickCount), newSlidingSum(windowTickCount)
	q.scheduleStart = eventloop.NewTrigger(loop, q.startJobs)
	eventloop.Repeat(loop, q.tickInterval, q.advanceTick)
	return q
}

// IsRefusing reports whether arriving jobs are refused. Any goroutine may call it, to refuse a job
// before the cost of preparing it.
func (q *Queue[I]) IsRefusing() bool { return q.isRefusing.Load() }

// GetActiveCost returns the cost of the started items that have not stalled.
func (q *Queue[I]) GetActiveCost() int { return q.active.total }

// SubmitJob takes ownership of submitted.
func (q *Queue[I]) SubmitJob(submitted *Job[I]) {
	submitted.minDeadline = math.MaxInt64
	for _, queued := range submitted.Items {
		submitted.waitingCost += queued.GetCost()
		submitted.minDeadline = min(submitted.minDeadline, queued.GetDeadline())
	}
	q.queuedCost += submitted.waitingCost
	q.waitingCost += submitted.waitingCost
	if q.isRefusing.Load() {
		q.refuseJob(submitted)
	} else if len(submitted.Items) > 0 {
		q.jobs = append(q.jobs, submitted)
		q.startJobs()
	}
}

// getWindowCost takes the larger of two estimates. The mean rate is robust but lags. The peak grows
// within a few round trips, and ignores slow completions: those that arrive as one batch would
// otherwise confirm a window of any size.
func (q *Queue[I]) getWindowCost() int {
	return min(maxWindowCost, max(minWindowCost, q.served.total*windowTickCount/historyTickCount, q.peakCost, q.timely.total))
}

// canStartItem always allows minWindowCost of active work, which probes whether the cluster responds.
func (q *Queue[I]) canStartItem() bool {
	countedCost := q.inFlightCost
	if q.tick < q.responsiveEndTick {
		countedCost = q.active.total
	}
	return q.inFlightCost < MaxInFlightCost && (q.active.total < minWindowCost || countedCost < q.share.limitWindowCost(q, q.getWindowCost()))
}

func (q *Queue[I]) isOverloaded() bool { return q.tick < q.overloadEndTick }

func (q *Queue[I]) hasWaitedTooLong(waiting *Job[I], now time.Duration) bool {
	limit := maxWaitTickCount * q.tickInterval
	if q.isOverloaded() {
		limit = maxOverloadedWaitTickCount * q.tickInterval
	}
	return waiting.waitingCost > 0 && now-waiting.ArrivalTime > limit
}

func (q *Queue[I]) startJobs() {
	now := q.loop.Now()
	for len(q.jobs) > 0 && q.canStartItem() {
		head := q.jobs[0]
		if q.hasWaitedTooLong(head, now) {
			q.refuseJob(head)
		} else {
			q.startNextItem(head, now)
		}
		if len(head.Items) > 0 && head.usedCost < turnCost {
			continue
		}
		q.jobs[0] = nil
		q.jobs = q.jobs[1:]
		if len(head.Items) > 0 {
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
	q.isRefusing.Store(isShedding || q.queuedCost >= MaxQueuedCost)
}

func (q *Queue[I]) startNextItem(owner *Job[I], now time.Duration) {
	next := owner.Items[0]
	owner.Items = owner.Items[1:]
	q.endWaiting(owner)
	if now >= next.GetDeadline() {
		q.refuseItem(owner, next, ErrQueueDeadline)
		return
	}
	cost := next.GetCost()
	owner.usedCost += cost
	q.queuedCost -= cost
	q.inFlightCost += cost
	q.share.recordStart(q, cost)
	startTick := q.tick
	q.active.addValue(startTick, cost)
	q.isStarting = true
	owner.Start(next, func() {
		q.releaseCost(cost, startTick)
		owner.Finish(next, nil)
	})
	q.isStarting = false
}

func (q *Queue[I]) endWaiting(ended *Job[I]) {
	q.waitingCost -= ended.waitingCost
	ended.waitingCost = 0
}

func (q *Queue[I]) releaseCost(cost, startTick int) {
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

func (q *Queue[I]) refuseItem(owner *Job[I], refused I, refusal error) {
	q.queuedCost -= refused.GetCost()
	owner.Finish(refused, refusal)
}

func (q *Queue[I]) refuseJob(refused *Job[I]) {
	for _, queued := range refused.Items {
		q.refuseItem(refused, queued, ErrOverloaded)
	}
	refused.Items = nil
	q.endWaiting(refused)
	if q.lastRefusalTick = q.tick; q.isOverloaded() {
		q.overloadEndTick = q.tick + recoveryTickCount
	}
}

func (q *Queue[I]) advanceTick() {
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
	q.jobs = slices.DeleteFunc(q.jobs, func(waiting *Job[I]) bool {
		if q.hasWaitedTooLong(waiting, now) {
			q.refuseJob(waiting)
		} else if nextTickTime := now + q.tickInterval; nextTickTime >= waiting.minDeadline {
			waiting.Items = slices.DeleteFunc(waiting.Items, func(queued I) bool {
				isExpiring := nextTickTime >= queued.GetDeadline()
				if isExpiring {
					q.refuseItem(waiting, queued, ErrQueueDeadline)
				}
				return isExpiring
			})
		}
		if len(waiting.Items) == 0 {
			q.endWaiting(waiting)
		}
		return len(waiting.Items) == 0
	})
	q.startJobs()
}
