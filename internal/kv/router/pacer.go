package router

import "time"

// These durations describe networks, not failures, so they are not scaled.
const (
	// toleratedQueueingDelay covers the jitter of a network and of two event loops that have no backlog.
	toleratedQueueingDelay = time.Millisecond
	// A flush delays the next by at most maxIntervalPerFrame for each of its frames, and maxFlushInterval in all.
	maxIntervalPerFrame = time.Millisecond
	maxFlushInterval    = 10 * time.Millisecond
)

// pacer spaces flushes by the time for which the gateway's packets queue, and so not at all where
// they do not. Fewer and larger frames then drain the queue, which would otherwise grow without
// bound: a gateway that flushes after every loop batch sends more packets than some networks carry.
type pacer struct {
	// queueingDelay is that of the query sent at sampleTime, the latest that has been answered.
	queueingDelay, sampleTime time.Duration
	lastFlushTime             time.Duration
	lastFrameCount            int
	// postponedUntil is the time of the timer of a postponed flush, or zero.
	postponedUntil time.Duration
}

// recordQueueingDelay takes the excess over its node's fastest answer of a query sent at sendTime.
// It is not smoothed, because the queue would grow while the average follows it.
func (r *Router) recordQueueingDelay(sendTime, delay time.Duration) {
	// A query that a later one has overtaken was delayed by its node, not by a queue that all share.
	if p := &r.pacer; sendTime > p.sampleTime {
		if p.sampleTime, p.queueingDelay = sendTime, delay; p.postponedUntil != 0 {
			r.scheduleFlush()
		}
	}
}

func (p *pacer) recordFlush(now time.Duration, frameCount int) {
	if frameCount > 0 {
		p.lastFlushTime, p.lastFrameCount = now, frameCount
	}
}

// postponeFlush reports whether a flush must wait, and if so schedules it.
func (r *Router) postponeFlush(now time.Duration) bool {
	p := &r.pacer
	flushTime := p.lastFlushTime + min(p.queueingDelay-toleratedQueueingDelay, time.Duration(p.lastFrameCount)*maxIntervalPerFrame, maxFlushInterval)
	if now >= flushTime {
		p.postponedUntil = 0
		return false
	}
	if p.postponedUntil != flushTime {
		p.postponedUntil = flushTime
		r.loop.After(flushTime-now, r.scheduleFlush)
	}
	return true
}
