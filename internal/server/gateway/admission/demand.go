package admission

import "sync/atomic"

const (
	// Arrivals are counted for arrivalTickCount ticks, and results, which come in batches, for servedTickCount. Mean rates cover about meanRateTickCount.
	arrivalTickCount, servedTickCount, meanRateTickCount = 6, 12, 40
	// A flow whose limit can grow by less than saturatedHeadroom has found the capacity. That estimate then falls by up to capacityDecay per tick.
	saturatedHeadroom, capacityDecay = 1.15, 0.02
	// A demand is excessive above excessFactor times the capacity. It may fit again below fittingFactor times the capacity,
	// or below fallenFactor times its mean.
	excessFactor, fittingFactor, fallenFactor = 1.2, 1.1, 0.66
	// A flow that yields cannot measure the capacity, so the estimate grows by capacityGrowth per tick until the flow measures it again.
	// It grows by doubtfulGrowth if only one measurement supports it, and the demand is within evidentFactor of the rate at which
	// the flow is served: a queue whose latency is targetFactor times its least one runs at over 1/evidentFactor of its capacity.
	capacityGrowth, doubtfulGrowth, evidentFactor = 0.0003, 0.0125, 2.5
	maxRetryTickCount                             = 10
	// The rate of a flow that yields is steady after settlingTickCount ticks. If it rises later, the cluster has become faster.
	settlingTickCount = 15
	// Callers that wait for their results cannot send more than is served. They are excessive once they have filled half of their limit for
	// fillTickCount ticks, unless they turn out to be independent callers, whose backlog grows by backlogGrowthFactor. That holds for independentTickCount ticks.
	fillTickCount, backlogGrowthFactor, independentTickCount = 40, 1.5, 600
)

// demand decides whether an online flow asks for more than the cluster can serve.
//
// Latency rises long before capacity, so a flow that yields has a backlog and refusals even at a load that would fit.
// Neither can therefore show that an overload continues. Only the arrivals can, which do not depend on the limit.
type demand struct {
	arrived, served slidingSum
	// refusedCost has arrived in this tick, and was not submitted.
	refusedCost atomic.Int64
	// retryTickCount grows with the factor by which the arrivals exceed the results, up to maxRetryTickCount.
	retryTickCount atomic.Int32
	// Rates are in cost per second. capacity is the highest one at which the flow has recently been served.
	meanArrivalRate, capacity float64
	exceedsCapacity           bool
	// measurementCount counts how often exceedsCapacity was set since the flow last had no backlog.
	measurementCount int
	// meanYieldingRate is the rate at which the flow has been served in yieldingTickCount ticks, and peakYieldingRate its maximum.
	meanYieldingRate, peakYieldingRate float64
	yieldingTickCount                  int
	// filledTickCount counts the ticks since filledCost was queued or in flight.
	filledTickCount, filledCost, independentEndTick int
}

func (d *demand) isExcessive() bool { return d.exceedsCapacity || d.filledTickCount >= fillTickCount }

func (f *flow[I]) getArrivalRate() float64 {
	return float64(f.demand.arrived.total) / (arrivalTickCount * f.scheduler.tickInterval.Seconds())
}

func (f *flow[I]) getServedRate() float64 {
	return float64(f.demand.served.total) / (servedTickCount * f.scheduler.tickInterval.Seconds())
}

func (f *flow[I]) hasRecentBacklog() bool {
	return f.scheduler.tick-f.lastBacklogTick < droppingTickCount
}

func (f *flow[I]) isBeingServed() bool { return f.scheduler.tick-f.lastServedTick <= targetTickCount }

// updateDemand runs when a tick begins.
func (f *flow[I]) updateDemand() {
	d, tick := &f.demand, f.scheduler.tick
	d.arrived.addValue(tick-1, int(d.refusedCost.Swap(0)))
	arrivalRate, servedRate := f.getArrivalRate(), f.meter.getRate()
	d.arrived.beginTick(tick)
	d.retryTickCount.Store(int32(min(arrivalRate/max(servedRate, 1), maxRetryTickCount)))
	d.meanArrivalRate += (arrivalRate - d.meanArrivalRate) / meanRateTickCount
	isSaturated := f.hasJobs() && tick-f.lastServedTick <= 1 && !f.isYielding && f.headroom < saturatedHeadroom
	if f.isYielding {
		d.raiseCapacity(arrivalRate, servedRate)
	} else if d.yieldingTickCount > 0 {
		d.capacity, d.yieldingTickCount = 0, 0
	} else if isSaturated {
		d.capacity *= 1 - capacityDecay
	}
	d.capacity = max(d.capacity, f.getServedRate())
	d.served.beginTick(tick)
	switch {
	case !f.hasRecentBacklog():
		d.exceedsCapacity, d.measurementCount = false, 0
	case arrivalRate < max(fittingFactor*d.capacity, fallenFactor*d.meanArrivalRate):
		d.exceedsCapacity = false
	case isSaturated && arrivalRate > excessFactor*max(d.capacity, servedRate) && !d.exceedsCapacity:
		d.exceedsCapacity, d.capacity, d.measurementCount = true, max(d.capacity, servedRate), d.measurementCount+1
	}
	f.detectClosedLoop()
}

func (d *demand) raiseCapacity(arrivalRate, servedRate float64) {
	d.yieldingTickCount++
	sampleCount := max(d.yieldingTickCount-settlingTickCount, 1)
	d.meanYieldingRate += (servedRate - d.meanYieldingRate) / float64(min(sampleCount, meanRateTickCount))
	if sampleCount <= settlingTickCount {
		d.peakYieldingRate = d.meanYieldingRate
	} else if d.meanYieldingRate > d.peakYieldingRate && d.peakYieldingRate > 0 {
		d.capacity, d.peakYieldingRate = d.capacity*d.meanYieldingRate/d.peakYieldingRate, d.meanYieldingRate
	}
	if d.measurementCount == 1 && arrivalRate < evidentFactor*d.meanYieldingRate {
		d.capacity *= 1 + doubtfulGrowth
	} else {
		d.capacity *= 1 + capacityGrowth
	}
}

func (f *flow[I]) detectClosedLoop() {
	d, tick := &f.demand, f.scheduler.tick
	heldCost, filledCost, isDetected := float64(f.queuedCost+f.inFlightCost), float64(d.filledCost), d.filledTickCount >= fillTickCount
	// The backlog of a failover shrinks, and that of an overload grows.
	hasGrown, hasShrunk := heldCost > backlogGrowthFactor*filledCost || f.isDropping(), heldCost*backlogGrowthFactor < filledCost
	isFilling := f.active.total > max(minLimitCost, f.limitCost/2) || f.hasJobs() || f.isYielding && f.hasRecentBacklog()
	if isDetected && hasGrown {
		d.independentEndTick = tick + independentTickCount
	}
	if isFilling && !hasGrown && tick >= d.independentEndTick && (isDetected || !hasShrunk && f.isBeingServed()) {
		d.filledTickCount++
	} else {
		d.filledTickCount, d.filledCost = 0, int(heldCost)
	}
}
