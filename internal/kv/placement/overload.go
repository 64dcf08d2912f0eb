package placement

import (
	"slices"
	"time"
)

// A node measures how late its timers run, which reveals both a saturated event loop and a slow or
// busy machine. Operation counts reveal neither. Intervals are before protocol.Timing is applied.
const (
	// A store is overloaded once its delay has exceeded minOverloadDelay, and overloadDelayFactor
	// times the median of the hot set, or else of all stores, for at least imbalanceRunCount scheduler runs.
	minOverloadDelay    = 2 * time.Millisecond
	overloadDelayFactor = 3
	// A new tail avoids a store whose delay is tailDelayFactor times that of another voter. Delays
	// below minSignificantDelay, which healthy machines have, count as equal.
	tailDelayFactor     = 2
	minSignificantDelay = minOverloadDelay / 4
	// maxDelaySample keeps a single pause from dominating the average.
	maxDelaySample = 5 * minOverloadDelay
	// overloadAvoidDuration is how long such a store takes no leaders. Its delay falls once they have
	// left, and balancing would otherwise return them.
	overloadAvoidDuration = 10 * time.Minute
	// If two stores have had a delay of at most maxBriefRunCount runs within overloadAvoidDuration, another must last
	// pastDelayFactor times as long as the shorter. Machines that are all late at times then keep their leaders.
	pastDelayFactor  = 3
	maxBriefRunCount = 2 * imbalanceRunCount
)

// measureLoopDelay adds the lateness of the current tick to the moving average.
func (a *Agent) measureLoopDelay() {
	if a.tickCount > 0 {
		sample := min(max(a.loop.Now()-a.tickEndTime-a.timing.Apply(getReportInterval(a.isIdle)), 0), a.timing.Apply(maxDelaySample))
		a.loopDelay += (sample - a.loopDelay) / (loadTimeConstant / reportInterval)
	}
}

// detectOverload updates the observations once per scheduler run.
func (l *leader) detectOverload() {
	var delays []time.Duration
	for store, observed := range l.observations {
		if l.isLive(store) && (len(l.hotSet.Copysets) == 0 || l.hotSet.hasMember(store)) {
			delays = append(delays, observed.report.LoopDelay)
		}
	}
	if len(delays) == 0 {
		return
	}
	slices.Sort(delays)
	limit := max(l.timing.Apply(minOverloadDelay), overloadDelayFactor*delays[(len(delays)-1)/2])
	requiredRunCount, deadline := l.getOverloadRunCount(), l.clock+l.timing.Apply(overloadAvoidDuration)
	for store, observed := range l.observations {
		if l.isLive(store) && observed.report.LoopDelay > limit {
			observed.delayedRunCount++
			if observed.isOverloaded = observed.isOverloaded || observed.delayedRunCount >= requiredRunCount; observed.isOverloaded {
				observed.avoidDeadline = deadline
			}
			continue
		}
		if observed.delayedRunCount <= maxBriefRunCount && (observed.delayedRunCount >= observed.pastRunCount || l.clock >= observed.pastRunDeadline) {
			observed.pastRunCount, observed.pastRunDeadline = observed.delayedRunCount, deadline
		}
		observed.delayedRunCount, observed.isOverloaded = 0, false
	}
}

// getOverloadRunCount returns the number of scheduler runs after which a delay counts as an overload.
func (l *leader) getOverloadRunCount() int {
	var highest, secondHighest int
	for _, observed := range l.observations {
		if l.clock < observed.pastRunDeadline {
			highest, secondHighest = max(highest, observed.pastRunCount), max(secondHighest, min(highest, observed.pastRunCount))
		}
	}
	return max(imbalanceRunCount, pastDelayFactor*secondHighest)
}

// relieveOverload moves one leader off store: that of a system range, or else the hottest. If the
// store's load is too low to be the cause, it moves every leader for which there is a target.
func (s *scheduler) relieveOverload(store *storeState) {
	if store.isHeld {
		return
	}
	for _, led := range store.report.Leaders {
		descriptor, set := s.findLedRange(led)
		if set == nil || !set.isSettled || led.Load == 0 {
			continue
		}
		target := findLightestLeader(slices.DeleteFunc(slices.Clone(set.stores), func(other *storeState) bool {
			return !other.isStable || other.isOverloaded || other.isHeld || other.report.Health.IsDegraded()
		}), store.Store)
		// If the load overloads one store after another, the last must not be left with all of it.
		if target == nil || target.isAvoided && target.leaderWeight+led.Load >= store.leaderWeight {
			continue
		}
		if s.moveLeader(&move{reason: reasonOverload, descriptor: descriptor}, store, target, led.Load); store.report.Load > s.meanLoad {
			return
		}
	}
}
