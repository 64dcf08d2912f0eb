package core

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/kalden/kalden/internal/base/keyspace"
)

const (
	// defaultMaxTailRate is 60% of the records per second that one tail can take. Above it, p99 rises (journal/measurements/scale-out.md).
	defaultMaxTailRate = 150_000
	// tailGrowthSlack is the ratio of the capacity after an automatic increase to the expected rate.
	tailGrowthSlack = 3
	// Several tails are slower than one, so a burst shorter than minWindowCount windows does not add any.
	minWindowCount = 3
	// A ramp is minWindowCount consecutive increases, each of at least minRampStep times the maximum rate.
	minRampStep = 0.05
	// forecastWindowCount windows cover the sealing lag, the measurement and the change.
	forecastWindowCount = 3
	// Added tails are removed after a period in which no window exceeds lowRateFraction of the maximum rate.
	lowRateFraction        = 2.0 / 3
	defaultTailShrinkAfter = time.Hour
	// The period doubles with each changesPerDoubling changes, so that daily peaks cannot reach oracle.MaxTailChangeCount.
	changesPerDoubling = 16
	// The first peaks of a cluster are mostly bulk loads, which do not recur. By default the period therefore begins at
	// firstTailShrinkAfter, and doubles with each automatic decrease until it meets the other.
	firstTailShrinkAfter = time.Minute
)

// tailPolicy chooses the number of evidence tails from the record rates of consecutive windows.
type tailPolicy struct {
	maxRate float64
	// shrinkAfter is zero for the default.
	shrinkAfter time.Duration
	// rates holds the latest windows, oldest first.
	rates []float64
	// lowRateTime is the start of the current period of low rates.
	lowRateTime time.Duration
}

func (p *tailPolicy) recordRate(rate float64, now time.Duration) {
	if len(p.rates) == 0 || rate > lowRateFraction*p.maxRate {
		p.lowRateTime = now
	}
	p.rates = append(p.rates[max(0, len(p.rates)-minWindowCount):], rate)
}

// getExcessRate returns the rate that the tails must take, or 0 unless it is above maxRate for longer than a burst.
func (p *tailPolicy) getExcessRate() float64 {
	if len(p.rates) < minWindowCount {
		return 0
	}
	latestRate, step := p.rates[len(p.rates)-1], 0.0
	if len(p.rates) > minWindowCount {
		step = math.Inf(1)
		for index, rate := range p.rates[1:] {
			step = min(step, rate-p.rates[index])
		}
	}
	if forecast := latestRate + forecastWindowCount*step; step >= minRampStep*p.maxRate && forecast > p.maxRate {
		return forecast
	}
	if slices.Min(p.rates[len(p.rates)-minWindowCount:]) > p.maxRate {
		return latestRate
	}
	return 0
}

// getCountForRate returns the count that excessRate needs. Only the first addition costs latency, so later
// ones come at half of maxRate per tail, while the tails still split quickly.
func (p *tailPolicy) getCountForRate(excessRate float64, tailCount int) int {
	if 2*excessRate <= p.maxRate*float64(tailCount) {
		return tailCount
	}
	return max(tailCount, int(math.Ceil(tailGrowthSlack*excessRate/p.maxRate)))
}

// shouldShrink reports whether schedule should return to its configured count.
func (p *tailPolicy) shouldShrink(schedule keyspace.TailSchedule, now time.Duration) bool {
	lowDuration := now - p.lowRateTime
	isDue := lowDuration>>(len(schedule.Changes)/changesPerDoubling) >= cmp.Or(p.shrinkAfter, defaultTailShrinkAfter) ||
		p.shrinkAfter == 0 && lowDuration>>countAutomaticDecreases(schedule) >= firstTailShrinkAfter
	return isDue && schedule.GetLatestCount() > schedule.GetConfiguredCount()
}

func countAutomaticDecreases(schedule keyspace.TailSchedule) (count int) {
	for index, change := range schedule.Changes {
		if index > 0 && change.IsAutomatic && change.TailCount < schedule.Changes[index-1].TailCount {
			count++
		}
	}
	return count
}
