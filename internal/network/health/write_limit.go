package health

import (
	"cmp"
	"math"

	"github.com/kalden/kalden/internal/network/transport"
)

// Locks take memory on every replica, and a node cannot refuse them: a follower must apply its log, and a request that
// creates locks also carries the commits that release others. So the probes tell gateways how much they may keep in flight.

// initialMaxWriteCost is half of what the smallest node allows. It holds until the first probe is answered.
const initialMaxWriteCost = 8192

// computeWriteShare divides the lowest limit of the node and its busy peers among the busy gateways, which include sender.
func (m *Monitor) computeWriteShare(sender string) uint64 {
	maxCost, gatewayCount := m.options.MaxWriteCost, uint64(1)
	for name, peer := range m.links {
		switch {
		case !peer.latest.isBusy || !m.isRecent(peer.arrivalTime, maxMessageAge) || getLinkName(name) == getLinkName(sender):
		case transport.IsNode(name):
			maxCost = min(maxCost, cmp.Or(peer.latest.maxWriteCost, maxCost))
		default:
			gatewayCount++
		}
	}
	return maxCost / gatewayCount
}

// GetMaxWriteCost returns the lowest share that a node has given to this gateway. An idle gateway keeps the latest.
func (m *GatewayMonitor) GetMaxWriteCost() int {
	lowest := uint64(math.MaxUint64)
	for _, peer := range m.links {
		if peer.latest.maxWriteCost != 0 && m.isRecent(peer.arrivalTime, maxMessageAge) {
			lowest = min(lowest, peer.latest.maxWriteCost)
		}
	}
	if lowest != math.MaxUint64 {
		m.maxWriteCost = lowest
	}
	return int(min(cmp.Or(m.maxWriteCost, initialMaxWriteCost), math.MaxInt32))
}
