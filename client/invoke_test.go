package client

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
)

func TestRetryThatTimesOutKeepsTheEarlierCause(t *testing.T) {
	for retryCode, expectedMessage := range map[codes.Code]string{
		codes.DeadlineExceeded: "retry error; an earlier attempt failed with: first error",
		codes.InvalidArgument:  "retry error",
	} {
		var attemptCount atomic.Int64
		gateway := &mockGateway{failOpenAccount: func(context.Context) error {
			if attemptCount.Add(1) == 1 {
				return status.Error(codes.Unavailable, "first error")
			}
			return status.Error(retryCode, "retry error")
		}}
		_, err := connectClient(t, Options{}, gateway.startServer(t)).Ledger.OpenAccount(t.Context(), &kaldenv1.OpenAccountRequest{})
		require.Equal(t, retryCode, status.Code(err))
		require.Equal(t, expectedMessage, status.Convert(err).Message())
	}
}
