package gateway

import (
	"context"
	"errors"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/network/protocol"
)

const (
	defaultTimeout = 5 * time.Second
	// maxTimeout caps a caller's deadline, so that sums of durations cannot overflow.
	maxTimeout = 24 * time.Hour
	// maxRequestBytes limits an HTTP body or a gRPC message. It leaves 3,300 bytes for each item of
	// a full batch.
	maxRequestBytes = 32 << 20
	// requestBudgetBytes bounds the requests of all unfinished unary calls. Each also counts
	// callOverheadBytes, for its goroutine and buffers.
	requestBudgetBytes = 512 << 20
	callOverheadBytes  = 8 << 10
)

// subtractMargin shortens a timeout so that the result of timing out reaches the caller in time.
// It is applied once between the client and the handler, and again between the handler and the loop.
func subtractMargin(timeout time.Duration) time.Duration {
	return timeout - min(timeout/8, 100*time.Millisecond)
}

// interceptUnary runs before every unary handler, for gRPC and HTTP alike.
func (s *server) interceptUnary(ctx context.Context, request any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
	startTime := time.Now()
	response, err := s.executeUnary(ctx, request.(proto.Message), info.FullMethod, handler)
	s.metrics.recordCall(info.FullMethod, status.Code(err), time.Since(startTime))
	return response, err
}

func (s *server) executeUnary(ctx context.Context, request proto.Message, method string, handler grpc.UnaryHandler) (any, error) {
	if err := s.authorizeMethod(getCaller(ctx).credential, method); err != nil {
		return nil, err
	}
	byteCount := int64(proto.Size(request) + callOverheadBytes)
	err := checkFields(request)
	if err == nil && !s.requestBudget.TryAcquire(byteCount) {
		err = errOverloaded
	}
	if transfer, isTransfer := request.(*kaldenv1.TransferRequest); isTransfer && err != nil {
		result := buildTransferFailure(transfer.RequestKey, err)
		s.metrics.recordTransfer(result.Outcome, 0)
		return result, nil
	} else if err != nil {
		return nil, err
	}
	defer s.requestBudget.Release(byteCount)

	timeout := defaultTimeout
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		timeout = min(time.Until(deadline), maxTimeout)
	}
	ctx, cancel := context.WithTimeout(ctx, subtractMargin(timeout))
	defer cancel()
	response, err := handler(ctx, request)
	return response, convertError(err)
}

// convertError gives a handler's error its gRPC status.
func convertError(err error) error {
	if _, hasStatus := status.FromError(err); hasStatus {
		return err
	}
	if errors.Is(err, protocol.ErrDeadlineExceeded) || errors.Is(err, context.DeadlineExceeded) || errors.Is(err, context.Canceled) {
		return status.Error(codes.Unavailable, err.Error())
	}
	return status.Error(codes.Internal, err.Error())
}

// getLoopDeadline returns the deadline for the work of a handler, on the scale of Loop.Now.
func (s *server) getLoopDeadline(ctx context.Context) time.Duration {
	deadline, _ := ctx.Deadline()
	return s.loop.Now() + subtractMargin(time.Until(deadline))
}

// callLoop runs start on the loop, and waits until it has called done once or ctx has ended.
func callLoop[T any](ctx context.Context, s *server, start func(deadline time.Duration, done func(T, error))) (T, error) {
	var value T
	var err error
	finished := make(chan struct{})
	deadline := s.getLoopDeadline(ctx)
	s.loop.Post(func() {
		start(deadline, func(doneValue T, doneErr error) {
			value, err = doneValue, doneErr
			close(finished)
		})
	})
	select {
	case <-finished:
		return value, err
	case <-ctx.Done():
		var zero T
		return zero, errUnfinished
	}
}

// runTask is callLoop for sequential logic.
func runTask[T any](ctx context.Context, s *server, body func(task *eventloop.Task, deadline time.Duration) (T, error)) (T, error) {
	return callLoop(ctx, s, func(deadline time.Duration, done func(T, error)) {
		eventloop.Spawn(s.loop, func(task *eventloop.Task) { done(body(task, deadline)) })
	})
}
