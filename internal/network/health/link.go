package health

import "time"

const (
	// A loss rate needs minSegmentCount segments. Each period multiplies the weight of the earlier ones
	// by at most maxDecay, and leaves at most maxSegmentCount.
	minSegmentCount = 200
	maxSegmentCount = 500
	maxDecay        = 0.75
)

// link is what a node knows of one peer.
type link struct {
	// latest is the peer's last message, which arrived at arrivalTime.
	latest      message
	arrivalTime time.Duration
	// roundTrip is the mean of the last period that had an answer.
	roundTrip, roundTripSum time.Duration
	answerCount             int
	loss                    lossMeter
}

func (l *link) endPeriod() {
	if l.answerCount > 0 {
		l.roundTrip, l.roundTripSum, l.answerCount = l.roundTripSum/time.Duration(l.answerCount), 0, 0
	}
}

// lossMeter turns the counters of a TCP connection into a recent share of retransmitted segments.
// Probes cannot measure loss: TCP repairs most of it in one round trip, and stalls for 200 ms only rarely.
type lossMeter struct {
	lastSentCount, lastRetransmittedCount uint32
	sentWeight, retransmittedWeight       float64
}

func (m *lossMeter) addCounters(sentCount, retransmittedCount uint32) {
	if m.lastSentCount == 0 || sentCount < m.lastSentCount || retransmittedCount < m.lastRetransmittedCount {
		m.sentWeight, m.retransmittedWeight = 0, 0 // The counters belong to another connection.
	} else {
		decay := min(maxDecay, maxSegmentCount/max(m.sentWeight, 1))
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
