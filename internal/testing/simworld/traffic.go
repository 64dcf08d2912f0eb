package simworld

import "github.com/kalden/kalden/internal/network/transport"

// CountTraffic implements transport.TrafficCounter.
func (p *Process) CountTraffic(peer string) transport.TrafficCounts {
	if p.world.CountTraffic == nil {
		return transport.TrafficCounts{}
	}
	return p.world.CountTraffic(p.name, peer)
}
