package health

import (
	"slices"
	"time"

	"github.com/kalden/kalden/internal/network/protocol"
)

// On machines that are all slow at times, or under a load that slows whichever node leads, a handover gains nothing.
// Each node therefore publishes the cost of its worst false alarm, and once two peers have had one, a node is
// degraded only for a far higher cost (journal/decisions/settled-leaders.md). Durations are before protocol.Timing is applied.
const (
	// An alarm is false if its cause ends without a degradation, or within maxFalseAlarmTime of it.
	maxFalseAlarmTime = 8 * time.Second
	falseAlarmMemory  = 10 * time.Minute
	falseAlarmFactor  = 3
	// minWitnessCount keeps one faulty peer from delaying the others' handovers.
	minWitnessCount = 2
)

// episode lasts while hysteresis.score is positive.
type episode struct {
	// cost is the sum of the delays of its periods with a cause.
	cost time.Duration
	// isAlarm is set once it would have degraded a node whose peers have had no false alarm.
	isAlarm bool
	// degradedTime is zero unless it has degraded the node.
	degradedTime, lastCauseTime time.Duration
}

type falseAlarms struct {
	timing  protocol.Timing
	current episode
	// worstCost is that of the worst false alarm, until expiryTime.
	worstCost, expiryTime time.Duration
}

// addCause records a period with a cause. It precedes hysteresis.addPeriod.
func (f *falseAlarms) addCause(now, delay time.Duration) {
	f.current.cost, f.current.lastCauseTime = f.current.cost+delay, now
}

// isExceeded reports whether the current episode has cost far more than the false alarms of peers.
func (f *falseAlarms) isExceeded(peers []*link) bool {
	peers = slices.DeleteFunc(slices.Clone(peers), func(peer *link) bool { return falseAlarmFactor*peer.latest.falseAlarmCost <= f.current.cost })
	return len(peers) < minWitnessCount
}

// endPeriod follows hysteresis.addPeriod. isMinority is whether the count of degraded peers allows another.
func (f *falseAlarms) endPeriod(now time.Duration, state *hysteresis, isMinority bool) {
	current := &f.current
	if now >= f.expiryTime {
		f.worstCost = 0
	}
	switch state.score {
	case degradedScore:
		current.isAlarm = current.isAlarm || isMinority
		if state.status.IsDegraded() && current.degradedTime == 0 {
			current.degradedTime = now
		}
	case 0:
		isFalse := current.degradedTime == 0 || current.lastCauseTime-current.degradedTime < f.timing.Apply(maxFalseAlarmTime)
		// A somewhat smaller alarm renews the memory too, which would otherwise lapse while the machines stay as they are.
		if current.isAlarm && isFalse && falseAlarmFactor*current.cost >= f.worstCost {
			f.worstCost, f.expiryTime = max(f.worstCost, current.cost), now+f.timing.Apply(falseAlarmMemory)
		}
		*current = episode{}
	}
}
