package gateway

import (
	"slices"
	"time"
)

const baselinePeriodCount = 10

// latencyBaseline is the lowest mean latency of the last baselinePeriodCount periods that had any.
type latencyBaseline struct {
	means []time.Duration
	// sum and count cover the current period.
	sum   time.Duration
	count int
}

func (b *latencyBaseline) addLatency(latency time.Duration) {
	b.sum, b.count = b.sum+latency, b.count+1
}

func (b *latencyBaseline) discardPeriod() { b.sum, b.count = 0, 0 }

// endPeriod returns the baseline, or zero if there has been no latency yet.
func (b *latencyBaseline) endPeriod() time.Duration {
	if b.count > 0 {
		b.means = append(b.means[max(0, len(b.means)+1-baselinePeriodCount):], b.sum/time.Duration(b.count))
		b.discardPeriod()
	}
	if len(b.means) == 0 {
		return 0
	}
	return slices.Min(b.means)
}
