package eventloop

import "time"

const (
	// A loop becomes busy if its batches take busyPercent of a window, and stays so down to stillBusyPercent.
	loadWindowDuration            = 100 * time.Millisecond
	busyPercent, stillBusyPercent = 35, 25
	// A loop with minActiveBatchCount batches in a window keeps its processor for waits of up to maxKeptWaitDuration.
	minActiveBatchCount = 50
	maxKeptWaitDuration = 2 * time.Millisecond
	// With fewer processors, keeping one would delay the loop's own jobs.
	minKeepingProcessorCount = 4
)

// waitPolicy decides whether the loop waits in a system call or in the Go scheduler, which takes up to
// three thread wake-ups to resume it instead of one (journal/decisions/cpu-affinity.md).
type waitPolicy struct {
	canKeepProcessor bool
	// isPinned means that the loop has a CPU of its own.
	isPinned bool
	// isSharing means that other goroutines need the processor while the loop has no work.
	isSharing bool
	// batchInterval is the argument of SetBatchInterval.
	batchInterval time.Duration
	// isBusy and isActive describe the previous window.
	isBusy, isActive bool
	window           loadWindow
}

type loadWindow struct {
	batchCount           int
	batchTime, totalTime time.Duration
}

func (p *waitPolicy) shouldKeepProcessor(waitDuration time.Duration) bool {
	return p.canKeepProcessor && !p.isSharing && p.isActive && waitDuration < maxKeptWaitDuration
}

// ShareProcessor sets whether the loop gives up its processor whenever it waits. Call it on the loop.
func (r *Runner) ShareProcessor(isSharing bool) { r.waits.isSharing = isSharing }

// SetBatchInterval sets the least time between the starts of two batches, so that more events share each frame and
// wake-up. It applies only while the loop keeps its processor. Call it on the loop.
func (r *Runner) SetBatchInterval(interval time.Duration) { r.waits.batchInterval = interval }

// getBatchDelay returns the time for which the loop ignores events after a batch of batchDuration.
func (p *waitPolicy) getBatchDelay(batchDuration time.Duration) time.Duration {
	if !p.shouldKeepProcessor(0) {
		return 0
	}
	return max(p.batchInterval-batchDuration, 0)
}

// recordCycle reports whether the cycle ends a window.
func (p *waitPolicy) recordCycle(batchDuration, waitDuration time.Duration) bool {
	w := &p.window
	w.batchCount, w.batchTime, w.totalTime = w.batchCount+1, w.batchTime+batchDuration, w.totalTime+batchDuration+waitDuration
	if w.totalTime < loadWindowDuration {
		return false
	}
	percent := w.batchTime * 100 / w.totalTime
	p.isBusy = percent >= busyPercent || p.isBusy && percent >= stillBusyPercent
	p.isActive, p.window = w.batchCount >= minActiveBatchCount, loadWindow{}
	return true
}

// ExpediteGoroutine lets another thread take the goroutine that the caller has just woken. The
// runtime otherwise reserves the latest one for the caller's thread, for the length of a sleep.
func ExpediteGoroutine() { go func() {}() }
