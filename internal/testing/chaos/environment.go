package chaos

import (
	"context"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/client"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/testing/workload"
)

// environment implements checker.Environment with the Go client. All callbacks run on one loop,
// because the traffic has a single mutex: thousands of retry timers that wait for it would also
// block the client's goroutines, and the load generator would never recover from an outage.
type environment struct {
	eventloop.Loop
	ctx    context.Context
	client *client.Client
	// measurement is set while the load runs.
	measurement atomic.Pointer[measurement]
}

type measurement struct {
	startTime time.Time
	timeline  *workload.Timeline
}

// After is called from the goroutines of the load, which may not use the loop's timers.
func (e *environment) After(delay time.Duration, callback func()) {
	time.AfterFunc(delay, func() { e.Post(callback) })
}

type responseCallback = func(proto.Message, error)

func startAsyncRead[Q, R proto.Message](call func(Q, func(R, error)) error, request Q, done responseCallback) {
	if err := call(request, func(response R, err error) { done(response, err) }); err != nil {
		var response R
		done(response, err)
	}
}

func startUnaryCall[Q, R proto.Message](ctx context.Context, call func(context.Context, Q, ...grpc.CallOption) (R, error), request Q, done responseCallback) {
	go func() { done(call(ctx, request)) }()
}

func (e *environment) Send(_ int, message proto.Message, onResponse func(proto.Message, error, time.Duration)) {
	done := func(response proto.Message, err error) {
		endTime := e.Now()
		e.Post(func() { onResponse(response, err, endTime) })
	}
	switch request := message.(type) {
	case kaldenv1.Operation:
		e.postOperation(request, done)
	case *kaldenv1.GetAccountRequest:
		startAsyncRead(e.client.GetAccountAsync, request, done)
	case *kaldenv1.ReadBalancesRequest:
		startAsyncRead(e.client.ReadBalancesAsync, request, done)
	case *kaldenv1.ListEntriesRequest:
		startAsyncRead(e.client.ListEntriesAsync, request, done)
	case *kaldenv1.GetRequestRequest:
		startAsyncRead(e.client.GetRequestAsync, request, done)
	case *kaldenv1.GetEvidenceRequest:
		startAsyncRead(e.client.GetEvidenceAsync, request, done)
	case *kaldenv1.GetTransferRequest:
		startAsyncRead(e.client.GetTransferAsync, request, done)
	case *kaldenv1.GetHoldRequest:
		startAsyncRead(e.client.GetHoldAsync, request, done)
	case *kaldenv1.OpenAccountRequest:
		startUnaryCall(e.ctx, e.client.Ledger.OpenAccount, request, done)
	case *kaldenv1.CancelRequestRequest:
		startUnaryCall(e.ctx, e.client.Ledger.CancelRequest, request, done)
	case *kaldenv1.GetCheckpointRequest:
		startUnaryCall(e.ctx, e.client.Evidence.GetCheckpoint, request, done)
	case *kaldenv1.GetReceiptRequest:
		startUnaryCall(e.ctx, e.client.Evidence.GetReceipt, request, done)
	case *kaldenv1.ListSealedRecordsRequest:
		startUnaryCall(e.ctx, e.client.Evidence.ListSealedRecords, request, done)
	case *kaldenv1.ImportTransfersRequest:
		startUnaryCall(e.ctx, e.client.Import.ImportTransfers, request, done)
	case *kaldenv1.FeedRequest:
		startUnaryCall(e.ctx, e.client.Feed.ReadFeed, request, done)
	case *kaldenv1.ListAccountsRequest:
		startUnaryCall(e.ctx, e.client.Search.ListAccounts, request, done)
	case *kaldenv1.ListHoldsRequest:
		startUnaryCall(e.ctx, e.client.Search.ListHolds, request, done)
	case *kaldenv1.GetTrialBalanceRequest:
		startUnaryCall(e.ctx, e.client.Search.GetTrialBalance, request, done)
	default:
		done(nil, status.Errorf(codes.Unimplemented, "request type %T is not supported", message))
	}
}

func (e *environment) postOperation(request kaldenv1.Operation, done responseCallback) {
	current, sendTime := e.measurement.Load(), time.Now()
	onResult := func(result *kaldenv1.TransferResult) {
		if current != nil {
			current.timeline.AddResult(workload.Result{
				Scheduled: sendTime.Sub(current.startTime), Completed: time.Since(current.startTime), Transfer: result,
				IsMiss: result.Outcome == kaldenv1.Outcome_UNKNOWN || (result.Outcome == kaldenv1.Outcome_NOT_ATTEMPTED && isTransient(result.Reason)),
			})
		}
		done(result, nil)
	}
	if err := e.client.PostOperationAsync(request, onResult); err != nil {
		onResult(client.NewNotAttemptedResult(request, err))
	}
}

// isTransient excludes the invalid requests that the traffic sends on purpose.
func isTransient(reason kaldenv1.Reason) bool {
	return reason != kaldenv1.Reason_INVALID_FIELD && reason != kaldenv1.Reason_REQUEST_KEY_REUSED
}
