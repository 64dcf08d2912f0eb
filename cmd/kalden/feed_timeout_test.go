package main

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
)

func TestFeedReportsOnlyTheSeventhTimeoutInARow(t *testing.T) {
	const timeout = codes.DeadlineExceeded
	var reported []codes.Code
	for _, err := range skipFirstTimeouts(func(yield func(*kaldenv1.FeedPage, error) bool) {
		for _, code := range []codes.Code{timeout, timeout, codes.OK, codes.Unavailable, timeout, timeout, timeout, timeout, timeout, timeout, timeout} {
			yield(nil, status.Error(code, "injected"))
		}
	}) {
		reported = append(reported, status.Code(err))
	}
	require.Equal(t, []codes.Code{codes.OK, codes.Unavailable, timeout}, reported)
}

// slowFeed has one record, and each read of a larger page times out.
type slowFeed struct {
	kaldenv1.UnimplementedEvidenceServer
	kaldenv1.UnimplementedFeedServer
}

var _ kaldenv1.EvidenceServer = (*slowFeed)(nil)

func (*slowFeed) GetCheckpoint(context.Context, *kaldenv1.GetCheckpointRequest) (*kaldenv1.SignedCheckpoint, error) {
	return &kaldenv1.SignedCheckpoint{TreeSize: 1}, nil
}

func (*slowFeed) ReadFeed(_ context.Context, request *kaldenv1.FeedRequest) (*kaldenv1.FeedPage, error) {
	if request.PageSize != 1 {
		return nil, status.Error(codes.DeadlineExceeded, "injected")
	}
	return &kaldenv1.FeedPage{Records: []*kaldenv1.SealedRecord{{Cursor: "only-record"}}}, nil
}

func TestFeedWithoutFollowShrinksItsPageToOneRecord(t *testing.T) {
	selectMockGateway(t, &slowFeed{}, &kaldenv1.Evidence_ServiceDesc, &kaldenv1.Feed_ServiceDesc)
	require.Contains(t, runKalden(t, "feed", "--follow=false", "--timeout", "1m"), "only-record")
}

// laggingSealer fails a wait for its checkpoint unless the deadline is over twice the default of --timeout away.
type laggingSealer struct{ slowFeed }

func (s *laggingSealer) GetCheckpoint(ctx context.Context, request *kaldenv1.GetCheckpointRequest) (*kaldenv1.SignedCheckpoint, error) {
	if deadline, _ := ctx.Deadline(); time.Until(deadline) <= 10*time.Second {
		return nil, status.Errorf(codes.FailedPrecondition, "deadline=%v precedes the next checkpoint", deadline)
	}
	return s.slowFeed.GetCheckpoint(ctx, request)
}

func TestFeedWithoutFollowWaitsForTheSealerBeyondTheCallTimeout(t *testing.T) {
	selectMockGateway(t, &laggingSealer{}, &kaldenv1.Evidence_ServiceDesc, &kaldenv1.Feed_ServiceDesc)
	require.Contains(t, runKalden(t, "feed", "--follow=false"), "only-record")
}
