package eventloop

import (
	"context"
	cryptorand "crypto/rand"
	"math/rand/v2"
	"sync"
	"time"
)

// Runner is the Loop of a real process.
type Runner struct {
	startTime time.Time
	random    *rand.Rand
	tasks     TaskSet
	parallel  parallelState
	deferred  []func()
	wakeup    chan struct{}
	// minBatchInterval belongs to the loop.
	minBatchInterval time.Duration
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
		idleWorkers: make(chan func()),
		stopped:     make(chan struct{}),
	}
}

// Run executes callbacks until ctx is done. It does not wait for work started by Go.
func (r *Runner) Run(ctx context.Context) {
	defer close(r.stopped)
	defer r.tasks.Stop()
	var batch []func()
	var batchTime time.Duration
	for {
		if r.minBatchInterval > 0 {
			time.Sleep(batchTime + r.minBatchInterval - r.Now())
			batchTime = r.Now()
		}
		r.mutex.Lock()
		batch, r.posted = r.posted, batch[:0]
		r.mutex.Unlock()
		for _, callback := range batch {
			callback()
		}
		clear(batch)
		for index := 0; index < len(r.deferred); index++ {
			r.deferred[index]()
		}
		clear(r.deferred)
		r.deferred = r.deferred[:0]
		select {
		case <-r.wakeup:
		case <-ctx.Done():
			return
		}
	}
}

// SetMinBatchInterval sets the least time between the starts of two batches of callbacks, which
// trades latency for fewer and larger messages. Call it on the loop.
func (r *Runner) SetMinBatchInterval(interval time.Duration) { r.minBatchInterval = interval }

// Now implements Loop.
func (r *Runner) Now() time.Duration { return time.Since(r.startTime) }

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
		select {
		case r.wakeup <- struct{}{}:
		default:
		}
	}
}

// After implements Loop.
func (r *Runner) After(delay time.Duration, callback func()) {
	time.AfterFunc(delay, func() { r.Post(callback) })
}

// Defer implements Loop.
func (r *Runner) Defer(callback func()) { r.deferred = append(r.deferred, callback) }

// Go implements Loop.
func (r *Runner) Go(work, done func()) {
	r.startJob(func() {
		work()
		r.Post(done)
	})
}

func (r *Runner) startJob(job func()) {
	select {
	case r.idleWorkers <- job:
	default:
		go r.runWorker(job)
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
