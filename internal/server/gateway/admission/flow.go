package admission

import (
	"slices"
	"sync/atomic"
	"time"
)

const (
	// A job may wait long enough to outlast a failover, and longer if it is bulk or its limit is still growing, but only briefly under overload.
	maxWaitTickCount, maxGrowingWaitTickCount, maxOverloadedWaitTickCount = 20, 40, 2
	// A flow is dropping for droppingTickCount ticks after a job has waited too long. It is overloaded if, meanwhile, it
	// has not been empty for overloadTickCount ticks, or for twice the timeout of its calls.
	droppingTickCount, overloadTickCount = 10, 40
	// Under overload, jobs are refused on arrival while more than this fraction of the limit waits.
	overloadedQueueDivisor = 6
	// A bulk flow needs throughput rather than short waits, and its capacity comes in bursts. Under overload
	// it keeps its wait, and up to maxWaitingBulkCost.
	maxWaitingBulkCost = 1 << 14
	// One job can exceed any share of MaxQueuedCost, and the memory budget bounds it instead. It takes no more than
	// maxFlowQueuedCost from the other flows, and several such jobs leave them minFreeQueuedCost.
	maxFlowQueuedCost = MaxQueuedCost / (shareFactor + 1) * shareFactor
	minFreeQueuedCost = 512
	// turnCost is how much of one job starts before the next job gets a turn.
	turnCost = 512
	// A flow is forgotten idleTickCount ticks after its last job arrived.
	idleTickCount = 100
	// A flow is present for twice its longest recent gap between jobs, plus minPresentTickCount ticks.
	// That gap shrinks by one tick in each gapDecayTickCount.
	minPresentTickCount, gapDecayTickCount = 2, 10
	// meanTimeoutJobCount is about the number of jobs that flow.meanTimeout covers.
	meanTimeoutJobCount = 16
)

// flow is the queue and the work in flight of one Class. Waiting times and refusals are decided per flow, so the backlog of
// one causes no refusal in another. As in CoDel with adaptive LIFO, it absorbs bursts in order, but serves a standing queue newest first.
type flow[I Item] struct {
	Class
	scheduler *Scheduler[I]
	pool      *pool
	// currentJob has the turn, and jobs has the others, the oldest first.
	currentJob *Job[I]
	jobs       []*Job[I]
	// queuedCost counts all queued items, and waitingCost those of jobs that have not begun.
	queuedCost, waitingCost int
	// blockedCost counts the started items of blocked keys, inFlightCost the others, and active those of them that have not stalled.
	blockedCost, inFlightCost int
	active                    slidingSum
	// limitCost bounds inFlightCost, and probeCost more may start in this tick. headroom is the factor that has determined limitCost.
	limitCost, probeCost int
	headroom             float64
	meter                delayMeter
	meanTimeout          time.Duration
	demand               demand
	// isRefusing is true while arriving jobs are refused, and hasBacklog while jobs wait.
	isRefusing, hasBacklog atomic.Bool
	// isYielding means that the flow is limited to its part of the yield window. Latency beside a flow with isHeavy is no baseline.
	isYielding, isHeavy  bool
	isBusy, isOverloaded bool
	maxGapTickCount      int

	lastArrivalTick, lastServedTick, lastEmptyTick, lastBacklogTick, droppingEndTick, lateEndTick, responsiveEndTick int
}

func (f *flow[I]) hasJobs() bool { return f.queuedCost > 0 }

func (f *flow[I]) isAtLimit() bool {
	if f.scheduler.tick < f.responsiveEndTick {
		return f.active.total >= f.limitCost
	}
	return f.inFlightCost >= f.limitCost && f.probeCost <= 0
}

func (f *flow[I]) isDropping() bool { return f.scheduler.tick < f.droppingEndTick }

func (f *flow[I]) isNewestFirst() bool { return f.isDropping() && !f.Kind.IsBulk() }

// isPresent reports whether the flow has work, or is expected to get more soon.
func (f *flow[I]) isPresent() bool {
	return f.hasJobs() || f.active.total > 0 || f.scheduler.tick-f.lastArrivalTick <= 2*f.maxGapTickCount+minPresentTickCount
}

func (f *flow[I]) isIdle() bool {
	return !f.isBusy && f.scheduler.tick-f.lastArrivalTick > idleTickCount
}

// hasWaitedTooLong spares a job that has begun, unless newer ones may overtake it for good.
func (f *flow[I]) hasWaitedTooLong(waiting *Job[I], now time.Duration) bool {
	tickCount := maxWaitTickCount
	if f.isOverloaded && !f.Kind.IsBulk() {
		tickCount = maxOverloadedWaitTickCount
	} else if f.Kind.IsBulk() || f.meter.isUnqueued() && f.isBeingServed() && !f.isYielding {
		tickCount = maxGrowingWaitTickCount
	}
	return (waiting.waitingCost > 0 || f.isNewestFirst()) && now-waiting.waitStartTime > time.Duration(tickCount)*f.scheduler.tickInterval
}

// getNextJob gives a job the turn if none has it. The flow must have jobs.
func (f *flow[I]) getNextJob() *Job[I] {
	if last := len(f.jobs) - 1; f.currentJob == nil && f.isNewestFirst() {
		f.currentJob, f.jobs[last], f.jobs = f.jobs[last], nil, f.jobs[:last]
	} else if f.currentJob == nil {
		f.currentJob, f.jobs[0], f.jobs = f.jobs[0], nil, f.jobs[1:]
	}
	return f.currentJob
}

// takeNextItem starts or refuses at least one queued item.
func (f *flow[I]) takeNextItem(now time.Duration) {
	job := f.getNextJob()
	if job.waitingCost > 0 && f.hasWaitedTooLong(job, now) {
		f.dropJob(job)
	} else {
		next := job.Items[0]
		job.Items = job.Items[1:]
		if f.endWaiting(job); job.IsAbandoned() {
			f.refuseItem(job, next, ErrQueueDeadline)
		} else if f.isTooLate(job, next, now) {
			f.dropItem(job, next)
		} else {
			job.usedCost += next.GetCost()
			f.addQueuedCost(-next.GetCost())
			f.scheduler.startItem(f, job, next, now)
		}
	}
	if len(job.Items) > 0 && job.usedCost < turnCost {
		return
	}
	if f.currentJob = nil; len(job.Items) > 0 {
		job.usedCost, job.waitStartTime = 0, now
		f.jobs = append(f.jobs, job)
	}
}

// isTooLate reports whether the item would take its locks only to roll them back. An item that has most of its timeout
// left always starts, because the limit keeps latency below that timeout, and its result keeps the measurement current.
func (f *flow[I]) isTooLate(job *Job[I], next I, now time.Duration) bool {
	remaining := next.GetDeadline() - now
	return remaining <= 0 || remaining < 3*(now-job.ArrivalTime) && remaining.Seconds() < lateLatencyFactor*f.meter.meanLatency && f.inFlightCost > 0
}

// An item needs up to lateLatencyFactor times the mean latency.
const lateLatencyFactor = 1.5

func (f *flow[I]) addQueuedCost(cost int) {
	f.pool.queuedCost += cost
	f.pool.excessCost += max(f.queuedCost+cost, maxFlowQueuedCost) - max(f.queuedCost, maxFlowQueuedCost)
	f.queuedCost += cost
}

func (f *flow[I]) endWaiting(ended *Job[I]) {
	f.waitingCost -= ended.waitingCost
	ended.waitingCost = 0
}

func (f *flow[I]) refuseItem(owner *Job[I], refused I, refusal error) {
	f.addQueuedCost(-refused.GetCost())
	owner.Finish(refused, refusal)
}

func (f *flow[I]) dropItem(owner *Job[I], dropped I) {
	f.droppingEndTick = f.scheduler.tick + droppingTickCount
	f.refuseItem(owner, dropped, ErrQueueDeadline)
}

func (f *flow[I]) dropJob(dropped *Job[I]) {
	f.droppingEndTick = f.scheduler.tick + droppingTickCount
	for _, queued := range dropped.Items {
		f.refuseItem(dropped, queued, ErrOverloaded)
	}
	dropped.Items = nil
	f.endWaiting(dropped)
}

// updateRefusal decides whether arriving jobs are refused. Call it once nothing more can start.
func (f *flow[I]) updateRefusal() {
	tick := f.scheduler.tick
	if f.hasJobs() {
		f.lastBacklogTick = tick
	} else {
		f.lastEmptyTick = tick
	}
	maxWaitingCost := f.limitCost / overloadedQueueDivisor
	if f.Kind.IsBulk() {
		maxWaitingCost = maxWaitingBulkCost
	}
	isRefusing := f.isOverloaded && f.waitingCost > maxWaitingCost ||
		exceedsShare(f.queuedCost, max(MaxQueuedCost-f.pool.queuedCost+f.pool.excessCost, minFreeQueuedCost))
	if isRefusing {
		f.droppingEndTick = tick + droppingTickCount
	}
	// An unchanged flag stays in the caches of its readers.
	if wasRefusing := f.isRefusing.Load(); isRefusing && !wasRefusing {
		f.isRefusing.Store(true)
		f.scheduler.refusingCount.Add(1)
	} else if wasRefusing && !isRefusing {
		f.isRefusing.Store(false)
		f.scheduler.refusingCount.Add(-1)
	}
	if f.hasBacklog.Load() != f.hasJobs() {
		f.hasBacklog.Store(f.hasJobs())
	}
}

// beginTick refuses the work that has waited too long, is about to expire, or has lost its caller.
func (f *flow[I]) beginTick(now time.Duration) {
	s := f.scheduler
	f.active.beginTick(s.tick)
	f.updateRefusal()
	backlogTickCount := s.tick - f.lastEmptyTick
	f.isOverloaded = f.isDropping() && (f.isOverloaded || backlogTickCount > overloadTickCount || time.Duration(backlogTickCount)*s.tickInterval > 2*f.meanTimeout)
	if f.probeCost = min(f.probeCost, 0) + stallProbeCost; s.tick-f.lastServedTick < stallTickCount {
		f.probeCost = 0
	}
	if f.updateDemand(); s.tick%gapDecayTickCount == 0 {
		f.maxGapTickCount = max(f.maxGapTickCount-1, 0)
	}
	if f.currentJob != nil && f.expireJob(f.currentJob, now) {
		f.currentJob = nil
	}
	f.jobs = slices.DeleteFunc(f.jobs, func(waiting *Job[I]) bool { return f.expireJob(waiting, now) })
}

// expireJob reports whether waiting has no item left.
func (f *flow[I]) expireJob(waiting *Job[I], now time.Duration) bool {
	nextTickTime := now + f.scheduler.tickInterval
	if f.hasWaitedTooLong(waiting, now) {
		f.dropJob(waiting)
	} else if isAbandoned := waiting.IsAbandoned(); isAbandoned || nextTickTime >= waiting.minDeadline {
		waiting.Items = slices.DeleteFunc(waiting.Items, func(queued I) bool {
			isEnding := isAbandoned || nextTickTime >= queued.GetDeadline()
			if isEnding {
				f.dropItem(waiting, queued)
			}
			return isEnding
		})
	}
	if len(waiting.Items) == 0 {
		f.endWaiting(waiting)
	}
	return len(waiting.Items) == 0
}
