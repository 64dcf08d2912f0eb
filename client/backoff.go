package client

import "time"

// During an outage, a client retries at most this many calls per tick, plus one for every two final
// results. Each call would otherwise be sent 25 times, and saturate the client and the gateways.
const (
	outageRetriesPerTick = 100
	outageTokensPerFinal = retryTokenCount / 2
)

// callSchedule groups calls by a time, so that a tick does not visit the calls that are not due.
type callSchedule[Call any] map[time.Duration][]*Call

func (s callSchedule[Call]) addCall(dueTime time.Duration, c *Call) {
	s[dueTime] = append(s[dueTime], c)
}

// takeDueCalls removes and returns the calls whose time is not after limit.
func (s callSchedule[Call]) takeDueCalls(limit time.Duration) (due []*Call) {
	for dueTime, calls := range s {
		if dueTime <= limit {
			due = append(due, calls...)
			delete(s, dueTime)
		}
	}
	return due
}

// takeCallsWhile removes and returns one call for each time that canTake returns true. It visits the
// groups in random order, so that calls for an unavailable range do not always precede the others.
func (s callSchedule[Call]) takeCallsWhile(canTake func() bool) (taken []*Call) {
	for dueTime, calls := range s {
		for index, c := range calls {
			if !canTake() {
				s[dueTime] = calls[index:]
				return taken
			}
			taken, calls[index] = append(taken, c), nil
		}
		delete(s, dueTime)
	}
	return taken
}

// scheduleRetry holds c for delay, or fails it if its deadline leaves no time for another attempt.
func (d *dispatcher[Request, Result]) scheduleRetry(c *call[Request, Result], delay time.Duration) {
	retryTime := d.client.getTime() + delay
	d.mutex.Lock()
	canRetry := retryTime+tickInterval < c.deadline && !d.isClosed
	if canRetry {
		d.backoff.addCall(retryTime.Truncate(time.Millisecond), c)
	}
	d.mutex.Unlock()
	if !canRetry {
		d.failCall(c)
	}
}

// releaseRetries runs once per tick. Its work is proportional to the calls that are due or expire.
func (d *dispatcher[Request, Result]) releaseRetries() {
	d.outageBudget.addTokens(outageRetriesPerTick * retryTokenCount)
	now := d.client.getTime()
	d.mutex.Lock()
	due := d.backoff.takeDueCalls(now)
	d.mutex.Unlock()
	released := due[:0]
	for _, c := range due {
		if c.isAmbiguous || c.lastStatus != attemptUnavailable || c.isAbandoned.Load() {
			released = append(released, c)
		} else {
			d.awaitingBudget.addCall(c.deadline.Truncate(tickInterval), c)
		}
	}
	for _, c := range d.awaitingBudget.takeDueCalls(now) {
		d.failCall(c)
	}
	d.delayCalls(append(released, d.awaitingBudget.takeCallsWhile(d.outageBudget.acquireRetry)...)...)
}
