package audit

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// readPage repeats a call that was refused or timed out while other pages arrived. Under load the cluster
// serves an audit slowly, so some of many concurrent pages wait longer than their deadline.
func readPage[Request, Page any](ctx context.Context, a *auditor, call func(context.Context, Request, ...grpc.CallOption) (Page, error), request Request) (Page, error) {
	for {
		previousCount := a.pageCount.Load()
		page, err := call(ctx, request)
		if err == nil {
			a.pageCount.Add(1)
		}
		code := status.Code(err)
		if code != codes.Unavailable && code != codes.ResourceExhausted && code != codes.DeadlineExceeded || a.pageCount.Load() == previousCount || ctx.Err() != nil {
			return page, err
		}
	}
}
