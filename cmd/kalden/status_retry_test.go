package main

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
)

// balancedAdmin gives only the call with connectedCallNumber to a gateway that reaches the nodes.
type balancedAdmin struct {
	kaldenv1.AdminClient
	connectedCallNumber  int64
	partialLiveNodeCount uint32
	callCount            atomic.Int64
}

func (a *balancedAdmin) GetStatus(context.Context, *kaldenv1.GetStatusRequest, ...grpc.CallOption) (*kaldenv1.ClusterStatus, error) {
	if a.callCount.Add(1) == a.connectedCallNumber {
		return &kaldenv1.ClusterStatus{LiveNodeCount: 3}, nil
	}
	return &kaldenv1.ClusterStatus{IsPartial: true, LiveNodeCount: a.partialLiveNodeCount}, nil
}

func TestStatusPrefersAGatewayThatReachesTheNodes(t *testing.T) {
	for callNumber := range int64(maxStatusCallCount + 1) {
		status, err := fetchConnectedStatus(t.Context(), &balancedAdmin{connectedCallNumber: callNumber})
		require.NoError(t, err)
		require.Equal(t, callNumber == 0, status.IsPartial, "callNumber=%d", callNumber)
	}
}

func TestStatusPrefersAGatewayOutsideACutOffRack(t *testing.T) {
	status, err := fetchConnectedStatus(t.Context(), &balancedAdmin{connectedCallNumber: 2, partialLiveNodeCount: 1})
	require.NoError(t, err)
	require.False(t, status.IsPartial)
}

type balancedAdminServer struct {
	kaldenv1.UnimplementedAdminServer
	admin *balancedAdmin
}

func (s balancedAdminServer) GetStatus(ctx context.Context, request *kaldenv1.GetStatusRequest) (*kaldenv1.ClusterStatus, error) {
	return s.admin.GetStatus(ctx, request)
}

func TestStatusCommandAsksAgainAfterAnIsolatedGateway(t *testing.T) {
	selectMockGateway(t, balancedAdminServer{admin: &balancedAdmin{connectedCallNumber: 2}}, &kaldenv1.Admin_ServiceDesc)
	require.EqualValues(t, 3, runKaldenJSON(t, "status", "--timeout", "1m")["live_node_count"])
}

// slowPartialAdmin answers only its first call.
type slowPartialAdmin struct{ balancedAdmin }

func (a *slowPartialAdmin) GetStatus(ctx context.Context, _ *kaldenv1.GetStatusRequest, _ ...grpc.CallOption) (*kaldenv1.ClusterStatus, error) {
	if a.callCount.Add(1) == 1 {
		return &kaldenv1.ClusterStatus{IsPartial: true}, nil
	}
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestStatusDoesNotWaitForASecondPartialOne(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	_, err := fetchConnectedStatus(ctx, &slowPartialAdmin{})
	require.NoError(t, err)
	require.NoError(t, ctx.Err())
}

// scaledAdmin has the latencies of a cluster with timeout_scale=5: 4 s for its first, partial status, and 1 s for a complete one.
type scaledAdmin struct{ balancedAdmin }

func (a *scaledAdmin) GetStatus(ctx context.Context, _ *kaldenv1.GetStatusRequest, _ ...grpc.CallOption) (*kaldenv1.ClusterStatus, error) {
	if a.callCount.Add(1) == 1 {
		time.Sleep(4 * time.Second)
		return &kaldenv1.ClusterStatus{IsPartial: true}, nil
	}
	select {
	case <-time.After(time.Second):
		return &kaldenv1.ClusterStatus{}, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func TestStatusWaitsLongerAtALargeTimeoutScale(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		status, err := fetchConnectedStatus(t.Context(), &scaledAdmin{})
		require.NoError(t, err)
		require.False(t, status.IsPartial)
	})
}
