package multiraft_test

import (
	"testing"
	"time"

	"github.com/kalden/kalden/internal/network/protocol"
)

// The follower misses a leader change, the removal of its leader, and the addition of a new replica on that store.
func TestFollowerForgetsLeaderWhoseStoreHasANewerReplica(t *testing.T) {
	c := startCluster(t, 1, 4)
	first, second, follower, spare := c.nodes[0], c.nodes[1], c.nodes[2], c.nodes[3]
	keys := c.writeKeys(1)
	changeRange := func(action protocol.AdminAction, targets ...protocol.Location) {
		c.runAdmin(protocol.AdminRequest{Action: action, Key: keys[0], Targets: targets})
		c.world.RunFor(time.Second)
	}
	changeRange(protocol.ActionTransferLeader, first.getLocation())
	follower.process.Handler = frameFilter{follower.store, func(peer string) bool { return peer == second.address }}
	changeRange(protocol.ActionTransferLeader, second.getLocation())
	for _, third := range []*testNode{spare, first} {
		changeRange(protocol.ActionSetReplicas, second.getLocation(), follower.getLocation(), third.getLocation())
	}
	c.crashNode(second, true)
	c.requireKeys(append(keys, c.writeKeys(1)...))
}
