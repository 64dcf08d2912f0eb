package eventloop

import (
	"context"
	"io"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// minReservingCPUCount leaves the jobs of a process enough CPUs. At most one in cpusPerReservation is reserved.
	minReservingCPUCount = 8
	cpusPerReservation   = 4
	// reservationInterval is the time between two adjustments, which happen only while the loop is busy.
	reservationInterval = 2 * loadWindowDuration
	// A loop that waits for its CPU for over maxRunDelayPercent of maxContendedCount intervals in a row shares it
	// with a program that ignores the reservation; the others leave within one. It releases the CPU, and
	// reserves none for contentionPauseCount intervals.
	maxContendedCount    = 3
	maxRunDelayPercent   = 25
	contentionPauseCount = 25
)

// cpuScheduler is the kernel's interface to a cpuReservation.
type cpuScheduler interface {
	// claimCPU returns nil if a process of this machine holds a claim of cpu. The claim ends with the process.
	claimCPU(cpu int) io.Closer
	isClaimed(cpu int) bool
	setAffinities(loopCPUs, workerCPUs []int) error
	// readRunDelay returns the total time for which the loop's thread was runnable and did not run.
	readRunDelay() (time.Duration, error)
}

// cpuReservation gives a busy loop a CPU of its own, and keeps the other threads of its process off the
// CPUs of all such loops. Some kernels queue a woken thread behind a running one although other CPUs
// are idle (journal/decisions/cpu-affinity.md).
type cpuReservation struct {
	scheduler   cpuScheduler
	allowedCPUs []int
	isPinned    atomic.Bool
	// demand has an element if the loop was busy since the last adjustment.
	demand chan struct{}

	mutex sync.Mutex
	// claim is nil unless loopCPU is reserved.
	claim                      io.Closer
	loopCPU                    int
	workerCPUs                 []int
	runDelay                   time.Duration
	contendedCount, pauseCount int
	isDisabled                 bool
}

// ReserveCPUWhenBusy makes the loop take a CPU for itself while it is busy, if the machine has one to spare.
// The goroutine that will call Run calls it, before any task is spawned. At most one loop of a process may.
func (r *Runner) ReserveCPUWhenBusy() {
	cpus, err := listAllowedCPUs()
	if err != nil || len(cpus) < minReservingCPUCount || runtime.GOMAXPROCS(0) < minKeepingProcessorCount {
		return
	}
	// The runtime would otherwise follow each change of affinity, which stops all goroutines.
	runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	// A task must be resumed with the thread lock that it was spawned with, so the lock is permanent.
	r.reservation = &cpuReservation{scheduler: lockLoopThread(), allowedCPUs: cpus, workerCPUs: cpus, demand: make(chan struct{}, 1)}
	go r.reservation.followDemand(r.stopped)
}

// AvoidReservedCPUs keeps the threads of a process without a loop off the CPUs that loops have reserved, until ctx is done.
func AvoidReservedCPUs(ctx context.Context) {
	cpus, err := listAllowedCPUs()
	if err != nil || len(cpus) < minReservingCPUCount {
		return
	}
	for restrictedCPUs := cpus; ctx.Err() == nil; time.Sleep(loadWindowDuration) {
		if freeCPUs := listUnclaimedCPUs(newScheduler(), cpus); !slices.Equal(freeCPUs, restrictedCPUs) {
			restrictedCPUs = freeCPUs
			_ = restrictThreads(freeCPUs, 0) // Only the latency depends on it.
		}
	}
}

func listReservableCPUs(cpus []int) []int { return cpus[len(cpus)-len(cpus)/cpusPerReservation:] }

func listUnclaimedCPUs(scheduler cpuScheduler, cpus []int) []int {
	return slices.DeleteFunc(slices.Clone(cpus), func(cpu int) bool { return cpu >= listReservableCPUs(cpus)[0] && scheduler.isClaimed(cpu) })
}

// DisableCPUReservation restores the affinity of all threads, which a program that replaces the process would inherit.
func (r *Runner) DisableCPUReservation() {
	if c := r.reservation; c != nil {
		c.mutex.Lock()
		c.isDisabled = true
		c.mutex.Unlock()
		c.adjustAffinity(false)
	}
}

func (c *cpuReservation) signalDemand() {
	select {
	case c.demand <- struct{}{}:
	default:
	}
}

func (c *cpuReservation) followDemand(stopped <-chan struct{}) {
	for {
		select {
		case <-stopped:
			return
		case <-c.demand:
		}
		c.adjustAffinity(true)
		if time.Sleep(reservationInterval); len(c.demand) == 0 {
			c.adjustAffinity(false)
		}
	}
}

func (c *cpuReservation) adjustAffinity(isBusy bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	previousDelay := c.runDelay
	var err error
	c.runDelay, err = c.scheduler.readRunDelay()
	c.pauseCount = max(c.pauseCount-1, 0)
	if c.contendedCount++; c.claim == nil || c.runDelay-previousDelay <= reservationInterval*maxRunDelayPercent/100 {
		c.contendedCount = 0
	} else if c.contendedCount == maxContendedCount {
		c.pauseCount = contentionPauseCount
	}
	isActive := isBusy && err == nil && !c.isDisabled
	candidates := listReservableCPUs(c.allowedCPUs)
	if !isActive || c.pauseCount > 0 {
		c.releaseClaim()
	} else {
		// Processes in different network namespaces do not see each other's claims, and so must not agree on an order.
		for _, index := range rand.Perm(len(candidates)) {
			if c.claim == nil {
				c.claim, c.loopCPU = c.scheduler.claimCPU(candidates[index]), candidates[index]
			}
		}
	}
	workerCPUs := c.allowedCPUs
	if isActive {
		workerCPUs = listUnclaimedCPUs(c.scheduler, c.allowedCPUs)
	}
	if (c.claim != nil) == c.isPinned.Load() && slices.Equal(workerCPUs, c.workerCPUs) {
		return
	}
	loopCPUs := workerCPUs
	if c.claim != nil {
		loopCPUs = []int{c.loopCPU}
	}
	if c.workerCPUs = workerCPUs; c.scheduler.setAffinities(loopCPUs, workerCPUs) != nil {
		// The process's cpuset has changed, or it may not set affinities.
		c.isDisabled, c.workerCPUs = true, c.allowedCPUs
		c.releaseClaim()
		_ = c.scheduler.setAffinities(c.allowedCPUs, c.allowedCPUs) // The kernel ignores the CPUs that are gone.
	}
	c.isPinned.Store(c.claim != nil)
}

func (c *cpuReservation) releaseClaim() {
	if c.claim != nil {
		_ = c.claim.Close() // A claim holds no data.
		c.claim = nil
	}
}
