package eventloop

import (
	"runtime"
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

// processorQueue tracks the jobs and loops that are runnable but have no processor.
type processorQueue struct {
	waitingCount atomic.Int64
	// progressTime is when the queue last became non-empty or shrank, since processStartTime.
	progressTime atomic.Int64
}

// All Runners of a process share its processors.
var (
	runnable         processorQueue
	processStartTime = time.Now()
)

func (q *processorQueue) beginWait() {
	if q.waitingCount.Load() == 0 {
		q.progressTime.Store(int64(time.Since(processStartTime)))
	}
	q.waitingCount.Add(1)
}

func (q *processorQueue) endWait() {
	q.progressTime.Store(int64(time.Since(processStartTime)))
	q.waitingCount.Add(-1)
}

func (q *processorQueue) isStalled() bool {
	return q.waitingCount.Load() > 0 && time.Since(processStartTime)-time.Duration(q.progressTime.Load()) > maxStartDelay
}

// YieldToJobs gives up the caller's processor if a job of Runner.Go or a loop is waiting for one. Work
// that takes milliseconds of CPU time, and that no request waits for, calls it about every 0.1 ms.
func YieldToJobs() {
	if runnable.isStalled() {
		// runtime.Gosched would resume the caller before it takes a goroutine from another processor.
		time.Sleep(yieldDuration)
	}
}

// yieldLoop runs the jobs that no other processor has taken from the queue of the loop's processor.
func yieldLoop() {
	if runnable.isStalled() {
		runnable.beginWait()
		runtime.Gosched()
		runnable.endWait()
	}
}
