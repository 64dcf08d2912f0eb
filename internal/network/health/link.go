package health

import (
	"slices"
	"time"
)

const (
	// A loss rate needs minSegmentCount segments. Each period multiplies the weight of the earlier ones
	// by at most maxDecay, and leaves at most maxSegmentCount.
	minSegmentCount = 200
	maxSegmentCount = 500
	maxDecay        = 0.75
)

// link is what a process knows of one peer.
type link struct {
	// latest is the peer's last message, which arrived at arrivalTime.
	latest      message
	arrivalTime time.Duration
	// roundTrip and minRoundTrip are the mean and the least of the last period that had an answer.
	roundTrip, minRoundTrip time.Duration
	samples                 []time.Duration
	loss                    lossMeter
}

func (l *link) addRoundTrip(sample time.Duration) { l.samples = append(l.samples, sample) }

func (l *link) endPeriod() {
	if len(l.samples) == 0 {
		return
	}
	var sum time.Duration
	for _, sample := range l.samples {
		sum += sample
	}
	l.roundTrip, l.minRoundTrip, l.samples = sum/time.Duration(len(l.samples)), slices.Min(l.samples), l.samples[:0]
}

// getLossPPM returns the loss of the worse direction.
func (l *link) getLossPPM() uint32 { return max(l.loss.getLossPPM(), l.latest.sentLossPPM) }

// lossMeter turns the counters of a TCP connection into a recent share of retransmitted segments.
// Probes cannot measure loss: TCP repairs most of it in one round trip, and stalls for 200 ms only rarely.
type lossMeter struct {
	lastSentCount, lastRetransmittedCount uint32
	sentWeight, retransmittedWeight       float64
}

// addCounters ends a period. With isSparse, only newer segments reduce the weight of the earlier ones.
func (m *lossMeter) addCounters(sentCount, retransmittedCount uint32, isSparse bool) {
	if m.lastSentCount == 0 || sentCount < m.lastSentCount || retransmittedCount < m.lastRetransmittedCount {
		m.sentWeight, m.retransmittedWeight = 0, 0 // The counters belong to another connection.
	} else {
		decay := min(1, maxSegmentCount/max(m.sentWeight, 1))
		if !isSparse {
			decay = min(decay, maxDecay)
		}
		m.sentWeight = decay*m.sentWeight + float64(sentCount-m.lastSentCount)
		m.retransmittedWeight = decay*m.retransmittedWeight + float64(retransmittedCount-m.lastRetransmittedCount)
	}
	m.lastSentCount, m.lastRetransmittedCount = sentCount, retransmittedCount
}

func (m *lossMeter) hasEstimate() bool { return m.sentWeight >= minSegmentCount }

func (m *lossMeter) getLossPPM() uint32 {
	if !m.hasEstimate() {
		return 0
	}
	return uint32(1e6 * min(1, m.retransmittedWeight/m.sentWeight))
}
