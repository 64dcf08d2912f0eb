package core

import (
	"sync"
	"time"

	"github.com/kalden/kalden/internal/base/eventloop"
)

// journal/decisions/cohorts.md derives these settings. A cost is that of admission control: 1 for a simple transfer or read.
// The durations describe processors, not failures, so they are not scaled.
const (
	// The delay of a cohort is delayPerCost times the concurrent cost, up to maxCohortDelay. Below minCohortDelay,
	// which is the precision of a timer, there is none.
	delayPerCost   = 25 * time.Microsecond
	minCohortDelay = 500 * time.Microsecond
	maxCohortDelay = 5 * time.Millisecond
	// From a cost of 50,000 per second on, that limit is busyDelayPerRate for each, up to maxBusyCohortDelay. The fixed costs of
	// frames and syncs then take whole cores (journal/decisions/six-voter-costs.md).
	busyDelayPerRate   = 100 * time.Nanosecond
	maxBusyCohortDelay = 10 * time.Millisecond
	// rateWindow is the least time over which that rate is measured.
	rateWindow = 100 * time.Millisecond
	// A cohort whose writes have fullCohortCost starts at once. A larger one would save little, and occupy one stage after the other.
	// Reads take no Raft entry or sync, so they only count toward maxCohortCost.
	fullCohortCost, maxCohortCost = 512, 4 * fullCohortCost
	// meanSampleCount is about the number of cohorts that cohortPolicy.meanCost covers.
	meanSampleCount = 8
	// A delay is useful if its second half adds at least 1/usefulCostDivisor of the cohort.
	usefulCostDivisor = 4
	// Each useful delay adds a credit, up to maxDelayCredits, and each other delay removes one. Without credits,
	// delays are suspended for suspensionDuration, and then resume with initialDelayCredits.
	initialDelayCredits, maxDelayCredits = 2, 8
	suspensionDuration                   = 500 * time.Millisecond
)

// CohortScheduler starts the calls that arrive close together in one batch of the loop. Such a cohort shares
// every later frame, Raft entry, sync and signature, and a call waits once instead of at each hop.
type CohortScheduler struct {
	loop          eventloop.Loop
	getActiveCost func() int

	// These fields belong to the loop. startedCount counts cohorts.
	policy       cohortPolicy
	startedCount uint64
	spareJobs    []waitingJob

	mutex       sync.Mutex
	jobs        []waitingJob
	waitingCost cohortCost
}

// cohortCost is that of all calls of a cohort, and of its writes.
type cohortCost struct{ total, writes int }

func (c cohortCost) isFull() bool { return c.writes >= fullCohortCost || c.total >= maxCohortCost }

// waitingJob holds the arguments and the time of one call of ScheduleCalls.
type waitingJob struct {
	start       func()
	cost        int
	arrivalTime time.Duration
}

// NewCohortScheduler returns a CohortScheduler. getActiveCost returns, on the loop, the cost of the running calls.
func NewCohortScheduler(loop eventloop.Loop, getActiveCost func() int) *CohortScheduler {
	return &CohortScheduler{loop: loop, getActiveCost: getActiveCost, policy: cohortPolicy{creditCount: initialDelayCredits}}
}

// ScheduleCalls runs start on the loop with the next cohort. cost is that of all the calls that start begins.
// Any goroutine may call it, and the order of calls is kept.
func (s *CohortScheduler) ScheduleCalls(cost int, areWrites bool, start func()) {
	job := waitingJob{start, cost, s.loop.Now()}
	s.mutex.Lock()
	isFirst, wasFull := len(s.jobs) == 0, s.waitingCost.isFull()
	s.jobs = append(s.jobs, job)
	if s.waitingCost.total += cost; areWrites {
		s.waitingCost.writes += cost
	}
	isFilling := !wasFull && s.waitingCost.isFull()
	s.mutex.Unlock()
	if isFirst || isFilling {
		s.loop.Post(s.checkCohort)
	}
}

// checkCohort starts the waiting cohort if it is full or its delay has passed, and otherwise sets a timer.
func (s *CohortScheduler) checkCohort() {
	s.mutex.Lock()
	jobs, isFull := s.jobs, s.waitingCost.isFull()
	s.mutex.Unlock()
	if len(jobs) == 0 {
		return
	}
	delay, startedCount := s.policy.getDelay(jobs[0].arrivalTime), s.startedCount
	remainingDelay := jobs[0].arrivalTime + delay - s.loop.Now()
	if isFull || remainingDelay <= 0 {
		s.startCohort(0)
		return
	}
	s.loop.After(remainingDelay, func() {
		if s.startedCount == startedCount {
			s.startCohort(delay)
		}
	})
}

// startCohort takes the delay whose timer has expired, or zero.
func (s *CohortScheduler) startCohort(expiredDelay time.Duration) {
	s.mutex.Lock()
	jobs, cost := s.jobs, s.waitingCost.total
	s.jobs, s.waitingCost = s.spareJobs, cohortCost{}
	s.mutex.Unlock()
	s.startedCount++
	s.policy.recordCohort(cost, s.loop.Now())
	if s.policy.recordConcurrency(s.getActiveCost()+cost-jobs[0].cost, s.loop.Now()); expiredDelay > 0 {
		s.policy.recordDelay(sumCostsAfter(jobs, jobs[0].arrivalTime+expiredDelay/2)*usefulCostDivisor >= cost, s.loop.Now())
	}
	for _, job := range jobs {
		job.start()
	}
	clear(jobs)
	s.spareJobs = jobs[:0]
}

func sumCostsAfter(jobs []waitingJob, minArrivalTime time.Duration) (cost int) {
	for _, job := range jobs {
		if job.arrivalTime >= minArrivalTime {
			cost += job.cost
		}
	}
	return cost
}

// cohortPolicy chooses the delay. It grows with the number of concurrent calls, so a single caller never waits, however
// large its batches. Callers that wait for their results send nothing more during a delay, which suspends it.
type cohortPolicy struct {
	// meanCost is the mean cost of the calls that were concurrent with the first job of a cohort, as of sampleTime.
	meanCost          float64
	sampleTime        time.Duration
	creditCount       int
	suspensionEndTime time.Duration
	// costRate is the cost per second of the previous window. windowCost has started since windowStartTime.
	costRate, windowCost int
	windowStartTime      time.Duration
}

func (p *cohortPolicy) getDelay(now time.Duration) time.Duration {
	delay := time.Duration(p.getMeanCost(now)) * delayPerCost
	if delay < minCohortDelay || now < p.suspensionEndTime {
		return 0
	}
	return min(delay, max(maxCohortDelay, time.Duration(p.costRate)*busyDelayPerRate), maxBusyCohortDelay)
}

func (p *cohortPolicy) recordCohort(cost int, now time.Duration) {
	if p.windowCost += cost; now-p.windowStartTime >= rateWindow {
		p.costRate, p.windowCost, p.windowStartTime = int(float64(p.windowCost)/(now-p.windowStartTime).Seconds()), 0, now
	}
}

// getMeanCost returns zero after an idle period.
func (p *cohortPolicy) getMeanCost(now time.Duration) float64 {
	if now-p.sampleTime >= suspensionDuration {
		return 0
	}
	return p.meanCost
}

func (p *cohortPolicy) recordConcurrency(cost int, now time.Duration) {
	meanCost := p.getMeanCost(now)
	p.meanCost, p.sampleTime = meanCost+(float64(min(cost, fullCohortCost))-meanCost)/meanSampleCount, now
}

func (p *cohortPolicy) recordDelay(isUseful bool, now time.Duration) {
	if isUseful {
		p.creditCount = min(p.creditCount+1, maxDelayCredits)
	} else if p.creditCount--; p.creditCount == 0 {
		p.creditCount, p.suspensionEndTime = initialDelayCredits, now+suspensionDuration
	}
}
