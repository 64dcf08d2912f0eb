package health

import (
	"time"

	"github.com/kalden/kalden/internal/network/protocol"
)

// Durations are before protocol.Timing is applied.
const (
	// A period with a cause adds outlierScore, and any other subtracts one. A node is degraded at
	// degradedScore: after four such periods in a row, or later if they are over a third of all.
	// A single pause, however long, affects at most three.
	outlierScore  = 2
	degradedScore = 8
	// A node stays degraded for minHoldTime after the last observation, and is then on probation until
	// probationFactor times that. Each relapse doubles both, until relapseWindow passes without one.
	minHoldTime     = 5 * time.Second
	probationFactor = 12
	maxRelapseCount = 4
	relapseWindow   = 30 * time.Minute
	// A node counts as recovered after minRecoveryTime without an observation, if its score has halved.
	minRecoveryTime = 3 * period
)

// hysteresis derives a Status, which changes rarely, from the observations of single periods.
type hysteresis struct {
	timing       protocol.Timing
	cutCause     Cause
	status       Status
	score        int
	relapseCount int
	// firstTime and lastTime bound the observations of the latest degradation. Both are zero before the first.
	firstTime, lastTime time.Duration
}

// addPeriod takes the result of findCause. Unless mayDegrade is set, that cannot begin a degradation.
// A cutCount above zero degrades at once, and adds to the severity.
func (h *hysteresis) addPeriod(now time.Duration, cause Cause, mayDegrade bool, cutCount int) {
	if cause == "" {
		h.score = max(h.score-1, 0)
	} else {
		h.score = min(h.score+outlierScore, degradedScore)
	}
	holdTime := h.timing.Apply(minHoldTime) << h.relapseCount
	switch {
	case cutCount > 0:
		h.recordCause(now, h.cutCause, SeverityDegraded+Severity(cutCount))
	case h.score == degradedScore && (mayDegrade || h.status.IsDegraded()):
		h.recordCause(now, cause, SeverityDegraded)
	case now-h.lastTime < holdTime:
		h.status.Severity = min(h.status.Severity, SeverityDegraded)
	case now-h.lastTime < probationFactor*holdTime:
		h.status = Status{Severity: min(h.status.Severity, SeverityProbation)}
	default:
		h.status = Status{}
	}
}

// isDegradationDue reports whether one more period with a cause would degrade the node, if it may be.
func (h *hysteresis) isDegradationDue() bool { return h.score >= degradedScore-outlierScore }

func (h *hysteresis) isRelapse(now time.Duration) bool {
	return h.lastTime != 0 && now-h.lastTime <= h.timing.Apply(relapseWindow)
}

func (h *hysteresis) isRecovered(now time.Duration) bool {
	return h.score <= degradedScore/2 && now-h.lastTime >= h.timing.Apply(minRecoveryTime)
}

// beginProbation ends a degradation before its hold time. A lasting cause needs a second to begin the next.
func (h *hysteresis) beginProbation() { h.status, h.score = Status{Severity: SeverityProbation}, 0 }

func (h *hysteresis) recordCause(now time.Duration, cause Cause, severity Severity) {
	if !h.status.IsDegraded() {
		h.firstTime, h.relapseCount = now, min(h.relapseCount+1, maxRelapseCount)
		if !h.isRelapse(now) {
			h.relapseCount = 0
		}
	}
	h.lastTime, h.status = now, Status{Severity: severity, Cause: cause, Duration: now - h.firstTime}
}
