package workload

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/client"
)

const (
	searchInterval, checkpointPollInterval = 100 * time.Millisecond, 50 * time.Millisecond
	// One acknowledged commit in each commitSampleInterval is followed to the readers.
	commitSampleInterval = 5 * time.Millisecond
	// After a run, the readers get catchUpTimeout to reach its last commit.
	catchUpTimeout = 10 * time.Second
	// The feed has the records of all generators, and arrives in bursts, whose decoding must not delay the load.
	logReaderThreadCount = 2
	// indexWaitTimeout bounds Benchmark.WaitForIndex.
	indexWaitTimeout = time.Minute
)

// logReaders reads the feed, searches and polls the released checkpoint during one run.
type logReaders struct {
	client  *client.Client
	history *history
	// attachment is that of the start. With a backup, the released checkpoint is the newest that it has stored.
	attachment          *kaldenv1.BackupAttachment
	backup, index, feed readerProgress
	goroutines          errgroup.Group
	cancel              context.CancelFunc

	// nextSampleTime is in nanoseconds since startTime.
	startTime      time.Time
	nextSampleTime atomic.Int64
	mutex          sync.Mutex
	commits        []position
}

// WaitForIndex gives the search index time to read the records of the preparation. If that is not enough, the run reports the lag.
func (b *Benchmark) WaitForIndex(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, indexWaitTimeout)
	defer cancel()
	b.options.OnProgress("waiting for the search index", 0, 1)
	_, _ = callUntilAvailable(ctx, b.client.Search.ListHolds, &kaldenv1.ListHoldsRequest{Id: b.accounts.merchantID})
}

// startLogReaders returns readers on which the caller must call stopReading.
func startLogReaders(ctx context.Context, cluster *client.Client, acknowledged *history) (*logReaders, error) {
	r := &logReaders{client: cluster, history: acknowledged, startTime: time.Now()}
	var err error
	if r.attachment, err = r.fetchAttachment(ctx); err != nil {
		return nil, err
	}
	first, err := callUntilAvailable(ctx, cluster.Feed.ReadFeed, &kaldenv1.FeedRequest{FromEnd: true, PageSize: 1})
	if err != nil {
		return nil, fmt.Errorf("read the end of the feed: %w", err)
	}
	ctx, r.cancel = context.WithCancel(ctx)
	r.goroutines.Go(func() error { return r.followFeed(ctx, first.NextCursor) })
	r.repeatCall(ctx, searchInterval, r.searchHolds)
	if r.attachment.BackupId != 0 {
		r.repeatCall(ctx, checkpointPollInterval, r.pollCheckpoint)
	}
	return r, nil
}

func (r *logReaders) fetchAttachment(ctx context.Context) (*kaldenv1.BackupAttachment, error) {
	attachment, err := callUntilAvailable(ctx, kaldenv1.NewBackupClient(r.client).GetBackupAttachment, &kaldenv1.GetBackupAttachmentRequest{})
	if err != nil {
		return nil, fmt.Errorf("get the backup attachment: %w", err)
	}
	return attachment, nil
}

// repeatCall starts call after each interval, however late the earlier ones are, until ctx ends.
func (r *logReaders) repeatCall(ctx context.Context, interval time.Duration, call func(context.Context) error) {
	r.goroutines.Go(func() error {
		for next := time.Now(); sleepUntil(ctx, next) == nil; next = next.Add(interval) {
			r.goroutines.Go(func() error { return call(ctx) })
		}
		return nil
	})
}

func (r *logReaders) followFeed(ctx context.Context, cursor string) error {
	var previous *kaldenv1.SealedRecord
	for page, err := range r.client.FollowFeed(ctx, &kaldenv1.FeedRequest{Cursor: cursor}) {
		if err != nil {
			if err := r.feed.recordFailure(ctx, err); err != nil {
				return fmt.Errorf("read the feed: %w", err)
			}
			continue
		}
		for _, record := range page.Records {
			if previous != nil && (record.Index != previous.Index+1 || record.CommitTimestamp < previous.CommitTimestamp) {
				r.history.addViolation("the feed has index=%d commit_timestamp=%d after index=%d commit_timestamp=%d",
					record.Index, record.CommitTimestamp, previous.Index, previous.CommitTimestamp)
			}
			previous = record
		}
		r.feed.recordTimestamp(max(page.CompleteTimestamp, previous.GetCommitTimestamp()))
	}
	return nil
}

// searchHolds sends one fresh search. If that fails, a stale one tells how far the index is.
func (r *logReaders) searchHolds(ctx context.Context) error {
	accounts, minTimestamp := r.history.accounts, r.getLastCommitTimestamp()
	request := &kaldenv1.ListHoldsRequest{Id: accounts.getID(rand.IntN(accounts.customerCount))}
	response, err := r.client.Search.ListHolds(ctx, request)
	if err != nil {
		if err := r.index.recordFailure(ctx, err); err != nil {
			return fmt.Errorf("search the holds of %q: %w", request.Id, err)
		}
		response, _ = r.client.Search.ListHolds(ctx, &kaldenv1.ListHoldsRequest{Id: request.Id, AllowStale: true})
	} else if response.Timestamp < minTimestamp {
		r.history.addViolation("a fresh search has timestamp=%d, below the acknowledged commit_timestamp=%d", response.Timestamp, minTimestamp)
	}
	r.index.recordTimestamp(response.GetTimestamp())
	return nil
}

func (r *logReaders) pollCheckpoint(ctx context.Context) error {
	checkpoint, err := r.client.Evidence.GetCheckpoint(ctx, &kaldenv1.GetCheckpointRequest{})
	if err := r.backup.recordFailure(ctx, err); err != nil {
		return fmt.Errorf("get the checkpoint: %w", err)
	}
	r.backup.recordTimestamp(checkpoint.GetTimestamp())
	return nil
}

// sampleCommit may be called from any goroutine, for every acknowledged commit of the measurement.
func (r *logReaders) sampleCommit(commitTimestamp uint64, acknowledgementTime time.Time) {
	elapsed, next := acknowledgementTime.Sub(r.startTime), r.nextSampleTime.Load()
	if int64(elapsed) >= next && r.nextSampleTime.CompareAndSwap(next, int64(elapsed+commitSampleInterval)) {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.commits = append(r.commits, position{commitTimestamp, acknowledgementTime})
	}
}

// getLastCommitTimestamp returns that of the latest sample, or zero.
func (r *logReaders) getLastCommitTimestamp() uint64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.commits) == 0 {
		return 0
	}
	return r.commits[len(r.commits)-1].timestamp
}

// stopReading may be called repeatedly.
func (r *logReaders) stopReading() {
	r.cancel()
	_ = r.goroutines.Wait() // reportLags returns it.
}

// reportLags waits for the readers to catch up, stops them, and adds their lags to report. No transfer may be in flight.
func (r *logReaders) reportLags(ctx context.Context, report *Report) error {
	readers := map[*readerProgress]**Lag{&r.index: &report.IndexLag, &r.feed: &report.FeedLag}
	if r.attachment.BackupId != 0 {
		readers[&r.backup] = &report.BackupLag
	}
	var lastTimestamp uint64
	for _, commit := range r.commits {
		lastTimestamp = max(lastTimestamp, commit.timestamp)
	}
	endTime := time.Now().Add(catchUpTimeout)
	for reader := range readers {
		for reader.getTimestamp() < lastTimestamp && time.Now().Before(endTime) && ctx.Err() == nil {
			time.Sleep(checkpointPollInterval)
		}
	}
	r.stopReading()
	for reader, field := range readers {
		*field = reader.summarizeLag(r.commits, time.Now())
		report.IsSustained = report.IsSustained && (*field).meetsTarget()
	}
	attachment, err := r.fetchAttachment(ctx)
	if err == nil && r.attachment.BackupId != 0 && attachment.Epoch != r.attachment.Epoch {
		report.BackupLag, err = nil, fmt.Errorf("backup_id=%d was detached during the run", r.attachment.BackupId)
	}
	return errors.Join(r.goroutines.Wait(), err)
}
