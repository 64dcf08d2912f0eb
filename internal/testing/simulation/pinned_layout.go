package simulation

import (
	"bytes"

	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/network/transport"
)

// nodeHandler makes a node refuse the moves of placement while Cluster.isLayoutPinned is set. Those of a gateway still apply.
type nodeHandler struct {
	transport.Handler
	cluster *Cluster
}

// HandleFrame implements transport.Handler. An unknown action of the same length leaves the other operations of frame intact.
func (h nodeHandler) HandleFrame(peer string, frame []byte) {
	if h.cluster.isLayoutPinned && transport.IsNode(peer) {
		action := []byte(`"action":"` + protocol.ActionSetReplicas)
		frame = bytes.ReplaceAll(frame, action, append(bytes.Clone(action[:len(action)-1]), '?'))
	}
	h.Handler.HandleFrame(peer, frame)
}
