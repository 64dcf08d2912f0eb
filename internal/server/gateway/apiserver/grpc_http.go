package apiserver

import (
	"context"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"io"
	"maps"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/kalden/kalden/internal/server/gateway/admission"
)

const (
	grpcContentType = "application/grpc"
	// refusalTimeout bounds the write of a response whose goroutine has no reservation.
	refusalTimeout = time.Second
)

var (
	// grpcHeader shares its values with all responses. nil suppresses a field that net/http would add.
	grpcHeader   = http.Header{"Content-Type": {grpcContentType}, "Date": nil, "Content-Length": nil}
	timeoutUnits = map[byte]time.Duration{'H': time.Hour, 'M': time.Minute, 'S': time.Second, 'm': time.Millisecond, 'u': time.Microsecond, 'n': time.Nanosecond}
)

// httpCall is a gRPC call that net/http carries, so that its connection can carry JSON too.
// grpc.Server.ServeHTTP would read request bodies without flow control, and so without a memory bound.
type httpCall struct {
	// ServerStream is nil. The handlers use only Context, SendMsg and SetTrailer.
	grpc.ServerStream
	ctx      context.Context
	deadline time.Time
	header   http.Header
	body     io.Reader

	// mutex guards the rest. writer is nil once the call has ended.
	mutex      sync.Mutex
	writer     http.ResponseWriter
	hasMessage bool
}

type httpCallKey struct{}

// routeGRPC serves the gRPC calls of services, and passes other requests to next.
func (s *Server) routeGRPC(services []service, next http.Handler) http.Handler {
	handlers := map[string]func(*httpCall) error{}
	for _, registered := range services {
		prefix := "/" + registered.descriptor.ServiceName + "/"
		for _, method := range registered.descriptor.Methods {
			handlers[prefix+method.MethodName] = func(call *httpCall) error { return call.serveUnary(s, registered.implementation, method.Handler) }
		}
		for _, stream := range registered.descriptor.Streams {
			handlers[prefix+stream.StreamName] = func(call *httpCall) error { return call.serveStream(registered.implementation, stream.Handler) }
		}
	}
	serveCall := func(call *httpCall, request *http.Request) (err error) {
		method := request.URL.Path
		if call.ctx, err = s.authorizeGRPC(context.WithValue(request.Context(), httpCallKey{}, call), method, request.Header["Authorization"]); err != nil {
			return err
		}
		if call.deadline, err = parseDeadline(request.Header); err != nil {
			return err
		}
		if handler := handlers[method]; handler != nil {
			return handler(call)
		}
		return status.Errorf(codes.Unimplemented, "the API has no method %.200q", method)
	}
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.ProtoMajor != 2 || request.Method != http.MethodPost || !strings.HasPrefix(request.Header.Get("Content-Type"), grpcContentType) {
			next.ServeHTTP(writer, request)
			return
		}
		maps.Copy(writer.Header(), grpcHeader)
		call := &httpCall{writer: writer, header: request.Header, body: request.Body}
		call.writeStatus(serveCall(call, request))
	})
}

// parseDeadline returns the end of the header Grpc-Timeout, or zero without one.
func parseDeadline(header http.Header) (time.Time, error) {
	text := header.Get("Grpc-Timeout")
	if text == "" {
		return time.Time{}, nil
	}
	unit := timeoutUnits[text[len(text)-1]]
	count, err := strconv.ParseUint(text[:len(text)-1], 10, 63)
	if err != nil || unit == 0 {
		return time.Time{}, status.Errorf(codes.InvalidArgument, "invalid grpc-timeout: %.40q must be digits and one of the units H, M, S, m, u and n", text)
	}
	return time.Now().Add(min(time.Duration(count), maxTimeout/unit) * unit), nil
}

func (c *httpCall) serveUnary(s *Server, implementation any, handler grpc.MethodHandler) error {
	call := &unaryCall{Server: s, reservation: s.newReservation(c.ctx), deadline: c.deadline}
	// The goroutine stays until the client has read the response.
	defer call.reservation.Release()
	response, err := call.serveGRPC(c.ctx, implementation, handler)
	if err != nil {
		return err
	}
	if errors.Is(call.receiveErr, admission.ErrMemoryExhausted) {
		_ = http.NewResponseController(c.writer).SetWriteDeadline(time.Now().Add(refusalTimeout)) // HTTP/2 supports it.
	}
	return response.sendTo(c)
}

func (c *httpCall) serveStream(implementation any, handler grpc.StreamHandler) error {
	_ = http.NewResponseController(c.writer).SetReadDeadline(time.Time{}) // HTTP/2 supports it.
	if !c.deadline.IsZero() {
		var cancel context.CancelFunc
		c.ctx, cancel = context.WithDeadline(c.ctx, c.deadline)
		defer cancel()
	}
	return handler(implementation, c)
}

// Context implements grpc.ServerStream.
func (c *httpCall) Context() context.Context { return c.ctx }

// SendMsg implements grpc.ServerStream for the results of reserveResponse. It waits for flow control.
func (c *httpCall) SendMsg(message any) error {
	encoded := message.(mem.Buffer)
	defer encoded.Free()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.writer == nil {
		return io.ErrClosedPipe
	}
	c.hasMessage = true
	_, headerErr := c.writer.Write(binary.BigEndian.AppendUint32(make([]byte, 1, messageHeaderBytes), uint32(encoded.Len())))
	_, messageErr := c.writer.Write(encoded.ReadOnlyData())
	return errors.Join(headerErr, messageErr, http.NewResponseController(c.writer).Flush())
}

// SetTrailer implements grpc.ServerStream. Only the handler's goroutine calls it.
func (c *httpCall) SetTrailer(trailer metadata.MD) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	// A call without a message has only headers.
	if c.hasMessage {
		for name, values := range trailer {
			c.writer.Header()[http.TrailerPrefix+name] = values
		}
	}
}

// writeStatus ends the call. Only the handler's goroutine calls it.
func (c *httpCall) writeStatus(err error) {
	if !c.mutex.TryLock() {
		// A stream has failed while it is sending. Resetting it ends SendMsg, which must not outlive the handler.
		_ = http.NewResponseController(c.writer).SetWriteDeadline(time.Unix(1, 0))
		c.mutex.Lock()
	}
	defer c.mutex.Unlock()
	codeName, messageName, detailsName := "Grpc-Status", "Grpc-Message", "Grpc-Status-Details-Bin"
	if c.hasMessage {
		codeName, messageName, detailsName = http.TrailerPrefix+"Grpc-Status", http.TrailerPrefix+"Grpc-Message", http.TrailerPrefix+"Grpc-Status-Details-Bin"
	}
	header := c.writer.Header()
	header[codeName] = []string{strconv.Itoa(int(status.Code(err)))}
	if err != nil {
		failure := status.Convert(err).Proto()
		header[messageName], header["Grpc-Accept-Encoding"] = []string{url.PathEscape(failure.Message)}, []string{"gzip"}
		if encoded, err := proto.Marshal(failure); err == nil && len(failure.Details) > 0 {
			header[detailsName] = []string{base64.RawStdEncoding.EncodeToString(encoded)}
		}
	}
	c.writer = nil
}
