package client

import (
	"context"
	"time"

	"google.golang.org/grpc/health/grpc_health_v1"
)

// sendHealthCheck returns after a round trip to the gateway, or when ctx or the connection has ended.
func (c *Client) sendHealthCheck(ctx context.Context, gatewayIndex int) {
	// Any status is an answer, and that of an unknown service needs nothing from the cluster.
	_, _ = grpc_health_v1.NewHealthClient(c.connections[gatewayIndex]).Check(ctx, &grpc_health_v1.HealthCheckRequest{Service: "probe"})
}

// probeUpload follows a unary call that its caller has left, which the transport keeps until the link has carried all earlier frames.
// While the health check is overdue, no unary call starts, because it would only lengthen that queue. The check is then repeated,
// because a proxy may have passed it to a gateway that hangs.
func (c *Client) probeUpload(gatewayIndex int) {
	limit := c.unaryLimits[gatewayIndex]
	if !limit.isProbing.CompareAndSwap(false, true) {
		return
	}
	go func() {
		defer limit.isProbing.Store(false)
		defer limit.setPaused(false)
		ctx, cancel := context.WithCancel(c.ctx)
		defer cancel()
		startTime := time.Now()
		for timeout := max(minWindowPeriod, c.options.SilenceTimeout); ; timeout *= 2 {
			go func() {
				c.sendHealthCheck(ctx, gatewayIndex)
				cancel()
			}()
			if !sleepUntilDone(ctx, timeout-time.Since(startTime)) {
				return
			}
			limit.setPaused(true)
		}
	}()
}
