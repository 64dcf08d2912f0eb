package admission

import (
	"math"
	"time"
)

const (
	// minYieldCost lets a full batch finish within the default deadline at a latency of 100 ms.
	minYieldCost = 256
	// Heavy work up to maxUnloadedCost adds no latency.
	maxUnloadedCost = 32
	// Yielding work may raise the mean latency to targetFactor times the baseline, and by at least 1/allowanceDivisor of a tick.
	targetFactor, allowanceDivisor = 1.6, 10
	// The baseline is the mean of about baselineSampleCount latencies. If no item has measured it for probeIntervalTickCount
	// ticks, the window is maxUnloadedCost until probeSampleCount have, or for maxProbeTickCount ticks.
	baselineSampleCount, probeSampleCount     = 128, 96
	probeIntervalTickCount, maxProbeTickCount = 100, 10
	// The backlog that the online calls have from before a probe delays its first samples, so it ends minProbeTickCount ticks after them at the earliest.
	minProbeTickCount = 2
	// Items that exceed that window wait for the first maxPauseTickCount ticks of a probe.
	maxPauseTickCount = 3
	// Yielding work starts at up to pacingFactor times its mean rate, in bursts of up to 1/burstDivisor of a tick.
	pacingFactor, burstDivisor = 1.5, 25
	// A sample moves the estimate by at most 1/minSampleDivisor of its error.
	minSampleDivisor = 32
	// A window that is not in use shrinks unusedDecayDivisor times more slowly, so each batch of a job need not find it again.
	unusedDecayDivisor = 64
	// Items up to maxSampleCost measure latency. Larger ones take longer by their size.
	maxSampleCost = 8
	// An estimate is current for currentTickCount ticks after its latest sample.
	currentTickCount = 20
)

// latencySampler estimates how much heavy work may be in flight before the items of one pool take longer than target.
//
// The cluster's queues are first in, first out, so latency grows at most in proportion to the work in flight. As in
// FAST TCP, an item that started beside heavyCost and took latency therefore shows that heavyCost*target/latency fits.
type latencySampler struct {
	// baseline is the latency without heavy work. It and target are zero until the first sample.
	baseline, target time.Duration
	// mean is the latency of about the last round trip.
	mean        time.Duration
	allowedCost float64
	// unloadedCount counts the samples of baseline, and meanCount those that it stands for. sampleTick is that of the latest sample of any kind.
	unloadedCount, meanCount, sampleTick int
}

// latencySample describes one completed item.
type latencySample struct {
	latency time.Duration
	// heavyCost was in flight at the item's start. isUnloaded means that little was, then and at its end.
	heavyCost  int
	isUnloaded bool
	// share is the item's part of its pool's work in flight, so the shares of one round trip add up to 1.
	share float64
}

func (s *latencySampler) addSample(sample latencySample, tick int, tickInterval time.Duration) {
	weight := min(sample.share, 1.0/minSampleDivisor)
	s.mean += time.Duration(weight * float64(sample.latency-s.mean))
	if sample.isUnloaded {
		s.unloadedCount, s.meanCount = s.unloadedCount+1, min(s.meanCount+1, baselineSampleCount)
		latency := sample.latency
		if s.unloadedCount > 1 {
			latency = min(latency, 2*s.target) // A failover or a wait for a lock must not become the baseline.
		}
		s.baseline += (latency - s.baseline) / time.Duration(s.meanCount)
		s.target = max(time.Duration(targetFactor*float64(s.baseline)), s.baseline+tickInterval/allowanceDivisor)
	}
	if s.sampleTick = tick; s.target == 0 {
		return
	}
	// An item that is faster than the baseline has skipped work, as a repeated transfer does.
	fittingCost := float64(max(sample.heavyCost, minYieldCost)) * float64(s.target) / float64(max(sample.latency, s.baseline, 1))
	if sample.latency <= s.target && fittingCost < s.allowedCost {
		weight /= unusedDecayDivisor
	}
	s.allowedCost += (fittingCost - s.allowedCost) * weight
}

// yieldWindow limits the work in flight of the yielding flows, and the rate at which it starts.
type yieldWindow struct {
	samplers     [2]*latencySampler
	tickInterval time.Duration
	tick         int
	// cost is the limit. Starting an item takes intervalPerCost times its cost of the time up to nextStartTime.
	cost                           int
	intervalPerCost, nextStartTime time.Duration
	// probeTick is when the current or the next probe begins. unloadedCount is the samplers' total when it was last set.
	probeTick, unloadedCount int
	isProbing                bool
	// minProbeEndTick follows the first sample of the latest probe.
	minProbeEndTick int
	// probeTime is when the latest probe began.
	probeTime time.Duration
}

func (w *yieldWindow) countUnloadedSamples() int {
	return w.samplers[0].unloadedCount + w.samplers[1].unloadedCount
}

// updateLimits applies the smaller estimate of the samplers that are current.
func (w *yieldWindow) updateLimits() {
	count := w.countUnloadedSamples()
	if w.isProbing && count == w.unloadedCount {
		w.minProbeEndTick = w.tick + minProbeTickCount
	}
	if count >= w.unloadedCount+probeSampleCount && w.tick >= w.minProbeEndTick || w.isProbing && w.tick >= w.probeTick+maxProbeTickCount {
		w.unloadedCount, w.probeTick, w.isProbing = count, w.tick+probeIntervalTickCount, false
	}
	allowedCost, latency := math.Inf(1), time.Duration(0)
	for _, sampler := range w.samplers {
		if w.isCurrent(sampler) && sampler.allowedCost < allowedCost {
			allowedCost, latency = sampler.allowedCost, min(sampler.target, sampler.mean)
		}
	}
	if w.cost = minYieldCost; w.isProbing {
		w.cost = maxUnloadedCost
	} else if latency > 0 {
		w.cost = max(minYieldCost, int(min(allowedCost, MaxInFlightCost)))
	}
	w.intervalPerCost = time.Duration(float64(latency) / pacingFactor / float64(w.cost))
}

func (w *yieldWindow) isCurrent(sampler *latencySampler) bool {
	return sampler.target > 0 && w.tick-sampler.sampleTick < currentTickCount
}

func (w *yieldWindow) beginTick(hasYieldingFlow bool, now time.Duration) {
	if w.tick++; hasYieldingFlow && w.tick >= w.probeTick && !w.isProbing {
		w.beginProbe(now)
	}
	w.updateLimits()
}

// beginProbe measures the baselines anew.
func (w *yieldWindow) beginProbe(now time.Duration) {
	w.probeTime = now
	w.unloadedCount, w.probeTick, w.isProbing = w.countUnloadedSamples(), w.tick, true
	for _, sampler := range w.samplers {
		sampler.meanCount = 0
	}
}

func (w *yieldWindow) isBeforeProbe(startTime time.Duration) bool { return startTime < w.probeTime }

// isPausedFor reports whether an item of cost would spoil a probe that other items are carrying out.
func (w *yieldWindow) isPausedFor(cost int) bool {
	return w.isProbing && cost > maxUnloadedCost && w.tick < w.probeTick+maxPauseTickCount && max(w.samplers[0].sampleTick, w.samplers[1].sampleTick) >= w.tick-1
}

func (w *yieldWindow) getBurstDuration() time.Duration { return w.tickInterval / burstDivisor }

func (w *yieldWindow) recordStart(cost int, now time.Duration) {
	w.nextStartTime = max(w.nextStartTime, now-w.getBurstDuration()) + min(time.Duration(cost)*w.intervalPerCost, w.tickInterval)
}
