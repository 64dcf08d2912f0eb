package admission

import (
	"slices"
	"sync/atomic"
	"time"
)

const (
	// A flow is overloaded once it has not been empty for overloadTickCount ticks and a job has
	// meanwhile waited too long, and until it has refused nothing for recoveryTickCount ticks.
	overloadTickCount = 40
	recoveryTickCount = 20
	// A job may wait long enough to outlast a failover, and longer if it is bulk or the window is still growing
	// towards a new load, but only briefly under overload.
	maxWaitTickCount           = 15
	maxGrowingWaitTickCount    = 40
	maxOverloadedWaitTickCount = 2
	// Under overload, jobs are refused on arrival while more than this fraction of the window waits.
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
)

// Class selects a flow.
type Class struct {
	Identity string
	// IsBulk marks large calls, which use only the capacity that online calls leave.
	IsBulk bool
}

// flow is the work of one Class in one Queue. Waiting times and refusals are decided per flow, so
// the backlog of one causes no refusal in another.
type flow[I Item] struct {
	Class
	queue *Queue[I]
	jobs  []*Job[I]
	// queuedCost counts all queued items, and waitingCost those of jobs that have not begun.
	queuedCost, waitingCost int
	// inFlightCost counts all started items, and active those that have not stalled.
	inFlightCost int
	active       slidingSum
	// isRefusing is true while arriving jobs are refused, and hasBacklog while jobs wait.
	isRefusing, hasBacklog, hasLastingSurge atomic.Bool
	// isYielding means that the flow is limited to its part of the yield window.
	isYielding bool
	// isHeavy means that the flow yields, is about to, or fills the window. Latency beside it is no baseline.
	isHeavy bool
	// usualCost is the mean of active while the flow had no backlog. An online flow that yields keeps twice that,
	// or else yielding could keep it overloaded at its usual load.
	usualCost int
	// backlogTickCount rises at each tick with a backlog, and falls at each other.
	backlogTickCount int
	maxGapTickCount  int
	arrivals         arrivalRate
	surge            readSurge

	lastArrivalTick, lastEmptyTick, lastRefusalTick int
	overloadEndTick, backlogEndTick                 int
}

func (f *flow[I]) isOverloaded() bool { return f.queue.tick < f.overloadEndTick }

func (f *flow[I]) isFillingWindow() bool {
	return f.active.total > max(minWindowCost, f.queue.window.getCost()/2)
}

// isExcessive reports whether the flow has a lasting backlog, here or in the cluster. A caller that waits for its results may never be refused.
func (f *flow[I]) isExcessive() bool { return f.isOverloaded() || f.queue.tick < f.backlogEndTick }

// isLimitedByYield reports whether the yield window applies to the flow's next item.
func (f *flow[I]) isLimitedByYield() bool {
	return f.isYielding && (f.IsBulk || f.active.total >= f.getEntitledCost())
}

// getEntitledCost returns the work in flight that an online flow keeps while it yields.
func (f *flow[I]) getEntitledCost() int {
	if f.isSurging() {
		return max(f.usualCost, f.surge.trialCost)
	}
	if f.queue.share.yield.isProbing {
		return 2 * f.usualCost
	}
	return max(f.queue.unyieldingCost, 2*f.usualCost)
}

// isPresent reports whether the flow has work, or is expected to get more soon.
func (f *flow[I]) isPresent() bool {
	return len(f.jobs) > 0 || f.active.total > 0 || f.queue.tick-f.lastArrivalTick <= 2*f.maxGapTickCount+minPresentTickCount
}

func (f *flow[I]) isIdle() bool {
	return len(f.jobs) == 0 && f.inFlightCost == 0 && f.queue.tick-f.lastArrivalTick > idleTickCount
}

func (f *flow[I]) hasWaitedTooLong(waiting *Job[I], now time.Duration) bool {
	q, tickCount := f.queue, maxWaitTickCount
	if f.isOverloaded() && !f.IsBulk {
		tickCount = maxOverloadedWaitTickCount
	} else if q.window.isGrowing || f.IsBulk {
		tickCount = maxGrowingWaitTickCount
	}
	return waiting.waitingCost > 0 && now-waiting.ArrivalTime > time.Duration(tickCount)*q.tickInterval
}

// takeNextItem starts or refuses at least one queued item.
func (f *flow[I]) takeNextItem(now time.Duration) {
	head := f.jobs[0]
	if f.hasWaitedTooLong(head, now) {
		f.refuseJob(head)
	} else {
		next := head.Items[0]
		head.Items = head.Items[1:]
		if f.endWaiting(head); now >= next.GetDeadline() || head.IsAbandoned() {
			f.refuseItem(head, next, ErrQueueDeadline)
		} else {
			head.usedCost += next.GetCost()
			f.addQueuedCost(-next.GetCost())
			f.queue.startItem(f, head, next, now)
		}
	}
	if len(head.Items) > 0 && head.usedCost < turnCost {
		return
	}
	f.jobs[0] = nil
	f.jobs = f.jobs[1:]
	if len(head.Items) > 0 {
		head.usedCost = 0
		f.jobs = append(f.jobs, head)
	}
}

func (f *flow[I]) addQueuedCost(cost int) {
	f.queue.queuedCost += cost
	f.queue.excessCost += max(f.queuedCost+cost, maxFlowQueuedCost) - max(f.queuedCost, maxFlowQueuedCost)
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

func (f *flow[I]) refuseJob(refused *Job[I]) {
	for _, queued := range refused.Items {
		f.refuseItem(refused, queued, ErrOverloaded)
	}
	refused.Items = nil
	f.endWaiting(refused)
	if f.lastRefusalTick = f.queue.tick; f.isOverloaded() {
		f.overloadEndTick = f.queue.tick + recoveryTickCount
	}
}

// updateRefusal decides whether arriving jobs are refused. Call it once nothing more can start.
func (f *flow[I]) updateRefusal() {
	q := f.queue
	if len(f.jobs) == 0 {
		f.lastEmptyTick = q.tick
	}
	maxWaitingCost := q.window.getCost() / overloadedQueueDivisor
	if f.IsBulk {
		maxWaitingCost = maxWaitingBulkCost
	}
	isShedding := f.isOverloaded() && f.waitingCost > maxWaitingCost
	if isShedding {
		f.overloadEndTick = q.tick + recoveryTickCount
	}
	storeChange(&f.isRefusing, isShedding || exceedsShare(f.queuedCost, max(MaxQueuedCost-q.queuedCost+q.excessCost, minFreeQueuedCost)))
	storeChange(&f.hasBacklog, len(f.jobs) > 0)
}

// storeChange leaves an unchanged flag in the caches of its readers.
func storeChange(flag *atomic.Bool, value bool) {
	if flag.Load() != value {
		flag.Store(value)
	}
}

// beginTick refuses the work that has waited too long, is about to expire, or has lost its caller.
func (f *flow[I]) beginTick(now time.Duration) {
	q := f.queue
	if q.tick-f.lastEmptyTick > overloadTickCount && f.lastRefusalTick > f.lastEmptyTick {
		f.overloadEndTick = q.tick + recoveryTickCount
	}
	if len(f.jobs) > 0 || f.isFillingWindow() && q.latency.mean > q.latency.target {
		if f.backlogTickCount = min(f.backlogTickCount+1, overloadTickCount); f.backlogTickCount == overloadTickCount && !q.window.isGrowing {
			f.backlogEndTick = q.tick + recoveryTickCount
		}
	} else if f.backlogTickCount = max(f.backlogTickCount-1, 0); !f.isExcessive() && !f.isSurging() && !f.hasGrown() {
		f.usualCost += (f.active.total - f.usualCost) / historyTickCount
	}
	f.advanceSurge(now)
	if q.tick%gapDecayTickCount == 0 {
		f.maxGapTickCount = max(f.maxGapTickCount-1, 0)
	}
	nextTickTime := now + q.tickInterval
	f.jobs = slices.DeleteFunc(f.jobs, func(waiting *Job[I]) bool {
		if f.hasWaitedTooLong(waiting, now) {
			f.refuseJob(waiting)
		} else if isAbandoned := waiting.IsAbandoned(); isAbandoned || nextTickTime >= waiting.minDeadline {
			waiting.Items = slices.DeleteFunc(waiting.Items, func(queued I) bool {
				isEnding := isAbandoned || nextTickTime >= queued.GetDeadline()
				if isEnding {
					f.refuseItem(waiting, queued, ErrQueueDeadline)
				}
				return isEnding
			})
		}
		if len(waiting.Items) == 0 {
			// Callers with short deadlines never wait too long, but a job that ends unstarted shows the same.
			if waiting.waitingCost > 0 {
				f.lastRefusalTick = q.tick
			}
			f.endWaiting(waiting)
		}
		return len(waiting.Items) == 0
	})
}
