//go:build clients

package conformance

import (
	"context"
	"encoding/pem"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/server/config"
)

var (
	committed    = &kaldenv1.TransferResult{Outcome: kaldenv1.Outcome_COMMITTED, IsFinal: true}
	notAttempted = &kaldenv1.TransferResult{Outcome: kaldenv1.Outcome_NOT_ATTEMPTED, Reason: kaldenv1.Reason_UNAVAILABLE}
	overloaded   = &kaldenv1.TransferResult{Outcome: kaldenv1.Outcome_NOT_ATTEMPTED, Reason: kaldenv1.Reason_OVERLOADED}
	unknown      = &kaldenv1.TransferResult{Outcome: kaldenv1.Outcome_UNKNOWN, Reason: kaldenv1.Reason_UNAVAILABLE}
	invalid      = &kaldenv1.TransferResult{Outcome: kaldenv1.Outcome_INVALID, Reason: kaldenv1.Reason_INVALID_FIELD}
)

// mockGateway serves StreamTransfers.
type mockGateway struct {
	kaldenv1.UnimplementedLedgerServer
	// Each item consumes one of reactions, except the last: a result, an error that ends the stream, or nil for no answer.
	reactions               []any
	rank, retryDelayMs      uint32
	isUnready               bool
	itemCount, messageCount atomic.Int64
	hasBulkMessage          atomic.Bool
	// resultDelay stands for the round trip of an item.
	resultDelay        time.Duration
	isUnreadyAfterItem bool
	// While isDown, a stream ends at once. While isHung, a connection gets no handshake.
	isDown, isHung               atomic.Bool
	streamCount, connectionCount atomic.Int64
	// cancellationCount counts the calls of CancelRequest in flight.
	cancellationCount atomic.Int64
	// allRemainingCount counts the items with all_remaining.
	allRemainingCount   atomic.Int64
	acceptsAllRemaining bool
	lastReversal        atomic.Pointer[kaldenv1.ReverseTransferRequest]
	uploadDelay         time.Duration
	// Each stream sends routingHint in its first response only. While isSilent, StreamTransfers sends nothing.
	routingHint  *kaldenv1.RoutingHint
	isSilent     atomic.Bool
	answersReads bool
}

func (g *mockGateway) StreamTransfers(stream kaldenv1.Ledger_StreamTransfersServer) error {
	if g.streamCount.Add(1); g.isDown.Load() {
		return status.Error(codes.Unavailable, "injected outage")
	}
	items := make(chan *kaldenv1.TransferItem, 10*maxPendingCalls)
	go func() {
		for message, err := stream.Recv(); err == nil; message, err = stream.Recv() {
			g.messageCount.Add(1)
			g.hasBulkMessage.Store(message.IsBulk)
			queueItems := func() {
				for _, item := range message.Items {
					items <- item
				}
			}
			if g.resultDelay > 0 {
				time.AfterFunc(g.resultDelay, queueItems)
			} else {
				queueItems()
			}
		}
	}()
	for resultCount, hint := 0, g.routingHint; ; hint = nil {
		response := &kaldenv1.StreamTransfersResponse{IsGatewayUnready: g.isUnready || g.isUnreadyAfterItem && g.itemCount.Load() > 0, GatewayRank: g.rank, AcceptsAllRemaining: g.acceptsAllRemaining}
		select {
		case <-time.After(50 * time.Millisecond):
		case item := <-items:
			if item.ReverseTransfer.GetAllRemaining() {
				g.allRemainingCount.Add(1)
			}
			g.lastReversal.Store(item.ReverseTransfer)
			switch reaction := g.reactions[min(int(g.itemCount.Add(1)), len(g.reactions))-1].(type) {
			case error:
				stream.SetTrailer(metadata.Pairs("kalden-result-count", strconv.Itoa(resultCount)))
				return reaction
			case *kaldenv1.TransferResult:
				resultCount++
				response.RetryDelayMs = g.retryDelayMs
				response.Results = []*kaldenv1.TransferItemResult{{ItemId: item.ItemId, Result: reaction}}
			}
		}
		if response.RoutingHint = hint; g.isSilent.Load() && stream.Context().Err() == nil {
			continue
		}
		if err := stream.Send(response); err != nil {
			return err
		}
	}
}

func startMockGateways(t *testing.T, gateways ...*mockGateway) *config.Cluster {
	cluster := &config.Cluster{CAFile: filepath.Join(t.TempDir(), "ca.crt"), Token: "token"}
	for _, gateway := range gateways {
		handler := grpc.NewServer()
		kaldenv1.RegisterLedgerServer(handler, gateway)
		grpc_health_v1.RegisterHealthServer(handler, health.NewServer())
		server := httptest.NewUnstartedServer(handler)
		server.EnableHTTP2, server.Listener = true, &hangingListener{Listener: server.Listener, isHung: &gateway.isHung}
		server.Listener = delayingListener{Listener: server.Listener, uploadDelay: gateway.uploadDelay, connectionCount: &gateway.connectionCount}
		server.StartTLS()
		t.Cleanup(server.Close)
		require.NoError(t, os.WriteFile(cluster.CAFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600))
		cluster.Gateways = append(cluster.Gateways, config.ClusterGateway{URL: server.URL})
	}
	return cluster
}

func postWithTimeout(t *testing.T, ledger kaldenv1.LedgerClient, timeout time.Duration) (*kaldenv1.TransferResult, error) {
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	return ledger.PostTransfer(ctx, buildTransfer("key", "a", "b", 1))
}

func TestOutcomeCoversAllAttemptsAndMeetsTheDeadline(t *testing.T) {
	const timeout = 4 * time.Second
	for name, test := range map[string]struct {
		reactions []any
		expected  kaldenv1.Outcome
	}{
		"retried":              {[]any{notAttempted, overloaded, unknown, status.Error(codes.Internal, "injected"), committed}, kaldenv1.Outcome_COMMITTED},
		"never attempted":      {[]any{notAttempted}, kaldenv1.Outcome_NOT_ATTEMPTED},
		"drained stream":       {[]any{status.Error(codes.Aborted, "injected"), notAttempted}, kaldenv1.Outcome_NOT_ATTEMPTED},
		"failed stream":        {[]any{status.Error(codes.Unavailable, "injected"), notAttempted}, kaldenv1.Outcome_UNKNOWN},
		"unknown, overloaded":  {[]any{unknown, overloaded}, kaldenv1.Outcome_UNKNOWN},
		"unknown, invalid":     {[]any{unknown, invalid}, kaldenv1.Outcome_UNKNOWN},
		"unknown, then denied": {[]any{unknown, status.Error(codes.PermissionDenied, "injected")}, kaldenv1.Outcome_UNKNOWN},
		"no answer":            {[]any{nil}, kaldenv1.Outcome_UNKNOWN},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runForEachClient(t, func(t *testing.T, open openFunc) {
				gateway := &mockGateway{reactions: test.reactions}
				ledger, startTime := kaldenv1.NewLedgerClient(open(startMockGateways(t, gateway))), time.Now()
				expectOutcome(t, test.expected)(postWithTimeout(t, ledger, timeout))
				require.Less(t, time.Since(startTime), timeout+time.Second)
				require.GreaterOrEqual(t, int(gateway.itemCount.Load()), len(test.reactions))
				require.Less(t, int(gateway.itemCount.Load()), 40, "retries must back off")
			})
		})
	}
}

func TestRetryAfterAnOverloadWaitsForTheGatewaysDelay(t *testing.T) {
	const delay = 700 * time.Millisecond
	runForEachClient(t, func(t *testing.T, open openFunc) {
		gateway := &mockGateway{reactions: []any{committed, overloaded, committed}, retryDelayMs: uint32(delay.Milliseconds())}
		ledger := kaldenv1.NewLedgerClient(open(startMockGateways(t, gateway)))
		expectOutcome(t, kaldenv1.Outcome_COMMITTED)(postWithTimeout(t, ledger, 10*time.Second))
		startTime := time.Now()
		expectOutcome(t, kaldenv1.Outcome_COMMITTED)(postWithTimeout(t, ledger, 10*time.Second))
		require.Greater(t, time.Since(startTime), delay-10*time.Millisecond)
	})
}

func TestLargeBatchIsBulkWorkInFewMessages(t *testing.T) {
	runForEachClient(t, func(t *testing.T, open openFunc) {
		gateway, batch := &mockGateway{reactions: []any{committed}}, new(kaldenv1.BatchPostTransfersRequest)
		for range maxPendingCalls {
			batch.Transfers = append(batch.Transfers, buildTransfer("key", "a", "b", 1))
		}
		_, err := kaldenv1.NewLedgerClient(open(startMockGateways(t, gateway))).BatchPostTransfers(t.Context(), batch)
		require.NoError(t, err)
		require.EqualValues(t, maxPendingCalls, gateway.itemCount.Load())
		require.Less(t, int(gateway.messageCount.Load()), maxPendingCalls/4)
		require.True(t, gateway.hasBulkMessage.Load())
	})
}

func TestCallBeyondMaxPendingCallsIsNotSent(t *testing.T) {
	runForEachClient(t, func(t *testing.T, open openFunc) {
		gateway := &mockGateway{reactions: []any{nil}}
		ledger := kaldenv1.NewLedgerClient(open(startMockGateways(t, gateway)))
		for range maxPendingCalls {
			go func() { _, _ = postWithTimeout(t, ledger, time.Minute) }()
		}
		require.Eventually(t, func() bool { return gateway.itemCount.Load() >= maxPendingCalls }, 30*time.Second, 10*time.Millisecond)
		result := expectOutcome(t, kaldenv1.Outcome_NOT_ATTEMPTED)(postWithTimeout(t, ledger, time.Minute))
		require.Equal(t, kaldenv1.Reason_OVERLOADED, result.Reason)
	})
}

func TestReadyGatewayWithTheLowestRankIsPreferred(t *testing.T) {
	runForEachClient(t, func(t *testing.T, open openFunc) {
		reactions := []any{committed}
		unready, preferred, distant := &mockGateway{reactions: reactions, isUnready: true}, &mockGateway{reactions: reactions, rank: 1}, &mockGateway{reactions: reactions, rank: 2}
		ledger := kaldenv1.NewLedgerClient(open(startMockGateways(t, unready, distant, preferred)))
		postTransfer := func() { expectOutcome(t, kaldenv1.Outcome_COMMITTED)(postWithTimeout(t, ledger, defaultTimeout)) }
		for deadline := time.Now().Add(defaultTimeout); preferred.itemCount.Load() == 0 && time.Now().Before(deadline); {
			postTransfer()
		}
		for range 200 {
			postTransfer()
		}
		require.EqualValues(t, 201, preferred.itemCount.Load())
	})
}

func TestCertificateOfAnotherHostIsRejected(t *testing.T) {
	runForEachClient(t, func(t *testing.T, open openFunc) {
		gateway := &mockGateway{reactions: []any{committed}}
		cluster := startMockGateways(t, gateway)
		cluster.Gateways[0].URL = strings.Replace(cluster.Gateways[0].URL, "127.0.0.1", "localhost", 1)
		result := expectOutcome(t, kaldenv1.Outcome_NOT_ATTEMPTED)(postWithTimeout(t, kaldenv1.NewLedgerClient(open(cluster)), 4*time.Second))
		require.Regexp(t, "certificate|SSLHandshakeException", result.Message)
		require.Zero(t, gateway.itemCount.Load())
	})
}
