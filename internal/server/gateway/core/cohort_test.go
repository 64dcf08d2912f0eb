package core

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/testing/simworld"
)

// loopDelay exceeds the time that a simulated loop takes to run a posted callback and a timer.
const loopDelay = 150 * time.Microsecond

// cohortFixture runs calls that take latency each.
type cohortFixture struct {
	world        *simworld.World
	scheduler    *CohortScheduler
	latency      time.Duration
	activeCost   int
	submitsReads bool
	// waits has the time for which each job has waited, and costsByCohort the cost of each cohort.
	waits         []time.Duration
	costsByCohort map[uint64]int
}

func newCohortFixture(t *testing.T, latency time.Duration) *cohortFixture {
	f := &cohortFixture{world: simworld.New(1), latency: latency, costsByCohort: map[uint64]int{}}
	t.Cleanup(f.world.Close)
	f.scheduler = NewCohortScheduler(f.world.NewProcess("gateway"), func() int { return f.activeCost })
	return f
}

func (f *cohortFixture) submitJob(cost int, done func()) {
	arrivalTime := f.world.Now()
	f.scheduler.ScheduleCalls(cost, !f.submitsReads, func() {
		f.activeCost, f.waits = f.activeCost+cost, append(f.waits, f.world.Now()-arrivalTime)
		f.costsByCohort[f.scheduler.startedCount] += cost
		f.world.After(f.latency+f.world.DrawDuration(0, f.latency/10), func() {
			f.activeCost -= cost
			done()
		})
	})
}

// runOpenLoop submits calls at callsPerSecond for duration, and forgets earlier measurements.
func (f *cohortFixture) runOpenLoop(callsPerSecond int, duration time.Duration) {
	f.waits, f.costsByCohort = nil, map[uint64]int{}
	for offset := time.Duration(0); offset < duration; offset += time.Second / time.Duration(callsPerSecond) {
		f.world.After(offset, func() { f.submitJob(1, func() {}) })
	}
	f.world.RunFor(duration)
}

// runClosedLoop runs callerCount callers, each of which submits a job of cost when its previous one has finished.
func (f *cohortFixture) runClosedLoop(callerCount, cost int, duration time.Duration) {
	var submitNext func()
	submitNext = func() { f.submitJob(cost, submitNext) }
	for range callerCount {
		submitNext()
	}
	f.world.RunFor(duration)
}

func TestCohortsGrowWithTheLoad(t *testing.T) {
	for _, test := range []struct {
		callsPerSecond, expectedCost int
		maxWait                      time.Duration
		areReads                     bool
	}{
		{1000, 1, 0, false},
		{10_000, 13, 1500 * time.Microsecond, false},
		{45_000, 225, maxCohortDelay, false},
		{75_000, fullCohortCost, fullCohortCost * time.Second / 75_000, false},
		{125_000, 1250, maxBusyCohortDelay, true},
		{400_000, fullCohortCost, fullCohortCost * time.Second / 400_000, false},
		{400_000, maxCohortCost, maxCohortCost * time.Second / 400_000, true},
	} {
		f := newCohortFixture(t, 4*time.Millisecond)
		f.submitsReads = test.areReads
		f.runOpenLoop(test.callsPerSecond, 300*time.Millisecond)
		f.runOpenLoop(test.callsPerSecond, 200*time.Millisecond)
		require.InEpsilon(t, test.expectedCost, len(f.waits)/len(f.costsByCohort), 0.3, "calls_per_second=%d", test.callsPerSecond)
		require.LessOrEqual(t, slices.Max(f.waits), test.maxWait+2*loopDelay, "calls_per_second=%d", test.callsPerSecond)
	}
}

func TestSingleCallerOfBatchesNeverWaits(t *testing.T) {
	f := newCohortFixture(t, 4*time.Millisecond)
	f.runClosedLoop(1, fullCohortCost/2, time.Second)
	require.Less(t, slices.Max(f.waits), loopDelay)
}

func TestCallersThatAwaitTheirResultsKeepTheirThroughput(t *testing.T) {
	const callerCount, latency, duration = 128, time.Millisecond, 2 * time.Second
	f := newCohortFixture(t, latency)
	f.runClosedLoop(callerCount, 1, duration)
	require.Greater(t, len(f.waits), callerCount*int(duration/latency)*85/100)
}

func TestFirstCallAfterAnIdlePeriodDoesNotWait(t *testing.T) {
	f := newCohortFixture(t, 4*time.Millisecond)
	f.runOpenLoop(75_000, 200*time.Millisecond)
	require.Greater(t, slices.Max(f.waits), maxCohortDelay/2)
	f.world.RunFor(suspensionDuration + 2*maxBusyCohortDelay)
	f.runOpenLoop(100, 100*time.Millisecond)
	require.Less(t, slices.Max(f.waits), loopDelay)
}

func TestDelaysResumeAfterASuspension(t *testing.T) {
	f := newCohortFixture(t, time.Millisecond)
	for range 20 {
		for range 200 {
			f.submitJob(1, func() {})
		}
		f.world.RunFor(10 * time.Millisecond)
	}
	f.runOpenLoop(75_000, 100*time.Millisecond)
	require.Less(t, slices.Max(f.waits), loopDelay)
	f.runOpenLoop(75_000, suspensionDuration)
	require.Greater(t, slices.Max(f.waits), maxCohortDelay/2)
}
