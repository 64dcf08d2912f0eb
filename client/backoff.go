package client

import "time"

// During an outage, a client retries at most this many calls per tick, plus one for every two final
// results. Each call would otherwise be sent 25 times, and saturate the client and the gateways.
const (
	outageRetriesPerTick = 100
	outageTokensPerFinal = retryTokenCount / 2
)

// scheduleRetry holds c for delay, or fails it if its deadline leaves no time for another attempt.
func (d *dispatcher[Request, Result]) scheduleRetry(c *call[Request, Result], delay time.Duration) {
	retryTime := d.client.getTime() + delay
	d.mutex.Lock()
	canRetry := retryTime+tickInterval < c.deadline && !d.isClosed
	if canRetry {
		retryTime = retryTime.Truncate(time.Millisecond)
		d.backoff[retryTime] = append(d.backoff[retryTime], c)
	}
	d.mutex.Unlock()
	if !canRetry {
		d.failCall(c)
	}
}

// takeBackoffCalls removes and returns the calls whose retry time is not after limit.
func (d *dispatcher[Request, Result]) takeBackoffCalls(limit time.Duration) (due []*call[Request, Result]) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for retryTime, calls := range d.backoff {
		if retryTime <= limit {
			due = append(due, calls...)
			delete(d.backoff, retryTime)
		}
	}
	return due
}

// releaseRetries runs once per tick. A call for which the outage budget has no token waits again.
func (d *dispatcher[Request, Result]) releaseRetries() {
	d.outageBudget.addTokens(outageRetriesPerTick * retryTokenCount)
	due := d.takeBackoffCalls(d.client.getTime())
	released := due[:0]
	for _, c := range due {
		if c.isAmbiguous || c.lastStatus != attemptUnavailable || c.isAbandoned.Load() || d.outageBudget.acquireRetry() {
			released = append(released, c)
		} else {
			d.scheduleRetry(c, addJitter(maxRetryDelay))
		}
	}
	d.delayCalls(released...)
}
