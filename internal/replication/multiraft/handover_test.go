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
	monitor *health.Monitor
}

func (h monitoredHandler) HandleFrame(peer string, frame []byte) {
	if frame[0] == protocol.FrameHealth {
		h.monitor.HandleFrame(peer, frame)
	} else {
		h.Handler.HandleFrame(peer, frame)
	}
}

// startHealthMonitors connects each store to a health.Monitor, as package node does.
func (c *testCluster) startHealthMonitors() {
	for _, node := range c.nodes {
		var monitor *health.Monitor
		monitor = health.NewMonitor(health.Options{
			Loop: node.process, Network: node.process, Logger: slog.New(slog.DiscardHandler), Store: node.store,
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
	c.world.RunFor(2 * time.Second) // A new monitor ignores the reports of gateways.
}
