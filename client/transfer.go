package client

import (
	"cmp"
	"context"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
)

// PostOperation sends a transfer, hold, capture, void, reversal or account update, and retries it, with the
// same request key, until it has a final outcome or ctx ends. Every failure is an outcome: NOT_ATTEMPTED if every
// attempt was turned away, and UNKNOWN otherwise. Only a result with IsFinal says whether the request key has
// taken effect. Identity is empty if the result is not a gateway's.
func (c *Client) PostOperation(ctx context.Context, operation kaldenv1.Operation) *kaldenv1.TransferResult {
	if ctx.Err() != nil {
		return NewNotAttemptedResult(operation, getContextError(ctx))
	}
	// The call can outlive ctx, and the caller may then modify operation.
	result, isFinished := c.transfers.awaitCall(ctx, proto.CloneOf(operation))
	if !isFinished {
		return buildTransferFailure(operation, getContextError(ctx), true)
	}
	return result
}

// PostTransfer is PostOperation for a transfer.
func (c *Client) PostTransfer(ctx context.Context, transfer *kaldenv1.TransferRequest) *kaldenv1.TransferResult {
	return c.PostOperation(ctx, transfer)
}

// PostOperationAsync is PostOperation without blocking, bounded by Options.Timeout.
//
// An error means that the operation was not attempted and that callback will not be called. Its code
// is RESOURCE_EXHAUSTED under overload, or CANCELLED after Close. Otherwise callback is called
// exactly once, on a goroutine of the client. Callbacks run concurrently and must not block. The
// caller must not modify operation before the callback runs.
func (c *Client) PostOperationAsync(operation kaldenv1.Operation, callback func(*kaldenv1.TransferResult)) error {
	_, err := c.transfers.submitCall(operation, c.options.Timeout, callback)
	return err
}

// PostTransferAsync is PostOperationAsync for a transfer.
func (c *Client) PostTransferAsync(transfer *kaldenv1.TransferRequest, callback func(*kaldenv1.TransferResult)) error {
	return c.PostOperationAsync(transfer, callback)
}

// PostTransfers is PostTransfer for many independent transfers. Results are in request order.
// With over 128 postings in all they are bulk work, which uses only the capacity that other calls leave.
func (c *Client) PostTransfers(ctx context.Context, transfers []*kaldenv1.TransferRequest) []*kaldenv1.TransferResult {
	results := make([]*kaldenv1.TransferResult, len(transfers))
	finished := make(chan itemResult[*kaldenv1.TransferResult], len(transfers))
	var calls []*transferCall
	dispatcher := c.selectDispatcher(transfers)
	if timeout, startTime := c.getTimeout(ctx), time.Now(); ctx.Err() == nil {
		for index, transfer := range transfers {
			started, err := dispatcher.submitCall(proto.CloneOf(transfer), timeout-time.Since(startTime), func(result *kaldenv1.TransferResult) {
				finished <- itemResult[*kaldenv1.TransferResult]{id: uint64(index), result: result}
			})
			if err != nil {
				results[index] = NewNotAttemptedResult(transfer, err)
			} else {
				calls = append(calls, started)
			}
		}
	}
	for remainingCount := len(calls); remainingCount > 0 && (ctx.Err() == nil || len(finished) > 0); {
		select {
		case item := <-finished:
			results[item.id] = item.result
			remainingCount--
		case <-ctx.Done():
		}
	}
	for _, pending := range calls {
		pending.isAbandoned.Store(true)
	}
	for index, result := range results {
		if result == nil {
			results[index] = buildTransferFailure(transfers[index], getContextError(ctx), len(calls) > 0)
		}
	}
	return results
}

// selectDispatcher gives bulk work streams of its own, so that no other transfer waits behind it in the client.
func (c *Client) selectDispatcher(transfers []*kaldenv1.TransferRequest) *transferDispatcher {
	postingCount := 0
	for _, transfer := range transfers {
		postingCount += len(transfer.GetPostings())
	}
	if postingCount <= maxOnlinePostingCount {
		return c.transfers
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.bulkTransfers == nil && c.ctx.Err() == nil {
		c.bulkTransfers = startDispatcher(c.ctx, c, transferProtocol{isBulk: true}, transferSilenceTimeout)
		// The whole batch would otherwise go to the first gateway that answers, even if that is not ready.
		for endTime := c.getTime() + maxBulkOpenDelay; c.getTime() < endTime && c.isOpeningBulkStream(); {
			time.Sleep(openPollInterval)
		}
	}
	return cmp.Or(c.bulkTransfers, c.transfers)
}

func (c *Client) isOpeningBulkStream() bool {
	for index, s := range c.bulkTransfers.streams {
		if !s.isOpen.Load() && c.transfers.streams[index].isOpen.Load() {
			return true
		}
	}
	return false
}

func getContextError(ctx context.Context) error { return status.FromContextError(ctx.Err()).Err() }

// NewNotAttemptedResult converts an error of PostOperationAsync to the result that PostOperation would return.
func NewNotAttemptedResult(operation kaldenv1.Operation, cause error) *kaldenv1.TransferResult {
	return buildTransferFailure(operation, cause, false)
}

func buildTransferFailure(operation kaldenv1.Operation, cause error, isAmbiguous bool) *kaldenv1.TransferResult {
	result := &kaldenv1.TransferResult{
		RequestKey: operation.GetRequestKey(),
		Outcome:    kaldenv1.Outcome_NOT_ATTEMPTED,
		Message:    status.Convert(cause).Message(),
	}
	switch status.Code(cause) {
	case codes.InvalidArgument:
		result.Outcome, result.Reason = kaldenv1.Outcome_INVALID, kaldenv1.Reason_INVALID_FIELD
	case codes.ResourceExhausted:
		result.Reason = kaldenv1.Reason_OVERLOADED
	case codes.DeadlineExceeded:
		result.Reason = kaldenv1.Reason_DEADLINE_EXCEEDED
	case codes.Unavailable:
		result.Reason = kaldenv1.Reason_UNAVAILABLE
	}
	if isAmbiguous {
		result.Outcome = kaldenv1.Outcome_UNKNOWN
	}
	return result
}

type (
	transferCall       = call[kaldenv1.Operation, *kaldenv1.TransferResult]
	transferDispatcher = dispatcher[kaldenv1.Operation, *kaldenv1.TransferResult]
)

// transferProtocol is the streamProtocol of StreamTransfers.
type transferProtocol struct{ isBulk bool }

func (p transferProtocol) getMaxPreferringCallCount() int64 {
	if p.isBulk {
		return 0
	}
	return maxPreferringTransferCount
}

func (transferProtocol) isWriting() bool { return true }

func (transferProtocol) getMethod() string { return kaldenv1.Ledger_StreamTransfers_FullMethodName }

func (transferProtocol) getSize(operation kaldenv1.Operation) int { return operation.SizeVT() }

func (p transferProtocol) buildMessage(calls []*transferCall, firstID uint64, now time.Duration, heartbeat gatewayState, withheldCount uint32) any {
	items := make([]kaldenv1.TransferItem, len(calls))
	message := &kaldenv1.StreamTransfersRequest{Items: make([]*kaldenv1.TransferItem, len(calls)), IsBulk: p.isBulk, WithheldCount: withheldCount}
	for index, c := range calls {
		item := &items[index]
		item.ItemId, item.TimeoutMs = firstID+uint64(index), c.getTimeoutMilliseconds(now)
		item.SetOperation(c.request)
		if reversal := item.ReverseTransfer; reversal != nil && len(reversal.Amounts) == 0 && !heartbeat.(*kaldenv1.StreamTransfersResponse).AcceptsAllRemaining {
			item.ReverseTransfer = proto.CloneOf(reversal)
			item.ReverseTransfer.AllRemaining = false
			if !reversal.AllRemaining {
				// This gateway would reverse all that remains for amounts=[], whereas amounts=[0] is invalid.
				item.ReverseTransfer.Amounts = []int64{0}
			}
		}
		message.Items[index] = item
	}
	return message
}

func (transferProtocol) receiveMessage(rpc grpc.ClientStream, results []itemResult[*kaldenv1.TransferResult]) (_ []itemResult[*kaldenv1.TransferResult], _ gatewayState, err error) {
	var message kaldenv1.StreamTransfersResponse
	err = rpc.RecvMsg(&message)
	for _, item := range message.Results {
		results = append(results, itemResult[*kaldenv1.TransferResult]{id: item.ItemId, result: item.Result})
	}
	return results, &message, err
}

func (transferProtocol) classifyResult(result *kaldenv1.TransferResult, isAmbiguous bool) attemptStatus {
	switch result.GetOutcome() {
	case kaldenv1.Outcome_COMMITTED, kaldenv1.Outcome_REFUSED, kaldenv1.Outcome_CANCELLED:
		return attemptFinal
	case kaldenv1.Outcome_INVALID:
		// Gateways can differ in roles and validation, so only the outcome of another body disproves an earlier attempt.
		if isAmbiguous && result.Reason != kaldenv1.Reason_REQUEST_KEY_REUSED {
			return attemptAmbiguous
		}
		return attemptFinal
	case kaldenv1.Outcome_NOT_ATTEMPTED:
		if result.Reason == kaldenv1.Reason_OVERLOADED {
			return attemptOverloaded
		}
		return attemptUnavailable
	default:
		return attemptAmbiguous
	}
}

func (transferProtocol) buildFailure(failed *transferCall) *kaldenv1.TransferResult {
	if failed.lastErr != nil {
		return buildTransferFailure(failed.request, failed.lastErr, failed.isAmbiguous)
	}
	if failed.lastResult == nil {
		return buildTransferFailure(failed.request, errNoResponse, failed.isAmbiguous)
	}
	if failed.isAmbiguous {
		failed.lastResult.Outcome = kaldenv1.Outcome_UNKNOWN
	}
	return failed.lastResult
}
