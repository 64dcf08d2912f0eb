package client

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
)

// connectToHungStream mocks a load balancer whose first transfer stream hangs, while the connection receives the bytes of other calls.
// A later stream waits for queueDelay behind those.
func connectToHungStream(t *testing.T, queueDelay time.Duration) *Client {
	return connectToHungStreams(t, 1, queueDelay)
}

// connectToHungStreams is connectToHungStream for the first hungCount transfer streams.
func connectToHungStreams(t *testing.T, hungCount int32, queueDelay time.Duration) *Client {
	var streamCount atomic.Int32
	gateway := &mockGateway{answerTransfer: commitTransfer}
	gateway.interceptStream = func(server any, rpc grpc.ServerStream, info *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
		if info.FullMethod != kaldenv1.Ledger_StreamTransfers_FullMethodName || streamCount.Add(1) > hungCount {
			time.Sleep(queueDelay)
			return handler(server, rpc)
		}
		_ = rpc.SendMsg(&kaldenv1.StreamTransfersResponse{})
		<-rpc.Context().Done()
		return nil
	}
	c := createClient(t, Options{Timeout: 3 * time.Second}, gateway.startServer(t))
	go addOtherCallBytes(t.Context(), c)
	return c
}

func addOtherCallBytes(ctx context.Context, c *Client) {
	for sleepUntilDone(ctx, tickInterval) {
		c.transportCredentials[0].receivedBytes.Add(4 * minProgressBytes)
	}
}

func TestHungStreamIsReopenedBesideOtherCalls(t *testing.T) {
	c := connectToHungStream(t, 2*maxIdleLinkDelay)
	waitUntil(t, func() bool {
		return c.PostTransfer(t.Context(), buildTransfers(1)[0]).Outcome == kaldenv1.Outcome_COMMITTED
	})
}

func TestFirstCallLeavesAHungStreamBesideOtherCalls(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	require.Equal(t, kaldenv1.Outcome_COMMITTED, connectToHungStream(t, 0).PostTransfer(ctx, buildTransfers(1)[0]).Outcome)
}

func TestHungOpeningIsReplacedBesideOtherCalls(t *testing.T) {
	var hasHung atomic.Bool
	gateway := &mockGateway{answerTransfer: commitTransfer}
	gateway.interceptStream = func(server any, rpc grpc.ServerStream, info *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
		if info.FullMethod != kaldenv1.Ledger_StreamTransfers_FullMethodName || hasHung.Swap(true) {
			return handler(server, rpc)
		}
		<-rpc.Context().Done()
		return nil
	}
	c := createClient(t, Options{}, gateway.startServer(t))
	go addOtherCallBytes(t.Context(), c)
	require.Equal(t, kaldenv1.Outcome_COMMITTED, c.PostTransfer(t.Context(), buildTransfers(1)[0]).Outcome)
}

// The mock stands for a load balancer that gives every second stream of transfers to an isolated gateway.
func TestCallInFlightLeavesAnIsolatedGatewayBehindAProxy(t *testing.T) {
	var streamCount atomic.Int64
	isolated, gateway := &mockGateway{answerTransfer: ignoreTransfer}, &mockGateway{answerTransfer: commitTransfer}
	isolated.isUnready.Store(true)
	gateway.interceptStream = func(server any, rpc grpc.ServerStream, info *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
		if info.FullMethod == kaldenv1.Ledger_StreamTransfers_FullMethodName && streamCount.Add(1)%2 == 1 {
			server = isolated
		}
		return handler(server, rpc)
	}
	c := createClient(t, Options{}, gateway.startServer(t))
	require.Equal(t, kaldenv1.Outcome_COMMITTED, c.PostTransfer(t.Context(), buildTransfers(1)[0]).Outcome)
	require.EqualValues(t, 1, isolated.itemCount.Load())
}

// The bytes on the connection can be the result of the long call.
func TestExpiredCallDoesNotRestartOneWithALongerTimeout(t *testing.T) {
	c := connectToHungStream(t, 2*maxIdleLinkDelay)
	s := c.transfers.streams[0]
	ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
	defer cancel()
	go c.PostTransfer(ctx, buildTransfers(1)[0])
	waitUntil(t, s.hasCallsInFlight)
	first := s.session.Load()
	require.Equal(t, kaldenv1.Outcome_UNKNOWN, c.PostTransfer(t.Context(), buildTransfers(1)[0]).Outcome)
	time.Sleep(time.Second)
	require.NoError(t, first.ctx.Err())
}

func TestLongCallKeepsAnUnreadyStreamOnlyForTimeout(t *testing.T) {
	gateway := &mockGateway{answerTransfer: func(*kaldenv1.TransferRequest) (*kaldenv1.TransferResult, error) { return nil, nil }}
	c := connectClient(t, Options{Timeout: time.Second}, gateway.startServer(t))
	ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
	defer cancel()
	go c.PostTransfer(ctx, buildTransfers(1)[0])
	waitUntil(t, func() bool { return gateway.itemCount.Load() > 0 })
	gateway.isUnready.Store(true)
	waitUntil(t, func() bool { return gateway.itemCount.Load() > 1 })
}

func TestFinishedUnaryCallNoLongerRaisesTheLongestTimeout(t *testing.T) {
	var callCount atomic.Int64
	gateway := &mockGateway{failOpenAccount: func(ctx context.Context) error {
		if callCount.Add(1) == 1 {
			<-ctx.Done()
		}
		return status.Error(codes.AlreadyExists, "the request has arrived")
	}}
	c := connectClient(t, Options{Timeout: time.Minute}, gateway.startServer(t))
	go func() { _, _ = c.Ledger.OpenAccount(t.Context(), &kaldenv1.OpenAccountRequest{}) }()
	waitUntil(t, func() bool { return callCount.Load() > 0 })
	ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
	defer cancel()
	_, err := c.Ledger.OpenAccount(ctx, &kaldenv1.OpenAccountRequest{})
	require.Equal(t, codes.AlreadyExists, status.Code(err))
	require.Equal(t, time.Minute, c.reads.streams[0].getLongestTimeout())
}

func TestReadsLeaveAnUnreadyGatewayBesideAUnaryCall(t *testing.T) {
	gateway := &mockGateway{failOpenAccount: func(ctx context.Context) error {
		<-ctx.Done()
		return ctx.Err()
	}}
	c := connectClient(t, Options{Timeout: time.Second}, gateway.startServer(t))
	ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
	defer cancel()
	go func() { _, _ = c.Ledger.OpenAccount(ctx, &kaldenv1.OpenAccountRequest{}) }()
	s := c.reads.streams[0]
	waitUntil(t, s.hasCallsInFlight)
	first := s.session.Load()
	gateway.isUnready.Store(true)
	require.Eventually(t, func() bool { return s.session.Load() != first }, 4*time.Second, tickInterval, "the read stream has kept its session")
}
