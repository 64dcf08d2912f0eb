package client

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/testing/knownbug"
)

// connectToHungStream mocks a load balancer whose first transfer stream hangs, while the connection receives the bytes of other calls.
func connectToHungStream(t *testing.T) *Client {
	var hasHung atomic.Bool
	gateway := &mockGateway{answerTransfer: commitTransfer}
	gateway.interceptStream = func(server any, rpc grpc.ServerStream, info *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
		if info.FullMethod != kaldenv1.Ledger_StreamTransfers_FullMethodName || hasHung.Swap(true) {
			return handler(server, rpc)
		}
		_ = rpc.SendMsg(&kaldenv1.StreamTransfersResponse{})
		<-rpc.Context().Done()
		return nil
	}
	c := createClient(t, Options{Timeout: 3 * time.Second}, gateway.startServer(t))
	go func() {
		for sleepUntilDone(t.Context(), tickInterval) {
			c.transportCredentials[0].receivedBytes.Add(4 * minProgressBytes)
		}
	}()
	return c
}

func TestHungStreamIsReopenedBesideOtherCalls(t *testing.T) {
	c := connectToHungStream(t)
	waitUntil(t, c.transfers.streams[0].isOpen.Load)
	go c.PostTransfer(t.Context(), buildTransfers(1)[0])
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	require.Equal(t, kaldenv1.Outcome_COMMITTED, c.PostTransfer(ctx, buildTransfers(1)[0]).Outcome)
}

func TestKnownBugFirstCallsFailAtAHungGatewayBehindAProxy(t *testing.T) {
	knownbug.ExpectFailure(t, "behind a proxy that ends TLS, a busy client takes Timeout to leave a hung or isolated gateway", func(t *testing.T) {
		require.Equal(t, kaldenv1.Outcome_COMMITTED, connectToHungStream(t).PostTransfer(t.Context(), buildTransfers(1)[0]).Outcome)
	})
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
