package router

import (
	"slices"

	"github.com/kalden/kalden/internal/network/protocol"
)

// Reachability holds lower bounds: it covers only the nodes under heartbeats and the cached ranges.
type Reachability struct {
	LiveNodeCount, RangeCount int
	// UnavailableRangeCount counts the ranges without a live majority, and DegradedRangeCount the
	// others that have a replica on a node that is down.
	UnavailableRangeCount, DegradedRangeCount int
}

// MeasureReachability visits every cached range.
func (r *Router) MeasureReachability() (reachability Reachability) {
	reachability.RangeCount = r.routes.cache.tree.Len()
	for _, target := range r.nodes.active {
		if !target.isDown {
			reachability.LiveNodeCount++
		}
	}
	isDown := func(replica protocol.Replica) bool {
		target := r.nodes.byAddress[replica.Address]
		return target != nil && target.isActive && target.isDown
	}
	r.routes.cache.tree.Scan(func(item cacheItem) bool {
		descriptor := item.entry.route.Descriptor
		if !descriptor.HasQuorum(func(replica protocol.Replica) bool { return !isDown(replica) }) {
			reachability.UnavailableRangeCount++
		} else if slices.ContainsFunc(descriptor.Replicas, isDown) {
			reachability.DegradedRangeCount++
		}
		return true
	})
	return reachability
}

// ListCachedRanges returns the descriptors of the cached ranges, in key order.
func (r *Router) ListCachedRanges() (descriptors []*protocol.Descriptor) {
	r.routes.cache.tree.Scan(func(item cacheItem) bool {
		descriptors = append(descriptors, item.entry.route.Descriptor)
		return true
	})
	return descriptors
}
