package apiserver

import (
	"context"
	"io"
	"math"
	"net"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/tap"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
)

// streamWorkerCount goroutines, whose stacks have already grown, execute calls. Further calls get a new one.
const streamWorkerCount = 1024

// minClientPingInterval leaves a margin below the keepalive time of any gRPC library.
const minClientPingInterval = 100 * time.Millisecond

// newGRPCServer returns the server of the connections that carry only gRPC.
func (s *Server) newGRPCServer(services []service) *grpc.Server {
	server := grpc.NewServer(
		grpc.NumStreamWorkers(streamWorkerCount),
		grpc.Creds(establishedTLS{credentials.NewTLS(nil)}),
		grpc.InTapHandle(s.authenticateGRPC),
		grpc.ForceServerCodecV2(encodedResponseCodec{}),
		// This admits gzip requests. Its replacement would also compress responses, outside their reservations.
		grpc.RPCDecompressor(grpc.NewGZIPDecompressor()), //nolint:staticcheck // Supported throughout 1.x.
		grpc.MaxSendMsgSize(maxResponseBytes),
		grpc.MaxConcurrentStreams(maxCallsPerConnection),
		grpc.MaxHeaderListSize(maxHeaderBytes),
		grpc.StaticStreamWindowSize(flowControlBytes),
		grpc.StaticConnWindowSize(connectionWindowBytes),
		grpc.KeepaliveParams(keepalive.ServerParameters{MaxConnectionIdle: idleTimeout, Time: math.MaxInt64}), // keepaliveConnection pings.
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: minClientPingInterval, PermitWithoutStream: true}),
	)
	for _, registered := range services {
		descriptor := *registered.descriptor
		// A stream of one message in each direction is a unary method whose handler sends the response itself.
		descriptor.Methods, descriptor.Streams = nil, slices.Clone(descriptor.Streams)
		for _, method := range registered.descriptor.Methods {
			descriptor.Streams = append(descriptor.Streams, grpc.StreamDesc{StreamName: method.MethodName, Handler: func(implementation any, rpc grpc.ServerStream) error {
				call := &unaryCall{Server: s, reservation: s.newReservation(rpc.Context())}
				defer call.reservation.Release()
				response, err := call.serveGRPC(rpc.Context(), implementation, method.Handler)
				if err != nil {
					return err
				}
				return response.sendTo(rpc)
			}})
		}
		server.RegisterService(&descriptor, registered.implementation)
	}
	return server
}

// cancelCallKey holds the context.CancelFunc that ends a read of the request.
type cancelCallKey struct{}

// authenticateGRPC is a tap.ServerInHandle. Reads of the request use the context that it returns.
func (s *Server) authenticateGRPC(ctx context.Context, info *tap.Info) (context.Context, error) {
	client, _ := peer.FromContext(ctx)
	ctx, cancel := context.WithCancel(ctx)
	ctx = storeConnection(context.WithValue(ctx, cancelCallKey{}, cancel), client.AuthInfo.(*apiConnection))
	return s.authorizeGRPC(ctx, info.FullMethodName, info.Header.Get("authorization"))
}

// transportStream has a method that grpc-go exports but does not document. Its documented RecvMsg buffers
// a whole message before any hook learns its length, so calls could hold maxRequestBytes each without a reservation.
type transportStream interface {
	ReadMessageHeader(header []byte) error
}

// transportReader is an io.Reader that fills each buffer completely.
type transportReader struct{ stream transportStream }

func getTransportReader(ctx context.Context) io.Reader {
	return transportReader{grpc.ServerTransportStreamFromContext(ctx).(transportStream)}
}

func (r transportReader) Read(buffer []byte) (int, error) {
	if err := r.stream.ReadMessageHeader(buffer); err != nil {
		return 0, err
	}
	return len(buffer), nil
}

// establishedTLS gives the gRPC server the state of a handshake that has already taken place.
type establishedTLS struct {
	credentials.TransportCredentials
}

func (establishedTLS) ServerHandshake(connection net.Conn) (net.Conn, credentials.AuthInfo, error) {
	return newKeepaliveConnection(connection), connection.(*apiConnection), nil
}

// AuthType implements credentials.AuthInfo.
func (*apiConnection) AuthType() string { return "tls" }

// encodedResponseCodec sends the results of reserveResponse.
type encodedResponseCodec struct{ kaldenv1.Codec }

// Marshal implements encoding.CodecV2.
func (encodedResponseCodec) Marshal(value any) (mem.BufferSlice, error) {
	return mem.BufferSlice{value.(mem.Buffer)}, nil
}
