package apiserver

import (
	"context"
	"io"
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
		grpc.KeepaliveParams(keepalive.ServerParameters{MaxConnectionIdle: idleTimeout, Time: pingInterval, Timeout: pingTimeout}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: minClientPingInterval, PermitWithoutStream: true}),
	)
	for _, registered := range services {
		descriptor := *registered.descriptor
		descriptor.Methods = slices.Clone(descriptor.Methods)
		for index, method := range descriptor.Methods {
			descriptor.Methods[index].Handler = func(implementation any, ctx context.Context, _ func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
				call := &unaryCall{Server: s, reservation: s.newReservation(ctx)}
				defer call.reservation.Release()
				return call.serveGRPC(ctx, implementation, method.Handler)
			}
		}
		server.RegisterService(&descriptor, registered.implementation)
	}
	return server
}

// authenticateGRPC is a tap.ServerInHandle.
func (s *Server) authenticateGRPC(ctx context.Context, info *tap.Info) (context.Context, error) {
	client, _ := peer.FromContext(ctx)
	return s.authorizeGRPC(storeConnection(ctx, client.AuthInfo.(*apiConnection)), info.FullMethodName, info.Header.Get("authorization"))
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
	return connection, connection.(*apiConnection), nil
}

// AuthType implements credentials.AuthInfo.
func (*apiConnection) AuthType() string { return "tls" }

// encodedResponseCodec sends the results of reserveResponse.
type encodedResponseCodec struct{ kaldenv1.Codec }

// Marshal implements encoding.CodecV2.
func (encodedResponseCodec) Marshal(value any) (mem.BufferSlice, error) {
	return mem.BufferSlice{value.(mem.Buffer)}, nil
}
