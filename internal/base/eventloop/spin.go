package eventloop

import "time"

const (
	// A wait of at most maxSpinDuration raises the score by 1, up to maxSpinScore, and a longer one
	// lowers it by longWaitPenalty. The loop spins from minSpinScore on, so an idle one never does.
	maxSpinDuration            = time.Millisecond
	minSpinScore, maxSpinScore = 32, 64
	longWaitPenalty            = 4
	// Beside batches that average over maxSpinBatchDuration, a wake-up is a small delay and CPU time
	// is scarce. The average covers about batchHistoryLength batches.
	maxSpinBatchDuration = 100 * time.Microsecond
	batchHistoryLength   = 256
	// With fewer processors, spinning would delay the loop's own jobs.
	minSpinProcessorCount = 4
)

// spinPolicy decides whether the loop polls for work before it blocks. Waking a thread takes about
// as long as a small batch does (journal/latency.md).
type spinPolicy struct {
	isAllowed bool
	// isPinned means that no other thread can use the time that the loop does not spin.
	isPinned bool
	// isSharing means that other goroutines need the processor while the loop has no work.
	isSharing         bool
	score             int
	meanBatchDuration time.Duration
}

func (p *spinPolicy) shouldSpin(waitDuration time.Duration) bool {
	return p.isAllowed && !p.isSharing && p.score >= minSpinScore && (p.isPinned || p.meanBatchDuration <= maxSpinBatchDuration) && waitDuration < maxSpinDuration
}

// ShareProcessor sets whether the loop gives up its processor whenever it waits. Call it on the loop.
func (r *Runner) ShareProcessor(isSharing bool) { r.spin.isSharing = isSharing }

func (p *spinPolicy) sleepBetweenBatches(delay time.Duration) {
	// A sleeping thread keeps its processor until the runtime takes it away, which can take 10 ms.
	if p.isSharing {
		time.Sleep(delay)
	} else {
		sleepThread(delay)
	}
}

func (p *spinPolicy) recordCycle(batchDuration, waitDuration time.Duration) {
	p.meanBatchDuration += (min(batchDuration, maxSpinDuration) - p.meanBatchDuration) / batchHistoryLength
	if waitDuration < maxSpinDuration {
		p.score = min(p.score+1, maxSpinScore)
	} else {
		p.score = max(p.score-longWaitPenalty, 0)
	}
}

// ExpediteGoroutine lets another thread take the goroutine that the caller has just woken. The
// runtime otherwise reserves the latest one for the caller's thread, for the length of a sleep.
func ExpediteGoroutine() { go func() {}() }
