package client

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
)

// mockFeed has 100 records. The page at 20 is short, and the first two reads at 45 fail. From forkIndex on, it has another history.
type mockFeed struct {
	kaldenv1.FeedClient
	forkIndex      uint64
	failureCount   atomic.Int64
	readAheadCount atomic.Int64
}

func (m *mockFeed) ReadFeed(_ context.Context, request *kaldenv1.FeedRequest, _ ...grpc.CallOption) (*kaldenv1.FeedPage, error) {
	index, history := request.StartIndex, "original"
	if index != 0 {
		m.readAheadCount.Add(1)
	}
	if _, _ = fmt.Sscanf(request.Cursor, "original %d", &index); index >= m.forkIndex {
		if history = "forked"; request.Cursor != "" {
			return nil, status.Error(codes.FailedPrecondition, "lost history")
		}
	}
	if index == 45 && m.failureCount.Add(1) <= 2 {
		return nil, status.Error(codes.Unavailable, "outage")
	}
	endIndex := min(index+uint64(request.PageSize), 100)
	if index == 20 {
		endIndex = 22
	}
	page := &kaldenv1.FeedPage{StartCursor: fmt.Sprint(history, " ", index), NextCursor: fmt.Sprint(history, " ", endIndex), RemainingCount: 100 - endIndex}
	for ; index < endIndex; index++ {
		page.Records = append(page.Records, &kaldenv1.SealedRecord{Index: index})
	}
	return page, nil
}

func TestFollowFeedReadsAheadWithoutGapOrFork(t *testing.T) {
	feed := &mockFeed{forkIndex: 85}
	var nextIndex uint64
	var errorCodes []codes.Code
	for page, err := range (&Client{Feed: feed, options: Options{Timeout: time.Minute}}).FollowFeed(t.Context(), &kaldenv1.FeedRequest{PageSize: 5}) {
		if err != nil {
			errorCodes = append(errorCodes, status.Code(err))
		}
		for _, record := range page.GetRecords() {
			require.Equal(t, nextIndex, record.Index)
			nextIndex++
		}
	}
	require.EqualValues(t, 85, nextIndex)
	require.Equal(t, []codes.Code{codes.Unavailable, codes.FailedPrecondition}, errorCodes)
	require.Positive(t, feed.readAheadCount.Load())
}

// slowFeed takes a third of the client's timeout for each page.
type slowFeed struct {
	mockFeed
	link sync.Mutex
}

func (s *slowFeed) ReadFeed(ctx context.Context, request *kaldenv1.FeedRequest, _ ...grpc.CallOption) (*kaldenv1.FeedPage, error) {
	s.link.Lock()
	defer s.link.Unlock()
	if time.Sleep(time.Second); ctx.Err() != nil {
		return nil, status.FromContextError(ctx.Err()).Err()
	}
	return s.mockFeed.ReadFeed(ctx, request)
}

func TestFollowFeedReadsNoFurtherAheadThanItsLinkAllows(t *testing.T) {
	t.Parallel()
	feed := &slowFeed{mockFeed: mockFeed{forkIndex: 100}}
	for page, err := range (&Client{Feed: feed, options: Options{Timeout: 3 * time.Second}}).FollowFeed(t.Context(), &kaldenv1.FeedRequest{PageSize: 3}) {
		require.NoError(t, err)
		require.LessOrEqual(t, feed.readAheadCount.Load(), int64(page.Records[0].Index/3+1))
		if page.Records[0].Index == 15 {
			break
		}
	}
}

// limitedFeed times out for the first 20 records unless a page has at most 2.
type limitedFeed struct{ mockFeed }

func (l *limitedFeed) ReadFeed(ctx context.Context, request *kaldenv1.FeedRequest, _ ...grpc.CallOption) (*kaldenv1.FeedPage, error) {
	page, err := l.mockFeed.ReadFeed(ctx, request)
	if len(page.GetRecords()) > 2 && page.Records[0].Index < 20 {
		return nil, status.Error(codes.DeadlineExceeded, "slow link")
	}
	return page, err
}

func TestFollowFeedShrinksPagesThatTimeOut(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	recordCount, maxPageSize := 0, 0
	for page, err := range (&Client{Feed: &limitedFeed{mockFeed{forkIndex: 1000}}, options: Options{Timeout: time.Minute}}).FollowFeed(ctx, &kaldenv1.FeedRequest{PageSize: 16}) {
		require.True(t, err == nil || IsTransient(err), "err=%v", err)
		for _, record := range page.GetRecords() {
			require.EqualValues(t, recordCount, record.Index)
			recordCount++
		}
		if maxPageSize = max(maxPageSize, len(page.GetRecords())); recordCount == 100 {
			break
		}
	}
	require.Equal(t, 100, recordCount)
	require.Equal(t, 16, maxPageSize)
}

// largeFeed has 10,000 records of 1 KiB, of which 300 fit in a page.
type largeFeed struct {
	kaldenv1.FeedClient
	cursorReadCount, recordCount atomic.Int64
}

func (f *largeFeed) ReadFeed(_ context.Context, request *kaldenv1.FeedRequest, _ ...grpc.CallOption) (*kaldenv1.FeedPage, error) {
	index := request.StartIndex
	if _, err := fmt.Sscan(request.Cursor, &index); err == nil {
		f.cursorReadCount.Add(1)
	}
	endIndex := min(index+min(uint64(request.PageSize), 300), 10_000)
	f.recordCount.Add(int64(endIndex - index))
	page := &kaldenv1.FeedPage{StartCursor: fmt.Sprint(index), NextCursor: fmt.Sprint(endIndex), RemainingCount: 10_000 - endIndex}
	for ; index < endIndex; index++ {
		page.Records = append(page.Records, &kaldenv1.SealedRecord{Index: index, Leaf: make([]byte, 1024)})
	}
	return page, nil
}

func TestFollowFeedReadsAheadAmongLargeRecords(t *testing.T) {
	feed, nextIndex, pageCount := &largeFeed{}, uint64(0), int64(0)
	for page, err := range (&Client{Feed: feed, options: Options{Timeout: time.Minute}}).FollowFeed(t.Context(), &kaldenv1.FeedRequest{}) {
		require.NoError(t, err)
		for _, record := range page.Records {
			require.Equal(t, nextIndex, record.Index)
			nextIndex++
		}
		if pageCount++; page.RemainingCount == 0 {
			break
		}
	}
	require.EqualValues(t, 10_000, nextIndex)
	require.EqualValues(t, 10_000, feed.recordCount.Load(), "no record is read twice")
	require.Less(t, feed.cursorReadCount.Load(), pageCount/2, "most pages are read ahead")
}

// waitingFeed takes 2 s for its first page, as if it had waited for a release, and 100 ms for each other.
type waitingFeed struct{ largeFeed }

func (f *waitingFeed) ReadFeed(ctx context.Context, request *kaldenv1.FeedRequest, _ ...grpc.CallOption) (*kaldenv1.FeedPage, error) {
	if time.Sleep(100 * time.Millisecond); request.Cursor == "" && request.StartIndex == 0 {
		time.Sleep(1900 * time.Millisecond)
	}
	return f.largeFeed.ReadFeed(ctx, request)
}

func TestFollowFeedReadsFullyAheadAfterOneSlowPage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startTime := time.Now()
		for page, err := range (&Client{Feed: &waitingFeed{}, options: Options{Timeout: 5 * time.Second}}).FollowFeed(t.Context(), &kaldenv1.FeedRequest{PageSize: 100}) {
			if require.NoError(t, err); page.RemainingCount == 0 {
				break
			}
		}
		require.Less(t, time.Since(startTime), 2*time.Second+(100/maxReadAheadCount+4)*100*time.Millisecond)
	})
}
