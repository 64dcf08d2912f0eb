package workload

import (
	"cmp"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/DataDog/sketches-go/ddsketch"
)

// quantileAccuracy is the relative error of a reported quantile.
const quantileAccuracy = 0.005

// latencies is a distribution of latencies, in milliseconds.
type latencies struct {
	sketch  *ddsketch.DDSketch
	maximum time.Duration
	// lateCount latencies, misses included, are above LatencyTarget.
	count, lateCount, missCount int64
}

func newLatencies() latencies {
	sketch, err := ddsketch.LogUnboundedDenseDDSketch(quantileAccuracy)
	assertSketchSucceeded(err)
	return latencies{sketch: sketch}
}

// assertSketchSucceeded panics on an error, which only an invalid accuracy, value or quantile causes.
func assertSketchSucceeded(err error) {
	if err != nil {
		panic(fmt.Sprintf("latency sketch: %v", err))
	}
}

func convertToMilliseconds(duration time.Duration) float64 {
	return float64(duration.Microseconds()) / 1000
}

func (l *latencies) addResult(result *Result) {
	latency := result.Completed - result.Scheduled
	if result.IsMiss {
		latency = max(latency, missLatency)
		l.missCount++
	}
	if latency > LatencyTarget {
		l.lateCount++
	}
	l.count++
	l.maximum = max(l.maximum, latency)
	assertSketchSucceeded(l.sketch.Add(convertToMilliseconds(latency)))
}

func (l *latencies) mergeLatencies(other *latencies) {
	assertSketchSucceeded(l.sketch.MergeWith(other.sketch))
	l.maximum = max(l.maximum, other.maximum)
	l.count += other.count
	l.lateCount += other.lateCount
	l.missCount += other.missCount
}

// meetsTarget reports whether p99 is at most LatencyTarget, without the error of the sketch.
func (l *latencies) meetsTarget() bool { return l.lateCount*100 <= l.count }

func (l *latencies) summarizeLatencies() Latency {
	if l.count == 0 {
		return Latency{}
	}
	values, err := l.sketch.GetValuesAtQuantiles([]float64{0.5, 0.99, 0.999})
	assertSketchSucceeded(err)
	round := func(milliseconds float64) float64 {
		return convertToMilliseconds(min(time.Duration(milliseconds*float64(time.Millisecond)), l.maximum))
	}
	return Latency{P50: round(values[0]), P99: round(values[1]), P999: round(values[2]), Max: convertToMilliseconds(l.maximum)}
}

// window holds the latencies of the calls scheduled in a span of time, and the number of calls
// answered in it.
type window struct {
	latencies
	answeredCount int64
}

func (w *window) mergeWindow(other *window) {
	w.mergeLatencies(&other.latencies)
	w.answeredCount += other.answeredCount
}

// callClass is a key of Report.Calls.
type callClass struct {
	kind       Kind
	isMerchant bool
}

func (c callClass) String() string {
	if c.isMerchant {
		return "merchant_" + string(c.kind)
	}
	return string(c.kind)
}

// statistics summarizes the results of one generator, or of all.
type statistics struct {
	transfers, reads window
	classes          map[callClass]*latencies
	// timeline covers transfers, and counts failed reads too.
	timeline []window
	// pageCount statement pages of the measurement had entryCount entries.
	pageCount, entryCount int64
	// These include the warm-up.
	committedCount, errorCount int64
	firstError                 string
}

func newStatistics() statistics {
	return statistics{transfers: window{latencies: newLatencies()}, reads: window{latencies: newLatencies()}, classes: map[callClass]*latencies{}}
}

func (s *statistics) getClass(class callClass) *latencies {
	found := s.classes[class]
	if found == nil {
		found = new(newLatencies())
		s.classes[class] = found
	}
	return found
}

func (s *statistics) getInterval(index int) *window {
	for len(s.timeline) <= index {
		s.timeline = append(s.timeline, window{latencies: newLatencies()})
	}
	return &s.timeline[index]
}

func (s *statistics) addResult(load *Load, result *Result) {
	if result.IsMiss {
		if s.errorCount++; s.firstError == "" {
			s.firstError = describeMiss(result)
		}
	}
	total := &s.reads
	if result.Transfer != nil {
		total = &s.transfers
		if index, exists := load.findInterval(result.Scheduled); exists {
			s.getInterval(index).addResult(result)
		}
		if index, exists := load.findInterval(result.Completed); exists && !result.IsMiss {
			s.getInterval(index).answeredCount++
		}
	} else if result.IsMiss {
		if index, exists := load.findInterval(result.Scheduled); exists {
			s.getInterval(index).missCount++
		}
	}
	if load.isMeasured(result.Scheduled) {
		total.addResult(result)
		s.getClass(callClass{result.Kind, result.IsMerchant}).addResult(result)
		if result.EntryCount > 0 {
			s.pageCount++
			s.entryCount += int64(result.EntryCount)
		}
	}
	if !result.IsMiss && load.isMeasured(result.Completed) {
		total.answeredCount++
	}
}

func describeMiss(result *Result) string {
	if result.Transfer == nil {
		return fmt.Sprintf("%s: %v", result.Kind, result.Err)
	}
	return fmt.Sprintf("%s: %s (%s): %s", result.Kind, result.Transfer.Outcome, result.Transfer.Reason, result.Transfer.Message)
}

func (s *statistics) mergeStatistics(other *statistics) {
	s.transfers.mergeWindow(&other.transfers)
	s.reads.mergeWindow(&other.reads)
	for index := range other.timeline {
		s.getInterval(index).mergeWindow(&other.timeline[index])
	}
	for class, latencies := range other.classes {
		s.getClass(class).mergeLatencies(latencies)
	}
	s.pageCount += other.pageCount
	s.entryCount += other.entryCount
	s.committedCount += other.committedCount
	s.errorCount += other.errorCount
	s.firstError = cmp.Or(s.firstError, other.firstError)
}

// activityMap has one bit per millisecond. It is safe for concurrent use.
type activityMap struct {
	words            []atomic.Uint64
	millisecondCount int64
}

func newActivityMap(duration time.Duration) activityMap {
	return activityMap{words: make([]atomic.Uint64, duration.Milliseconds()/64+1), millisecondCount: duration.Milliseconds()}
}

func (m activityMap) isMarked(millisecond int64) bool {
	return m.words[millisecond/64].Load()&(1<<(millisecond%64)) != 0
}

func (m activityMap) markTime(offset time.Duration) {
	// Reading first keeps the cache line shared between cores.
	if millisecond := offset.Milliseconds(); !m.isMarked(millisecond) {
		m.words[millisecond/64].Or(1 << (millisecond % 64))
	}
}

// findLongestGap returns the most milliseconds between two marks, or between a mark and either end.
func (m activityMap) findLongestGap() int64 {
	var longest, previous int64
	for millisecond := range m.millisecondCount + 1 {
		if millisecond == m.millisecondCount || m.isMarked(millisecond) {
			longest, previous = max(longest, millisecond-previous), millisecond
		}
	}
	return longest
}
