package background

import (
	"slices"
	"time"
)

// Signal is a kind of online work whose latency has its own normal value.
type Signal int

// Signals.
const (
	// SignalWrite is the time from the arrival or transmission of a write until it has committed.
	SignalWrite Signal = iota
	// SignalLogWrite is the duration of a write to the Raft log. A follower has no other signal.
	SignalLogWrite
	signalCount
)

const (
	// period is the time between two adjustments of the rate.
	period = 100 * time.Millisecond
	// A signal counts in a period with minSampleCount samples, which a few transfers a second do not reach.
	// The limit ends after idlePeriodCount periods in which none counts.
	minSampleCount, maxSampleCount = 8, 1024
	idlePeriodCount                = 5

	// The rate is at least minBytesPerSecond, and onlineByteFactor times that of the online writes, because
	// catching up, archiving and backups each have to outrun those.
	minBytesPerSecond = 16 << 20
	onlineByteFactor  = 2

	// The rate grows slowly once a signal is above its normal value, because latency follows the rate with a delay.
	fastGrowthFactor, slowGrowthFactor, backoffFactor = 1.125, 1.03, 0.7
	// A signal is late if it exceeds its normal value by 1/allowanceDivisor, and by its mean deviation.
	allowanceDivisor = 16
	// smoothingDivisor is the inverse weight of a new period in the normal value and the deviation.
	smoothingDivisor = 8
	// After probeIntervalPeriodCount periods above the lowest rate, one is spent at it, so that the normal
	// value follows the online load and does not absorb the delay that background work causes.
	probeIntervalPeriodCount = 10
)

// signalState compares the 90th percentile of each period with its value at the lowest rate.
type signalState struct {
	samples           []time.Duration
	normal, deviation time.Duration
}

func (s *signalState) addSample(latency time.Duration) {
	if len(s.samples) < maxSampleCount {
		s.samples = append(s.samples, latency)
	}
}

func (s *signalState) endPeriod(isAtLowestRate bool) (hasSamples bool, rateFactor float64) {
	samples := s.samples
	if s.samples = samples[:0]; len(samples) < minSampleCount {
		return false, fastGrowthFactor
	}
	slices.Sort(samples)
	latency := samples[len(samples)*9/10]
	if s.normal == 0 {
		s.normal = latency
	}
	switch {
	case latency > s.normal+s.normal/allowanceDivisor+s.deviation:
		rateFactor = backoffFactor
	case latency > s.normal+s.deviation/2:
		rateFactor = slowGrowthFactor
	default:
		rateFactor = fastGrowthFactor
	}
	if isAtLowestRate {
		// A stall, such as a failover, must not become the normal value.
		difference := min(latency-s.normal, s.normal)
		s.normal += difference / smoothingDivisor
		s.deviation += (difference.Abs() - s.deviation) / smoothingDivisor
	}
	return true, rateFactor
}

// rateLimit raises the rate while it holds work back, and lowers it when a signal is late, like LEDBAT (RFC 6817).
type rateLimit struct {
	// bytesPerSecond is 0 while there is no online work. It is below learnedRate only during a probe.
	bytesPerSecond, learnedRate, lowestRate float64
	signals                                 [signalCount]signalState
	// lastBusyTime is the end of the last period in which a signal counted.
	lastBusyTime      time.Duration
	loadedPeriodCount int

	// These describe the current period.
	startTime              time.Duration
	usedBytes, onlineBytes int
	isLimiting             bool
}

func (l *rateLimit) advancePeriod(now time.Duration) {
	elapsed := now - l.startTime
	if elapsed < period {
		return
	}
	usedRate := float64(l.usedBytes) / elapsed.Seconds()
	isAtLowestRate := l.bytesPerSecond <= l.lowestRate || usedRate <= l.lowestRate
	rateFactor := fastGrowthFactor
	for index := range l.signals {
		hasSamples, signalFactor := l.signals[index].endPeriod(isAtLowestRate)
		if rateFactor = min(rateFactor, signalFactor); hasSamples {
			l.lastBusyTime = l.startTime + period
		}
	}
	l.lowestRate = max(minBytesPerSecond, onlineByteFactor*float64(l.onlineBytes)/elapsed.Seconds())
	switch isLate := rateFactor < 1; {
	case isLate && !isAtLowestRate:
		l.learnedRate = backoffFactor * min(l.learnedRate, usedRate)
	case l.isLimiting && !isLate:
		l.learnedRate *= rateFactor
	case !l.isLimiting:
		// A rate that is not used says nothing about the next burst.
		l.learnedRate = min(l.learnedRate, max(backoffFactor*l.learnedRate, 2*usedRate))
	}
	l.learnedRate = max(l.learnedRate, l.lowestRate)
	if l.loadedPeriodCount++; isAtLowestRate {
		l.loadedPeriodCount = 0
	}
	switch {
	case l.lastBusyTime == 0 || now-l.lastBusyTime >= idlePeriodCount*period:
		l.bytesPerSecond, l.learnedRate = 0, 0
	case l.loadedPeriodCount >= probeIntervalPeriodCount:
		l.bytesPerSecond = l.lowestRate
	default:
		l.bytesPerSecond = l.learnedRate
	}
	l.startTime, l.usedBytes, l.onlineBytes, l.isLimiting = now, 0, 0, false
}
