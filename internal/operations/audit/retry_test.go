package audit

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

func TestRefusedPageIsRepeatedOnlyWhileOthersArrive(t *testing.T) {
	for code, expectedCount := range map[codes.Code]int{codes.Unavailable: 4, codes.ResourceExhausted: 4, codes.PermissionDenied: 1} {
		a, callCount := new(auditor), 0
		_, err := readPage(t.Context(), a, func(context.Context, int, ...grpc.CallOption) (int, error) {
			if callCount++; callCount <= 3 {
				a.pageCount.Add(1)
			}
			return 0, status.Error(code, "refused")
		}, 0)
		require.Equal(t, code, status.Code(err))
		require.Equal(t, expectedCount, callCount)
	}
}
