package client

import "math"

// In a cluster with preferred racks, a call through a gateway beside the leaders crosses between sites half as often.
// New calls therefore go to the ready gateways of the lowest rank. The others take only retries and overload.

// recordGatewayState takes the latest message of the stream.
func (s *stream[Request, Result]) recordGatewayState(state gatewayState) {
	s.isUnready.Store(state.GetIsGatewayUnready())
	s.rank.Store(state.GetGatewayRank())
	s.routing.recordHint(state.GetRoutingHint())
	if state.GetRetryDelayMs() > 0 {
		s.throttle.canReport.Store(true)
	}
}

func (s *stream[Request, Result]) isReady() bool { return s.isOpen.Load() && !s.isUnready.Load() }

// takesNewCalls reports whether the stream is ready and not lagging, and no ready one had a lower rank at the latest tick.
func (s *stream[Request, Result]) takesNewCalls() bool {
	return s.isReady() && !s.isLagging.Load() && s.rank.Load() <= s.dispatcher.lowestRank.Load()
}

// updateLowestRank runs at each tick.
func (d *dispatcher[Request, Result]) updateLowestRank() {
	lowestRank := uint32(math.MaxUint32)
	for _, s := range d.streams {
		if s.isReady() {
			lowestRank = min(lowestRank, s.rank.Load())
		}
	}
	if lowestRank != math.MaxUint32 {
		d.lowestRank.Store(lowestRank)
	}
}
