package multiraft_test

import (
	"log/slog"
	"time"

	"github.com/kalden/kalden/internal/network/health"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/network/transport"
)

type monitoredHandler struct {
	transport.Handler
	monitor interface {
		HandleFrame(peer string, frame []byte)
	}
}

func (h monitoredHandler) HandleFrame(peer string, frame []byte) {
	if frame[0] == protocol.FrameHealth {
		h.monitor.HandleFrame(peer, frame)
	} else {
		h.Handler.HandleFrame(peer, frame)
	}
}

// startHealthMonitors connects each store and the client to a monitor, as packages node and core do.
func (c *testCluster) startHealthMonitors() {
	for _, node := range c.nodes {
		var monitor *health.Monitor
		monitor = health.NewMonitor(health.Options{
			Environment: health.Environment{Loop: node.process, Network: node.process, Logger: slog.New(slog.DiscardHandler)}, Store: node.store,
			IsLoadHigh: func() bool { return false },
			OnPeriod: func(status health.Status) {
				if status.IsDegraded() {
					node.store.HandOverLeaders(monitor.RankSuccessor)
				}
			},
		})
		node.store.SetTickHandler(monitor.HandleTick)
		node.process.Handler = monitoredHandler{node.process.Handler, monitor}
	}
	c.client.Handler = monitoredHandler{c.client.Handler, health.StartGatewayMonitor(health.GatewayOptions{
		Environment: health.Environment{Loop: c.client, Network: c.client, Logger: slog.New(slog.DiscardHandler)},
		Router:      c.router, CanServe: func() bool { return true },
	})}
	c.world.RunFor(2 * time.Second) // A new monitor ignores the reports of gateways.
}
