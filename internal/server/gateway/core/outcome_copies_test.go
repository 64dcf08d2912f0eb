package core

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/network/protocol"
)

func TestOutcomeHoldersAreOutsideTheCopysetsOfTheLocalNode(t *testing.T) {
	var nodes []placement.NodeStatus
	for store := range protocol.StoreID(10) {
		node := placement.Node{Store: store + 1, Address: fmt.Sprint(uint64(store + 1)), Rack: fmt.Sprint(uint64(store % 3))}
		nodes = append(nodes, placement.NodeStatus{Node: node, IsLive: store+1 != 9, State: placement.StateActive})
	}
	newRange := func(stores ...protocol.StoreID) *protocol.Descriptor {
		descriptor := new(protocol.Descriptor)
		for _, store := range stores {
			descriptor.Replicas = append(descriptor.Replicas, protocol.Replica{Location: protocol.Location{Store: store}})
		}
		return descriptor
	}
	descriptors := []*protocol.Descriptor{newRange(1, 2, 3), newRange(1, 2, 6), newRange(4, 5, 6)}
	local := nodes[0].Node
	require.Empty(t, chooseOutcomeHolders(local, nodes[:3], descriptors))
	require.Equal(t, []string{"8", "7", "10", "5", "4"}, chooseOutcomeHolders(local, nodes, descriptors))
}
