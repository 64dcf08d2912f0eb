package admission

import (
	"cmp"
	"time"
)

const (
	// The mean latency of a flow may reach targetTickCount ticks. That must exceed the latency of a degraded cluster, and
	// stay below the timeout of an attempt.
	targetTickCount = 6
	// More than deepCost in flight lowers throughput (journal/decisions/gateway-speed.md), so beyond it the target is that of deepTargetTickCounts.
	deepCost = 8192
	// Quick results say nothing about the backlog of one busy range, whose results come late. So deepCost is not exceeded
	// for lateTickCount ticks after the headroom was below lateHeadroom.
	lateTickCount, lateHeadroom = 30, 1.5
	// A standby gateway gets the clients of a failed one at once, with their backlog. So a flow with at least
	// standbyHeadroom may have in flight what the busiest other gateway serves within the target.
	standbyHeadroom = 4
	// minLimitCost may always be in flight. The flows with a backlog share it.
	minLimitCost = 512
	// A limit exceeds the measured work in flight by at most maxGrowthCost.
	maxGrowthCost = 2 * deepCost
	// Each round trip divides sharedFraction of the work in flight anew, by weight.
	sharedFraction = 0.25
	// A limit doubles in each round trip while latency is within unqueuedLatencyFactor of its minimum.
	unqueuedLatencyFactor = 1.1
	// The means cover one round trip, and at most meanTickCount ticks.
	meanTickCount = 4
)

var deepTargetTickCounts = [kindCount]float64{KindTransfer: 2.5, KindLookup: 2.5, KindPage: 2.5, KindLog: 2.5, KindBulkWrite: 4, KindBulkRead: 4}

// delayMeter relates the latency of a flow's items to the work that was in flight when they started.
//
// Latency grows at most in proportion to that work. So, as in FAST TCP, meanCost*target/meanLatency fits a target. That is
// more than meanCost whenever latency is below the target, so the limit keeps probing upwards, and has no state that could
// outlast an overload. Items that wait for an unavailable range raise meanCost but not meanLatency, and so displace no others.
type delayMeter struct {
	// meanLatency is in seconds, and zero until the first sample. minLatency is its least value.
	meanCost, meanLatency, minLatency float64
	updateTime                        time.Duration
	// These sum the samples since updateTime, each weighted by its cost.
	sampledCost, costSum, latencySum float64
}

func (m *delayMeter) addSample(cost, inFlightCost int, latency time.Duration) {
	m.sampledCost += float64(cost)
	m.costSum += float64(cost) * float64(inFlightCost)
	m.latencySum += float64(cost) * max(latency, time.Microsecond).Seconds()
}

func (m *delayMeter) updateMeans(now, tickInterval time.Duration) {
	if m.sampledCost == 0 {
		return
	}
	weight := 1.0
	if m.meanLatency > 0 {
		weight = min(1, max(m.sampledCost/m.meanCost, float64(now-m.updateTime)/float64(meanTickCount*tickInterval)))
	}
	m.meanCost += weight * (m.costSum/m.sampledCost - m.meanCost)
	m.meanLatency += weight * (m.latencySum/m.sampledCost - m.meanLatency)
	m.minLatency = min(cmp.Or(m.minLatency, m.meanLatency), m.meanLatency)
	m.updateTime, m.sampledCost, m.costSum, m.latencySum = now, 0, 0, 0
}

// getHeadroom returns the factor by which the work in flight may grow before latency reaches target.
func (m *delayMeter) getHeadroom(target time.Duration) float64 {
	return target.Seconds() / max(m.meanLatency, time.Microsecond.Seconds())
}

func (m *delayMeter) isUnqueued() bool { return m.meanLatency < unqueuedLatencyFactor*m.minLatency }

// getRate returns the cost that is served per second, by Little's law.
func (m *delayMeter) getRate() float64 { return m.meanCost * m.getHeadroom(time.Second) }

// updateLimits sets the limit of each flow that has work.
func (s *Scheduler[I]) updateLimits(now time.Duration) {
	s.contention = contention{transferHeadroom: maxGrowthCost}
	var bestTransferHeadroom float64
	for _, current := range s.busyFlows {
		current.meter.updateMeans(now, s.tickInterval)
		s.contention.meanCosts[current.Kind] += current.meter.meanCost
		if current.hasJobs() {
			s.contention.backloggedCost += current.meter.meanCost
			s.contention.backloggedWeight += kindWeights[current.Kind]
		}
	}
	// The delay that all identities' transfers have in common is that of the cluster.
	for _, current := range s.busyFlows {
		if current.Kind == KindTransfer && current.meter.meanLatency > 0 {
			bestTransferHeadroom = max(bestTransferHeadroom, current.getHeadroom())
			s.contention.transferHeadroom = bestTransferHeadroom
		}
	}
	for _, current := range s.busyFlows {
		current.updateLimit()
	}
}

// contention describes the flows that have work.
type contention struct {
	// meanCosts sums their delayMeter.meanCost by kind, and backloggedCost that of the flows with a backlog.
	meanCosts        [kindCount]float64
	backloggedCost   float64
	backloggedWeight int
	transferHeadroom float64
}

func (f *flow[I]) getHeadroom() float64 {
	s := f.scheduler
	headroom := f.meter.getHeadroom(targetTickCount * s.tickInterval)
	if headroom < lateHeadroom {
		f.lateEndTick = s.tick + lateTickCount
	}
	if headroom > 1 && f.meter.isUnqueued() {
		// A degraded cluster is near the target at any load, and its limit would otherwise take seconds to grow.
		headroom = max(headroom, 2)
	}
	if headroom = min(headroom, deepCost/max(s.contention.meanCosts[f.Kind], 1)); s.tick < f.lateEndTick {
		return headroom
	}
	return max(headroom, f.meter.getHeadroom(s.tickInterval)*deepTargetTickCounts[f.Kind])
}

func (f *flow[I]) updateLimit() {
	s, weight, meanCost := f.scheduler, kindWeights[f.Kind], f.meter.meanCost
	sharedCost, totalWeight := s.contention.backloggedCost, s.contention.backloggedWeight
	if !f.hasJobs() {
		sharedCost, totalWeight = sharedCost+meanCost, totalWeight+weight
	}
	share := float64(weight) / float64(max(totalWeight, weight))
	getLimit := func(headroom float64) float64 {
		return meanCost*(headroom-sharedFraction) + sharedFraction*share*min(sharedCost, maxGrowthCost)
	}
	// Half of a short timeout remains for the wait in the queue and for the slowest items.
	f.headroom = min(f.getHeadroom(), f.meter.getHeadroom(f.meanTimeout/2))
	limit := getLimit(f.headroom)
	if !f.Kind.IsWrite() && s.contention.transferHeadroom < f.headroom {
		// A read passes the same queues as a transfer, but fewer times, so it would reach its own target only after transfers
		// had starved. Transfers can also be slow for reasons of their own, so reads keep what their weight gives them beside those.
		weightedCost := s.contention.meanCosts[KindTransfer] * float64(weight) / float64(kindWeights[KindTransfer])
		if transferLimit := max(getLimit(s.contention.transferHeadroom), weightedCost); transferLimit < limit {
			limit, f.headroom = transferLimit, s.contention.transferHeadroom
		}
	}
	if f.headroom >= standbyHeadroom && f.Kind.isProtected() && s.tick >= f.lateEndTick {
		limit = max(limit, min(float64(s.peerRate)*(targetTickCount*TickInterval).Seconds(), deepCost))
	}
	f.limitCost = int(max(min(limit, meanCost+maxGrowthCost), share*minLimitCost, 1))
}
