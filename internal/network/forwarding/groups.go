package forwarding

import "slices"

const (
	// groupSize is about the square root of the largest cluster, which minimizes the connections of the busiest node.
	groupSize          = 32
	forwardersPerGroup = 2
)

// ChooseForwarders returns the Options.Forwarders of the node at address: the first nodes of its group.
// rackAddresses lists the nodes of its rack in the order in which they were added. A group stays
// within one rack, so the loss of a rack costs no other node its forwarders.
func ChooseForwarders(address string, rackAddresses []string) []string {
	index := slices.Index(rackAddresses, address)
	firstIndex := index - index%groupSize
	return rackAddresses[firstIndex:min(firstIndex+forwardersPerGroup, index)]
}
