package transport

import (
	"errors"
	"fmt"
	"strings"
)

// A gateway that was replaced while it was frozen or cut off still has its certificate, and credentials that no operator
// updates. Nodes refuse it by its server generation. A gateway has no address to contest, so its process ID carries that.

// ErrReplacedGateway ends the Run of a gateway that a node has refused.
var ErrReplacedGateway = errors.New("this server has been replaced or removed: the name of this gateway needs a higher value in server-generation.json")

func newGatewayProcessID(serverGeneration uint64) processID {
	return processID(serverGeneration<<1 | 1)
}

// SetGatewayGenerations refuses, also on open connections, each gateway whose server generation is below that of its name.
func (n *TLSNetwork) SetGatewayGenerations(generations map[string]uint64) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.gatewayGenerations = generations
	for link := range n.connections {
		if n.isReplacedGatewayLocked(link) {
			link.close() // Its next dial is refused.
		}
	}
}

func (n *TLSNetwork) isReplacedGatewayLocked(link *connection) bool {
	name, isGateway := strings.CutPrefix(link.identity, GatewayPrefix)
	return isGateway && link.process < newGatewayProcessID(n.gatewayGenerations[name])
}

// reportNewerGateway lets a node learn of a replacement without placement.
func (n *TLSNetwork) reportNewerGateway(link *connection) {
	name, isGateway := strings.CutPrefix(link.identity, GatewayPrefix)
	n.mutex.Lock()
	isNewer := link.process > newGatewayProcessID(n.gatewayGenerations[name])
	n.mutex.Unlock()
	if isGateway && isNewer && n.options.OnNewerGateway != nil {
		n.options.OnNewerGateway(name, uint64(link.process)>>1)
	}
}

func (n *TLSNetwork) refuseReplacedGateway(link *connection) {
	n.refuseConnection(link, fmt.Errorf("gateway=%q: %w", link.identity, ErrReplacedGateway))
}
