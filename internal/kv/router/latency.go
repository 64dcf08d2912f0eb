package router

import "time"

const (
	// After maxSampleAge a voter is asked although a quorum does not need it. A gateway with few reads
	// therefore asks all voters, and a busy one notices a voter that has become faster.
	maxSampleAge = 20 * time.Millisecond
	// After maxTimedDuration the answer to a timed query counts as lost.
	maxTimedDuration = 500 * time.Millisecond
	// meanSampleCount is about the number of samples that latencyEstimate.mean covers.
	meanSampleCount = 8
)

// latencyEstimate times a node's answers to KindConfirm, which wait for neither a disk nor a quorum.
// As in TCP, one query is timed at a time, so an answer counts although its read has finished.
type latencyEstimate struct {
	// minimum never rises, or a standing queue would become part of it.
	mean, minimum time.Duration
	// timedID is the request ID of the unanswered query that was sent at startTime, or zero.
	timedID               uint64
	startTime, sampleTime time.Duration
}

// getTimeout returns the time after which an answer is late.
func (e *latencyEstimate) getTimeout() time.Duration { return e.mean + e.mean/2 }

func (e *latencyEstimate) needsSample(now time.Duration) bool {
	if e.timedID != 0 {
		return now-e.startTime >= maxTimedDuration
	}
	return e.mean == 0 || now-e.sampleTime >= maxSampleAge
}

// isResponsive reports whether the node has answered recently, and no answer is late.
func (e *latencyEstimate) isResponsive(now time.Duration) bool {
	if e.timedID != 0 {
		return now-e.startTime < e.getTimeout() && e.startTime-e.sampleTime < maxSampleAge
	}
	return !e.needsSample(now)
}

func (e *latencyEstimate) recordQuery(requestID uint64, now time.Duration) {
	if e.timedID == 0 || e.needsSample(now) {
		e.timedID, e.startTime = requestID, now
	}
}

func (e *latencyEstimate) recordResponse(requestID uint64, now time.Duration) {
	if requestID != e.timedID || requestID == 0 {
		return
	}
	sample := now - e.startTime
	if e.mean == 0 {
		e.mean, e.minimum = sample, sample
	}
	// One pause of the node must not lengthen the timeouts of many later queries.
	e.mean += (min(sample, 2*e.mean) - e.mean) / meanSampleCount
	e.timedID, e.sampleTime, e.minimum = 0, now, min(e.minimum, sample)
}
