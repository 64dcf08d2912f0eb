package apiserver

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"google.golang.org/genproto/googleapis/api/annotations"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/domain/ledger"
	"github.com/kalden/kalden/internal/server/gateway/admission"
	"github.com/kalden/kalden/internal/server/gateway/authentication"
	"github.com/kalden/kalden/internal/server/gateway/requestsize"
)

const (
	// minBodyBufferBytes is the first size of the buffer of a body without a Content-Length.
	minBodyBufferBytes = 4 << 10
	// maxDiscardedBytes is how much of a refused body is read before the error is sent.
	maxDiscardedBytes = 4 * maxRequestBytes
	// decodeCopyCount is the most copies of a body that the JSON decoder holds.
	decodeCopyCount = 4
)

var errBodyTooLarge = status.Errorf(codes.InvalidArgument, "the request body exceeds the limit of %d bytes; send smaller batches", maxRequestBytes)

type unaryCallKey struct{}

func getUnaryCall(ctx context.Context) *unaryCall { return ctx.Value(unaryCallKey{}).(*unaryCall) }

// getHTTPRoute returns the HTTP method and the path template of a method of service.
func getHTTPRoute(service, method string) (string, error) {
	descriptor, err := protoregistry.GlobalFiles.FindDescriptorByName(protoreflect.FullName(service + "." + method))
	if err != nil {
		return "", err
	}
	rule := proto.GetExtension(descriptor.Options(), annotations.E_Http).(*annotations.HttpRule)
	if rule.GetGet() != "" {
		return http.MethodGet + " " + rule.GetGet(), nil
	}
	return http.MethodPost + " " + rule.GetPost(), nil
}

// admitRequest is a runtime.Middleware.
func (h *httpAPI) admitRequest(next runtime.HandlerFunc) runtime.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request, parameters map[string]string) {
		pattern, _ := runtime.HTTPPattern(request.Context())
		method := h.methodsByRoute[request.Method+" "+strings.ReplaceAll(pattern.String(), "=*}", "}")]
		h.serveBody(writer, request, method, func(body []byte, reservation *admission.Reservation) {
			call := &unaryCall{Server: h.Server, reservation: reservation, isJSON: true, receiveErr: cmp.Or(checkUnreadBody(request, body), checkPathConflict(body, parameters))}
			request = request.WithContext(context.WithValue(request.Context(), unaryCallKey{}, call))
			request.Body = io.NopCloser(bytes.NewReader(body))
			next(writer, request, parameters)
		})
	}
}

// checkUnreadBody refuses the body of a GET, which grpc-gateway would ignore.
func checkUnreadBody(request *http.Request, body []byte) error {
	if body = trimBody(body); request.Method == http.MethodGet && len(body) > 0 && string(body) != "{}" {
		return status.Errorf(codes.InvalidArgument, "a GET takes its fields in the query, but has body=%.80q", body)
	}
	return nil
}

// serveBody authorizes a call of method before it keeps any of the body, and holds the memory of the
// call until respond has written the response.
func (h *httpAPI) serveBody(writer http.ResponseWriter, request *http.Request, method string, respond func([]byte, *admission.Reservation)) {
	getConnection(request.Context()).paced.RecordRequestSize(int(min(request.ContentLength, maxRequestBytes)))
	reservation := h.newReservation(request.Context())
	if request.ProtoMajor == 2 {
		// net/http writes the last 4 KiB after the handler has returned, and then ends the context.
		defer func() { context.AfterFunc(request.Context(), reservation.Release) }()
	} else {
		defer reservation.Release()
	}
	body, err := h.receiveBody(request, method, reservation)
	if err != nil {
		// Clients lose a response that arrives while they are still sending.
		_, _ = io.CopyN(io.Discard, request.Body, maxDiscardedBytes)
		h.metrics.recordCall(method, status.Code(err), 0)
		h.reportDenial(request.Context(), method, err)
		h.writeError(writer, request, err)
		return
	}
	respond(body, reservation)
}

// receiveBody returns the body of request if the caller may call method and has the memory to decode it.
func (h *httpAPI) receiveBody(request *http.Request, method string, reservation *admission.Reservation) ([]byte, error) {
	if err := h.authorizeMethod(authentication.GetCaller(request.Context()).Credential, method); err != nil {
		return nil, err
	}
	if err := reservation.ReserveBytes(callOverheadBytes); err != nil {
		return nil, err
	}
	body, err := readBody(request, reservation)
	if err != nil {
		return nil, err
	}
	if method == kaldenv1.Ledger_BatchPostTransfers_FullMethodName && h.refuseBatch(request.Context(), body) {
		return nil, admission.ErrOverloaded
	}
	decodedBytes, err := requestsize.MeasureJSON(body)
	if err != nil {
		return nil, err
	}
	return body, reservation.ReserveBytes(decodedBytes)
}

// refuseBatch reports whether admission control would refuse the batch in body, and if so counts its transfers.
// Decoding them and encoding their refusals would cost about a fifth of the CPU time of executing them.
func (h *httpAPI) refuseBatch(ctx context.Context, body []byte) bool {
	transferCount := min(bytes.Count(body, []byte(`postings"`)), ledger.MaxBatchSize)
	if !h.refuseEarly(admission.Class{Identity: authentication.GetCaller(ctx).Identity, Kind: getKind(admission.KindTransfer, transferCount)}, transferCount) {
		return false
	}
	for range transferCount {
		h.metrics.recordTransfer(kaldenv1.Outcome_NOT_ATTEMPTED, 0)
	}
	return true
}

// readBody reserves each part of the body, with the decoder's copies, before it reads it.
func readBody(request *http.Request, reservation *admission.Reservation) (body []byte, err error) {
	for err == nil && max(int64(len(body)), request.ContentLength) <= maxRequestBytes {
		if len(body) == cap(body) {
			// The extra byte lets Read report the end.
			size := int(request.ContentLength) + 1
			if size <= len(body) {
				size = min(max(2*len(body), minBodyBufferBytes), maxRequestBytes+1)
			}
			if err := reservation.ReserveBytes((1 + decodeCopyCount) * (size - len(body))); err != nil {
				return nil, err
			}
			body = append(make([]byte, 0, size), body...)
		}
		var byteCount int
		byteCount, err = request.Body.Read(body[len(body):cap(body)])
		body = body[:len(body)+byteCount]
	}
	switch {
	case err == nil || len(body) > maxRequestBytes:
		return nil, errBodyTooLarge
	case !errors.Is(err, io.EOF):
		// An incomplete body is not an invalid one: the caller may send it again.
		return nil, errIncompleteBody
	}
	return body, nil
}

// reserveReport counts the response of an operational endpoint against its caller.
func (h *httpAPI) reserveReport(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		reservation := h.newReservation(request.Context())
		defer reservation.Release()
		if err := reservation.ReserveBytes(reportBytes); err != nil {
			h.writeError(writer, request, err)
			return
		}
		_ = http.NewResponseController(writer).SetWriteDeadline(time.Now().Add(messageTimeout)) // Both HTTP versions support it.
		next.ServeHTTP(writer, request)
	})
}
