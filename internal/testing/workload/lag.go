package workload

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"
)

// LagTarget is the p99 lag of a reader of the log up to which a rate counts as sustained.
const LagTarget = 3 * time.Second

// Lag is the distribution, in milliseconds, of the time from the acknowledgement of a commit until a reader of the log has it.
type Lag struct {
	P50 float64 `json:"p50_ms"`
	P99 float64 `json:"p99_ms"`
	Max float64 `json:"max_ms"`
	// The reader never reached UnreadCount of the SampleCount commits. They count with the time until it was stopped.
	SampleCount int `json:"sample_count"`
	UnreadCount int `json:"unread_count"`
	// ErrorCount calls of the reader timed out or were refused.
	ErrorCount int64  `json:"error_count"`
	FirstError string `json:"first_error,omitempty"`
}

// meetsTarget is false for a nil Lag, which has no sample.
func (l *Lag) meetsTarget() bool { return l != nil && l.P99 <= convertToMilliseconds(LagTarget) }

// position is a timestamp of the ledger, and the time at which the benchmark learned it. No lag compares two clocks.
type position struct {
	timestamp uint64
	time      time.Time
}

// readerProgress records how far one reader of the log has got. It is safe for concurrent use.
type readerProgress struct {
	mutex sync.Mutex
	// positions ascend in both fields.
	positions  []position
	errorCount int64
	firstError string
}

// recordTimestamp notes that the reader has all commits up to timestamp.
func (p *readerProgress) recordTimestamp(timestamp uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.positions) == 0 || timestamp > p.positions[len(p.positions)-1].timestamp {
		p.positions = append(p.positions, position{timestamp, time.Now()})
	}
}

func (p *readerProgress) getTimestamp() uint64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.positions) == 0 {
		return 0
	}
	return p.positions[len(p.positions)-1].timestamp
}

// recordFailure counts a transient err, and returns any other. It ignores nil, and all errors after the end of ctx.
func (p *readerProgress) recordFailure(ctx context.Context, err error) error {
	if err == nil || ctx.Err() != nil {
		return nil
	}
	if !isTransient(err) {
		return err
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.errorCount++
	p.firstError = cmp.Or(p.firstError, err.Error())
	return nil
}

// summarizeLag returns nil without commits. The reader must have stopped, at stopTime.
func (p *readerProgress) summarizeLag(commits []position, stopTime time.Time) *Lag {
	if len(commits) == 0 {
		return nil
	}
	lag := &Lag{SampleCount: len(commits), ErrorCount: p.errorCount, FirstError: p.firstError}
	durations := make([]time.Duration, 0, len(commits))
	for _, commit := range commits {
		readTime := stopTime
		index, _ := slices.BinarySearchFunc(p.positions, commit.timestamp, func(reached position, timestamp uint64) int { return cmp.Compare(reached.timestamp, timestamp) })
		if index < len(p.positions) {
			readTime = p.positions[index].time
		} else {
			lag.UnreadCount++
		}
		durations = append(durations, max(readTime.Sub(commit.time), 0))
	}
	slices.Sort(durations)
	lag.P50, lag.P99, lag.Max = getPercentile(durations, 50), getPercentile(durations, 99), getPercentile(durations, 100)
	return lag
}

// getPercentile returns the milliseconds at the nearest rank of sorted, which must not be empty.
func getPercentile(sorted []time.Duration, percent int) float64 {
	return convertToMilliseconds(sorted[divideRoundingUp(len(sorted)*percent, 100)-1])
}
