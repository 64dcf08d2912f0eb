package health

import (
	"cmp"
	"slices"
	"time"
)

// A measurement is an outlier if it exceeds the peers' median both by a factor and by a margin.
// Durations are before protocol.Timing is applied.
const (
	roundTripFactor, roundTripMargin = 2, 5 * time.Millisecond
	// roundTripMargin allows for a busy process. A node that is not needs only steadyDelayMargin and the delay of its timers.
	steadyDelayMargin = 2 * time.Millisecond
	// The slowest probe of a period varies far more than the fastest.
	peakDelayFactor, peakDelayMargin = 2, 25 * time.Millisecond
	// A flush or compaction slows the log of a healthy disk, so this limit is wider.
	logWriteFactor, logWriteMargin = 4, 10 * time.Millisecond
	lossFactor, lossMarginPPM      = 4, 5000
	// A long duration is attributed to the CPU if late timers explain 1/timerDelayDivisor of it.
	timerDelayDivisor = 8
	// Timers that run later than maxTimerDelay under a high load show a saturated loop.
	maxTimerDelay = time.Millisecond
)

func getLowerMedian[T cmp.Ordered](values []T) (median T) {
	if slices.Sort(values); len(values) > 0 {
		median = values[(len(values)-1)/2]
	}
	return median
}

// getUpperMedians returns the upper median of each field, so a process with two peers must be worse than both.
func getUpperMedians(peers []measurements) measurements {
	if len(peers) == 0 {
		return measurements{}
	}
	return measurements{
		isBusy:       true,
		roundTrip:    getUpperMedian(peers, func(peer measurements) time.Duration { return peer.roundTrip }),
		logWriteTime: getUpperMedian(peers, func(peer measurements) time.Duration { return peer.logWriteTime }),
		lossPPM:      getUpperMedian(peers, func(peer measurements) uint32 { return peer.lossPPM }),
	}
}

func getUpperMedian[T cmp.Ordered](peers []measurements, getValue func(measurements) T) T {
	slices.SortFunc(peers, func(a, b measurements) int { return cmp.Compare(getValue(a), getValue(b)) })
	return getValue(peers[len(peers)/2])
}

func isOutlier[T time.Duration | uint32](value, normal, factor, margin T) bool {
	return value > max(factor*normal, normal+margin)
}

// pathQuality is what the network is judged by. A large frame ahead of a probe raises the mean round trip, but not the least.
type pathQuality struct {
	minRoundTrip time.Duration
	lossPPM      uint32
}

func (p *prober) isRoundTripOutlier(actual, normal time.Duration) bool {
	return isOutlier(actual, normal, roundTripFactor, p.Timing.Apply(roundTripMargin))
}

func (p *prober) findPathCause(actual pathQuality, normal measurements) Cause {
	switch {
	case isOutlier(actual.lossPPM, normal.lossPPM, lossFactor, lossMarginPPM):
		return CauseLoss
	case p.isRoundTripOutlier(actual.minRoundTrip, normal.roundTrip):
		return CauseDelay
	}
	return ""
}

// hasSteadyDelay reports whether the fastest probes are late by more than the node's own timers can explain.
func (p *prober) hasSteadyDelay(normal measurements, timerDelay time.Duration) bool {
	margin := p.Timing.Apply(steadyDelayMargin) + max(timerDelay, 0)
	return p.own.isBusy && normal.isBusy && isOutlier(p.unloaded.minRoundTrip, normal.roundTrip, roundTripFactor, margin)
}

// findCause returns in what the local process is worse than normal, or "".
func (p *prober) findCause(normal measurements, timerDelay time.Duration) Cause {
	pathCause := p.findPathCause(p.unloaded, normal)
	switch {
	case !p.own.isBusy || !normal.isBusy:
		return ""
	case pathCause != CauseLoss && p.isRoundTripOutlier(p.own.roundTrip, normal.roundTrip) && timerDelay > p.own.roundTrip/timerDelayDivisor:
		return CauseCPU
	case pathCause != "" || !isOutlier(p.own.logWriteTime, normal.logWriteTime, logWriteFactor, p.Timing.Apply(logWriteMargin)):
		return pathCause
	case timerDelay > p.own.logWriteTime/timerDelayDivisor:
		return CauseCPU
	}
	return CauseDisk
}

// findLinkCause compares a link with the median links of both its ends, so a slow process has no slow link.
func (p *prober) findLinkCause(peer *link) Cause {
	if !p.own.isBusy || !peer.latest.isBusy || peer.latest.roundTrip == 0 || peer.isLoaded {
		return ""
	}
	cause := p.findPathCause(pathQuality{minRoundTrip: peer.getMinRoundTrip(), lossPPM: peer.getLossPPM()},
		measurements{roundTrip: max(p.own.roundTrip, peer.latest.roundTrip), lossPPM: max(p.own.lossPPM, peer.latest.lossPPM)})
	// A link with little bandwidth is empty between its large frames, so only the probes behind them are late.
	if cause == "" && isOutlier(peer.getPeakDelay(), max(p.own.peakDelay, peer.latest.peakDelay), peakDelayFactor, p.Timing.Apply(peakDelayMargin)) {
		return CauseDelay
	}
	return cause
}
