package eventloop

import (
	"runtime"
	"sync/atomic"
	"time"
)

const (
	maxParallelThreadCount = 8
	// helperSpinDuration is how long a helper polls for the next call. The runtime wakes threads one
	// after the other, at about 50 µs each, which is as long as their share of a call.
	helperSpinDuration = 250 * time.Microsecond
)

// parallelState is shared by the loop and the helper goroutines of RunParallel.
type parallelState struct {
	latestCall atomic.Pointer[parallelCall]
	hasHelper  [maxParallelThreadCount]atomic.Bool
}

type parallelCall struct {
	threadCount     int
	runTask         func(index int)
	isClaimed       []atomic.Bool
	unfinishedCount atomic.Int64
}

// RunParallel implements Loop. The loop executes tasks too, and waits only for tasks that have
// started, so it is not delayed by a helper that finds no free CPU. Half of the CPUs are left to jobs.
func (r *Runner) RunParallel(taskCount, threadCount int, runTask func(index int)) {
	threadCount = min(threadCount, taskCount, maxParallelThreadCount, runtime.GOMAXPROCS(0)/2+1)
	call := &parallelCall{threadCount: max(threadCount, 1), runTask: runTask, isClaimed: make([]atomic.Bool, taskCount)}
	call.unfinishedCount.Store(int64(taskCount))
	r.parallel.latestCall.Store(call)
	for threadIndex := 1; threadIndex < threadCount; threadIndex++ {
		if !r.parallel.hasHelper[threadIndex].Swap(true) {
			r.startJob(func() { r.runHelper(threadIndex) })
		}
	}
	call.runTasks(0)
	for startTime := r.Now(); call.unfinishedCount.Load() > 0; {
		if r.Now()-startTime > helperSpinDuration {
			runtime.Gosched() // The last task may have been preempted.
		}
	}
}

func (r *Runner) runHelper(threadIndex int) {
	var previous *parallelCall
	for idleTime := r.Now(); r.Now()-idleTime < helperSpinDuration; {
		if call := r.parallel.latestCall.Load(); call != previous && threadIndex < call.threadCount {
			call.runTasks(threadIndex)
			previous, idleTime = call, r.Now()
		} else {
			yieldThread() // The kernel often queues a woken thread behind a polling one, though other CPUs are idle.
		}
	}
	r.parallel.hasHelper[threadIndex].Store(false)
}

// runTasks starts at an index that depends on the thread, whose cache then holds the same tasks' data
// in successive calls.
func (c *parallelCall) runTasks(threadIndex int) {
	taskCount := len(c.isClaimed)
	for offset := range taskCount {
		index := (threadIndex*taskCount/c.threadCount + offset) % taskCount
		if !c.isClaimed[index].Load() && !c.isClaimed[index].Swap(true) {
			c.runTask(index)
			c.unfinishedCount.Add(-1)
		}
	}
}
