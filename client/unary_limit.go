package client

import (
	"container/list"
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// A proxy that ends TLS opens a connection for each unary call, so a burst can delay the heartbeats until their stream ends, which
// repeats the burst on the next stream. A stream that falls silent within maxBurstDelay of its opening therefore reduces the limit to
// reducedUnaryCallCount, from which it grows by one per unaryLimitGrowthInterval.
const (
	maxBurstDelay            = 3 * time.Second
	reducedUnaryCallCount    = 64
	unaryLimitGrowthInterval = 20 * time.Millisecond
)

// A method has at most maxCallsPerFreePermit calls in flight for each permit that remains, so waiting calls leave room for other methods.
// Only a method without a call in flight gets one of the last sparePermitCount permits, so that several such methods block no other.
const (
	maxCallsPerFreePermit = 8
	sparePermitCount      = 16
)

// unaryLimit bounds the unary calls in flight to one gateway.
type unaryLimit struct {
	maxCount int
	// isProbing and isPaused belong to probeUpload.
	isProbing atomic.Bool

	mutex sync.Mutex
	// The limit is maxCount minus withheldCount.
	callCount, withheldCount int
	isPaused                 bool
	queuesByMethod           map[string]*methodQueue
}

type methodQueue struct {
	callCount int
	// These hold, oldest first, a channel for each waiting call, which is closed when it has its permit. Retries go first, because they have less time left.
	retries, firstAttempts list.List
}

func (l *unaryLimit) acquirePermit(ctx context.Context, method string, isRetry bool) error {
	isGranted := make(chan struct{})
	l.mutex.Lock()
	queue := l.queuesByMethod[method]
	if queue == nil {
		queue = new(methodQueue)
		l.queuesByMethod[method] = queue
	}
	waiters := &queue.firstAttempts
	if isRetry {
		waiters = &queue.retries
	}
	waiter := waiters.PushBack(isGranted)
	l.grantPermits()
	l.mutex.Unlock()
	select {
	case <-isGranted:
		return nil
	case <-ctx.Done():
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	select {
	case <-isGranted:
		return nil
	default:
		waiters.Remove(waiter)
		return ctx.Err()
	}
}

func (l *unaryLimit) releasePermit(method string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.callCount--
	l.queuesByMethod[method].callCount--
	l.grantPermits()
}

func (l *unaryLimit) setPaused(isPaused bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isPaused = isPaused
	l.grantPermits()
}

// hasFreePermit requires mutex.
func (l *unaryLimit) hasFreePermit(queue *methodQueue) bool {
	freeCount := l.maxCount - l.withheldCount - l.callCount
	if queue.callCount > 0 {
		freeCount -= sparePermitCount
	}
	return queue.callCount < maxCallsPerFreePermit*freeCount && !l.isPaused
}

// grantPermits requires mutex.
func (l *unaryLimit) grantPermits() {
	for _, queue := range l.queuesByMethod {
		for _, waiters := range []*list.List{&queue.retries, &queue.firstAttempts} {
			for waiters.Len() > 0 && l.hasFreePermit(queue) {
				l.callCount++
				queue.callCount++
				close(waiters.Remove(waiters.Front()).(chan struct{}))
			}
		}
	}
}

// recordSilence precedes the end of a silent stream, whose latest message came responsiveDuration after its first.
func (l *unaryLimit) recordSilence(responsiveDuration time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.callCount <= reducedUnaryCallCount || responsiveDuration >= maxBurstDelay && l.withheldCount == 0 {
		return
	}
	if l.withheldCount == 0 {
		time.AfterFunc(unaryLimitGrowthInterval, l.growLimit)
	}
	l.withheldCount = l.maxCount - sparePermitCount - reducedUnaryCallCount
}

func (l *unaryLimit) growLimit() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.withheldCount--; l.withheldCount > 0 {
		time.AfterFunc(unaryLimitGrowthInterval, l.growLimit)
	}
	l.grantPermits()
}
