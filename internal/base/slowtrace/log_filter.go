package slowtrace

import "time"

// LogFilter selects the slow operations of one kind that a node logs: those of at least MinCallDuration,
// at most one per second unless one takes twice as long as the last logged one.
type LogFilter struct{ lastTime, lastDuration time.Duration }

// ShouldLog reports whether to log an operation of duration that ended at now.
func (f *LogFilter) ShouldLog(now, duration time.Duration) bool {
	if duration < MinCallDuration || now-f.lastTime < time.Second && duration < 2*f.lastDuration {
		return false
	}
	f.lastTime, f.lastDuration = now, duration
	return true
}
