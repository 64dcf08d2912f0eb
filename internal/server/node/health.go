package node

import (
	"github.com/kalden/kalden/internal/network/health"
	"github.com/kalden/kalden/internal/network/transport"
)

// startHealthMonitor takes the network without forwarding, because a probe must measure the link itself.
func (n *Node) startHealthMonitor(options Options, direct transport.Network) {
	n.Health = health.NewMonitor(health.Options{
		Environment: health.Environment{Loop: options.Loop, Network: direct, Timing: options.Timing, Logger: options.Logger, GetSite: n.agent.GetSite},
		Store:       n.Store, IsLoadHigh: n.agent.IsLoadHigh, MeasureCPUTime: options.MeasureCPUTime,
		MaxWriteCost: uint64(max(options.MemoryBytes, minBoundedBytes) / lockDivisor / lockBytesPerCost),
		OnPeriod: func(status health.Status) {
			n.agent.SetHealth(status, n.Health.ListDegradedLinks())
			n.Health.SetDraining(n.agent.IsDraining())
			if status.IsDegraded() {
				n.Store.HandOverLeaders(n.Health.RankSuccessor)
			}
		},
	})
	n.Store.SetTickHandler(n.Health.HandleTick)
}
