package core

import (
	"time"

	"github.com/kalden/kalden/internal/base/eventloop"
)

// Full cohorts start at once and disperse after their first round trip. Beyond fullCohortCost of concurrent calls, the batches of
// the loop are therefore batchIntervalPerCost apart for each further one (journal/decisions/batch-intervals.md).
const (
	batchIntervalPerCost = time.Microsecond
	maxBatchInterval     = 600 * time.Microsecond
	// intervalSampleCount is about the number of samples that the mean cost covers.
	intervalSampleCount = 4
)

// AdaptBatchInterval spaces the batches of loop while getActiveCost is high.
func AdaptBatchInterval(loop *eventloop.Runner, getActiveCost func() int) {
	var policy batchIntervalPolicy
	eventloop.Repeat(loop, loadSampleInterval, func() { loop.SetBatchInterval(policy.addSample(getActiveCost())) })
}

type batchIntervalPolicy struct{ meanCost int }

// addSample returns the interval until the next sample.
func (p *batchIntervalPolicy) addSample(activeCost int) time.Duration {
	maxCost := 2 * (fullCohortCost + int(maxBatchInterval/batchIntervalPerCost))
	p.meanCost += (min(activeCost, maxCost) - p.meanCost) / intervalSampleCount
	return min(time.Duration(max(p.meanCost-fullCohortCost, 0))*batchIntervalPerCost, maxBatchInterval)
}
