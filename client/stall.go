package client

import (
	"time"

	"google.golang.org/grpc/health/grpc_health_v1"
)

// A probe may take minProbeTimeout, and uploadTimePerByte for each byte of the requests before it, which is 1 Mbit/s.
const (
	minProbeTimeout   = time.Second
	uploadTimePerByte = 8 * time.Microsecond
)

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

// detectStall counts a tick, and reports whether requests no longer reach the gateway. Heartbeats show only the
// other direction, so it sends a probe once calls have had no answer for tickLimit ticks.
func (s *stream[Request, Result]) detectStall(tickLimit int64) bool {
	if !s.isOpen.Load() || !s.isProbing.Load() && !s.hasCallsInFlight() {
		s.unansweredTickCount.Store(0)
		return false
	}
	tickCount := s.unansweredTickCount.Add(1)
	if tickCount > tickLimit && s.isProbing.CompareAndSwap(false, true) {
		s.probeTimeout = minProbeTimeout + time.Duration(s.countBytesInFlight())*uploadTimePerByte
		c, current := s.dispatcher.client, s.session.Load()
		c.goroutines.Go(func() {
			// Any status is an answer, and that of an unknown service needs nothing from the cluster.
			_, _ = grpc_health_v1.NewHealthClient(c.connections[s.gatewayIndex]).Check(current.ctx, &grpc_health_v1.HealthCheckRequest{Service: "probe"})
			s.unansweredTickCount.Store(0)
			s.isProbing.Store(false)
		})
	}
	return tickCount > tickLimit+int64(s.probeTimeout/tickInterval)
}

// minProgressBytes in one tick is more than the heartbeats and acknowledgements of one stream of each kind, and less than a full TCP segment.
const minProgressBytes = 1024

// observeProgress treats a part of a large message as an answer. On a slow link, heartbeats and probes wait behind it.
func (s *stream[Request, Result]) observeProgress() {
	c, previous := s.dispatcher.client, s.receivedBytes
	if s.receivedBytes = c.transportCredentials[s.gatewayIndex].receivedBytes.Load(); s.receivedBytes-previous < minProgressBytes*int64(c.options.StreamsPerGateway) {
		return
	}
	s.unansweredTickCount.Store(0)
	if tickCount := s.silentTickCount.Load(); tickCount > 0 { // It is negative during callbacks.
		s.silentTickCount.CompareAndSwap(tickCount, 0)
	}
}
