package backup

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/kalden/kalden/client"
	"github.com/kalden/kalden/internal/base/wait"
)

const (
	progressInterval = 5 * time.Second
	// A round repeats failed reads once it has run for minRetryAge, which exceeds the timeout of one call.
	minRetryAge    = 10 * time.Second
	readRetryDelay = 250 * time.Millisecond
	// maxReadRetryDuration lets a round end during a long outage, so that the next one notices a restore.
	maxReadRetryDuration = 5 * time.Minute
)

// roundProgress describes a running round. Its methods are called concurrently.
type roundProgress struct {
	logger    *slog.Logger
	startTime time.Time
	treeSize  uint64
	// canRetry is false with one worker, whose calls must not depend on the time.
	canRetry bool
	// recordCount is the number of records in the export.
	recordCount   atomic.Uint64
	hasSegments   atomic.Bool
	reads, writes operationMeter
}

// operationMeter measures the reads of records from the cluster, or the writes to the store.
type operationMeter struct {
	pendingCount atomic.Int64
	// These cover the operations that have ended since the last report.
	count, nanoseconds atomic.Int64
}

func (m *operationMeter) startOperation() (finish func()) {
	startTime := time.Now()
	m.pendingCount.Add(1)
	return func() {
		m.pendingCount.Add(-1)
		m.count.Add(1)
		m.nanoseconds.Add(int64(time.Since(startTime)))
	}
}

func (m *operationMeter) takeReport(name string) slog.Attr {
	count := m.count.Swap(0)
	meanDuration := time.Duration(m.nanoseconds.Swap(0) / max(count, 1))
	return slog.Group(name, "count", count, "pending_count", m.pendingCount.Load(), "mean_ms", meanDuration.Milliseconds())
}

func newRoundProgress(logger *slog.Logger, recordCount, treeSize uint64) *roundProgress {
	p := &roundProgress{logger: logger, startTime: time.Now(), treeSize: treeSize}
	p.recordCount.Store(recordCount)
	return p
}

// runReports returns when ctx ends.
func (p *roundProgress) runReports(ctx context.Context) {
	for previousCount := p.recordCount.Load(); ; {
		if wait.Sleep(ctx, progressInterval); ctx.Err() != nil {
			return
		}
		recordCount := p.recordCount.Load()
		p.logger.Info("backup is catching up", "record_count", recordCount, "tree_size", p.treeSize,
			"records_per_second", (recordCount-min(previousCount, recordCount))/uint64(progressInterval/time.Second),
			"has_refusals", p.hasSegments.Load(), p.reads.takeReport("cluster_reads"), p.writes.takeReport("store_writes"))
		previousCount = recordCount
	}
}

// retryRead repeats read after a transient error for as long as the round had run before, because the next round would repeat all that work.
func (p *roundProgress) retryRead(ctx context.Context, read func() error) error {
	err := read()
	age := time.Since(p.startTime)
	if age < minRetryAge || !p.canRetry {
		return err
	}
	for endTime := time.Now().Add(min(age, maxReadRetryDuration)); client.IsTransient(err) && ctx.Err() == nil && time.Now().Before(endTime); {
		wait.Sleep(ctx, readRetryDelay)
		err = read()
	}
	return err
}
