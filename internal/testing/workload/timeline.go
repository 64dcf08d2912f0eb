package workload

import (
	"sync"
	"time"
)

// Timeline summarizes transfers that another generator sends. It is safe for concurrent use.
type Timeline struct {
	mutex      sync.Mutex
	load       Load
	statistics statistics
}

// NewTimeline returns a Timeline that covers duration in steps of interval.
func NewTimeline(duration, interval time.Duration) *Timeline {
	return &Timeline{load: Load{Duration: duration, TimelineInterval: interval}, statistics: newStatistics()}
}

// AddResult records a transfer. It uses the fields Scheduled, Completed, IsMiss and Transfer.
func (t *Timeline) AddResult(result Result) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.statistics.addResult(&t.load, &result)
}

// ListIntervals returns the intervals up to the last one that has a result.
func (t *Timeline) ListIntervals() []Interval {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.statistics.summarizeTimeline(&t.load)
}
