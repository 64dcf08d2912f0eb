package main

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
)

func TestFeedReportsOnlyTheThirdTimeoutInARow(t *testing.T) {
	const timeout = codes.DeadlineExceeded
	var reported []codes.Code
	for _, err := range skipFirstTimeouts(func(yield func(*kaldenv1.FeedPage, error) bool) {
		for _, code := range []codes.Code{timeout, timeout, codes.OK, codes.Unavailable, timeout, timeout, timeout} {
			yield(nil, status.Error(code, "injected"))
		}
	}) {
		reported = append(reported, status.Code(err))
	}
	require.Equal(t, []codes.Code{codes.OK, codes.Unavailable, timeout}, reported)
}
