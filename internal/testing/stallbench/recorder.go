package stallbench

import (
	"cmp"
	"fmt"
	"sync"
	"time"

	"github.com/DataDog/sketches-go/ddsketch"

	"github.com/kalden/kalden/internal/testing/workload"
)

// percentileWindow is the period, in milliseconds, over which p99 is compared with workload.LatencyTarget.
const percentileWindow = 500

// A sketch holds the latencies of sketchWindow milliseconds, with a relative error of sketchAccuracy.
const (
	sketchWindow   = 100
	sketchAccuracy = 0.005
)

// slot holds one millisecond of a run.
type slot struct {
	// These describe the calls that were scheduled in the slot.
	transferCount, lateCount, errorCount int
	answeredReadCount                    int
	maxLatency, maxReadLatency           time.Duration
	minCommitTimestamp                   uint64
	// These describe the new transfers that were acknowledged in the slot.
	commitCount, merchantCommitCount int
	maxCommitTimestamp               uint64
}

// recorder keeps the results of a run by millisecond.
type recorder struct {
	startTime time.Time
	mutex     sync.Mutex
	slots     []slot
	sketches  []*ddsketch.DDSketch
}

// window is a period of a run, in milliseconds from its start.
type window struct{ start, end int }

func (r *recorder) getOffset() int { return int(time.Since(r.startTime).Milliseconds()) }

func (r *recorder) getSlot(index int) *slot {
	for len(r.slots) <= index {
		r.slots = append(r.slots, slot{})
	}
	return &r.slots[index]
}

// getSketch returns the sketch of the transfers that were scheduled at offset, in microseconds.
func (r *recorder) getSketch(offset int) *ddsketch.DDSketch {
	for len(r.sketches) <= offset/sketchWindow {
		sketch, _ := ddsketch.NewDefaultDDSketch(sketchAccuracy) // It fails only for an invalid accuracy.
		r.sketches = append(r.sketches, sketch)
	}
	return r.sketches[offset/sketchWindow]
}

// getQuantile returns a quantile of the latencies of the transfers of period, in microseconds, or 0 if there are none.
func (r *recorder) getQuantile(period window, quantile float64) int {
	merged := r.getSketch(period.start).Copy()
	for offset := period.start + sketchWindow; offset < period.end; offset += sketchWindow {
		_ = merged.MergeWith(r.getSketch(offset)) // It fails only for another accuracy.
	}
	if value, err := merged.GetValueAtQuantile(quantile); err == nil {
		return int(value)
	}
	return 0
}

func (r *recorder) addResult(result workload.Result) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	completed := r.getSlot(int(result.Completed.Milliseconds()))
	scheduled, latency := r.getSlot(int(result.Scheduled.Milliseconds())), result.Completed-result.Scheduled
	if result.IsMiss {
		scheduled.errorCount++
	}
	if result.Transfer == nil {
		scheduled.maxReadLatency = max(scheduled.maxReadLatency, latency)
		if !result.IsMiss {
			scheduled.answeredReadCount++
		}
		return
	}
	scheduled.transferCount++
	_ = r.getSketch(int(result.Scheduled.Milliseconds())).Add(float64(latency.Microseconds())) // It fails only for infinities.
	scheduled.maxLatency = max(scheduled.maxLatency, latency)
	if result.IsMiss || latency > workload.LatencyTarget {
		scheduled.lateCount++
	}
	if result.Kind != workload.KindTransfer || result.Transfer.CommitTimestamp == 0 {
		return
	}
	scheduled.minCommitTimestamp = min(cmp.Or(scheduled.minCommitTimestamp, result.Transfer.CommitTimestamp), result.Transfer.CommitTimestamp)
	completed.maxCommitTimestamp = max(completed.maxCommitTimestamp, result.Transfer.CommitTimestamp)
	if completed.commitCount++; result.IsMerchant {
		completed.merchantCommitCount++
	}
}

// checkTimestampOrder requires each commit timestamp to exceed those that were
// acknowledged before it was sent. Call it, and measureWindow, after the run.
func (r *recorder) checkTimestampOrder() error {
	var newestTimestamp uint64
	for index, current := range r.slots {
		if current.minCommitTimestamp != 0 && current.minCommitTimestamp <= newestTimestamp {
			return fmt.Errorf("a transfer with commit_timestamp=%d was sent at %d ms, after commit_timestamp=%d was acknowledged", current.minCommitTimestamp, index, newestTimestamp)
		}
		newestTimestamp = max(newestTimestamp, current.maxCommitTimestamp)
	}
	return nil
}

// getLatePermille returns the thousandths of the transfers of period that missed the latency target.
func (r *recorder) getLatePermille(period window) int {
	var transferCount, lateCount int
	for index := period.start; index < period.end; index++ {
		transferCount, lateCount = transferCount+r.getSlot(index).transferCount, lateCount+r.getSlot(index).lateCount
	}
	return lateCount * 1000 / max(1, transferCount)
}

func (r *recorder) measureWindow(period window) Metrics {
	r.getSlot(period.end)
	var total, recent slot
	var stall, merchantStall, lastCommit, lastMerchantCommit, recovery int
	for offset, current := range r.slots[period.start:period.end] {
		stall, merchantStall = max(stall, offset-lastCommit), max(merchantStall, offset-lastMerchantCommit)
		if current.commitCount > 0 {
			lastCommit = offset
		}
		if current.merchantCommitCount > 0 {
			lastMerchantCommit = offset
		}
		total.commitCount, total.errorCount = total.commitCount+current.commitCount, total.errorCount+current.errorCount
		total.answeredReadCount += current.answeredReadCount
		total.maxLatency, total.maxReadLatency = max(total.maxLatency, current.maxLatency), max(total.maxReadLatency, current.maxReadLatency)
		recent.transferCount, recent.lateCount = recent.transferCount+current.transferCount, recent.lateCount+current.lateCount
		if (offset+1)%percentileWindow == 0 {
			if recent.lateCount*100 > recent.transferCount {
				recovery = offset + 1
			}
			recent = slot{}
		}
	}
	return Metrics{
		metricStall: stall, metricMerchantStall: merchantStall, metricRecovery: recovery, metricErrors: total.errorCount,
		metricMaxLatency: int(total.maxLatency.Milliseconds()), metricMaxReadLatency: int(total.maxReadLatency.Milliseconds()),
		metricCommitRate: total.commitCount * 1000 / max(1, period.end-period.start),
		metricReadRate:   total.answeredReadCount * 1000 / max(1, period.end-period.start),
	}
}
