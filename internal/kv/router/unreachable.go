package router

import "github.com/kalden/kalden/internal/network/protocol"

// reportUnreachableNodes tells the nodes that answer which ones do not. If such a node is alive, its
// peers pass that on, and it hands over its leaders (package health).
func (r *Router) reportUnreachableNodes() {
	var addresses []string
	for _, target := range r.activeNodes {
		if target.isDown {
			addresses = append(addresses, target.address)
		}
	}
	if r.isBackground || len(addresses) == 0 {
		return
	}
	for _, target := range r.activeNodes {
		if !target.isDown {
			r.network.Send(target.address, protocol.EncodeUnreachableNodes(addresses))
		}
	}
}
