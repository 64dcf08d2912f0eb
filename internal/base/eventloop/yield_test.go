package eventloop

import (
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// maxStepCount allows for the scheduler's occasional poll of its global queue. Preemption alone takes over 15 steps.
const maxStepCount = 3

func holdProcessor() {
	for startTime := time.Now(); time.Since(startTime) < 2*maxStartDelay; {
		runtime.KeepAlive(startTime)
	}
}

func TestBusyLoopYieldsItsProcessorToJob(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	runner, batchCounts := startRunner(t), make(chan int, 1)
	var hasStarted atomic.Bool
	var runBatch func(batchCount int)
	runBatch = func(batchCount int) {
		if hasStarted.Load() {
			batchCounts <- batchCount
			return
		}
		holdProcessor()
		runner.Post(func() { runBatch(batchCount + 1) })
	}
	runner.Post(func() {
		runner.Go(func() { hasStarted.Store(true) }, func() {})
		runBatch(0)
	})
	require.LessOrEqual(t, receiveValue(t, batchCounts), maxStepCount)
}

func TestYieldToJobsStartsWaitingJob(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	runner, stepCount := NewRunner(), 0
	defer close(runner.stopped)
	var hasStarted atomic.Bool
	for runner.Go(func() { hasStarted.Store(true) }, func() {}); !hasStarted.Load(); stepCount++ {
		holdProcessor()
		YieldToJobs()
	}
	require.LessOrEqual(t, stepCount, maxStepCount)
	require.Zero(t, unstartedJobs.oldestTime.Load())
}
