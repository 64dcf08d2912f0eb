package transport

import (
	"crypto/tls"
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/mem"
)

// frameCodec passes frames through gRPC without encoding them.
type frameCodec struct{}

func (frameCodec) Name() string { return "frame" }
func (frameCodec) Marshal(value any) (mem.BufferSlice, error) {
	return mem.BufferSlice{mem.SliceBuffer(*value.(*[]byte))}, nil
}

func (frameCodec) Unmarshal(data mem.BufferSlice, value any) error {
	*value.(*[]byte) = data.Materialize()
	return nil
}

func measureRoundTrips(b *testing.B, exchange func(frame []byte)) {
	getCPUTime := func() time.Duration {
		var usage syscall.Rusage
		require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	for _, size := range []int{200, 64 << 10} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			frame, startTime := make([]byte, size), getCPUTime()
			for range b.N {
				exchange(frame)
			}
			b.ReportMetric(float64(getCPUTime()-startTime)/float64(b.N), "cpu-ns/op")
		})
	}
}

func BenchmarkRoundTripFramed(b *testing.B) {
	issuer := newAuthority(b)
	node, gateway := issuer.newNode(b, listenLoopback(b)).startNetwork(b), issuer.newGateway(b).startNetwork(b)
	measureRoundTrips(b, func(frame []byte) {
		gateway.Send(node.name, frame)
		received := <-node.events
		node.Send(received.peer, received.frame)
		<-gateway.events
	})
}

// BenchmarkRoundTripGRPC has the same hand-offs: a receiving goroutine passes each frame on.
func BenchmarkRoundTripGRPC(b *testing.B) {
	issuer, listener := newAuthority(b), listenLoopback(b)
	serverTLS := issuer.newConfig(b, NodeUnit, "node")
	serverTLS.ClientAuth, serverTLS.ClientCAs = tls.RequireAndVerifyClientCert, serverTLS.RootCAs
	receiveFrames := func(receive func(any) error, frames chan []byte) {
		posted := make(chan []byte, 1)
		defer close(posted)
		go func() {
			for frame := range posted {
				frames <- frame
			}
		}()
		for frame := []byte(nil); receive(&frame) == nil; {
			posted <- frame
		}
	}
	streams, serverFrames, clientFrames := make(chan grpc.ServerStream, 1), make(chan []byte, 1), make(chan []byte, 1)
	server := grpc.NewServer(grpc.Creds(credentials.NewTLS(serverTLS)), grpc.ForceServerCodecV2(frameCodec{}),
		grpc.StaticStreamWindowSize(16<<20), grpc.StaticConnWindowSize(16<<20),
		grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
			streams <- stream
			receiveFrames(stream.RecvMsg, serverFrames)
			return nil
		}))
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()
	connection, err := grpc.NewClient(listener.Addr().String(),
		grpc.WithStaticStreamWindowSize(16<<20), grpc.WithStaticConnWindowSize(16<<20),
		grpc.WithTransportCredentials(credentials.NewTLS(issuer.newConfig(b, GatewayUnit, "first"))))
	require.NoError(b, err)
	clientStream, err := connection.NewStream(b.Context(), &grpc.StreamDesc{ClientStreams: true, ServerStreams: true},
		"/node/frames", grpc.ForceCodecV2(frameCodec{}))
	require.NoError(b, err)
	go receiveFrames(clientStream.RecvMsg, clientFrames)
	serverStream := <-streams
	measureRoundTrips(b, func(frame []byte) {
		require.NoError(b, clientStream.SendMsg(&frame))
		received := <-serverFrames
		require.NoError(b, serverStream.SendMsg(&received))
		<-clientFrames
	})
}
