package eventloop

import (
	"context"
	cryptorand "crypto/rand"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kalden/kalden/internal/base/invariant"
)

// Runner is the Loop of a real process. One batch reads the watched sockets, and runs the posted
// callbacks, the due timers and then the deferred callbacks.
type Runner struct {
	startTime time.Time
	random    *rand.Rand
	tasks     TaskSet
	parallel  parallelState
	// running holds the posted callbacks of the current batch.
	running, deferred []func()
	wakeup            chan struct{}
	timers            timerQueue
	// alarm ends a wait at alarmTime, which is zero once it has fired.
	alarm     *time.Timer
	alarmTime time.Duration
	// poller is nil where the system has none.
	poller *poller
	// sharedPoller is poller for other goroutines.
	sharedPoller atomic.Pointer[poller]
	batchCount   atomic.Uint64
	waits        waitPolicy
	// reservation is nil unless ReserveCPUWhenBusy has enabled it.
	reservation *cpuReservation
	pauses      pauseDetector
	// busyDuration is the total time of the finished batches.
	busyDuration time.Duration
	// idleWorkers hands a job of Go to a goroutine whose stack has already grown.
	idleWorkers chan func()
	stopped     chan struct{}

	mutex  sync.Mutex
	posted []func()
}

// NewRunner returns a loop that executes nothing until Run is called.
func NewRunner() *Runner {
	var seed [32]byte
	_, _ = cryptorand.Read(seed[:]) // Documented never to fail.
	return &Runner{
		startTime:   time.Now(),
		random:      rand.New(rand.NewChaCha8(seed)),
		wakeup:      make(chan struct{}, 1),
		alarm:       time.NewTimer(never),
		idleWorkers: make(chan func()),
		stopped:     make(chan struct{}),
	}
}

// Run executes callbacks until ctx is done. It does not wait for work started by Go.
func (r *Runner) Run(ctx context.Context) {
	defer close(r.stopped)
	defer r.tasks.Stop()
	r.poller = openPoller(r.signalWakeup)
	r.sharedPoller.Store(r.poller)
	defer r.poller.closePoller()
	r.waits.canKeepProcessor = runtime.GOMAXPROCS(0) >= minKeepingProcessorCount
	for batchTime := r.Now(); ctx.Err() == nil; {
		r.runBatch()
		waitTime := r.Now()
		r.busyDuration += waitTime - batchTime
		r.pauses.checkInterval(batchTime, waitTime, true)
		if delay := r.waits.getBatchDelay(waitTime - batchTime); delay > 0 {
			sleepThread(delay)
		}
		r.waitForWork(ctx, waitTime)
		nextBatchTime := r.Now()
		r.pauses.checkInterval(max(waitTime, r.timers.getNextDueTime()), nextBatchTime, false)
		if r.waits.recordCycle(waitTime-batchTime, nextBatchTime-waitTime) && r.reservation != nil {
			if r.waits.isPinned = r.reservation.isPinned.Load(); r.waits.isBusy && !r.waits.isSharing {
				r.reservation.signalDemand()
			}
		}
		batchTime = nextBatchTime
	}
}

func (r *Runner) runBatch() {
	r.batchCount.Add(1)
	r.poller.runCallbacks()
	r.mutex.Lock()
	r.running, r.posted = r.posted, r.running[:0]
	select {
	case <-r.wakeup:
	default:
	}
	r.mutex.Unlock()
	for _, callback := range r.running {
		callback()
	}
	clear(r.running)
	r.timers.runDueTimers(r.Now())
	for index := 0; index < len(r.deferred); index++ {
		r.deferred[index]()
	}
	clear(r.deferred)
	r.deferred = r.deferred[:0]
}

// waitForWork blocks until the next batch may have work, or until ctx is done.
func (r *Runner) waitForWork(ctx context.Context, startTime time.Duration) {
	dueTime, now := r.timers.getNextDueTime(), startTime
	for keepsProcessor := true; keepsProcessor; now = r.Now() {
		keepsProcessor = r.waits.shouldKeepProcessor(now - startTime)
		// The goroutine of a pinned loop takes two wake-ups to yield.
		if !r.waits.isPinned {
			yieldLoop()
		}
		if r.poller.findReadable() || len(r.wakeup) > 0 || dueTime < now {
			return
		}
		if keepsProcessor {
			r.poller.blockThread(r.wakeup, min(dueTime-now, maxKeptWaitDuration))
		}
	}
	if dueTime != r.alarmTime {
		r.alarmTime = dueTime
		r.alarm.Reset(dueTime - now)
	}
	r.poller.requestWakeup()
	select {
	case <-r.wakeup:
	case <-r.alarm.C:
		r.alarmTime = 0
	case <-ctx.Done():
	}
	r.poller.findReadable()
}

// GetBatchCount returns the number of batches that have begun. Any goroutine may call it.
func (r *Runner) GetBatchCount() uint64 { return r.batchCount.Load() }

// GetBusyDuration returns the total time of the finished batches. Call it on the loop.
func (r *Runner) GetBusyDuration() time.Duration { return r.busyDuration }

// Now implements Loop.
func (r *Runner) Now() time.Duration { return time.Since(r.startTime) }

// GetUptime implements Loop.
func (r *Runner) GetUptime() time.Duration {
	var uptime unix.Timespec
	if err := unix.ClockGettime(uptimeClockID, &uptime); err != nil {
		invariant.Failf("clock_gettime with clock_id=%d: %v", uptimeClockID, err)
	}
	return time.Duration(uptime.Nano())
}

// GetWallTime implements Loop.
func (r *Runner) GetWallTime() time.Time { return time.Now() }

// GetRandom implements Loop.
func (r *Runner) GetRandom() *rand.Rand { return r.random }

// GetTasks implements Loop.
func (r *Runner) GetTasks() *TaskSet { return &r.tasks }

// Post implements Loop.
func (r *Runner) Post(callback func()) {
	r.mutex.Lock()
	r.posted = append(r.posted, callback)
	isFirst := len(r.posted) == 1
	r.mutex.Unlock()
	if isFirst {
		r.signalWakeup()
	}
}

func (r *Runner) signalWakeup() {
	select {
	case r.wakeup <- struct{}{}:
		r.sharedPoller.Load().interruptThread()
	default:
	}
}

// After implements Loop.
func (r *Runner) After(delay time.Duration, callback func()) {
	now := r.Now()
	r.timers.addTimer(now+min(max(delay, 0), never-now), callback)
}

// Defer implements Loop.
func (r *Runner) Defer(callback func()) { r.deferred = append(r.deferred, callback) }

// Go implements Loop.
func (r *Runner) Go(work, done func()) {
	unstartedJobs.addJob(func() {
		work()
		r.Post(done)
	})
	r.startJob(runOldestJob)
}

func (r *Runner) startJob(job func()) {
	select {
	case r.idleWorkers <- job:
	default:
		go r.runWorker(job)
	}
	if r.waits.shouldKeepProcessor(0) {
		ExpediteGoroutine()
	}
}

func (r *Runner) runWorker(job func()) {
	for {
		job()
		select {
		case job = <-r.idleWorkers:
		case <-r.stopped:
			return
		}
	}
}
