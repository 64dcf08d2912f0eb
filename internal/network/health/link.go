package health

import (
	"slices"
	"time"

	"github.com/kalden/kalden/internal/network/transport"
)

const (
	// A loss rate needs minSegmentCount segments. Each period multiplies the weight of the earlier ones
	// by at most maxDecay, and leaves at most maxSegmentCount.
	minSegmentCount = 200
	maxSegmentCount = 500
	maxDecay        = 0.75
	// A loss rate counts until maxLosslessPeriodCount periods in a row have had no loss, so one burst cannot degrade a process.
	maxLosslessPeriodCount = 2
	// minBurstRate, in bytes per second, is the least at which a healthy link sends large frames.
	minBurstRate = 100e6
)

// link is what a process knows of one peer.
type link struct {
	// latest is the peer's last message, which arrived at arrivalTime.
	latest      message
	arrivalTime time.Duration
	// roundTrip and minRoundTrip are the mean and the least of the last period that had an answer.
	roundTrip, minRoundTrip time.Duration
	samples                 []time.Duration
	// peakDelay is the longest round trip of the last period, less the time of the link's bytes at minBurstRate.
	peakDelay time.Duration
	// periodByteCounts holds the bytes of the last two periods, because a probe can wait from one into the next.
	periodByteCounts [2]uint64
	loss             lossMeter
	// counts is from the end of the last period. isLoaded is set if the traffic of that period explains any delay or loss.
	counts   transport.TrafficCounts
	isLoaded bool
}

func (l *link) addRoundTrip(sample time.Duration) { l.samples = append(l.samples, sample) }

// endPeriod subtracts distance from each round trip. The results stay positive, because zero means that a link is unmeasured.
func (l *link) endPeriod(distance time.Duration) {
	if len(l.samples) == 0 {
		return
	}
	for index, sample := range l.samples {
		l.samples[index] = max(sample-distance, min(sample, 1))
	}
	transmissionTime := time.Duration(float64(slices.Max(l.periodByteCounts[:])) / minBurstRate * float64(time.Second))
	l.peakDelay = max(slices.Max(l.samples)-transmissionTime, 0)
	var sum time.Duration
	for _, sample := range l.samples {
		sum += sample
	}
	l.roundTrip, l.minRoundTrip, l.samples = sum/time.Duration(len(l.samples)), slices.Min(l.samples), l.samples[:0]
}

// addCounts ends a period, and returns its bytes.
func (l *link) addCounts(counts transport.TrafficCounts, isSparse bool) (byteCount uint64) {
	previous := l.counts
	if l.counts = counts; previous.SentCount == 0 || counts.SentCount < previous.SentCount || counts.ByteCount < previous.ByteCount {
		l.loss = lossMeter{} // The counts belong to another connection.
		return 0
	}
	l.loss.addPeriod(float64(counts.SentCount-previous.SentCount), float64(counts.LostCount)-float64(previous.LostCount), isSparse)
	return counts.ByteCount - previous.ByteCount
}

// getMinRoundTrip returns the least round trip at the end that measures more.
func (l *link) getMinRoundTrip() time.Duration { return max(l.minRoundTrip, l.latest.linkMinRoundTrip) }

// getPeakDelay returns the peak delay at the end that measures more.
func (l *link) getPeakDelay() time.Duration { return max(l.peakDelay, l.latest.linkPeakDelay) }

// getLossPPM returns the loss of the worse direction.
func (l *link) getLossPPM() uint32 { return max(l.loss.getLossPPM(), l.latest.sentLossPPM) }

// lossMeter turns the counters of a TCP connection into a recent share of lost segments.
// Probes cannot measure loss: TCP repairs most of it in one round trip, and stalls for 200 ms only rarely.
type lossMeter struct {
	sentWeight, lostWeight float64
	losslessPeriodCount    int
}

// addPeriod takes a lostCount that is negative if earlier retransmissions have proved needless.
// With isSparse, only newer segments reduce the weight of the earlier ones.
func (m *lossMeter) addPeriod(sentCount, lostCount float64, isSparse bool) {
	decay := min(1, maxSegmentCount/max(m.sentWeight, 1))
	if !isSparse {
		decay = min(decay, maxDecay)
	}
	m.sentWeight, m.lostWeight = decay*m.sentWeight+sentCount, max(decay*m.lostWeight+lostCount, 0)
	if m.losslessPeriodCount++; lostCount > 0 || isSparse {
		m.losslessPeriodCount = 0
	}
}

func (m *lossMeter) hasEstimate() bool { return m.sentWeight >= minSegmentCount }

func (m *lossMeter) getLossPPM() uint32 {
	if !m.hasEstimate() || m.losslessPeriodCount >= maxLosslessPeriodCount {
		return 0
	}
	return uint32(1e6 * min(1, m.lostWeight/m.sentWeight))
}
