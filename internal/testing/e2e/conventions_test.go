//go:build cluster

package e2e

import (
	"context"
	"crypto/tls"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/encoding/gzip"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/reflection/grpc_reflection_v1"
	"google.golang.org/grpc/status"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
)

func (f *fixture) dialConnection(t *testing.T, address string, options ...grpc.DialOption) *grpc.ClientConn {
	connection, err := grpc.NewClient(address, append(options, grpc.WithTransportCredentials(credentials.NewTLS(loadTLS(t, f.admin))))...)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, connection.Close()) })
	return connection
}

func (f *fixture) testHealthAndReflection(t *testing.T) {
	connection := f.dialConnection(t, f.grpcAddress)
	health := grpc_health_v1.NewHealthClient(connection)
	for _, service := range []string{"", "kalden.v1.Ledger"} {
		response, err := health.Check(t.Context(), &grpc_health_v1.HealthCheckRequest{Service: service}, grpc.UseCompressor(gzip.Name))
		require.NoError(t, err)
		require.Equal(t, grpc_health_v1.HealthCheckResponse_SERVING, response.Status)
	}
	_, err := health.Check(t.Context(), &grpc_health_v1.HealthCheckRequest{Service: "kalden.v1.Other"})
	requireCode(t, codes.NotFound, err)
	_, err = health.Check(t.Context(), &grpc_health_v1.HealthCheckRequest{Service: strings.Repeat("x", 5000)})
	requireCode(t, codes.ResourceExhausted, err)

	// These calls have no credential, so their 6 MiB do not come from the memory of the identities.
	for range 200 {
		watch, err := health.Watch(t.Context(), &grpc_health_v1.HealthCheckRequest{})
		require.NoError(t, err)
		require.NoError(t, watch.RecvMsg(&grpc_health_v1.HealthCheckResponse{}))
	}
	waitUntil(t, func() bool { return getMetricValues(t, f.scrapeMetrics(t), "kalden_gateway_reserved_bytes")[0] < 4<<20 })

	stream, err := grpc_reflection_v1.NewServerReflectionClient(connection).ServerReflectionInfo(t.Context())
	require.NoError(t, err)
	sendRequest := func(request *grpc_reflection_v1.ServerReflectionRequest) *grpc_reflection_v1.ServerReflectionResponse {
		require.NoError(t, stream.Send(request))
		response, err := stream.Recv()
		require.NoError(t, err)
		return response
	}
	services := sendRequest(&grpc_reflection_v1.ServerReflectionRequest{
		MessageRequest: &grpc_reflection_v1.ServerReflectionRequest_ListServices{},
	}).GetListServicesResponse()
	require.Contains(t, services.String(), "kalden.v1.Ledger")
	for _, service := range services.Service {
		require.NotEmpty(t, sendRequest(&grpc_reflection_v1.ServerReflectionRequest{
			MessageRequest: &grpc_reflection_v1.ServerReflectionRequest_FileContainingSymbol{FileContainingSymbol: service.Name},
		}).GetFileDescriptorResponse().GetFileDescriptorProto(), service.Name)
	}
}

func (f *fixture) testCompression(t *testing.T) {
	prefix := f.prefix + "gzip"
	newHTTPClient(t, f.admin).openAccounts(prefix)
	ctx := attachToken(t.Context(), f.admin)
	ledger := kaldenv1.NewLedgerClient(f.dialConnection(t, f.grpcAddress, grpc.WithDefaultCallOptions(grpc.UseCompressor(gzip.Name))))
	result, err := ledger.PostTransfer(ctx, buildDeposit(prefix, "unary", 1))
	require.NoError(t, err)
	require.Equal(t, kaldenv1.Outcome_COMMITTED, result.Outcome, result.Message)

	stream, err := ledger.StreamTransfers(ctx)
	require.NoError(t, err)
	require.NoError(t, stream.Send(&kaldenv1.StreamTransfersRequest{Items: []*kaldenv1.TransferItem{{Transfer: buildDeposit(prefix, "stream", 1)}}}))
	response := &kaldenv1.StreamTransfersResponse{}
	for len(response.Results) == 0 {
		require.NoError(t, stream.RecvMsg(response))
	}
	require.Equal(t, kaldenv1.Outcome_COMMITTED, response.Results[0].Result.Outcome)

	_, err = ledger.GetAccount(ctx, &kaldenv1.GetAccountRequest{Id: strings.Repeat("x", 33<<20)})
	requireCode(t, codes.ResourceExhausted, err)
	require.ErrorContains(t, err, "the decompressed message has more than 33554432 bytes")
}

// testKeepalive pings without a call. By default a gRPC server closes the connection at the fourth such ping.
func (f *fixture) testKeepalive(t *testing.T) {
	settings := loadTLS(t, f.admin)
	settings.NextProtos = []string{http2.NextProtoTLS}
	connection, err := (&tls.Dialer{Config: settings}).DialContext(t.Context(), "tcp", f.grpcAddress)
	require.NoError(t, err)
	defer connection.Close()
	require.NoError(t, connection.SetDeadline(time.Now().Add(testTimeout)))
	_, err = connection.Write([]byte(http2.ClientPreface))
	require.NoError(t, err)
	framer := http2.NewFramer(connection, connection)
	require.NoError(t, framer.WriteSettings())
	for range 6 {
		require.NoError(t, framer.WritePing(false, [8]byte{}))
		for isAcknowledged := false; !isAcknowledged; {
			frame, err := framer.ReadFrame()
			require.NoError(t, err)
			require.NotEqual(t, http2.FrameGoAway, frame.Header().Type)
			isAcknowledged = frame.Header().Type == http2.FramePing
		}
		time.Sleep(150 * time.Millisecond)
	}
}

// attemptCounter is a credential that counts the attempts of calls, including those of a retry policy.
type attemptCounter struct{ atomic.Int32 }

func (c *attemptCounter) GetRequestMetadata(context.Context, ...string) (map[string]string, error) {
	c.Add(1)
	return nil, nil
}

func (*attemptCounter) RequireTransportSecurity() bool { return true }

// testStatusesOfOutage checks what standard gRPC tools see on both addresses while no node responds.
func (f *fixture) testStatusesOfOutage(t *testing.T) {
	const retryPolicy = `{"methodConfig": [{"name": [{"service": "kalden.v1.Ledger"}], "retryPolicy": {"maxAttempts": 5, "initialBackoff": "0.001s",
		"maxBackoff": "0.001s", "backoffMultiplier": 1, "retryableStatusCodes": ["UNAVAILABLE", "RESOURCE_EXHAUSTED"]}}]}`
	topology, err := f.layout.ReadTopology()
	require.NoError(t, err)
	addresses := []string{f.grpcAddress, topology.Gateways[0].GRPCListenAddress}
	newHTTPClient(t, f.admin).openAccounts("outage")
	var watches []grpc_health_v1.Health_WatchClient
	waitForHealth := func(expected grpc_health_v1.HealthCheckResponse_ServingStatus) {
		for _, watch := range watches {
			for response := (&grpc_health_v1.HealthCheckResponse{}); response.Status != expected; {
				require.NoError(t, watch.RecvMsg(response))
			}
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), 2*testTimeout)
	defer cancel()
	for _, address := range addresses {
		watch, err := grpc_health_v1.NewHealthClient(f.dialConnection(t, address)).Watch(ctx, &grpc_health_v1.HealthCheckRequest{})
		require.NoError(t, err)
		watches = append(watches, watch)
	}
	waitForHealth(grpc_health_v1.HealthCheckResponse_SERVING)
	for _, node := range f.cluster.Nodes {
		require.NoError(t, node.Pause())
	}
	plainCtx, deposit := attachToken(ctx, f.admin), buildDeposit("outage", "1", 1)
	retryCtx := metadata.AppendToOutgoingContext(plainCtx, "kalden-retry-status", "true")
	unfinishedOutcomes := []kaldenv1.Outcome{kaldenv1.Outcome_UNKNOWN, kaldenv1.Outcome_NOT_ATTEMPTED}
	for _, address := range addresses {
		ledger := kaldenv1.NewLedgerClient(f.dialConnection(t, address))
		// After a second without an answer, the gateway fails further calls at once.
		shortCtx, cancel := context.WithTimeout(plainCtx, f.cluster.GetTimeout(2*time.Second))
		result, err := ledger.PostTransfer(shortCtx, deposit)
		cancel()
		require.NoError(t, err)
		require.Contains(t, unfinishedOutcomes, result.Outcome)
		_, err = ledger.BatchPostTransfers(retryCtx, &kaldenv1.BatchPostTransfersRequest{Transfers: []*kaldenv1.TransferRequest{{}, deposit}})
		requireCode(t, codes.Unavailable, err)

		attempts := &attemptCounter{}
		ledger = kaldenv1.NewLedgerClient(f.dialConnection(t, address, grpc.WithDefaultServiceConfig(retryPolicy), grpc.WithPerRPCCredentials(attempts)))
		_, err = ledger.PostTransfer(retryCtx, deposit)
		requireCode(t, codes.Unavailable, err)
		require.EqualValues(t, 5, attempts.Load())
		detail := status.Convert(err).Details()[0].(*kaldenv1.TransferResult)
		require.Equal(t, deposit.RequestKey, detail.RequestKey)
		require.Contains(t, unfinishedOutcomes, detail.Outcome)
		result, err = ledger.PostTransfer(retryCtx, buildDeposit("outage", "negative", -1))
		require.NoError(t, err)
		require.Equal(t, kaldenv1.Outcome_INVALID, result.Outcome)
	}
	waitForHealth(grpc_health_v1.HealthCheckResponse_NOT_SERVING)
	for _, node := range f.cluster.Nodes {
		require.NoError(t, node.Resume())
	}
	waitForHealth(grpc_health_v1.HealthCheckResponse_SERVING)
	require.NoError(t, f.cluster.WaitUntilReady(t.Context()))
}
