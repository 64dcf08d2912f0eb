package liveness

import "time"

// A peer is down after 300 ms of silence. One that has recently sent messages is probed as soon as it
// is quiet, and so can be suspected sooner, although it may pause for 100 ms. Suspicion only makes
// followers ask for pre-votes, which fail unless a majority has lost the leader.

// Durations before scaling.
const (
	suspicionCheckInterval = 10 * time.Millisecond
	// A quiet peer gets a probe every probeInterval. Later probes also reveal a lost segment to TCP.
	probeInterval    = 20 * time.Millisecond
	suspicionTimeout = 140 * time.Millisecond
	// busyDuration is how long a peer is probed after its last message. It spans two writes of the oracle.
	busyDuration = 1200 * time.Millisecond
	// suspicionBackoff follows a suspicion that ended before the peer was down. It keeps an overloaded
	// cluster from electing leaders more often than it would without suspicion.
	suspicionBackoff = 10 * time.Second
)

// suspicion is the state of one peer.
type suspicion struct {
	// hasFrame and hasMessage cover the time since the last check. A heartbeat has no message.
	hasFrame, hasMessage    bool
	isProbeDue, isSuspected bool
	// quietDuration excludes the pauses of the local process. probeDuration is its value at the last probe.
	quietDuration, probeDuration time.Duration
	busyEndTime, backoffEndTime  time.Duration
}

// IsSuspected reports whether the peer is up, but has left probes unanswered for suspicionTimeout.
func (p *Peer) IsSuspected() bool { return p.isSuspected }

// recordFrame is called for each accepted frame of a peer that is up.
func (m *Monitor) recordFrame(peer *Peer, hasMessage bool) {
	peer.hasFrame = true
	if peer.isSuspected {
		peer.isSuspected, peer.backoffEndTime = false, m.options.Loop.Now()+m.options.Timing.Apply(suspicionBackoff)
	}
	if hasMessage && !peer.hasMessage && m.getPace(peer) != paceIdle {
		peer.hasMessage = true
		m.scheduleCheck()
	}
}

// checkQuietPeers runs every suspicionCheckInterval while any peer is busy.
func (m *Monitor) checkQuietPeers() {
	now, timing := m.options.Loop.Now(), m.options.Timing
	elapsed := min(now-m.checkTime, 2*timing.Apply(suspicionCheckInterval))
	m.checkTime = now
	for _, peer := range m.peers {
		if peer.hasMessage {
			peer.busyEndTime = now + timing.Apply(busyDuration)
		}
		isProbed := peer.isUp && now < peer.busyEndTime && now >= peer.backoffEndTime && !m.silenceLimit.isRaised()
		if peer.quietDuration += elapsed; peer.hasFrame || !isProbed {
			peer.quietDuration, peer.probeDuration = 0, 0
		}
		if peer.hasFrame, peer.hasMessage = false, false; !isProbed || peer.isSuspected {
			continue
		}
		m.scheduleCheck()
		if peer.quietDuration >= timing.Apply(suspicionTimeout) {
			peer.isSuspected = true
			m.options.OnSuspicion(peer)
		} else if peer.quietDuration-peer.probeDuration >= timing.Apply(probeInterval) {
			peer.probeDuration, peer.isProbeDue = peer.quietDuration, true
			m.options.SendHeartbeat(peer)
		}
	}
}
