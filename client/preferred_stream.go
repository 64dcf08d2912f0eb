package client

import "time"

// At a moderate rate, all online transfers and reads of one tick go to one gateway. They then share its frames, the
// nodes' Raft entries and signatures, which lowers latency and CPU time (journal/measurements/latency-account.md).
const (
	// Below minPreferringCallCount calls per tick, a run already outlasts a tick.
	minPreferringCallCount = runLength
	// One gateway could not keep up with more transfers and reads per tick than these.
	maxPreferringTransferCount, maxPreferringReadCount = 600, 1200
	// The preference ends once the calls of maxPendingTickCount such ticks are pending: in a burst, or if gateways are slow.
	maxPendingTickCount = 5
)

// updatePreferredStream runs at each tick, with the client's time.
func (d *dispatcher[Request, Result]) updatePreferredStream(now time.Duration) {
	for _, s := range d.streams {
		s.mutex.Lock()
		inFlightCount := s.inFlight.callCount
		s.mutex.Unlock()
		d.client.schedule.recordTick(s.gatewayIndex, int64(inFlightCount), s.finishedCount.Swap(0))
		d.client.schedule.setOutranked(s.gatewayIndex, s.rank.Load() != d.lowestRank.Load())
	}
	var preferred *stream[Request, Result]
	if callCount := d.tickCallCount.Swap(0); callCount >= minPreferringCallCount && callCount <= d.maxPreferringCallCount {
		// The dispatchers of a client get the same number, and different clients unrelated ones.
		tickNumber := uint64(now.Round(tickInterval)/tickInterval) + uint64(d.client.startTime.UnixMicro())
		if gatewayIndex, isAssigned := d.client.schedule.getGatewayIndex(tickNumber); isAssigned {
			preferred = d.streams[gatewayIndex]
		}
	}
	d.preferredStream.Store(preferred)
}

// selectStreamForNewCall is selectStream for a call that has no gateway to avoid.
func (d *dispatcher[Request, Result]) selectStreamForNewCall(request any) *stream[Request, Result] {
	if s := d.findRoutedStream(request); s != nil {
		return s
	}
	d.tickCallCount.Add(1)
	if s := d.preferredStream.Load(); s != nil && s.takesNewCalls() &&
		d.pendingCount.Load() < maxPendingTickCount*d.maxPreferringCallCount {
		return s
	}
	return d.selectStream(-1, false)
}
