package storage

import (
	"sort"
	"time"
)

// Pebble stops writes only when it rotates a memtable, which an ingestion never causes. Each lookup
// reads every sublevel of level 0 and every run, so flushes wait here while compactions or merges are behind.
const (
	// A flush waits for sublevelDelay per sublevel above slowSublevelCount, and at stopSublevelCount until there are fewer.
	slowSublevelCount = 100
	stopSublevelCount = 1000
	sublevelDelay     = 10 * time.Millisecond
)

// countSublevels returns the sublevels of level 0, or the unmerged runs of a family if they are more.
func (e *Engine) countSublevels() int {
	count := int(e.database.Metrics().Levels[0].Sublevels)
	for _, f := range e.runs.Load().iterateFamilies {
		count = max(count, sort.Search(len(f.runs), func(index int) bool { return f.runs[index].tier > 0 }))
	}
	return count
}

// waitForCompactions does nothing under IsDeterministic, where the writes themselves compact.
func (e *Engine) waitForCompactions() {
	for limit := slowSublevelCount; !e.options.IsDeterministic && e.countSublevels() > limit; limit = min(limit+1, stopSublevelCount-1) {
		time.Sleep(sublevelDelay)
	}
}
