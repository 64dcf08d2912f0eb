package admission

import "time"

const (
	// minYieldCost lets a full batch finish within the default deadline at a latency of 100 ms.
	minYieldCost = 256
	// Yielding work may add half of the baseline latency, and at least 1/allowanceDivisor of a tick.
	allowanceDivisor = 5
	// The yield window is at its minimum for probeTickCount ticks in each probeIntervalTickCount, so
	// that the baseline does not include the delay that yielding work causes.
	probeIntervalTickCount = 40
	probeTickCount         = 3
	// The yield window grows by these fractions per tick; slowly once latency has begun to rise.
	fastGrowthDivisor, slowGrowthDivisor = 5, 32
	// Items up to maxSampleCost measure latency. Larger ones take longer by their size.
	maxSampleCost = 8
)

// latencySampler compares the latency of one queue's items with its value without yielding work.
type latencySampler struct {
	// baseline and target are zero until the first sample.
	baseline, target time.Duration
	// These fields cover the current tick. lateCount counts the samples above target.
	latencySum             time.Duration
	sampleCount, lateCount int
}

func (s *latencySampler) recordLatency(latency time.Duration) {
	s.latencySum += latency
	if s.sampleCount++; s.target > 0 && latency > s.target {
		s.lateCount++
	}
}

// isRising reports whether the mean of the current tick has used a quarter of the allowance.
func (s *latencySampler) isRising() bool {
	return s.latencySum > time.Duration(s.sampleCount)*(s.baseline+(s.target-s.baseline)/4)
}

func (s *latencySampler) endTick(isUnloaded bool, tickInterval time.Duration) {
	if s.sampleCount == 0 {
		return
	}
	mean := s.latencySum / time.Duration(s.sampleCount)
	if s.target == 0 {
		s.baseline = mean
	} else if isUnloaded || mean < s.baseline {
		s.baseline += (mean - s.baseline) / 2
	}
	s.target = s.baseline + max(s.baseline/2, tickInterval/allowanceDivisor)
	s.latencySum, s.sampleCount, s.lateCount = 0, 0, 0
}

// yieldWindow limits the work in flight of yielding flows to what adds little delay in the cluster,
// whose queues are first in, first out. Like LEDBAT (RFC 6817), it grows until latency rises.
type yieldWindow struct {
	cost int
	tick int
	// isLimiting records that the window held work back during this tick.
	isLimiting bool
	// unloadedTickCount counts the consecutive ticks that ended with no more than the minimum in use.
	unloadedTickCount int
}

func (w *yieldWindow) getCost() int {
	if w.tick%probeIntervalTickCount < probeTickCount {
		return minYieldCost
	}
	return max(w.cost, minYieldCost)
}

// endTick adjusts the window. activeCost is the yielding work in flight in the busier queue.
func (w *yieldWindow) endTick(activeCost int, tickInterval time.Duration, samplers ...*latencySampler) {
	if w.unloadedTickCount++; activeCost > minYieldCost && w.getCost() > minYieldCost || activeCost > 2*minYieldCost {
		w.unloadedTickCount = 0
	}
	var isLate, hasSamples bool
	growthDivisor := fastGrowthDivisor
	for _, sampler := range samplers {
		isLate, hasSamples = isLate || 4*sampler.lateCount > sampler.sampleCount, hasSamples || sampler.sampleCount > 0
		if sampler.isRising() {
			growthDivisor = slowGrowthDivisor
		}
		sampler.endTick(w.unloadedTickCount >= probeTickCount, tickInterval)
	}
	if isLate {
		w.cost = max(minYieldCost, w.cost*7/8)
	} else if w.cost = max(minYieldCost, w.cost); w.isLimiting && hasSamples && w.getCost() == w.cost {
		w.cost += w.cost / growthDivisor
	}
	w.tick, w.isLimiting = w.tick+1, false
}
