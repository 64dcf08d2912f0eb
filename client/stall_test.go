package client

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
)

// startProxy relays one connection to gateway in segments. It asks isForwarded before each.
func startProxy(t *testing.T, gateway *mockGateway, isForwarded func(isRequest bool, byteCount int) bool) *mockGateway {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	upstream, err := net.Dial("tcp", gateway.startServer(t).address)
	require.NoError(t, err)
	t.Cleanup(func() { upstream.Close() })
	relaySegments := func(destination, source net.Conn) {
		defer destination.Close()
		for segment := make([]byte, 4096); ; {
			byteCount, err := source.Read(segment)
			if err != nil {
				return
			}
			if isForwarded(destination == upstream, byteCount) {
				_, _ = destination.Write(segment[:byteCount]) // The other direction notices a failure.
			}
		}
	}
	go func() {
		if downstream, err := listener.Accept(); err == nil {
			go relaySegments(upstream, downstream)
			relaySegments(downstream, upstream)
		}
	}()
	return &mockGateway{address: listener.Addr().String()}
}

func TestCallsLeaveAGatewayThatRequestsDoNotReach(t *testing.T) {
	var isStalled atomic.Bool
	stalling := startProxy(t, &mockGateway{answerTransfer: commitTransfer}, func(isRequest bool, _ int) bool { return !isRequest || !isStalled.Load() })
	c := connectClient(t, Options{StreamsPerGateway: 32}, stalling, (&mockGateway{answerTransfer: commitTransfer}).startServer(t))
	waitUntil(t, func() bool {
		return !slices.ContainsFunc(c.transfers.streams, func(s *stream[kaldenv1.Operation, *kaldenv1.TransferResult]) bool { return !s.isOpen.Load() })
	})
	isStalled.Store(true)
	requireOutcomes(t, c, 4*runLength, kaldenv1.Outcome_COMMITTED)
}

func TestLargeRequestsLeaveAStalledConnection(t *testing.T) {
	var isStalled atomic.Bool
	stalling := startProxy(t, &mockGateway{answerTransfer: commitTransfer}, func(isRequest bool, _ int) bool { return !isRequest || !isStalled.Load() })
	c := connectClient(t, Options{Timeout: 5 * time.Second}, stalling, (&mockGateway{answerTransfer: commitTransfer}).startServer(t))
	isStalled.Store(true)
	transfers := buildTransfers(4 * runLength)
	for _, transfer := range transfers {
		transfer.Reference = strings.Repeat("x", 16<<10) // The size of 128 postings.
	}
	for _, result := range c.PostTransfers(t.Context(), transfers) {
		require.Equal(t, kaldenv1.Outcome_COMMITTED, result.Outcome)
	}
}

func TestLargeMessagesOnASlowLinkAreNoFailure(t *testing.T) {
	startSlowGateway := func() *mockGateway {
		gateway := &mockGateway{answerTransfer: func(*kaldenv1.TransferRequest) (*kaldenv1.TransferResult, error) {
			return &kaldenv1.TransferResult{Outcome: kaldenv1.Outcome_COMMITTED, Message: strings.Repeat("x", 1<<20)}, nil
		}, failOpenAccount: func(context.Context) error { return status.Error(codes.AlreadyExists, "the request has arrived") }}
		return startProxy(t, gateway, func(_ bool, byteCount int) bool {
			time.Sleep(time.Duration(byteCount) * time.Microsecond)
			return true
		})
	}
	c := connectClient(t, Options{MaxAttempts: 5}, startSlowGateway(), startSlowGateway())
	require.Equal(t, kaldenv1.Outcome_COMMITTED, c.PostTransfer(t.Context(), buildTransfers(1)[0]).Outcome)
	_, err := c.Ledger.OpenAccount(t.Context(), &kaldenv1.OpenAccountRequest{Id: strings.Repeat("x", 2<<20)})
	require.Equal(t, codes.AlreadyExists, status.Code(err))
}

func TestSlowUploadsRepeatOneCallAtMost(t *testing.T) {
	for _, maxAttempts := range []int{1, 2} {
		var gateways []*mockGateway
		for range 3 {
			gateway := &mockGateway{failOpenAccount: func(context.Context) error { return status.Error(codes.AlreadyExists, "the request has arrived") }}
			gateways = append(gateways, startProxy(t, gateway, func(_ bool, byteCount int) bool {
				time.Sleep(time.Duration(byteCount) * time.Microsecond)
				return true
			}))
		}
		c := connectClient(t, Options{MaxAttempts: maxAttempts}, gateways...)
		for range maxAttempts {
			_, err := c.Ledger.OpenAccount(t.Context(), &kaldenv1.OpenAccountRequest{Id: strings.Repeat("x", 2<<20)})
			require.Equal(t, codes.AlreadyExists, status.Code(err), "maxAttempts=%d: %v", maxAttempts, err)
		}
	}
}

func TestUnaryCallLeavesUnreadyGateway(t *testing.T) {
	var callCount atomic.Int64
	gateways := []*mockGateway{{}, {}}
	for _, gateway := range gateways {
		gateway.failOpenAccount = func(ctx context.Context) error {
			if callCount.Add(1) > 1 {
				return status.Error(codes.AlreadyExists, "the other gateway has answered")
			}
			gateway.isUnready.Store(true)
			<-ctx.Done()
			return ctx.Err()
		}
		gateway.startServer(t)
	}
	_, err := connectClient(t, Options{}, gateways...).Ledger.OpenAccount(t.Context(), &kaldenv1.OpenAccountRequest{})
	require.Equal(t, codes.AlreadyExists, status.Code(err))
}

// slowAdmin makes its gateway unready during a call.
type slowAdmin struct {
	kaldenv1.UnimplementedAdminServer
	gateway *mockGateway
}

func (a slowAdmin) RecoverRanges(ctx context.Context, _ *kaldenv1.RecoverRangesRequest) (*kaldenv1.RecoverRangesResponse, error) {
	a.gateway.isUnready.Store(true)
	sleepUntilDone(ctx, 2*time.Second)
	return &kaldenv1.RecoverRangesResponse{}, nil
}

func TestAdminCallStaysAtUnreadyGateway(t *testing.T) {
	for _, gateways := range [][]*mockGateway{{{}}, {{}, {}}} {
		for _, gateway := range gateways {
			gateway.admin = slowAdmin{gateway: gateway}
			gateway.startServer(t)
		}
		_, err := connectClient(t, Options{MaxAttempts: 1, SilenceTimeout: time.Second}, gateways...).Admin.RecoverRanges(t.Context(), &kaldenv1.RecoverRangesRequest{})
		require.NoError(t, err, "gatewayCount=%d", len(gateways))
	}
}

func TestReadDoesNotWaitBehindALargeOne(t *testing.T) {
	isPaused := make(chan struct{})
	gateway := &mockGateway{answerReads: func(request *kaldenv1.StreamReadsRequest) *kaldenv1.StreamReadsResponse {
		if request.Items[0].GetReadBalances() != nil {
			close(isPaused)
			<-t.Context().Done()
		}
		result := &kaldenv1.ReadItemResult{ItemId: request.Items[0].ItemId, Response: &kaldenv1.ReadItemResult_Account{Account: &kaldenv1.Account{}}}
		return &kaldenv1.StreamReadsResponse{Results: []*kaldenv1.ReadItemResult{result}}
	}}
	c := connectClient(t, Options{}, gateway.startServer(t))
	require.NoError(t, c.ReadBalancesAsync(&kaldenv1.ReadBalancesRequest{AccountIds: make([]string, 10_000)}, func(*kaldenv1.ReadBalancesResponse, error) {}))
	<-isPaused
	_, err := c.Ledger.GetAccount(t.Context(), &kaldenv1.GetAccountRequest{})
	require.NoError(t, err)
}

func TestSlowResultCountsAsProgressWithManyStreams(t *testing.T) {
	c := connectClient(t, Options{StreamsPerGateway: 8}, (&mockGateway{answerTransfer: commitTransfer}).startServer(t))
	require.NoError(t, c.Close())
	s, receivedBytes := c.transfers.streams[0], &c.transportCredentials[0].receivedBytes
	countSilentTicks := func(bytesPerTick int64) (highestCount int64) {
		s.silentTickCount.Store(0)
		for range 100 {
			receivedBytes.Add(bytesPerTick)
			s.observeProgress()
			highestCount = max(highestCount, s.silentTickCount.Add(1))
		}
		return highestCount
	}
	require.Less(t, countSilentTicks(1250), int64(5), "1 Mbit/s")
	require.EqualValues(t, 100, countSilentTicks(30), "acknowledgements")
}

func TestStreamToAnOnlyAddressIsReopenedWhileItsGatewayIsNotReady(t *testing.T) {
	gateway := &mockGateway{answerTransfer: commitTransfer}
	c := connectClient(t, Options{}, gateway.startServer(t))
	requireOutcomes(t, c, 1, kaldenv1.Outcome_COMMITTED)
	first := c.transfers.streams[0].session.Load()
	gateway.isUnready.Store(true)
	waitUntil(t, func() bool { return c.transfers.streams[0].session.Load() != first })
	requireOutcomes(t, c, 1, kaldenv1.Outcome_COMMITTED)
}

func TestWaitingUnaryCallsNeitherBlockABatchNorEndAtAnUnreadyGateway(t *testing.T) {
	var startedCount, endedCount atomic.Int64
	gateway := &mockGateway{answerTransfer: commitTransfer, handleUnknownMethod: func(_ any, rpc grpc.ServerStream) error {
		if method, _ := grpc.Method(rpc.Context()); !strings.HasPrefix(method, "/test.Waiting/") {
			return status.Error(codes.Unimplemented, method)
		}
		startedCount.Add(1)
		<-rpc.Context().Done()
		endedCount.Add(1)
		return rpc.Context().Err()
	}}
	c := connectClient(t, Options{}, gateway.startServer(t))
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for index := range maxConnectionCallCount { // One method cannot take the whole limit.
		go func() {
			_ = c.Invoke(ctx, "/test.Waiting/Method"+strconv.Itoa(index), &kaldenv1.OpenAccountRequest{}, &kaldenv1.Account{})
		}()
	}
	waitUntil(t, func() bool { return startedCount.Load() >= maxConnectionCallCount-reservedCallCount })
	gateway.isUnready.Store(true)
	time.Sleep(1500 * time.Millisecond)
	require.Zero(t, endedCount.Load())
	gateway.isUnready.Store(false)
	require.Equal(t, kaldenv1.Outcome_COMMITTED, c.PostTransfers(t.Context(), buildTransfers(2*maxOnlinePostingCount))[0].Outcome)
}

func TestStreamToAnOnlyAddressStaysOpenForACallInFlight(t *testing.T) {
	gateway := &mockGateway{answerTransfer: func(*kaldenv1.TransferRequest) (*kaldenv1.TransferResult, error) { return nil, nil }}
	c := connectClient(t, Options{Timeout: time.Minute}, gateway.startServer(t))
	go c.PostTransfer(t.Context(), buildTransfers(1)[0])
	waitUntil(t, func() bool { return gateway.itemCount.Load() == 1 })
	first := c.transfers.streams[0].session.Load()
	gateway.isUnready.Store(true)
	time.Sleep(2 * time.Second)
	require.NoError(t, first.ctx.Err())
}

// The mock stands for a load balancer whose first two transfer streams lead to a gateway that hangs.
func TestSilentStreamToAnOnlyAddressIsReopened(t *testing.T) {
	var hungStreamCount atomic.Int64
	gateway := &mockGateway{answerTransfer: commitTransfer}
	gateway.interceptStream = func(server any, rpc grpc.ServerStream, info *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
		if info.FullMethod != kaldenv1.Ledger_StreamTransfers_FullMethodName || hungStreamCount.Load() == 2 {
			return handler(server, rpc)
		}
		if hungStreamCount.Add(1) == 1 {
			_ = rpc.SendMsg(&kaldenv1.StreamTransfersResponse{})
		}
		<-rpc.Context().Done()
		return nil
	}
	c := createClient(t, Options{Timeout: 15 * time.Second}, gateway.startServer(t))
	require.Equal(t, kaldenv1.Outcome_COMMITTED, c.PostTransfer(t.Context(), buildTransfers(1)[0]).Outcome)
}

func TestBusyStreamToAnOnlyAddressIsReopenedWhileItsGatewayIsNotReady(t *testing.T) {
	gateway := &mockGateway{answerTransfer: func(transfer *kaldenv1.TransferRequest) (*kaldenv1.TransferResult, error) {
		return answerWith(kaldenv1.Outcome_NOT_ATTEMPTED, kaldenv1.Reason_UNAVAILABLE)(transfer)
	}}
	gateway.isUnready.Store(true)
	c := connectClient(t, Options{}, startProxy(t, gateway, func(isRequest bool, _ int) bool {
		if !isRequest {
			time.Sleep(50 * time.Millisecond)
		}
		return true
	}))
	first := c.transfers.streams[0].session.Load()
	for endTime := time.Now().Add(10 * time.Second); c.transfers.streams[0].session.Load() == first; time.Sleep(5 * time.Millisecond) {
		require.True(t, time.Now().Before(endTime), "the stream is still open")
		require.NoError(t, c.PostOperationAsync(buildTransfers(1)[0], func(*kaldenv1.TransferResult) {}))
	}
}

func TestStreamsToSeveralAddressesAreReopenedOnlyWhileNoGatewayIsReady(t *testing.T) {
	gateways := []*mockGateway{{}, {}}
	gateways[0].isUnready.Store(true)
	c := connectClient(t, Options{}, gateways[0].startServer(t), gateways[1].startServer(t))
	first := c.transfers.streams[0].session.Load()
	time.Sleep(1500 * time.Millisecond)
	require.Same(t, first, c.transfers.streams[0].session.Load())
	gateways[1].isUnready.Store(true)
	waitUntil(t, func() bool { return c.transfers.streams[0].session.Load() != first })
}

// nginx resets a stream if its gateway dies after the response headers.
func TestUnaryCallIsRepeatedAfterAProxyResetsIt(t *testing.T) {
	var callCount atomic.Int64
	server := grpc.NewServer(grpc.ForceServerCodecV2(kaldenv1.Codec{}))
	kaldenv1.RegisterLedgerServer(server, &mockGateway{failOpenAccount: func(context.Context) error { return status.Error(codes.Internal, "the gateway has answered") }})
	proxy := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == kaldenv1.Ledger_OpenAccount_FullMethodName && callCount.Add(1) == 1 {
			panic(http.ErrAbortHandler)
		}
		server.ServeHTTP(writer, request)
	}))
	proxy.EnableHTTP2 = true
	proxy.StartTLS()
	t.Cleanup(proxy.Close)
	_, err := connectClient(t, Options{}, &mockGateway{address: proxy.Listener.Addr().String()}).Ledger.OpenAccount(t.Context(), &kaldenv1.OpenAccountRequest{})
	require.ErrorContains(t, err, "the gateway has answered")
	require.EqualValues(t, 2, callCount.Load())
}
