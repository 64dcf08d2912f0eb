package storage

import "time"

// Pebble stops writes only when it rotates a memtable, which an ingestion never causes. Each lookup
// reads every sublevel of level 0, so flushes wait here while compactions are behind.
const (
	// A flush waits for sublevelDelay per sublevel above slowSublevelCount, and at stopSublevelCount until there are fewer.
	slowSublevelCount = 100
	stopSublevelCount = 1000
	sublevelDelay     = 10 * time.Millisecond
)

func (e *Engine) countSublevels() int { return int(e.database.Metrics().Levels[0].Sublevels) }

// waitForCompactions does nothing under IsDeterministic, where the writes themselves compact.
func (e *Engine) waitForCompactions() {
	for limit := slowSublevelCount; !e.options.IsDeterministic && e.countSublevels() > limit; limit = min(limit+1, stopSublevelCount-1) {
		time.Sleep(sublevelDelay)
	}
}
