package eventloop

import (
	"runtime"
	"sync"
	"sync/atomic"
)

// RunParallel implements Loop. The loop executes tasks too, and waits only for tasks that have
// started, so it is not delayed by a worker that finds no free CPU.
func (r *Runner) RunParallel(taskCount, threadCount int, runTask func(index int)) {
	var claimedCount atomic.Int64
	var unfinished sync.WaitGroup
	unfinished.Add(taskCount)
	runTasks := func() {
		for index := claimedCount.Add(1) - 1; index < int64(taskCount); index = claimedCount.Add(1) - 1 {
			runTask(int(index))
			unfinished.Done()
		}
	}
	for range min(taskCount, threadCount, runtime.GOMAXPROCS(0)) - 1 {
		r.startJob(runTasks)
	}
	runTasks()
	unfinished.Wait()
}
