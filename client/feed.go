package client

import (
	"context"
	"iter"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
)

const maxFeedPageSize = 4096

// FollowFeed yields the pages of the feed from the position of request on, and reads the next page meanwhile.
// A page without records means that the feed had none for a while. After an error of an outage or an overload, for which
// IsTransient is true, it continues unless the caller stops. Any other error is the last element; none follows the end of ctx.
func (c *Client) FollowFeed(ctx context.Context, request *kaldenv1.FeedRequest) iter.Seq2[*kaldenv1.FeedPage, error] {
	type pageResult struct {
		page *kaldenv1.FeedPage
		err  error
	}
	return func(yield func(*kaldenv1.FeedPage, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		results := make(chan pageResult)
		go func() {
			defer close(results)
			next := proto.CloneOf(request)
			if next.PageSize == 0 {
				next.PageSize = maxFeedPageSize
			}
			for failureCount := 0; ; {
				attemptCtx, cancelAttempt := context.WithTimeout(ctx, c.options.Timeout)
				page, err := c.Feed.ReadFeed(attemptCtx, next)
				if cancelAttempt(); err == nil {
					next.Cursor, next.FromEnd, next.Wait, failureCount = page.NextCursor, false, true, 0
				}
				select {
				case results <- pageResult{page, err}:
				case <-ctx.Done():
					return
				}
				if err != nil {
					if failureCount++; !IsTransient(err) {
						return
					}
					sleepUntilDone(ctx, getRetryDelay(failureCount))
				}
			}
		}()
		for result := range results {
			if ctx.Err() != nil || !yield(result.page, result.err) {
				return
			}
		}
	}
}

// IsTransient reports whether a call that failed with err may succeed if it is repeated.
func IsTransient(err error) bool {
	code := status.Code(err)
	return code == codes.Unavailable || code == codes.ResourceExhausted || code == codes.DeadlineExceeded
}
