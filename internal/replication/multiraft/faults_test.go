package multiraft_test

import (
	"flag"
	"slices"

	"github.com/kalden/kalden/internal/network/protocol"
)

var seedCount = flag.Uint64("seed-count", 20, "number of seeds of TestRandomFaults")

// distributeDescriptors does the part of placement for a replica whose former peers are all gone:
// it shows each replica without a leader the descriptors that the other stores hold.
func (c *testCluster) distributeDescriptors() {
	byRange := map[protocol.RangeID][]*protocol.Descriptor{}
	nodes := slices.DeleteFunc(slices.Clone(c.nodes), func(node *testNode) bool { return node.store == nil })
	for _, node := range nodes {
		node.store.VisitRanges(func(status protocol.RangeStatus) {
			byRange[status.Descriptor.ID] = append(byRange[status.Descriptor.ID], status.Descriptor)
		})
	}
	for _, node := range nodes {
		node.store.VisitRanges(func(status protocol.RangeStatus) {
			for _, descriptor := range byRange[status.Descriptor.ID] {
				if status.Leader == 0 {
					node.store.ObserveDescriptor(descriptor)
				}
			}
		})
	}
}
