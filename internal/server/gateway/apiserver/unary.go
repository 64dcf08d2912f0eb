package apiserver

import (
	"context"
	"errors"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/server/gateway/admission"
	"github.com/kalden/kalden/internal/server/gateway/authentication"
	"github.com/kalden/kalden/internal/server/gateway/core"
)

const (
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

// interceptUnary runs before every unary handler, for gRPC and HTTP alike.
func (s *Server) interceptUnary(ctx context.Context, request any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
	startTime := time.Now()
	response, err := s.executeUnary(ctx, request.(proto.Message), info.FullMethod, handler)
	s.metrics.recordCall(info.FullMethod, status.Code(err), time.Since(startTime))
	return response, err
}

func (s *Server) executeUnary(ctx context.Context, request proto.Message, method string, handler grpc.UnaryHandler) (any, error) {
	if err := s.authorizeMethod(authentication.GetCaller(ctx).Credential, method); err != nil {
		return nil, err
	}
	byteCount := int64(proto.Size(request) + callOverheadBytes)
	err := checkFields(request)
	if err == nil && !s.requestBudget.TryAcquire(byteCount) {
		err = admission.ErrOverloaded
	}
	if transfer, isTransfer := request.(*kaldenv1.TransferRequest); isTransfer && err != nil {
		result := buildTransferFailure(authentication.GetCaller(ctx).Identity, transfer.RequestKey, err)
		s.metrics.recordTransfer(result.Outcome, 0)
		return result, nil
	} else if err != nil {
		return nil, err
	}
	defer s.requestBudget.Release(byteCount)

	timeout := core.DefaultTimeout
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		timeout = min(time.Until(deadline), maxTimeout)
	}
	ctx, cancel := context.WithTimeout(ctx, core.SubtractMargin(timeout))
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
