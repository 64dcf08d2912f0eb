package multiraft

import (
	"time"

	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/network/transport"
)

const (
	// activeTickCount is how long a store stays active after a call of markActive.
	activeTickCount = 40
	// minActiveRequestCount requests from gateways within protocol.IdleHeartbeatFactor ticks make a
	// store active. The background tasks of a few gateways send fewer.
	minActiveRequestCount = 40
)

// ticker calls handleTick every heartbeat interval while the store or one of its peers is active.
// Otherwise it skips all but one in protocol.IdleHeartbeatFactor, and tickCount follows the clock.
type ticker struct {
	store *Store
	// token identifies the only timer that is still valid. It was set at startTime and startTick.
	token     uint64
	startTime time.Duration
	startTick int
	isIdle    bool
	// activeEndTick is the tick at which the store stops being active.
	activeEndTick int
	// requestCount counts the requests since requestStartTick.
	requestCount, requestStartTick int
}

// IsIdle reports whether neither the store nor any of its peers has client traffic or a fault to handle.
func (s *Store) IsIdle() bool { return s.ticker.isIdle }

// markActive restores fast failure detection, here and on the peers. It is called for client
// traffic, and for every event after which a timeout may matter.
func (t *ticker) markActive() {
	t.countSkippedTicks()
	t.activeEndTick = t.store.tickCount + activeTickCount
	t.store.monitor.SetActive(true)
	t.resumeTicks()
}

// countRequest also treats a search for a leader as activity: a sender starts one when the leader
// does not answer, and the followers must then notice quickly whether it has failed.
func (t *ticker) countRequest(request *clientRequest) {
	if t.store.tickCount-t.requestStartTick >= protocol.IdleHeartbeatFactor {
		t.requestCount, t.requestStartTick = 0, t.store.tickCount
	}
	if request.Kind == protocol.KindLocate {
		t.markActive()
	} else if !transport.IsNode(request.peer) {
		if t.requestCount++; t.requestCount == minActiveRequestCount {
			t.markActive()
		}
	}
}

func (t *ticker) countSkippedTicks() {
	s := t.store
	if t.isIdle {
		skippedCount := (s.options.Loop.Now() - t.startTime) / s.options.Timing.GetHeartbeatInterval()
		s.tickCount = t.startTick + int(min(skippedCount, protocol.IdleHeartbeatFactor-1))
	}
}

func (t *ticker) resumeTicks() {
	if t.isIdle && !t.store.monitor.IsIdle() {
		t.scheduleTick()
	}
}

func (t *ticker) scheduleTick() {
	s := t.store
	delay := s.options.Timing.GetHeartbeatInterval()
	t.token++
	t.startTime, t.startTick, t.isIdle = s.options.Loop.Now(), s.tickCount, s.monitor.IsIdle()
	if t.isIdle {
		delay *= protocol.IdleHeartbeatFactor
	}
	token := t.token
	s.options.Loop.After(delay, func() {
		if token != t.token {
			return
		}
		t.countSkippedTicks()
		t.isIdle = false
		s.handleTick()
		s.monitor.SetActive(s.tickCount < t.activeEndTick)
		t.scheduleTick()
	})
}
