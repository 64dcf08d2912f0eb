package client

import (
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// A probe may take minProbeTimeout, and the upload time of the requests before it: at 100 Mbit/s if another gateway may be
// faster, and otherwise at 1 Mbit/s. A gateway counts as slow for slowUploadDuration after a probe has exceeded the first.
const (
	minProbeTimeout       = time.Second
	fastUploadTimePerByte = 80 * time.Nanosecond
	slowUploadTimePerByte = 8 * time.Microsecond
	slowUploadDuration    = 10 * time.Minute
)

// isProbeOverdue reports whether the latest probe has exceeded its timeout after probeAge. A slow link to a proxy that ends TLS looks
// like a stalled one, so its calls move once, and stay when a second gateway proves slow too.
func (s *stream[Request, Result]) isProbeOverdue(probeAge time.Duration) bool {
	if probeAge <= minProbeTimeout+time.Duration(s.bytesBeforeProbe)*fastUploadTimePerByte {
		return false
	}
	return s.recordSlowUpload() || probeAge > minProbeTimeout+time.Duration(s.bytesBeforeProbe)*slowUploadTimePerByte
}

// recordSlowUpload marks the gateway as slow, and reports whether its calls can move to one that may be faster.
func (s *stream[Request, Result]) recordSlowUpload() bool {
	c := s.dispatcher.client
	now := c.getTime()
	c.slowUploadEndTimes[s.gatewayIndex].Store(int64(now + slowUploadDuration))
	hasSlowGateway := false
	for index := range c.slowUploadEndTimes {
		hasSlowGateway = hasSlowGateway || index != s.gatewayIndex && int64(now) < c.slowUploadEndTimes[index].Load()
	}
	return !hasSlowGateway && s.dispatcher.hasReadyGateway(s.gatewayIndex) && c.options.canAttemptAgain(1)
}

const uploadCheckTickCount = int64(250 * time.Millisecond / tickInterval)

// detectLateUpload counts a tick, and reports whether the calls in flight are to move because the gateway receives them too slowly
// for their timeout. Calls that wait inside the gateway give the same estimate, so a probe has to confirm that the link delays them.
func (s *stream[Request, Result]) detectLateUpload() bool {
	if s.uploadTickCount++; s.uploadTickCount%uploadCheckTickCount != 0 {
		return false
	}
	duration, uploadedBytes := time.Duration(s.uploadTickCount)*tickInterval, s.uploadedBytes.Load()
	isLate := s.isOpen.Load() && uploadedBytes >= minProgressBytes &&
		s.shouldRepeatUpload(float64(s.countBacklogBytes())/float64(uploadedBytes)*duration.Seconds())
	if s.isProbing.Load() {
		return isLate && duration >= minProbeTimeout && s.hasGatewayWithSmallBacklog() && s.recordSlowUpload()
	}
	if s.resetUploadRate(); isLate {
		s.startProbe()
	}
	return false
}

// A call can afford to be repeated if its timeout is minRepeatableTimeoutFactor times the duration of its upload. On the client's own
// slow link, the repetition also shares the link with the rest of the first attempt.
const minRepeatableTimeoutFactor = 3

// shouldRepeatUpload reports whether an upload of uploadSeconds fails a call in flight, and a repetition fails none of the others.
func (s *stream[Request, Result]) shouldRepeatUpload(uploadSeconds float64) bool {
	var hasLateCall, hasUnrepeatableCall bool
	s.visitTimeouts(func(timeout time.Duration) {
		seconds := max(timeout, s.dispatcher.client.options.Timeout).Seconds()
		hasLateCall = hasLateCall || seconds < uploadSeconds
		hasUnrepeatableCall = hasUnrepeatableCall || uploadSeconds <= seconds && seconds < minRepeatableTimeoutFactor*uploadSeconds
	})
	return hasLateCall && !hasUnrepeatableCall
}

// countBacklogBytes is countBytesInFlight with the unary requests of all streams of the connection.
func (s *stream[Request, Result]) countBacklogBytes() int64 {
	return s.countBytesInFlight() - s.unaryBytes.Load() + s.dispatcher.client.unaryBytes[s.gatewayIndex].Load()
}

// hasGatewayWithSmallBacklog is false if the connections share the client's own slow link, however unevenly.
func (s *stream[Request, Result]) hasGatewayWithSmallBacklog() bool {
	maxBytes := s.countBacklogBytes() / 4
	return slices.ContainsFunc(s.dispatcher.streams, func(other *stream[Request, Result]) bool {
		return other.gatewayIndex != s.gatewayIndex && other.isOpen.Load() && other.countBacklogBytes() < maxBytes
	})
}

func (s *stream[Request, Result]) resetUploadRate() {
	s.uploadTickCount = 0
	s.uploadedBytes.Store(0)
}

// startProbe sends a health check, unless one is in flight.
func (s *stream[Request, Result]) startProbe() {
	if !s.isProbing.CompareAndSwap(false, true) {
		return
	}
	s.resetUploadRate()
	s.bytesBeforeProbe = s.countBytesInFlight()
	c, current := s.dispatcher.client, s.session.Load()
	c.goroutines.Go(func() {
		c.sendHealthCheck(current.ctx, s.gatewayIndex)
		s.unansweredTickCount.Store(0)
		s.isProbing.Store(false)
	})
}

func (s *stream[Request, Result]) countBytesInFlight() int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	byteCount := s.unaryBytes.Load()
	for _, message := range s.inFlight.messages {
		for _, c := range message.calls {
			if c != nil {
				byteCount += int64(c.size)
			}
		}
	}
	return byteCount
}

// getLongestTimeout returns the longest timeout of a call in flight, and at least Options.Timeout.
func (s *stream[Request, Result]) getLongestTimeout() time.Duration {
	longest := s.dispatcher.client.options.Timeout
	s.visitTimeouts(func(timeout time.Duration) { longest = max(longest, timeout) })
	return longest
}

// visitTimeouts calls visit, under mutex, with the timeouts of the calls in flight.
func (s *stream[Request, Result]) visitTimeouts(visit func(time.Duration)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for timeout := range s.unaryBytesByTimeout {
		visit(timeout)
	}
	for _, message := range s.inFlight.messages {
		for _, c := range message.calls {
			if c != nil {
				visit(c.timeout)
			}
		}
	}
}

// addUnaryBytes records the start of a unary call, or its end with a negative byteCount.
func (s *stream[Request, Result]) addUnaryBytes(byteCount int64, timeout time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.unaryBytes.Add(byteCount)
	s.dispatcher.client.unaryBytes[s.gatewayIndex].Add(byteCount)
	if s.unaryBytesByTimeout[timeout] += byteCount; s.unaryBytesByTimeout[timeout] == 0 {
		delete(s.unaryBytesByTimeout, timeout)
	}
}

// detectStall counts a tick, and reports whether requests no longer reach the gateway. Heartbeats show only the
// other direction, so it sends a probe once calls have had no answer for tickLimit ticks.
func (s *stream[Request, Result]) detectStall(tickLimit int64) bool {
	if !s.isOpen.Load() || !s.isProbing.Load() && !s.hasCallsInFlight() {
		s.unansweredTickCount.Store(0)
		return false
	}
	tickCount := s.unansweredTickCount.Add(1)
	if tickCount > tickLimit {
		s.startProbe()
	}
	return s.isProbeOverdue(time.Duration(tickCount-tickLimit) * tickInterval)
}

// A heartbeat takes less than heartbeatBytes, which its receiver deducts. Those that are not received yet stay below idleBurstBytes for
// each of StreamsPerGateway, and acknowledgements below idleBytesPerTick. With one stream, a full TCP segment counts as progress.
const (
	heartbeatBytes   = 64
	idleBytesPerTick = 32
	idleBurstBytes   = 256
	minProgressBytes = 1024
)

// observeProgress treats a part of a large message as an answer. On a slow link, heartbeats and probes wait behind it.
func (s *stream[Request, Result]) observeProgress() {
	c, previous := s.dispatcher.client, s.receivedBytes
	streamCount := int64(c.options.StreamsPerGateway)
	s.receivedBytes = c.transportCredentials[s.gatewayIndex].receivedBytes.Load()
	if s.surplusBytes = max(0, s.surplusBytes+s.receivedBytes-previous-idleBytesPerTick); s.surplusBytes < minProgressBytes+idleBurstBytes*streamCount {
		return
	}
	s.surplusBytes = 0
	s.unansweredTickCount.Store(0)
	if tickCount := s.silentTickCount.Load(); tickCount > 0 { // It is negative during callbacks.
		s.silentTickCount.CompareAndSwap(tickCount, 0)
	}
}

// After reopenTickCount ticks, a stream sends nothing for up to drainTickCount ticks, so that its calls in flight can end.
const (
	reopenTickCount = int64(time.Second / tickInterval)
	drainTickCount  = reopenTickCount / 2
)

// leaveUnreadyGateway ends a stream that finishes no call while no gateway is ready, because a load balancer can give the next stream
// to another one. Until isDrainOverdue, it ends only without items in flight, so none becomes ambiguous. Unary calls continue.
func (s *stream[Request, Result]) leaveUnreadyGateway() {
	if !s.isOpen.Load() {
		return
	}
	if !s.isUnready.Load() || s.dispatcher.hasReadyGateway(s.gatewayIndex) {
		s.unreadyTickCount.Store(0)
	}
	isEnding := s.unreadyTickCount.Add(1)%(reopenTickCount+drainTickCount) >= reopenTickCount
	if s.session.Load().isEnding.Swap(isEnding) || isEnding {
		s.wakeSender()
	}
}

// isDrainOverdue reports whether calls with long deadlines have kept all others at an unready gateway for Timeout, and can be repeated.
func (s *stream[Request, Result]) isDrainOverdue() bool {
	options := &s.dispatcher.client.options
	return options.MaxAttempts == 0 && s.unreadyTickCount.Load() >= int64(options.Timeout/tickInterval)
}

func (d *dispatcher[Request, Result]) hasReadyGateway(excludedGatewayIndex int) bool {
	return slices.ContainsFunc(d.streams, func(s *stream[Request, Result]) bool {
		return s.gatewayIndex != excludedGatewayIndex && s.isReady()
	})
}

// minHangTimeout leaves most of the default Timeout for another attempt.
const minHangTimeout = 2 * time.Second

// endHungSession ends a silent stream even if no other gateway is known to respond, because a load balancer keeps the connection
// alive, and can give the next stream to another one. An admin call in flight stays.
func (s *stream[Request, Result]) endHungSession() {
	options := &s.dispatcher.client.options
	timeout := max(minHangTimeout, s.dispatcher.silenceTimeout)
	if !options.canAttemptAgain(1) {
		timeout = max(timeout, options.Timeout)
	}
	hung := s.openingSession.Load()
	// Behind a proxy that ends TLS, the bytes that observeProgress counts can come from another gateway.
	waitTickCount := s.messageWaitTickCount.Add(1)
	isMessageOverdue := (hung != nil || s.hasExpiredCall.Load()) &&
		waitTickCount > int64(timeout/tickInterval) && waitTickCount > int64(s.getLongestTimeout()/tickInterval)
	if hung != nil {
		s.silentTickCount.Add(1) // detectSilence counts for an open stream.
	} else if s.isOpen.Load() && s.adminCallCount.Load() == 0 {
		hung = s.session.Load()
	}
	if hung != nil && (isMessageOverdue || s.silentTickCount.Load() > int64(timeout/tickInterval)) {
		s.recordSilence()
		hung.cancel(status.Errorf(codes.Unavailable, "gateway %s sent nothing for timeout=%s", s.getURL(), timeout))
	}
}

// recordSilence precedes the end of a silent or stalled session, whose unary calls can be the cause.
func (s *stream[Request, Result]) recordSilence() {
	if s.isOpen.Load() && s.unaryBytes.Load()+s.adminCallCount.Load() > 0 {
		silence := time.Duration(max(s.messageWaitTickCount.Load(), s.unansweredTickCount.Load())) * tickInterval
		s.dispatcher.client.unaryLimits[s.gatewayIndex].recordSilence(time.Since(s.session.Load().openTime) - silence)
	}
}
