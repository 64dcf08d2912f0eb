package multiraft_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/network/protocol"
)

// TestRackOnImagesLosesNothing restores A and B from random times, which in half of the seeds can precede the growth from three voters.
func TestRackOnImagesLosesNothing(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runRackImageFaults(t, seed)
		})
	}
}

func runRackImageFaults(t *testing.T, seed uint64) {
	c := &sixVoterTest{partitionedCluster: startSixVoters(t, seed, 1), images: map[*testNode]*vfs.MemFS{}}
	world, random := c.world, c.world.GetRandom()
	world.PreserveOrder = false
	if seed%2 == 0 {
		c.setReplicas(c.listNodes("ACE")...)
	}
	traffic := &checkedTraffic{cluster: c.testCluster, drawKey: c.newKey, acknowledged: c.writeKeys(1)}
	c.pollAdmin(newReplicaChange(c.nodes...), c.client.Now()+3*time.Second, func(protocol.AdminResponse, error) {})
	for step := range 2 + random.IntN(3) {
		for _, node := range c.listNodes("AB") {
			if step == 0 || random.IntN(4) == 0 {
				c.images[node] = c.takeImage(node)
			}
		}
		traffic.runTraffic(world.DrawDuration(0, time.Second) >> random.IntN(3))
		c.healNetwork()
		for _, node := range c.drawNodes(1+random.IntN(2), c.listNodes("CDEF")...) {
			c.cutLinks(node)
		}
		if random.IntN(4) == 0 {
			c.pollAdmin(protocol.AdminRequest{Action: protocol.ActionSplit, Key: c.newKey()}, c.client.Now()+time.Second, func(protocol.AdminResponse, error) {})
		}
		traffic.runTraffic(world.DrawDuration(0, time.Second))
	}

	c.crashNodes(append(c.listNodes("AB"), c.drawNodes(1+random.IntN(2), c.listNodes("CDEF")...)...)...)
	for _, node := range c.nodes {
		if node.store != nil && random.IntN(2) == 0 {
			c.rebootNodes(node)
		}
	}
	c.healNetwork()
	for _, node := range c.listNodes("AB") {
		node.listedRangeIDs = []protocol.RangeID{0} // Placement would list the ranges that the image lacks.
	}
	c.restoreImages("AB")
	traffic.runTraffic(3 * time.Second)
	c.startUnobserved(slices.DeleteFunc(slices.Clone(c.nodes), func(node *testNode) bool { return node.store != nil })...)
	c.requireKeys(traffic.acknowledged)
	for _, node := range c.nodes {
		require.False(t, node.hasWait(protocol.CauseConflict), "%s", node.address)
	}
}
