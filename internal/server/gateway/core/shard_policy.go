package core

import (
	"time"

	"github.com/kalden/kalden/internal/base/eventloop"
)

// Shards take about 40% more CPU time than the loop alone, so a gateway uses them only while its loop
// would be saturated (journal/gateway-shards.md).
const (
	loadSampleInterval = 50 * time.Millisecond
	// The load is the time of the loop and its shards, in percent of the elapsed time. Sharding starts at
	// saturatedLoadPercent in startSampleCount consecutive samples, and ends after stopSampleCount below it.
	saturatedLoadPercent              = 85
	startSampleCount, stopSampleCount = 2, 10
	// A sample with fewer calls than minShardedCallCount has another cause of its load, such as an audit.
	minShardedCallCount = 1024
	// Half of the work stays on the loop, so further shards gain nothing.
	maxShardCount = 4
	// Each shard needs processorsPerShard processors, because others decode, sign and encode its calls.
	processorsPerShard = 2
)

// AdaptShardCount uses shards whenever the loop is saturated. getBusyDuration returns the total time of its batches.
func (c *Coordinators) AdaptShardCount(loop eventloop.Loop, getBusyDuration func() time.Duration, processorCount int) {
	shardCount := min(processorCount/processorsPerShard, maxShardCount)
	if shardCount < 2 {
		return
	}
	var policy shardPolicy
	eventloop.Repeat(loop, loadSampleInterval, func() {
		if policy.addSample(loadSample{loop.Now(), getBusyDuration() + c.group.GetSavedDuration(), c.startedCount}) {
			c.SetShardCount(shardCount)
		} else {
			c.SetShardCount(0)
		}
	})
}

// loadSample holds totals since the start of the loop.
type loadSample struct {
	elapsed, workDuration time.Duration
	callCount             uint64
}

type shardPolicy struct {
	previous  loadSample
	isSharded bool
	// contraryCount counts the consecutive samples that contradict isSharded.
	contraryCount int
}

// addSample reports whether calls should run on shards.
func (p *shardPolicy) addSample(sample loadSample) bool {
	isSaturated := sample.callCount-p.previous.callCount >= minShardedCallCount &&
		100*(sample.workDuration-p.previous.workDuration) >= saturatedLoadPercent*(sample.elapsed-p.previous.elapsed)
	if p.previous, p.contraryCount = sample, p.contraryCount+1; isSaturated == p.isSharded {
		p.contraryCount = 0
	} else if isSaturated && p.contraryCount == startSampleCount || p.contraryCount == stopSampleCount {
		p.isSharded, p.contraryCount = isSaturated, 0
	}
	return p.isSharded
}
