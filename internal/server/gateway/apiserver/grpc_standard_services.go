package apiserver

import (
	"context"
	"errors"
	"io"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/reflection"
	"google.golang.org/grpc/reflection/grpc_reflection_v1"
	"google.golang.org/grpc/reflection/grpc_reflection_v1alpha"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/kalden/kalden/internal/server/gateway/admission"
	"github.com/kalden/kalden/internal/server/gateway/authentication"
)

const (
	// maxStandardRequestBytes limits a request of the health and reflection services, which holds one name.
	maxStandardRequestBytes = 4 << 10
	healthWatchInterval     = 200 * time.Millisecond
)

// isStandardMethod reports whether method belongs to a service that gRPC itself defines. Like /readyz
// and /openapi.json, those need no credential.
func isStandardMethod(method string) bool { return strings.HasPrefix(method, "/grpc.") }

// withAnonymousCaller makes the reservations of all standard methods those of one identity.
func withAnonymousCaller(ctx context.Context) context.Context {
	return authentication.WithCaller(ctx, &authentication.Caller{})
}

// serviceNames implements reflection.ServiceInfoProvider.
type serviceNames map[string]grpc.ServiceInfo

func (n serviceNames) GetServiceInfo() map[string]grpc.ServiceInfo { return n }

// listStandardServices returns health and reflection, which describe services and themselves. They have no
// HTTP mapping. Each method becomes a stream, as which a unary call travels anyway.
func (s *Server) listStandardServices(services []service) []service {
	names := serviceNames{}
	options := reflection.ServerOptions{Services: names}
	standard := []service{
		{descriptor: &grpc_health_v1.Health_ServiceDesc, implementation: &healthService{server: s, names: names}},
		{descriptor: &grpc_reflection_v1.ServerReflection_ServiceDesc, implementation: reflection.NewServerV1(options)},
		{descriptor: &grpc_reflection_v1alpha.ServerReflection_ServiceDesc, implementation: reflection.NewServer(options)},
	}
	for index, registered := range standard {
		descriptor := *registered.descriptor
		descriptor.Methods, descriptor.Streams = nil, nil
		addStream := func(name string, hasOneRequest bool, handler grpc.StreamHandler) {
			descriptor.Streams = append(descriptor.Streams, grpc.StreamDesc{
				StreamName: name, ClientStreams: true, ServerStreams: true, Handler: s.adaptStandardHandler(handler, hasOneRequest),
			})
		}
		for _, method := range registered.descriptor.Methods {
			addStream(method.MethodName, true, func(implementation any, stream grpc.ServerStream) error {
				response, err := method.Handler(implementation, stream.Context(), stream.RecvMsg, nil)
				if err != nil {
					return err
				}
				return stream.SendMsg(response)
			})
		}
		for _, stream := range registered.descriptor.Streams {
			addStream(stream.StreamName, !stream.ClientStreams, stream.Handler)
		}
		standard[index].descriptor = &descriptor
		names[descriptor.ServiceName] = grpc.ServiceInfo{}
	}
	for _, registered := range services {
		names[registered.descriptor.ServiceName] = grpc.ServiceInfo{}
	}
	return standard
}

func (s *Server) adaptStandardHandler(handler grpc.StreamHandler, hasOneRequest bool) grpc.StreamHandler {
	return func(implementation any, stream grpc.ServerStream) error {
		adapted := &standardStream{ServerStream: stream, server: s, reservation: s.newReservation(stream.Context()), hasOneRequest: hasOneRequest}
		defer adapted.reservation.Release()
		byteCount := streamOverheadBytes
		if !hasOneRequest {
			byteCount += getMaxUnreadBytes(stream.Context()) // gRPC buffers requests while a response waits for the client.
		}
		// Clients without a credential must not take the memory of those that have one.
		if socket := getConnection(stream.Context()).socket; !socket.IsAuthenticated() {
			socket.ChargeBytes(byteCount)
			defer socket.ChargeBytes(-byteCount)
		} else if err := adapted.reservation.ReserveBytes(byteCount); err != nil {
			return err
		}
		return handler(implementation, adapted)
	}
}

// standardStream lets the handlers of the gRPC library exchange decoded messages on either server.
type standardStream struct {
	grpc.ServerStream
	server        *Server
	reservation   *admission.Reservation
	hasOneRequest bool
}

// RecvMsg implements grpc.ServerStream.
func (s *standardStream) RecvMsg(message any) error {
	header, err := receiveMessageHeader(s.Context())
	if err != nil {
		return err
	}
	if header.length > maxStandardRequestBytes {
		return status.Errorf(codes.ResourceExhausted, "the message has %d bytes, expected at most %d", header.length, maxStandardRequestBytes)
	}
	encoded := make([]byte, header.length)
	if _, err := io.ReadFull(getRequestBody(s.Context()), encoded); err != nil {
		return errIncompleteBody
	}
	if header.isCompressed {
		var reservedBytes int
		encoded, reservedBytes, err = decompressMessage(s.reservation, encoded, maxStandardRequestBytes)
		if s.reservation.AdjustBytes(-reservedBytes); err != nil {
			return err
		}
	}
	if s.hasOneRequest {
		if _, err := receiveMessageHeader(s.Context()); !errors.Is(err, io.EOF) {
			return status.Error(codes.InvalidArgument, "the call needs exactly one request message")
		}
	}
	if err := proto.Unmarshal(encoded, message.(proto.Message)); err != nil {
		return status.Errorf(codes.InvalidArgument, "decode the message: %v", err)
	}
	return nil
}

// SendMsg implements grpc.ServerStream.
func (s *standardStream) SendMsg(message any) error {
	encoded, err := proto.Marshal(message.(proto.Message))
	if err != nil {
		return err
	}
	if socket := getConnection(s.Context()).socket; !socket.IsAuthenticated() {
		socket.ChargeBytes(len(encoded)) // An unread response can outlive the call.
		return s.ServerStream.SendMsg(mem.SliceBuffer(encoded))
	}
	return s.server.reserveResponse(s.Context(), encoded).sendTo(s.ServerStream)
}

// healthService reports the result of /readyz for the server, whose name is empty, and for each service.
type healthService struct {
	grpc_health_v1.UnimplementedHealthServer
	server *Server
	names  serviceNames
}

func (h *healthService) getResponse(ctx context.Context, name string) *grpc_health_v1.HealthCheckResponse {
	if _, isKnown := h.names[name]; !isKnown && name != "" {
		return &grpc_health_v1.HealthCheckResponse{Status: grpc_health_v1.HealthCheckResponse_SERVICE_UNKNOWN}
	}
	if h.server.probeReadiness(ctx) != nil {
		return &grpc_health_v1.HealthCheckResponse{Status: grpc_health_v1.HealthCheckResponse_NOT_SERVING}
	}
	return &grpc_health_v1.HealthCheckResponse{Status: grpc_health_v1.HealthCheckResponse_SERVING}
}

func (h *healthService) Check(ctx context.Context, request *grpc_health_v1.HealthCheckRequest) (*grpc_health_v1.HealthCheckResponse, error) {
	response := h.getResponse(ctx, request.Service)
	if response.Status == grpc_health_v1.HealthCheckResponse_SERVICE_UNKNOWN {
		return nil, status.Errorf(codes.NotFound, "the API has no service=%.200q", request.Service)
	}
	return response, nil
}

func (h *healthService) List(ctx context.Context, _ *grpc_health_v1.HealthListRequest) (*grpc_health_v1.HealthListResponse, error) {
	statuses := map[string]*grpc_health_v1.HealthCheckResponse{"": h.getResponse(ctx, "")}
	for name := range h.names {
		statuses[name] = statuses[""]
	}
	return &grpc_health_v1.HealthListResponse{Statuses: statuses}, nil
}

// Watch ends when the gateway drains, so that it does not delay the shutdown.
func (h *healthService) Watch(request *grpc_health_v1.HealthCheckRequest, stream grpc_health_v1.Health_WatchServer) error {
	var sent *grpc_health_v1.HealthCheckResponse
	for ctx := stream.Context(); ; {
		isDraining := h.server.isDraining.Load()
		if response := h.getResponse(ctx, request.Service); response.Status != sent.GetStatus() {
			if err := stream.Send(response); err != nil {
				return err
			}
			sent = response
		}
		if isDraining {
			return errShuttingDown
		}
		select {
		case <-time.After(healthWatchInterval):
		case <-ctx.Done():
			return status.FromContextError(ctx.Err()).Err()
		}
	}
}
