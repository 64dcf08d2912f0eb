package apiserver

import (
	"context"
	"maps"
	"net/http"
	"strings"
	"time"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/server/gateway/authentication"
)

func writeResponseHeader(ctx context.Context, writer http.ResponseWriter, response proto.Message) error {
	httpStatus := http.StatusOK
	if isOperationRequest(ctx.Value(httpRequestKey{}).(*http.Request)) {
		httpStatus = getTransferStatus(response.(*kaldenv1.TransferResult))
	}
	if httpStatus != http.StatusOK {
		writeHeader(writer, httpStatus)
		return nil
	}
	// The first write of the body sends the status 200. Until then, a failure to encode it can send another.
	setWriteDeadline(writer)
	maps.Copy(writer.Header(), jsonHeader)
	return nil
}

func selectResponseBody(ctx context.Context, response proto.Message) (any, error) {
	if encoded := getUnaryCall(ctx).encodedResponse; encoded != nil {
		return encoded, nil
	}
	return response, nil
}

func setWriteDeadline(writer http.ResponseWriter) {
	_ = http.NewResponseController(writer).SetWriteDeadline(time.Now().Add(messageTimeout)) // Both HTTP versions support it.
}

func writeHeader(writer http.ResponseWriter, httpStatus int) {
	setWriteDeadline(writer)
	writeJSONHeader(writer, httpStatus)
}

// jsonHeader shares its values with all responses.
var jsonHeader = http.Header{"Content-Type": {"application/json"}, "Cache-Control": {"no-store"}, "X-Content-Type-Options": {"nosniff"}}

func writeJSONHeader(writer http.ResponseWriter, httpStatus int) {
	header := writer.Header()
	maps.Copy(header, jsonHeader)
	if httpStatus == http.StatusTooManyRequests {
		header.Set("Retry-After", "1")
	}
	writer.WriteHeader(httpStatus)
}

func getTransferStatus(result *kaldenv1.TransferResult) int {
	switch outcome, reason := result.Outcome, result.Reason; {
	case outcome == kaldenv1.Outcome_COMMITTED:
		return http.StatusOK
	case outcome == kaldenv1.Outcome_REFUSED, outcome == kaldenv1.Outcome_CANCELLED:
		return http.StatusPaymentRequired
	case outcome == kaldenv1.Outcome_INVALID && reason == kaldenv1.Reason_REQUEST_KEY_REUSED:
		return http.StatusUnprocessableEntity
	case outcome == kaldenv1.Outcome_INVALID:
		return http.StatusBadRequest
	case outcome == kaldenv1.Outcome_NOT_ATTEMPTED && reason == kaldenv1.Reason_OVERLOADED:
		return http.StatusTooManyRequests
	case outcome == kaldenv1.Outcome_UNKNOWN && reason == kaldenv1.Reason_DEADLINE_EXCEEDED:
		return http.StatusGatewayTimeout
	default:
		return http.StatusServiceUnavailable
	}
}

// writeError answers with err. A kaldenv1.Operation gets a result instead, unless its credential is at fault.
func (h *httpAPI) writeError(writer http.ResponseWriter, request *http.Request, err error) {
	failure := status.New(status.Code(err), strings.ToValidUTF8(status.Convert(err).Message(), "?"))
	if code := failure.Code(); isOperationRequest(request) && code != codes.Unauthenticated && code != codes.PermissionDenied {
		result := buildTransferFailure(authentication.GetIdentity(request.Context()), "", failure.Err())
		h.metrics.recordTransfer(result.Outcome, 0)
		h.writeMessage(writer, getTransferStatus(result), result)
		return
	}
	h.writeMessage(writer, runtime.HTTPStatusFromCode(failure.Code()), failure.Proto())
}

func (h *httpAPI) writeMessage(writer http.ResponseWriter, httpStatus int, message proto.Message) {
	body, err := h.marshaler.Marshal(message)
	if err != nil {
		http.Error(writer, err.Error(), http.StatusInternalServerError)
		return
	}
	writeHeader(writer, httpStatus)
	_, _ = writer.Write(body)
}
