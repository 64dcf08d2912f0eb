package apiserver

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/network/versions"
	"github.com/kalden/kalden/internal/server/config"
	"github.com/kalden/kalden/internal/server/gateway/admission"
	"github.com/kalden/kalden/internal/server/gateway/authentication"
	"github.com/kalden/kalden/internal/server/gateway/core"
)

// maxTimeout caps a caller's deadline, so that sums of durations cannot overflow.
const maxTimeout = 24 * time.Hour

// unaryCall is one call over gRPC or HTTP.
type unaryCall struct {
	*Server
	// reservation covers the request. The protocol releases it.
	reservation *admission.Reservation
	// deadline is that of the header Grpc-Timeout, or zero if the context has it.
	deadline time.Time
	// receiveErr is why the request was not decoded.
	receiveErr error
	// isJSON means that the response is encoded as JSON.
	isJSON bool
	// encodedResponse is the JSON of the response, if the handler has reserved and encoded it as admitted work.
	encodedResponse json.RawMessage
}

// interceptCall runs before every unary handler.
func (c *unaryCall) interceptCall(ctx context.Context, request any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
	startTime := time.Now()
	response, err := c.executeCall(ctx, request.(proto.Message), info.FullMethod, handler)
	c.metrics.recordCall(info.FullMethod, status.Code(err), time.Since(startTime))
	c.reportDenial(ctx, info.FullMethod, err)
	return response, err
}

func (c *unaryCall) executeCall(ctx context.Context, request proto.Message, method string, handler grpc.UnaryHandler) (any, error) {
	credential, err := c.authorizeCaller(ctx, method)
	if err == nil {
		err = authorizeContent(credential, request)
	}
	if err != nil {
		return nil, err
	}
	role := c.roles[method]
	if isReadRole(role) {
		c.reservation.MarkAsRead()
	}
	estimatedBytes := estimateCallBytes(request) + resultBytesByRole[role]
	if _, isFeed := request.(*kaldenv1.FeedRequest); isFeed {
		// ReadFeed reserves each page itself.
		ctx, estimatedBytes = context.WithValue(ctx, unaryCallKey{}, c), itemBytes
	}
	err = cmp.Or(c.receiveErr, checkFields(request), checkTextSize(request))
	if err == nil {
		err = c.reservation.ReserveBytes(estimatedBytes)
	}
	// A message above maxRequestBytes keeps its status: as a result it would be OVERLOADED, which invites a retry.
	isOversized := status.Code(err) == codes.ResourceExhausted && !errors.Is(err, admission.ErrMemoryExhausted)
	if operation, isOperation := request.(kaldenv1.Operation); isOperation && err != nil && !isOversized {
		result := buildTransferFailure(authentication.GetCaller(ctx).Identity, operation.GetRequestKey(), err)
		c.metrics.recordTransfer(result.Outcome, 0)
		return result, nil
	} else if err != nil {
		return nil, err
	}
	if err := authorizeScope(credential, role, request); err != nil {
		return nil, err
	}

	timeout := core.DefaultTimeout
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline || !c.deadline.IsZero() {
		timeout = min(time.Until(cmp.Or(c.deadline, deadline)), maxTimeout)
	}
	ctx, cancel := context.WithTimeout(authentication.WithCredential(ctx, credential), core.SubtractMargin(timeout))
	defer cancel()
	if role == config.RoleAdmin {
		if err := c.actions.recordCall(ctx, credential, method, request); err != nil {
			return nil, convertError(err)
		}
	}
	response, err := handler(ctx, request)
	if role == config.RoleAdmin {
		c.actions.finishCall(credential, method, request, response)
	}
	if message, hasMessage := response.(proto.Message); err == nil && hasMessage && isReadRole(role) && c.encodedResponse == nil {
		err = c.reserveResult(message, estimatedBytes)
	}
	return response, convertError(err)
}

// convertError gives a handler's error its gRPC status.
func convertError(err error) error {
	if failure, hasStatus := status.FromError(err); hasStatus {
		if len(failure.Message()) > maxErrorBytes {
			return status.Error(failure.Code(), truncateText(failure.Message(), maxErrorBytes))
		}
		return err
	}
	if errors.Is(err, protocol.ErrDeadlineExceeded) || errors.Is(err, versions.ErrInactive) || errors.Is(err, context.DeadlineExceeded) || errors.Is(err, context.Canceled) {
		return status.Error(codes.Unavailable, err.Error())
	}
	return status.Error(codes.Internal, err.Error())
}
