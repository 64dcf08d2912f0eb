package client

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
)

// A proxy that ends TLS opens a connection for each unary call, so a burst can delay the heartbeats until their stream ends, which
// repeats the burst. Such an end reduces the limit to reducedUnaryCallCount, from which it grows by one per unaryLimitGrowthInterval.
const (
	reducedUnaryCallCount    = 64
	unaryLimitGrowthInterval = 20 * time.Millisecond
)

// unaryLimit bounds the unary calls in flight to one gateway.
type unaryLimit struct {
	permits  *semaphore.Weighted
	maxCount int64

	mutex sync.Mutex
	// callCount permits belong to calls. withheldCount permits are held to reduce the limit.
	callCount, withheldCount int64
	// reductionTime is zero before the first reduction.
	reductionTime time.Time
}

func (l *unaryLimit) acquirePermit(ctx context.Context) error {
	l.mutex.Lock()
	l.adjustPermits(0)
	l.mutex.Unlock()
	if err := l.permits.Acquire(ctx, 1); err != nil {
		return err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.callCount++
	return nil
}

// releasePermit takes whether the end of its stream has cancelled the call.
func (l *unaryLimit) releasePermit(hasStreamEnded bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if hasStreamEnded && l.callCount > reducedUnaryCallCount {
		l.reductionTime = time.Now()
	}
	l.callCount--
	l.adjustPermits(1)
}

// adjustPermits takes over freedCount permits, and then withholds as many as the present limit requires. The caller holds mutex.
func (l *unaryLimit) adjustPermits(freedCount int64) {
	requiredCount := max(0, l.maxCount-reducedUnaryCallCount-int64(time.Since(l.reductionTime)/unaryLimitGrowthInterval))
	if l.withheldCount += freedCount; l.withheldCount > requiredCount {
		l.permits.Release(l.withheldCount - requiredCount)
		l.withheldCount = requiredCount
	}
	for l.withheldCount < requiredCount && l.permits.TryAcquire(1) {
		l.withheldCount++
	}
}
