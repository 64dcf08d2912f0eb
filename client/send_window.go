package client

import (
	"math"
	"slices"
	"time"
)

const (
	minWindowBytes = 16 << 10
	// minWindowPeriod must exceed a round trip. A longer SilenceTimeout replaces it.
	minWindowPeriod = time.Second
	// maxSaturatedPeriodCount is the number of periods with a backlog after which a stream drains.
	maxSaturatedPeriodCount = 4
	// minItemOverheadBytes is the least that a message adds to the size of each request.
	minItemOverheadBytes = 8
	// After maxBacklogTickCount ticks behind the window, unsent calls move to another gateway.
	maxBacklogTickCount = int64(250 * time.Millisecond / tickInterval)
	// A call with less than this many periods left may expire in the transport's queue.
	minRemainingPeriodCount = 2
	// reorderTickCount limits the cost of reorderUnsentCalls.
	reorderTickCount = 10
	// A period has at least minPeriodTickCount ticks, between which responses are read, so a pause of this process does not look like a slow link.
	minPeriodTickCount = 4
)

// sendWindow limits the bytes that a stream has sent and its gateway has not received to what the link carries in one period.
// The transport cannot take bytes back, so a longer queue in it would delay new calls behind expired ones.
//
// received_bytes also counts framing and the other calls of the connection. The window therefore never waits for bytes that
// have arrived, but can admit too many. A drain removes that excess: it sends nothing until the latest message has a result.
type sendWindow struct {
	// receivedBytes is that of the latest response. A gateway that reports 0 has no limit.
	receivedBytes uint64
	// The window is the larger of sizeBytes and minWindowBytes.
	sizeBytes, unreceivedBytes int
	// lastMessageItemID is the first item ID of the latest message.
	lastMessageItemID    uint64
	isDraining           bool
	saturatedPeriodCount int
	period               windowPeriod
	// While isTiming, no item from timedItemID on has had a result for lagDuration.
	isTiming    bool
	timedItemID uint64
	lagDuration time.Duration
	// tickTime is that of the latest tick.
	tickTime  time.Duration
	tickCount int
}

type windowPeriod struct {
	duration           time.Duration
	receivedBytes      int
	wasIdle, hasResult bool
}

func (w *sendWindow) getFreeBytes() int {
	if w.receivedBytes == 0 {
		return math.MaxInt
	} else if w.isDraining {
		return 0
	}
	return max(w.sizeBytes, minWindowBytes) - w.unreceivedBytes
}

func (w *sendWindow) recordMessage(firstItemID uint64, byteCount int) {
	w.period.wasIdle = w.period.wasIdle || w.unreceivedBytes == 0
	if !w.isTiming {
		w.isTiming, w.timedItemID, w.lagDuration = true, firstItemID, 0
	}
	w.lastMessageItemID = firstItemID
	w.unreceivedBytes += byteCount
}

func (w *sendWindow) recordResponse(receivedBytes uint64) {
	addedBytes := int(min(max(receivedBytes, w.receivedBytes)-w.receivedBytes, uint64(w.unreceivedBytes)))
	w.receivedBytes = receivedBytes
	w.unreceivedBytes -= addedBytes
	w.period.receivedBytes += addedBytes
	w.sizeBytes = max(w.sizeBytes, w.period.receivedBytes)
}

func (w *sendWindow) recordResult(itemID uint64) {
	w.period.hasResult = true
	w.isDraining = w.isDraining && itemID < w.lastMessageItemID
	w.isTiming = w.isTiming && itemID < w.timedItemID
}

// isLagging reports whether a message and all later ones have had no result for a period. Unlike the window, it also notices a link
// that falls behind by less than the framing. A slow range can have the same effect, so it only guides the choice of a gateway.
func (w *sendWindow) isLagging(periodDuration time.Duration) bool {
	return w.isTiming && w.lagDuration > periodDuration
}

// handleTick measures the time between ticks, which a large backlog or busy processors prolong.
func (w *sendWindow) handleTick(now, periodDuration time.Duration, hasBacklog bool) {
	elapsed := min(now-w.tickTime, periodDuration/minPeriodTickCount)
	w.tickTime, w.tickCount = now, w.tickCount+1
	wasLagging := w.isLagging(periodDuration)
	if w.lagDuration += elapsed; !wasLagging && w.isLagging(periodDuration) {
		w.timedItemID = w.lastMessageItemID // The stream lags until its queue has drained.
	}
	if w.period.duration += elapsed; w.period.duration < periodDuration {
		return
	}
	isBusy := !w.period.wasIdle && w.unreceivedBytes > 0
	if isBusy {
		w.sizeBytes = w.period.receivedBytes
	}
	if w.saturatedPeriodCount++; !isBusy || !hasBacklog || w.isDraining {
		w.saturatedPeriodCount = 0
	}
	// The latest message can wait in the gateway, so a period without any result ends a drain too.
	w.isDraining = w.period.hasResult && (w.isDraining || w.saturatedPeriodCount >= maxSaturatedPeriodCount)
	w.period = windowPeriod{}
}

// reorderUnsentCalls moves the calls that have less than minRemainingTime, and less than half of their timeout, left behind
// the others. In FIFO order, a lasting backlog would send every call too late for its result. It requires mutex.
func (s *stream[Request, Result]) reorderUnsentCalls(now, minRemainingTime time.Duration) {
	var expiringCalls []*call[Request, Result]
	s.unsent = slices.DeleteFunc(s.unsent, func(c *call[Request, Result]) bool {
		isExpiring := c.deadline-now < min(minRemainingTime, c.timeout/2)
		if isExpiring {
			expiringCalls = append(expiringCalls, c)
		}
		return isExpiring
	})
	s.unsent = append(s.unsent, expiringCalls...)
}

// updateWindow counts a tick, and moves the calls that the window has held back for too long to a gateway without such calls.
func (s *stream[Request, Result]) updateWindow() {
	d := s.dispatcher
	s.mutex.Lock()
	hasBacklog := len(s.unsent) > 0
	periodDuration := max(minWindowPeriod, d.silenceTimeout)
	now := d.client.getTime()
	if s.window.handleTick(now, periodDuration, hasBacklog); s.window.tickCount%reorderTickCount == 0 {
		s.reorderUnsentCalls(now, minRemainingPeriodCount*periodDuration)
	}
	s.isLagging.Store(s.window.isLagging(periodDuration))
	isFull := s.window.getFreeBytes() <= 0
	s.mutex.Unlock()
	if !hasBacklog {
		s.backlogTickCount = 0
		return
	} else if !isFull {
		s.wakeSender()
		return
	} else if s.backlogTickCount++; s.backlogTickCount < maxBacklogTickCount {
		return
	}
	var target *stream[Request, Result]
	for _, other := range d.streams {
		if other.gatewayIndex != s.gatewayIndex && other.isReady() && !other.isLagging.Load() && other.backlogTickCount == 0 && (target == nil || other.rank.Load() < target.rank.Load()) {
			target = other
		}
	}
	// A gateway of a higher rank gets the calls only after a period, which the growth of a new window does not take.
	if target == nil || target.rank.Load() > s.rank.Load() && s.backlogTickCount < int64(periodDuration/tickInterval) {
		return
	}
	s.mutex.Lock()
	calls := s.unsent
	s.unsent, s.backlogTickCount = nil, 0
	s.updateUnansweredCount()
	s.mutex.Unlock()
	d.delayCalls(slices.DeleteFunc(calls, target.enqueueCall)...)
}
