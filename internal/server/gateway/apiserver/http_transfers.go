package apiserver

import (
	"net/http"
	"strconv"

	"google.golang.org/protobuf/proto"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/server/gateway/admission"
	"github.com/kalden/kalden/internal/server/gateway/authentication"
)

var transferMethodsByPath = map[string]string{
	"/v1/transfers":       kaldenv1.Ledger_PostTransfer_FullMethodName,
	"/v1/transfers:batch": kaldenv1.Ledger_BatchPostTransfers_FullMethodName,
}

// routeTransfers serves transfers without the routing, metadata and message copies of grpc-gateway,
// and passes other requests to next. Both routes use serveBody, decodeMessage and interceptCall.
func (h *httpAPI) routeTransfers(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		method := transferMethodsByPath[request.RequestURI]
		if method == "" || request.Method != http.MethodPost {
			next.ServeHTTP(writer, request)
			return
		}
		// A transfer that starts at once continues to its deadline anyway.
		class := admission.Class{Identity: authentication.GetIdentity(request.Context()), Kind: admission.KindTransfer}
		if request.ProtoMajor == 1 && method == kaldenv1.Ledger_PostTransfer_FullMethodName && !h.scheduler.HasBacklog(class) {
			connection := getConnection(request.Context())
			connection.ignoresDisconnect.Store(true)
			defer connection.ignoresDisconnect.Store(false)
		}
		h.serveBody(writer, request, method, func(body []byte, reservation *admission.Reservation) {
			if err := h.serveTransfers(writer, request, h.handlers[method], trimBody(body), reservation); err != nil {
				h.writeError(writer, request, err)
			}
		})
	})
}

func (h *httpAPI) serveTransfers(writer http.ResponseWriter, request *http.Request, handler methodHandler, body []byte, reservation *admission.Reservation) error {
	deadline, err := parseDeadline(request.Header)
	if err != nil {
		return err
	}
	response, err := handler(request.Context(), &unaryCall{Server: h.Server, reservation: reservation, deadline: deadline}, func(message any) error {
		if len(body) > 0 {
			decodeMessage(body, message.(proto.Message))
		}
		return nil
	})
	if err != nil {
		return err
	}
	encoded, err := h.marshaler.Marshal(response)
	if err != nil {
		return err
	}
	httpStatus := http.StatusOK
	result, isSingle := response.(*kaldenv1.TransferResult)
	if isSingle {
		httpStatus = getTransferStatus(result)
	} else {
		writer.Header().Set("Content-Length", strconv.Itoa(len(encoded)))
	}
	// In HTTP/2 a write deadline costs a message to the connection's goroutine. An unread result holds
	// only its caller's reservation, and pings detect a dead connection.
	if isSingle && request.ProtoMajor == 2 {
		writeJSONHeader(writer, httpStatus)
	} else {
		writeHeader(writer, httpStatus)
	}
	_, _ = writer.Write(encoded)
	return nil
}
