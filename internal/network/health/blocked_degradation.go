package health

import "time"

// Only a minority may be degraded, so a degraded node can keep a slow peer from handing over. It gives way in two cases,
// neither of which a load that moves with the leaders can repeat:
//
//   - It has recovered, and its cause or the peer's previous one was a fault of that machine and not load. A starved peer needs
//     that to have been the node's, and not a lack of CPU time.
//   - Its cause is a delay or only its pauses, and the peer is far slower.

const (
	// A cause is a fault of the node's own once minLeaderlessPeriodCount periods have had it after the last handover.
	minLeaderlessPeriodCount = 2
	// lossDelay is what a loss of all segments counts as: a transfer needs about five, and TCP resends after 200 ms.
	lossDelay = time.Second
)

// blockedDegradation describes a node that only its degraded peers keep from being degraded. It is zero for any other.
type blockedDegradation struct {
	// delay is the result of estimateDelay.
	delay     time.Duration
	isStarved bool
	// hadOwnFault is about its previous degradation.
	hadOwnFault bool
}

// degradation describes the latest one of the local node.
type degradation struct {
	// delay is from the latest period with a cause.
	delay                 time.Duration
	leaderlessPeriodCount int
	// hasOnlyPaused is set if only pauseMeter has found the cause with which it began.
	hasOnlyPaused bool
}

func (d degradation) isOwnFault() bool { return d.leaderlessPeriodCount >= minLeaderlessPeriodCount }

// estimateDelay makes different causes comparable.
func (m *measurements) estimateDelay() time.Duration {
	return m.roundTrip + m.logWriteTime + lossDelay*time.Duration(m.lossPPM)/1e6
}

// recordDegradation follows hysteresis.addPeriod. isBlocked is set if only the count of degraded peers prevents a degradation.
func (m *Monitor) recordDegradation(cause Cause, hasOnlyPaused, wasDegraded, isBlocked bool) {
	m.blocked = blockedDegradation{}
	switch isDegraded := m.GetStatus().IsDegraded(); {
	case isDegraded && !wasDegraded:
		m.degradation = degradation{delay: m.own.estimateDelay(), hasOnlyPaused: hasOnlyPaused}
	case cause == "" && len(m.cutGateways) == 0:
	case isDegraded:
		m.degradation.delay = m.own.estimateDelay()
		if isLeading := m.options.Store.NeedsPeerForQuorum(func(string) bool { return true }); !isLeading {
			m.degradation.leaderlessPeriodCount++
		}
	case isBlocked && m.hysteresis.isDegradationDue():
		m.blocked = blockedDegradation{delay: m.own.estimateDelay(), isStarved: cause == CauseCPU, hadOwnFault: m.degradation.isOwnFault()}
	}
}

// yieldDegradation ends that of the local node if peer has the better claim.
func (m *Monitor) yieldDegradation(peer blockedDegradation) {
	status := m.GetStatus()
	if peer.delay == 0 || !status.IsDegraded() {
		return
	}
	// Starvation follows the leaders if all nodes are saturated, and each handover then adds to the overload.
	mayFollowLeaders := peer.isStarved && (status.Cause == CauseCPU || !m.degradation.isOwnFault())
	isRecovered := m.hysteresis.isRecovered(m.Loop.Now()) && !mayFollowLeaders && (m.degradation.isOwnFault() || peer.hadOwnFault)
	isDisplaced := (status.Cause == CauseDelay || m.degradation.hasOnlyPaused) && m.degradation.isOwnFault() && m.isRoundTripOutlier(peer.delay, m.degradation.delay)
	if isRecovered || isDisplaced {
		m.hysteresis.beginProbation()
	}
}
