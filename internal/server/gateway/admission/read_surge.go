package admission

import (
	"slices"
	"time"
)

const (
	// Arrivals of reads surge if they have grown surgeFactor times as much as those of writes. Up to
	// minYieldCost reads and maxUnloadedCost writes in two ticks are random variation.
	surgeFactor = 1.5
	// Reads of up to maxOrdinaryReadFactor times the cost of the arriving writes start no surge. A banking app has half of that.
	// Such reads may fit only at a latency above the target of the yield window, so the surge would never end.
	maxOrdinaryReadFactor = 8
	// A trial begins firstTrialTickCount ticks into a surge, unless evidentOverloadFactor times as much arrives as is
	// served. No job is refused before its arrival is counted by then. Later trials are trialIntervalTickCount ticks apart.
	firstTrialTickCount, trialIntervalTickCount, evidentOverloadFactor = 20, 1200, 2
	// A trial raises the work in flight by 1/trialGrowthDivisor per tick.
	trialGrowthDivisor = 8
	// Latency above half a tick starts a surge at surgeLatencyFactor times the target, and ends a trial at trialLatencyFactor times.
	surgeLatencyFactor, trialLatencyFactor = 1.25, 1.5
)

// arrivalRate compares the cost that has arrived in the current and the previous tick with that of about the last second.
type arrivalRate struct {
	currentCost, previousCost int
	usualCostPerTick          float64
}

func (r *arrivalRate) beginTick() {
	r.usualCostPerTick += (float64(r.previousCost) - r.usualCostPerTick) / historyTickCount
	r.currentCost, r.previousCost = 0, r.currentCost
}

func (r *arrivalRate) getRecentCost() int { return r.currentCost + r.previousCost }

func (r *arrivalRate) getGrowth(slackCost int) float64 {
	return max(1, float64(r.getRecentCost())/(2*r.usualCostPerTick+float64(slackCost)))
}

// readSurge is the state in which a flow of online reads yields to transfers, those of its own identity included (journal/reads-beside-transfers.md).
//
// High latency alone does not start it, because that also follows each failover, whose backlog must drain without a refusal.
// The flow must also have grown, or be overloaded. It may still fit the cluster at a latency above the target of the yield
// window, so a trial lifts the limit gradually: until the backlog and with it the surge has ended, or latency has risen too far.
type readSurge struct {
	startTick, endTick int
	// trialCost is the limit of the trial that began at trialTick, or zero before that.
	trialTick, trialCost int
	// previousQueuedCost is that of the last tick. A trial need not grow while the backlog shrinks.
	previousQueuedCost int
}

func (f *flow[I]) isSurging() bool { return f.queue.tick < f.surge.endTick }

// HasLastingSurge reports whether the reads of class yield to transfers and have a lasting backlog. Any goroutine may call it.
func (q *Queue[I]) HasLastingSurge(class Class) bool {
	found := q.findFlow(class)
	return found != nil && found.hasLastingSurge.Load()
}

// isSurgePossible reports whether the flow has online reads, and enough of them to be the cause of a delay of transfers.
func (f *flow[I]) isSurgePossible() bool {
	s := f.queue.share
	return f.queue == s.reads && !f.IsBulk && s.hasProtectedTransfers && f.active.total > max(minYieldCost, readsPerWrite*(s.writes.active.total-s.writes.activeBulk.total))
}

// hasOrdinaryRate also compares with the busiest gateway, because clients need not spread reads and transfers alike.
func (f *flow[I]) hasOrdinaryRate() bool {
	s := f.queue.share
	return f.arrivals.getRecentCost() <= maxOrdinaryReadFactor*max(s.writeArrivals.getRecentCost(), int(2*s.writeArrivals.usualCostPerTick), 2*s.peerCostPerTick)
}

func (f *flow[I]) hasGrown() bool {
	return f.isSurgePossible() && f.arrivals.getGrowth(minYieldCost) > surgeFactor*f.queue.share.writeArrivals.getGrowth(maxUnloadedCost)
}

func (q *Queue[I]) getLatencyLimit(sampler *latencySampler, factor float64) time.Duration {
	return max(time.Duration(factor*float64(sampler.target)), q.tickInterval/2)
}

// detectSurge reports whether the flow must be classified again. Completed items show a queue only once they
// have passed it, so the work in flight of a flow that has grown is compared with what they show to fit.
func (f *flow[I]) detectSurge() bool {
	q := f.queue
	if !f.isSurgePossible() || f.isSurging() {
		return false
	}
	hasGrown := f.hasGrown()
	if hasGrown && !f.isHeavy {
		return true
	}
	if f.hasOrdinaryRate() || !q.share.yield.hasSampler(func(sampler *latencySampler) bool {
		expectedLatency := time.Duration(float64(sampler.target) * float64(f.active.total) / max(sampler.allowedCost, minYieldCost))
		return hasGrown && sampler.mean > sampler.target && expectedLatency > q.getLatencyLimit(sampler, surgeLatencyFactor) ||
			f.isOverloaded() && sampler.mean > inflationFactor*sampler.usualTarget
	}) {
		return false
	}
	q.surgeCount++
	f.surge = readSurge{startTick: q.tick, endTick: q.tick + recoveryTickCount, trialTick: q.tick + firstTrialTickCount}
	if !hasGrown {
		// The queue of a gradual overload is part of usualCost and of the baselines.
		f.usualCost = 0
		q.share.yield.restoreUsualTargets()
	}
	return true
}

func (f *flow[I]) advanceSurge(now time.Duration) {
	q, surge := f.queue, &f.surge
	storeChange(&f.hasLastingSurge, f.isSurging() && f.isExcessive())
	if f.arrivals.beginTick(); !f.isSurging() || !q.share.hasProtectedTransfers {
		*surge = readSurge{}
		return
	}
	if f.isOverloaded() || len(f.jobs) > 0 && now-f.jobs[0].ArrivalTime > q.latency.target {
		surge.endTick = q.tick + recoveryTickCount
	}
	isOverloadEvident := q.tick == surge.startTick+firstTrialTickCount && f.arrivals.previousCost*(windowTickCount-1) > evidentOverloadFactor*q.window.timely.total
	switch {
	case q.tick < surge.trialTick:
	case isOverloadEvident, q.share.yield.hasSampler(func(sampler *latencySampler) bool {
		return sampler.mean > q.getLatencyLimit(sampler, trialLatencyFactor)
	}):
		surge.trialTick, surge.trialCost = q.tick+trialIntervalTickCount, 0
	case f.queuedCost >= surge.previousQueuedCost || f.isRefusing.Load():
		surge.trialCost = max(surge.trialCost, f.active.total+f.active.total/trialGrowthDivisor)
	}
	surge.previousQueuedCost = f.queuedCost
}

// findProtectedTransfers reports whether reads can spare online transfers a delay. Once those
// are overloaded themselves, both share the capacity by readsPerWrite.
func (s *capacityShare[I]) findProtectedTransfers(remoteMask uint64) bool {
	if slices.ContainsFunc(s.writes.flows, func(writer *flow[I]) bool { return !writer.IsBulk && writer.isOverloaded() }) {
		return false
	}
	return remoteMask&^onlineBit != 0 || slices.ContainsFunc(s.writes.flows, func(writer *flow[I]) bool { return !writer.IsBulk && writer.isPresent() })
}
