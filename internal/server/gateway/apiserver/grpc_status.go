package apiserver

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
)

// retryStatusHeader is the request header by which a client or its proxy asks for findRetryStatus.
const retryStatusHeader = "kalden-retry-status"

// findRetryStatus returns the error that replaces response, if that has a transfer to repeat and the
// caller has set retryStatusHeader. The first such result is the detail of the status.
func findRetryStatus(ctx context.Context, response any) error {
	var results []*kaldenv1.TransferResult
	switch response := response.(type) {
	case *kaldenv1.TransferResult:
		results = []*kaldenv1.TransferResult{response}
	case *kaldenv1.BatchPostTransfersResponse:
		results = response.Results
	}
	for _, result := range results {
		if result.Outcome != kaldenv1.Outcome_NOT_ATTEMPTED && result.Outcome != kaldenv1.Outcome_UNKNOWN {
			continue
		}
		if !isRetryStatusRequested(ctx) {
			return nil
		}
		code := codes.Unavailable
		if result.Reason == kaldenv1.Reason_OVERLOADED {
			code = codes.ResourceExhausted
		}
		failure, err := status.Newf(code, "outcome=%s reason=%s: %s", result.Outcome, result.Reason, result.Message).WithDetails(result)
		if err != nil {
			return err
		}
		return failure.Err()
	}
	return nil
}

func isRetryStatusRequested(ctx context.Context) bool {
	if call, isHTTP := ctx.Value(httpCallKey{}).(*httpCall); isHTTP {
		return call.header.Get(retryStatusHeader) == "true"
	}
	values := metadata.ValueFromIncomingContext(ctx, retryStatusHeader)
	return len(values) > 0 && values[0] == "true"
}
