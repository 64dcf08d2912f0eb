package admission

import (
	"cmp"
	"math"
	"slices"
	"time"
)

const (
	// minYieldCost lets a full batch finish within the default deadline at a latency of 100 ms.
	minYieldCost = 256
	// Heavy work up to maxUnloadedCost adds no latency.
	maxUnloadedCost = 32
	// Yielding work may raise the mean latency to targetFactor times the baseline, and by at least 1/allowanceDivisor of a tick.
	targetFactor, allowanceDivisor = 1.6, 10
	// The baseline is the mean latency of baselineRoundTripCount round trips, or of baselineSampleCount items if those are more.
	baselineRoundTripCount, baselineSampleCount = 4, 128
	// An overload delays the calls before it is recognized. So until the next periodic probe,
	// the baseline counts only up to its mean of about currentTickCount ticks, which rises by at most 1/usualBaselineDivisor per tick.
	usualBaselineDivisor = 200
	// A probe lowers the window to maxUnloadedCost, to measure the baselines. All gateways share the nodes' queues, so they probe at the same time:
	// at each multiple of probeIntervalTickCount ticks of the system clock. A probe ends minProbeTickCount ticks after its first sample, or after maxProbeTickCount.
	probeIntervalTickCount, minProbeTickCount, maxProbeTickCount = 100, 3, 12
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
// As in delayMeter, an item that started beside heavyCost and took latency shows that heavyCost*target/latency fits.
type latencySampler struct {
	// baseline is the latency without heavy work. It and target are zero until the first sample.
	baseline, usualBaseline, target time.Duration
	allowedCost                     float64
	// meanCount counts the samples that baseline stands for.
	meanCount int
	// The sampler is current until currentEndTick, and has calls to protect until protectedEndTick.
	currentEndTick, protectedEndTick int
}

// latencySample describes one completed item.
type latencySample struct {
	startTime, latency time.Duration
	// startHeavyCost and endHeavyCost were in flight at the item's start and end. isHeavy is that of its flow.
	startHeavyCost, endHeavyCost int
	isHeavy                      bool
	// share is the item's part of its pool's work in flight, so the shares of one round trip add up to 1.
	share float64
}

// yieldWindow limits the work in flight of the yielding flows, and the rate at which it starts.
type yieldWindow struct {
	samplers     [2]*latencySampler
	tickInterval time.Duration
	tick         int
	// cost is the limit, and target that of the sampler which has determined it.
	cost                  int
	target, nextStartTime time.Duration
	// The latest probe began at probeTime, and lasts until probeEndTick. probePeriod numbers the intervals of the system clock.
	probeTime                       time.Duration
	probeEndTick                    int
	probePeriod                     int64
	isPeriodicProbe, hasProbeSample bool
}

func (w *yieldWindow) isProbing() bool { return w.tick < w.probeEndTick }

func (w *yieldWindow) addSample(s *latencySampler, sample latencySample) {
	if max(sample.startHeavyCost, sample.endHeavyCost) <= maxUnloadedCost && sample.startTime >= w.probeTime {
		if w.isProbing() && !w.hasProbeSample {
			w.hasProbeSample, w.probeEndTick = true, w.tick+minProbeTickCount
		}
		s.meanCount = min(s.meanCount+1, max(baselineSampleCount, int(baselineRoundTripCount/sample.share)))
		// A failover or a wait for a lock must not become the baseline.
		s.baseline += (min(sample.latency, cmp.Or(2*s.target, sample.latency)) - s.baseline) / time.Duration(s.meanCount)
		if s.usualBaseline == 0 || w.isProbing() && w.isPeriodicProbe {
			s.usualBaseline = s.baseline
		}
		baseline := min(s.baseline, s.usualBaseline)
		s.target = max(time.Duration(targetFactor*float64(baseline)), baseline+w.tickInterval/allowanceDivisor)
	}
	if s.target == 0 {
		return
	}
	if s.currentEndTick = w.tick + currentTickCount; !sample.isHeavy {
		s.protectedEndTick = s.currentEndTick
	}
	// An item that is faster than the baseline has skipped work, as a repeated transfer does.
	fittingCost := float64(max(sample.startHeavyCost, minYieldCost)) * float64(s.target) / float64(max(sample.latency, min(s.baseline, s.usualBaseline), 1))
	weight := min(sample.share, 1.0/minSampleDivisor)
	if sample.latency <= s.target && fittingCost < s.allowedCost {
		weight /= unusedDecayDivisor
	}
	s.allowedCost += (fittingCost - s.allowedCost) * weight
}

// updateLimits applies the smaller estimate of the samplers with calls to protect. If those calls are
// on another gateway, the latency of the heavy work stands for theirs.
func (w *yieldWindow) updateLimits() {
	hasProtected := slices.ContainsFunc(w.samplers[:], func(sampler *latencySampler) bool { return w.tick < sampler.protectedEndTick })
	allowedCost := math.Inf(1)
	w.cost, w.target = minYieldCost, 0
	for _, sampler := range w.samplers {
		if (w.tick < sampler.protectedEndTick || !hasProtected && w.tick < sampler.currentEndTick) && sampler.allowedCost < allowedCost {
			allowedCost = sampler.allowedCost
			w.cost, w.target = max(minYieldCost, int(min(allowedCost, MaxInFlightCost))), sampler.target
		}
	}
	if w.isProbing() {
		w.cost = maxUnloadedCost
	}
}

func (w *yieldWindow) beginTick(hasYieldingFlow bool, now time.Duration, wallTime time.Time) {
	w.tick++
	for _, sampler := range w.samplers {
		usual := sampler.usualBaseline
		sampler.usualBaseline += min((sampler.baseline-usual)/currentTickCount, usual/usualBaselineDivisor)
	}
	period := wallTime.UnixNano() / int64(probeIntervalTickCount*w.tickInterval)
	if period != w.probePeriod && w.probePeriod != 0 && hasYieldingFlow {
		w.beginProbe(now, true)
	}
	w.probePeriod = period
	w.updateLimits()
}

// beginProbe measures the baselines anew.
func (w *yieldWindow) beginProbe(now time.Duration, isPeriodic bool) {
	w.probeTime, w.probeEndTick, w.isPeriodicProbe, w.hasProbeSample = now, w.tick+maxProbeTickCount, isPeriodic, false
	for _, sampler := range w.samplers {
		sampler.meanCount = 0
	}
}

// isPausedFor reports whether an item of cost would spoil a probe that other items are carrying out.
func (w *yieldWindow) isPausedFor(cost int) bool {
	return w.isProbing() && cost > maxUnloadedCost && max(w.samplers[0].currentEndTick, w.samplers[1].currentEndTick) >= w.tick+currentTickCount-1
}

func (w *yieldWindow) getBurstDuration() time.Duration { return w.tickInterval / burstDivisor }

// recordStart paces an item of cost, whose flow has a mean latency of meanSeconds.
func (w *yieldWindow) recordStart(cost int, meanSeconds float64, now time.Duration) {
	latency := w.target
	if cost <= maxSampleCost && meanSeconds > 0 {
		// The encoding of a large result delays other calls after its completion, where no sample shows it.
		latency = min(latency, time.Duration(meanSeconds*float64(time.Second)))
	}
	interval := time.Duration(float64(cost) * float64(latency) / pacingFactor / float64(w.cost))
	w.nextStartTime = max(w.nextStartTime, now-w.getBurstDuration()) + min(interval, w.tickInterval)
}
