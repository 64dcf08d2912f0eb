package txn

import (
	"time"

	"github.com/kalden/kalden/internal/base/eventloop"
)

const (
	// startBlockSize is the number of prefetched timestamps. Half of it lasts 20 ms at 200,000
	// transactions/s, and the blocks of a gateway use 0.02% of the oracle's nanoseconds.
	startBlockSize = 8192
	// maxStartAge keeps start timestamps far above the sealer's closed bound. No safety property needs it.
	maxStartAge          = 100 * time.Millisecond
	startRefreshInterval = 40 * time.Millisecond
	// startIdleTimeout is the time without a transaction after which a client stops prefetching.
	startIdleTimeout = 10 * time.Second
)

// startPool holds prefetched start timestamps. A start timestamp only has to be unique and below the
// commit timestamp: an attempt reads nothing at it, so it may precede the call.
type startPool struct {
	options *Options
	// The timestamps in [next, end) are unused, and valid until expiryTime.
	next, end  uint64
	expiryTime time.Duration
	// fetchTime is the time of the latest request for a block, and useTime that of the latest attempt.
	fetchTime, useTime time.Duration
	isFetching         bool
	scheduleRefresh    func()
}

func newStartPool(options *Options) *startPool {
	pool := &startPool{options: options}
	pool.scheduleRefresh = eventloop.NewDelayedTrigger(options.Loop, options.Timing.Apply(startRefreshInterval), func() {
		if options.Loop.Now()-pool.useTime < startIdleTimeout {
			pool.fetchBlock()
		}
	})
	return pool
}

// takeTimestamp returns an unused timestamp above floor, or 0 if the pool has none.
func (p *startPool) takeTimestamp(floor uint64) (timestamp uint64) {
	if p.useTime = p.options.Loop.Now(); p.useTime >= p.expiryTime {
		p.next = p.end
	}
	if floor < p.next && p.next < p.end {
		timestamp = p.next
		p.next++
	}
	if p.end-p.next < startBlockSize/2 {
		p.fetchBlock()
	}
	return timestamp
}

// discardBlock drops the block that startTimestamp came from. The sealer's bound is a timestamp of
// another allocation, so it has closed either all of a block or none.
func (p *startPool) discardBlock(startTimestamp uint64) {
	if startTimestamp+startBlockSize >= p.end {
		p.next = p.end
	}
}

func (p *startPool) fetchBlock() {
	if p.scheduleRefresh(); !p.isFetching {
		p.isFetching, p.fetchTime = true, p.options.Loop.Now()
		p.options.Oracle.GetBlock(startBlockSize, p.fetchTime+p.options.Timing.Apply(attemptTimeout), p)
	}
}

// HandleTimestamp implements oracle.Waiter. After an error, attempts fetch their own timestamps.
func (p *startPool) HandleTimestamp(first uint64, err error) {
	if p.isFetching = false; err == nil {
		p.next, p.end, p.expiryTime = first, first+startBlockSize, p.fetchTime+p.options.Timing.Apply(maxStartAge)
	}
}
