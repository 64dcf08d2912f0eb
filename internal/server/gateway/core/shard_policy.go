package core

import (
	"time"

	"github.com/kalden/kalden/internal/base/eventloop"
)

// Shards take about 40% more CPU time than the loop alone, so a gateway uses them only while its loop
// would be saturated (journal/decisions/gateway-shards.md).
const (
	loadSampleInterval = 50 * time.Millisecond
	// The load is the time of the loop and its shards, in percent of the elapsed time. Sharding starts at
	// saturatedLoadPercent in startSampleCount consecutive samples, and ends after stopSampleCount below it.
	saturatedLoadPercent              = 85
	startSampleCount, stopSampleCount = 2, 10
	// A loop that keeps up is busy too, with smaller batches. It is saturated only if the mean work of a batch reaches
	// saturatedBatchDuration, and stays so down to half of that.
	saturatedBatchDuration = 5 * time.Millisecond
	// A sample with fewer calls than minShardedCallCount has another cause of its load, such as an audit.
	minShardedCallCount = 1024
	// Half of the work stays on the loop, so further shards gain nothing.
	maxShardCount = 4
	// Each shard needs processorsPerShard processors, because others decode, sign and encode its calls.
	processorsPerShard = 2
)

// AdaptShardCount uses shards whenever loop is saturated.
func (c *Coordinators) AdaptShardCount(loop *eventloop.Runner, processorCount int) {
	shardCount := min(processorCount/processorsPerShard, maxShardCount)
	if shardCount < 2 {
		return
	}
	var policy shardPolicy
	eventloop.Repeat(loop, loadSampleInterval, func() {
		if policy.addSample(c.sampleLoad(loop)) {
			c.SetShardCount(shardCount)
		} else {
			c.SetShardCount(0)
		}
	})
}

func (c *Coordinators) sampleLoad(loop *eventloop.Runner) loadSample {
	return loadSample{loop.Now(), loop.GetBusyDuration() + c.group.GetSavedDuration(), c.startedCount, loop.GetBatchCount()}
}

// loadSample holds totals since the start of the loop.
type loadSample struct {
	elapsed, workDuration time.Duration
	callCount, batchCount uint64
}

type shardPolicy struct {
	previous  loadSample
	isSharded bool
	// contraryCount counts the consecutive samples that contradict isSharded.
	contraryCount int
}

// addSample reports whether calls should run on shards.
func (p *shardPolicy) addSample(sample loadSample) bool {
	workDuration, minBatchDuration := sample.workDuration-p.previous.workDuration, saturatedBatchDuration
	if p.isSharded {
		minBatchDuration /= 2
	}
	isSaturated := sample.callCount-p.previous.callCount >= minShardedCallCount &&
		100*workDuration >= saturatedLoadPercent*(sample.elapsed-p.previous.elapsed) &&
		workDuration >= minBatchDuration*time.Duration(sample.batchCount-p.previous.batchCount)
	if p.previous, p.contraryCount = sample, p.contraryCount+1; isSaturated == p.isSharded {
		p.contraryCount = 0
	} else if isSaturated && p.contraryCount == startSampleCount || p.contraryCount == stopSampleCount {
		p.isSharded, p.contraryCount = isSaturated, 0
	}
	return p.isSharded
}
