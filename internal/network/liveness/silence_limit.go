package liveness

import (
	"slices"
	"time"

	"github.com/kalden/kalden/internal/network/protocol"
)

// On busy processors, the elections that follow a wrong timeout pause the stores for longer than that timeout, so
// the overload sustains itself. A store therefore doubles its limit while several peers keep returning just after it.
// One faulty peer does not raise it, nor one interruption of many links, nor any while the store's own loop is on time.

const (
	maxSilentTickCount = 8 * protocol.SilentHeartbeatLimit
	// The limit doubles after minEpisodeCount episodes of wrong timeouts within silenceWindow.
	minEpisodeCount = 3
)

// Durations before scaling.
const (
	// A timeout was wrong if the same process sends a frame within maxWrongSilence of its previous one.
	maxWrongSilence = 3 * time.Second
	// episodeDuration follows the first wrong timeout of an episode.
	episodeDuration = 300 * time.Millisecond
	// A store whose tick is minBusyTickDelay late counts as busy for silenceWindow.
	minBusyTickDelay = 100 * time.Millisecond
	// The limit is halved after silenceWindow without a silence that would have exceeded that half.
	silenceWindow = 10 * time.Second
)

// silenceLimit adapts the number of ticks without a frame after which a peer is down.
type silenceLimit struct {
	tickCount int
	// episodes holds the first wrong timeout of each episode since the last change.
	episodes      []wrongTimeout
	reductionTime time.Duration
	// tickTime is that of the latest tick, or zero. An idle store skips ticks.
	tick                  int
	tickTime, busyEndTime time.Duration
}

func (l *silenceLimit) isRaised() bool { return l.tickCount > protocol.SilentHeartbeatLimit }

type wrongTimeout struct {
	address string
	time    time.Duration
}

// recordSilence is called for each frame of a known incarnation, before that resets the silence of peer.
func (m *Monitor) recordSilence(peer *Peer) {
	limit, timing := &m.silenceLimit, m.options.Timing
	if 2*peer.silentTickCount < limit.tickCount {
		return
	}
	now := m.options.Loop.Now()
	if now-peer.frameTime > timing.Apply(maxWrongSilence) {
		return
	}
	if limit.reductionTime = now + timing.Apply(silenceWindow); !peer.hasTimedOut || limit.tickCount == maxSilentTickCount || now >= limit.busyEndTime {
		return
	}
	limit.episodes = slices.DeleteFunc(limit.episodes, func(episode wrongTimeout) bool { return now-episode.time > timing.Apply(silenceWindow) })
	if count := len(limit.episodes); count == 0 || now-limit.episodes[count-1].time > timing.Apply(episodeDuration) {
		limit.episodes = append(limit.episodes, wrongTimeout{peer.Address, now})
	}
	if len(limit.episodes) >= minEpisodeCount && slices.ContainsFunc(limit.episodes, func(episode wrongTimeout) bool { return episode.address != peer.Address }) {
		m.setSilenceLimit(2 * limit.tickCount)
	}
}

func (m *Monitor) observeTickDelay(tick int) {
	limit, timing, now := &m.silenceLimit, m.options.Timing, m.options.Loop.Now()
	if limit.tickTime != 0 && now-limit.tickTime-time.Duration(tick-limit.tick)*timing.GetHeartbeatInterval() >= timing.Apply(minBusyTickDelay) {
		limit.busyEndTime = now + timing.Apply(silenceWindow)
	}
	limit.tick, limit.tickTime = tick, now
}

func (m *Monitor) reduceSilenceLimit() {
	if limit := &m.silenceLimit; limit.isRaised() && m.options.Loop.Now() >= limit.reductionTime {
		m.setSilenceLimit(limit.tickCount / 2)
	}
}

func (m *Monitor) setSilenceLimit(tickCount int) {
	limit := &m.silenceLimit
	limit.tickCount, limit.episodes, limit.reductionTime = tickCount, nil, m.options.Loop.Now()+m.options.Timing.Apply(silenceWindow)
	if logger := m.options.Logger; logger != nil {
		logger.Info("changed the timeout of silent peers", "timeout", time.Duration(tickCount)*m.options.Timing.GetHeartbeatInterval())
	}
}
