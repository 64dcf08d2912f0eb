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

// isOutlier uses the upper median, so a node with two peers must be worse than both.
func isOutlier[T time.Duration | uint32](own measurements, peers []measurements, getValue func(measurements) T, factor, margin T) bool {
	slices.SortFunc(peers, func(a, b measurements) int { return cmp.Compare(getValue(a), getValue(b)) })
	median := getValue(peers[len(peers)/2])
	return getValue(own) > max(factor*median, median+margin)
}

// findCause compares the last period with that of the busy peers, and returns "" if it was normal.
func (m *Monitor) findCause(peers []measurements, timerDelay time.Duration) Cause {
	if !m.own.isBusy || len(peers) == 0 {
		return ""
	}
	timing := m.options.Timing
	attributeDuration := func(duration time.Duration, cause Cause) Cause {
		if timerDelay > duration/timerDelayDivisor {
			return CauseCPU
		}
		return cause
	}
	switch {
	case timerDelay > timing.Apply(maxTimerDelay) && m.options.IsLoadHigh():
		// Its leaders would saturate the next node too. Placement moves them one at a time.
		return ""
	case isOutlier(m.own, peers, func(node measurements) uint32 { return node.lossPPM }, lossFactor, lossMarginPPM):
		return CauseLoss
	case isOutlier(m.own, peers, func(node measurements) time.Duration { return node.roundTrip }, roundTripFactor, timing.Apply(roundTripMargin)):
		return attributeDuration(m.own.roundTrip, CauseDelay)
	case isOutlier(m.own, peers, func(node measurements) time.Duration { return node.logWriteTime }, logWriteFactor, timing.Apply(logWriteMargin)):
		return attributeDuration(m.own.logWriteTime, CauseDisk)
	}
	return ""
}
