package router

// ProbeNodes starts heartbeats to the nodes of up to rangeCount consecutive cached ranges from key on.
// A caller that visits those ranges in turn then waits for all silent nodes at once, not for each.
func (r *Router) ProbeNodes(key []byte, rangeCount int) {
	for range rangeCount {
		entry := r.routes.cache.findRange(key)
		if entry == nil {
			return
		}
		for _, target := range entry.replicaNodes {
			r.nodes.markUsed(target)
		}
		key = entry.route.Descriptor.EndKey
	}
}

// AddNode makes address one of the nodes that are asked for routes, like a seed.
func (r *Router) AddNode(address string) { r.nodes.getNode(address) }

// IsNodeDown reports whether the node at address has been silent or disconnected since its last response.
func (r *Router) IsNodeDown(address string) bool {
	target := r.nodes.byAddress[address]
	return target != nil && target.isDown
}
