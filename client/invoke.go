package client

import (
	"context"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
)

// Invoke implements grpc.ClientConnInterface. Operations and reads join the batches of the streams.
// Any other call is sent by itself, and repeated on another gateway after UNAVAILABLE or
// RESOURCE_EXHAUSTED, until the deadline.
func (c *Client) Invoke(ctx context.Context, method string, request, response any, _ ...grpc.CallOption) error {
	if operation, isOperation := request.(kaldenv1.Operation); isOperation {
		proto.Merge(response.(proto.Message), c.PostOperation(ctx, operation))
		return nil
	}
	switch method {
	case kaldenv1.Ledger_BatchPostTransfers_FullMethodName:
		response.(*kaldenv1.BatchPostTransfersResponse).Results = c.PostTransfers(ctx, request.(*kaldenv1.BatchPostTransfersRequest).GetTransfers())
		return nil
	case kaldenv1.Ledger_GetAccount_FullMethodName, kaldenv1.Ledger_ReadBalances_FullMethodName, kaldenv1.Ledger_ListEntries_FullMethodName,
		kaldenv1.Ledger_GetRequest_FullMethodName, kaldenv1.Ledger_GetEvidence_FullMethodName, kaldenv1.Ledger_GetHold_FullMethodName,
		kaldenv1.Ledger_GetTransfer_FullMethodName:
		return c.invokeRead(ctx, request.(proto.Message), response.(proto.Message))
	}
	if _, hasDeadline := ctx.Deadline(); !hasDeadline {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, c.options.Timeout)
		defer cancel()
	}
	if method == kaldenv1.Ledger_BatchOpenAccounts_FullMethodName {
		return c.openAccounts(ctx, request.(*kaldenv1.BatchOpenAccountsRequest), response.(*kaldenv1.BatchOpenAccountsResponse))
	}
	return c.invokeUnary(ctx, method, request, response)
}

// NewStream implements grpc.ClientConnInterface. It always fails: the client manages its own streams.
func (c *Client) NewStream(_ context.Context, _ *grpc.StreamDesc, method string, _ ...grpc.CallOption) (grpc.ClientStream, error) {
	return nil, status.Errorf(codes.Unimplemented, "the client does not expose the stream %s; use its asynchronous methods", method)
}

func (c *Client) invokeRead(ctx context.Context, request, response proto.Message) error {
	result, isFinished := c.selectReadDispatcher(request).awaitCall(ctx, newReadItem(proto.Clone(request)))
	if !isFinished {
		return getContextError(ctx)
	}
	if err := convertItemError(result.GetError()); err != nil {
		return err
	}
	message := result.ProtoReflect()
	field := message.WhichOneof(message.Descriptor().Oneofs().ByName("response"))
	if field == nil || field.Message() != response.ProtoReflect().Descriptor() {
		return status.Errorf(codes.Internal, "the gateway answered %T with %T", request, result.Response)
	}
	proto.Merge(response, message.Get(field).Message().Interface())
	return nil
}

// invokeUnary sends a call to a gateway whose read stream is open, and abandons the attempt when
// that stream ends, which is how it detects a silent, stalled or unready gateway.
func (c *Client) invokeUnary(ctx context.Context, method string, request, response any) error {
	attemptCount, lastGatewayIndex := 0, -1
	lastErr := errNoResponse
	requestBytes, adminCallCount := int64(1+proto.Size(request.(proto.Message))), int64(0)
	if requestBytes-1 > maxRequestBytes {
		return status.Errorf(codes.InvalidArgument, "the request has %d bytes; the limit is %d", requestBytes-1, maxRequestBytes)
	}
	if strings.HasPrefix(method, "/"+kaldenv1.Admin_ServiceDesc.ServiceName+"/") {
		requestBytes, adminCallCount = 0, 1 // These calls repair outages, so they stay at a gateway that is not ready.
	}
	var longestErr error
	var longestDuration time.Duration
	if method == kaldenv1.Import_ImportTransfers_FullMethodName || method == kaldenv1.Feed_ReadFeed_FullMethodName || method == kaldenv1.Ledger_BatchOpenAccounts_FullMethodName ||
		method == kaldenv1.Backup_ReadBackupLeaves_FullMethodName {
		c.reads.callNumber.Add(runLength - 1) // A batch is a run by itself, so that the next one goes to another gateway.
	}
	for {
		delay := tickInterval
		if s := c.reads.selectStream(lastGatewayIndex, status.Code(lastErr) == codes.ResourceExhausted); s != nil {
			attemptCount, lastGatewayIndex = attemptCount+1, s.gatewayIndex
			startTime := time.Now()
			deadline, _ := ctx.Deadline()
			s.addUnaryBytes(requestBytes, deadline.Sub(startTime))
			s.adminCallCount.Add(adminCallCount)
			credentials := c.transportCredentials[s.gatewayIndex]
			presented := credentials.latest.Load()
			lastErr = credentials.handleRejection(presented, c.invokeInSession(ctx, s.session.Load(), s.gatewayIndex, attemptCount > 1, method, request, response))
			s.adminCallCount.Add(-adminCallCount)
			if s.addUnaryBytes(-requestBytes, deadline.Sub(startTime)); lastErr == nil {
				s.stuckTickCount.Store(0)
				s.unansweredTickCount.Store(0)
			}
			if !c.shouldRetry(status.Code(lastErr), attemptCount) {
				if status.Code(lastErr) == codes.DeadlineExceeded {
					return appendEarlierError(lastErr, longestErr)
				}
				return lastErr
			}
			if duration := time.Since(startTime); duration > longestDuration {
				longestErr, longestDuration = lastErr, duration
			}
			delay = getRetryDelay(attemptCount)
		} else if c.reads.hasClosed() {
			return errClosed
		} else if err := c.reads.getConnectionError(); isCredentialError(err) {
			return err
		} else if err != nil && attemptCount == 0 {
			lastErr = err
		}
		if !waitForRetry(ctx, delay) {
			return appendEarlierError(lastErr, longestErr)
		}
	}
}

// appendEarlierError adds the message of earlierErr, which may be nil, to the status lastErr. An attempt that
// starts shortly before the deadline can fail for lack of time, which says nothing about the cause.
func appendEarlierError(lastErr, earlierErr error) error {
	combined, earlierMessage := status.Convert(lastErr).Proto(), status.Convert(earlierErr).Message()
	if earlierMessage == "" || earlierMessage == combined.Message {
		return lastErr
	}
	combined.Message += "; an earlier attempt failed with: " + earlierMessage
	return status.ErrorProto(combined)
}

// A gateway admits maxConnectionCallCount calls on a connection. Each of StreamsPerGateway needs reservedCallCount
// of them: an online and a bulk stream for transfers and for reads, and a probe for each.
const (
	maxConnectionCallCount = 1024
	reservedCallCount      = 8
)

// newUnaryLimit keeps waiting unary calls from taking the part of a connection that its streams need to open.
func newUnaryLimit(streamCount int) *unaryLimit {
	maxCount := max(maxConnectionCallCount-reservedCallCount*streamCount, maxConnectionCallCount/8)
	return &unaryLimit{maxCount: maxCount, queuesByMethod: map[string]*methodQueue{}}
}

func (c *Client) invokeInSession(ctx context.Context, current *session, gatewayIndex int, isRetry bool, method string, request, response any) error {
	attemptCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(current.unaryCtx, cancel)()
	err := status.FromContextError(c.unaryLimits[gatewayIndex].acquirePermit(attemptCtx, method, isRetry)).Err()
	if err == nil {
		err = c.connections[gatewayIndex].Invoke(attemptCtx, method, request, response)
		c.unaryLimits[gatewayIndex].releasePermit(method)
		if code := status.Code(err); code == codes.DeadlineExceeded || code == codes.Canceled && ctx.Err() != nil {
			c.probeUpload(gatewayIndex)
		}
	} else if status.Code(err) == codes.DeadlineExceeded {
		return status.Errorf(codes.DeadlineExceeded, "gateway %s has too many unary calls in flight or on its link, so method=%s was not sent to it", c.options.URLs[gatewayIndex], method)
	}
	if status.Code(err) == codes.Canceled && ctx.Err() == nil {
		return status.Error(codes.Unavailable, status.Convert(context.Cause(current.unaryCtx)).Message())
	}
	// A proxy resets the stream if its gateway fails during the response. gRPC has no error type for that.
	if message := status.Convert(err).Message(); status.Code(err) == codes.Internal && strings.HasPrefix(message, "stream terminated by RST_STREAM") {
		return status.Error(codes.Unavailable, message)
	}
	return err
}

func (c *Client) shouldRetry(code codes.Code, attemptCount int) bool {
	attempt := classifyCode(code)
	if attempt == attemptFinal {
		c.reads.budget.addTokens(1)
		return false
	}
	return c.options.canAttemptAgain(attemptCount) && (attempt != attemptOverloaded || c.reads.budget.acquireRetry())
}

// waitForRetry waits for delay, and reports whether ctx leaves time for another attempt.
func waitForRetry(ctx context.Context, delay time.Duration) bool {
	if deadline, _ := ctx.Deadline(); time.Until(deadline) < delay+tickInterval {
		return false
	}
	return sleepUntilDone(ctx, delay)
}

// sleepUntilDone waits for delay, and returns false if ctx ends first.
func sleepUntilDone(ctx context.Context, delay time.Duration) bool {
	select {
	case <-time.After(delay):
		return true
	case <-ctx.Done():
		return false
	}
}

// openAccounts sends a batch, and then again the items of it that failed with a transient error.
func (c *Client) openAccounts(ctx context.Context, request *kaldenv1.BatchOpenAccountsRequest, response *kaldenv1.BatchOpenAccountsResponse) error {
	const method = kaldenv1.Ledger_BatchOpenAccounts_FullMethodName
	if err := c.invokeUnary(ctx, method, request, response); err != nil {
		return err
	}
	for attemptCount := 1; ; attemptCount++ {
		var indexes []int
		var retry kaldenv1.BatchOpenAccountsRequest
		var retried kaldenv1.BatchOpenAccountsResponse
		for index, result := range response.Results {
			if c.shouldRetry(codes.Code(result.GetError().GetCode()), attemptCount) {
				indexes = append(indexes, index)
				retry.Accounts = append(retry.Accounts, request.Accounts[index])
			}
		}
		if len(indexes) == 0 || !waitForRetry(ctx, getRetryDelay(attemptCount)) || c.invokeUnary(ctx, method, &retry, &retried) != nil {
			return nil // Each item's result reports its own failure.
		}
		for retryIndex, result := range retried.Results {
			response.Results[indexes[retryIndex]] = result
		}
	}
}
