package client

import (
	"context"
	"io"
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
)

// stallingWriter discards its input once isStalled is set.
type stallingWriter struct {
	io.Writer
	isStalled atomic.Bool
}

func (w *stallingWriter) Write(data []byte) (int, error) {
	if w.isStalled.Load() {
		return len(data), nil
	}
	return w.Writer.Write(data)
}

func TestCallsLeaveAGatewayThatRequestsDoNotReach(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	upstream, err := net.Dial("tcp", (&mockGateway{answerTransfer: commitTransfer}).startServer(t).address)
	require.NoError(t, err)
	defer upstream.Close()
	requests := &stallingWriter{Writer: upstream}
	go func() {
		if downstream, err := listener.Accept(); err == nil {
			defer downstream.Close()
			go func() { _, _ = io.Copy(requests, downstream) }()
			_, _ = io.Copy(downstream, upstream)
		}
	}()
	c := connectClient(t, Options{}, &mockGateway{address: listener.Addr().String()}, (&mockGateway{answerTransfer: commitTransfer}).startServer(t))
	requests.isStalled.Store(true)
	requireOutcomes(t, c, 4*runLength, kaldenv1.Outcome_COMMITTED)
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
