package router

import "slices"

// This file implements health.Router.

// ListActiveNodes returns the addresses of the nodes under heartbeats.
func (r *Router) ListActiveNodes() (live, silent []string) {
	for _, target := range r.nodes.active {
		if target.isDown {
			silent = append(silent, target.address)
		} else {
			live = append(live, target.address)
		}
	}
	return live, silent
}

// KeepNodesActive continues the current heartbeats although the router has no work. Call it in each interval.
func (r *Router) KeepNodesActive() {
	r.nodes.busyCount = idleHeartbeatLimit
	for _, target := range r.nodes.active {
		target.idleCount = 0
	}
}

// CountOperations returns the number of operations that have been routed, except lazy writes.
func (r *Router) CountOperations() uint64 { return r.operationCount }

// IsBlockedBy reports whether operations wait for an unavailable range whose leader is at one of addresses.
func (r *Router) IsBlockedBy(addresses []string) bool {
	return slices.ContainsFunc(r.blockedRanges, func(entry *cachedRange) bool {
		leader := entry.findHintedLeader()
		return leader != nil && slices.Contains(addresses, leader.address) && entry.getUnansweredDuration() >= r.timing.Apply(unavailableAfter)
	})
}
