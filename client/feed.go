package client

import (
	"cmp"
	"context"
	"iter"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
)

const (
	// defaultFeedPageSize records of ordinary size stay below the limit of a page in bytes.
	defaultFeedPageSize = 2048
	// A shorter page has not reached that limit.
	minFullPageBytes  = 256 << 10
	maxReadAheadCount = 6
)

type feedResult struct {
	page     *kaldenv1.FeedPage
	err      error
	duration time.Duration
}

// feedRead is a pending read of up to pageSize records from startIndex on.
type feedRead struct {
	startIndex uint64
	pageSize   uint32
	result     <-chan feedResult
}

// FollowFeed yields the pages of the feed from the position of request on, and reads ahead while it is behind.
// A page without records means that the feed had none for a while. Its CompleteTimestamp tells an idle ledger, in which
// it advances, from a feed that a stopped backup holds back. After an error of an outage or an overload, for which
// IsTransient is true, it continues unless the caller stops. Any other error is the last element; none follows the end of ctx.
func (c *Client) FollowFeed(ctx context.Context, request *kaldenv1.FeedRequest) iter.Seq2[*kaldenv1.FeedPage, error] {
	return func(yield func(*kaldenv1.FeedPage, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		next := proto.CloneOf(request)
		maxPageSize := cmp.Or(next.PageSize, defaultFeedPageSize)
		next.PageSize = maxPageSize
		// ahead holds reads of later pages, in order. nextIndex is that of next.Cursor if it has any.
		var ahead []feedRead
		var nextIndex uint64
		for failureCount, maxAheadCount, aheadSize := 0, 0, maxPageSize; ; {
			var result feedResult
			requestedSize, hasGap := next.PageSize, len(ahead) > 0 && ahead[0].startIndex > nextIndex
			if hasGap {
				requestedSize = uint32(ahead[0].startIndex - nextIndex)
				result = <-c.startFeedRead(ctx, &kaldenv1.FeedRequest{Cursor: next.Cursor, PageSize: requestedSize})
			} else if len(ahead) > 0 {
				result, requestedSize, ahead = <-ahead[0].result, ahead[0].pageSize, ahead[1:]
				// The read that set the limit may have waited for a release. A reader that stays behind makes no other.
				if result.duration < c.options.Timeout/4 {
					maxAheadCount = min(maxAheadCount+1, maxReadAheadCount)
				}
			}
			if result.err != nil || result.page == nil || result.page.StartCursor != next.Cursor || len(result.page.Records) == 0 {
				result, requestedSize, ahead = <-c.startFeedRead(ctx, next), next.PageSize, nil
				// Concurrent pages share the link, and must arrive within half of their timeout.
				maxAheadCount = int(min(maxReadAheadCount, c.options.Timeout/(2*result.duration+1)))
				// On a slow link, a full page can outlast its timeout.
				if status.Code(result.err) == codes.DeadlineExceeded {
					next.PageSize = max(next.PageSize/4, 1)
				} else if result.err == nil && next.PageSize < maxPageSize {
					if maxAheadCount = 0; result.duration < c.options.Timeout/3 {
						next.PageSize = min(2*next.PageSize, maxPageSize)
					}
				}
			}
			page := result.page
			if result.err == nil {
				next, failureCount = &kaldenv1.FeedRequest{Cursor: page.NextCursor, PageSize: next.PageSize, Wait: true}, 0
			}
			if count := uint32(len(page.GetRecords())); result.err == nil && count > 0 {
				// A page of large records ends early. The next ones are then requested in a size that fits.
				if nextIndex = page.Records[count-1].Index + 1; count < requestedSize && page.RemainingCount > 0 && proto.Size(page) >= minFullPageBytes {
					aheadSize = count - count/4
				} else {
					aheadSize = min(aheadSize+aheadSize/32+1, next.PageSize)
				}
				aheadIndex := nextIndex
				if len(ahead) > 0 {
					aheadIndex = ahead[len(ahead)-1].startIndex + uint64(ahead[len(ahead)-1].pageSize)
				}
				for ; len(ahead) < maxAheadCount && aheadIndex < nextIndex+page.RemainingCount; aheadIndex += uint64(aheadSize) {
					ahead = append(ahead, feedRead{aheadIndex, aheadSize, c.startFeedRead(ctx, &kaldenv1.FeedRequest{StartIndex: aheadIndex, PageSize: aheadSize})})
				}
			}
			if ctx.Err() != nil || !yield(result.page, result.err) || result.err != nil && !IsTransient(result.err) {
				return
			}
			if result.err != nil {
				failureCount++
				sleepUntilDone(ctx, getRetryDelay(failureCount))
			}
		}
	}
}

func (c *Client) startFeedRead(ctx context.Context, request *kaldenv1.FeedRequest) <-chan feedResult {
	result := make(chan feedResult, 1)
	go func() {
		ctx, cancel := context.WithTimeout(ctx, c.options.Timeout)
		defer cancel()
		startTime := time.Now()
		page, err := c.Feed.ReadFeed(ctx, request)
		result <- feedResult{page, err, time.Since(startTime)}
	}()
	return result
}

// IsTransient reports whether a call that failed with err may succeed if it is repeated.
func IsTransient(err error) bool {
	code := status.Code(err)
	return code == codes.Unavailable || code == codes.ResourceExhausted || code == codes.DeadlineExceeded
}
