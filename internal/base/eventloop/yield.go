package eventloop

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// The Go scheduler has no priorities, and preempts a goroutine after 10 to 20 ms. While the loop, a flush
// and a compaction or the garbage collector hold all processors, each job would wait that long.
const (
	// maxStartDelay exceeds the time in which an idle processor takes a job.
	maxStartDelay = 300 * time.Microsecond
	// yieldDuration exceeds the time in which the scheduler searches the queues of other processors.
	yieldDuration = 20 * time.Microsecond
)

// waitStart holds the time at which a goroutine began to wait for a processor, or zero.
type waitStart struct{ atomic.Int64 }

// jobQueue holds the jobs that have not started. Each is paired with a worker, which runs the oldest
// job, because the runtime can leave one worker waiting while it runs later ones.
type jobQueue struct {
	mutex      sync.Mutex
	jobs       []queuedJob
	oldestTime waitStart
}

type queuedJob struct {
	run       func()
	queueTime int64
}

// All Runners of a process share its processors.
var (
	unstartedJobs    jobQueue
	loopYieldTime    waitStart
	processStartTime = time.Now()
)

func getProcessTime() int64 { return int64(time.Since(processStartTime)) + 1 }

func (w *waitStart) isOverdue() bool {
	startTime := w.Load()
	return startTime != 0 && getProcessTime()-startTime > int64(maxStartDelay)
}

func (q *jobQueue) addJob(run func()) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.jobs = append(q.jobs, queuedJob{run, getProcessTime()})
	q.oldestTime.Store(q.jobs[0].queueTime)
}

func runOldestJob() {
	q := &unstartedJobs
	q.mutex.Lock()
	run := q.jobs[0].run
	if q.jobs = slices.Delete(q.jobs, 0, 1); len(q.jobs) > 0 {
		q.oldestTime.Store(q.jobs[0].queueTime)
	} else {
		q.oldestTime.Store(0)
	}
	q.mutex.Unlock()
	run()
}

// YieldToJobs gives up the caller's processor if a job of Runner.Go or a loop is waiting for one. Work
// that takes milliseconds of CPU time, and that no request waits for, calls it about every 0.1 ms.
func YieldToJobs() {
	if unstartedJobs.oldestTime.isOverdue() || loopYieldTime.isOverdue() {
		// runtime.Gosched would resume the caller before it takes a goroutine from another processor.
		time.Sleep(yieldDuration)
	}
}

// yieldLoop runs the jobs that no other processor has taken from the queue of the loop's processor.
func yieldLoop() {
	if unstartedJobs.oldestTime.isOverdue() {
		loopYieldTime.Store(getProcessTime())
		runtime.Gosched()
		loopYieldTime.Store(0)
	}
}
