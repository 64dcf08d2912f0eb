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

// TestImageOfFencingStoreLosesNothing restores an image from a random time while a voter is absent. No sync counter reveals it.
func TestImageOfFencingStoreLosesNothing(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runImageFaults(t, seed)
		})
	}
}

type imageFaults struct {
	*fenceTest
	checkedTraffic
	image *vfs.MemFS
}

func runImageFaults(t *testing.T, seed uint64) {
	f := &imageFaults{fenceTest: startFenceTest(t, seed, []int{0, 3, 5, 5}[seed%4])}
	f.checkedTraffic = checkedTraffic{cluster: f.testCluster, drawKey: f.newDataKey}
	world, random, route := f.world, f.world.GetRandom(), f.world.Route
	world.PreserveOrder = false
	world.Route = func(from, to string, frame []byte) []time.Duration {
		delays := route(from, to, frame)
		if delays != nil && len(frame) > 0 && frame[0] == protocol.FrameCounter && random.IntN(10) == 0 {
			return append(delays[:random.IntN(2)], world.DrawDuration(0, 3*time.Second))
		}
		return delays
	}
	if seed%4 == 3 {
		f.setReplicas(f.nodes[5:]...)
		f.cutLinks(f.rebooted, f.nodes[8])
	}
	f.acknowledged = append(f.acknowledged, f.writeDataKey())
	f.transferLeader(f.drawNodes(1, f.rebooted, f.survivor, f.survivor, f.dead)[0])
	if random.IntN(2) == 0 {
		f.cutLinks(f.dead)
	} else {
		f.cutLinks(f.dead, f.rebooted)
	}
	f.runTraffic(world.DrawDuration(time.Second, 4*time.Second))

	for step := range 1 + random.IntN(3) {
		if step == 0 || random.IntN(4) == 0 {
			f.image = f.takeImage(f.rebooted)
		}
		f.drawPartition()
		for range random.IntN(3) {
			f.injectFault()
		}
		f.runTraffic(world.DrawDuration(0, 2*time.Second) >> random.IntN(4))
	}

	f.crashNodes(f.rebooted, f.survivor, f.dead)
	if random.IntN(2) == 0 {
		f.crashNodes(f.nodes[8 : 9+random.IntN(2)]...)
	}
	f.healNetwork()
	f.startNode(f.survivor)
	world.RunFor(3 * time.Second) // The delayed frames have sync counters.
	f.restoreImage(f.image)
	f.runTraffic(3 * time.Second)
	t.Logf("is_recovering=%t failure=%v", f.rebooted.store.IsRecovering(), f.rebooted.failureCause)
	f.requireNoLoss(f.acknowledged[len(f.acknowledged)-1])
	f.requireKeys(f.acknowledged)
	for _, node := range f.nodes {
		require.False(t, node.hasWait(protocol.CauseConflict), "%s", node.address)
	}
}

func (f *imageFaults) drawPartition() {
	random := f.world.GetRandom()
	f.healNetwork()
	switch random.IntN(5) {
	case 0:
		f.cutLinks(f.dead)
	case 1, 2:
		f.cutLinks(f.dead, f.rebooted)
	default:
		f.cutLinks(f.survivor)
	}
	if random.IntN(3) == 0 {
		f.cutLinks(f.nodes[8], f.rebooted)
	}
	if random.IntN(3) != 0 {
		others := slices.DeleteFunc(slices.Clone(f.observers), func(node *testNode) bool { return node == f.rebooted || node == f.dead })
		f.cutLinks(f.rebooted, f.drawNodes(2+random.IntN(2), others...)...)
	}
}

func (f *imageFaults) injectFault() {
	random, drawNodes := f.world.GetRandom(), f.drawNodes
	sendAdmin := func(action protocol.AdminAction, key []byte, targets []*testNode) {
		request := newReplicaChange(targets...)
		request.Action, request.Key = action, key
		f.pollAdmin(request, f.client.Now()+time.Second, func(protocol.AdminResponse, error) {})
	}
	switch dataKey := f.newDataKey(); random.IntN(10) {
	case 0:
		f.restartNodes(f.rebooted)
	case 1:
		store := f.rebooted.store
		f.rebooted.process.Post(func() { store.FenceBeforeStop(func() {}) })
		f.runTraffic(f.world.DrawDuration(0, 100*time.Millisecond))
		if random.IntN(2) == 0 {
			f.image = f.takeImage(f.rebooted)
		}
		f.restartNodes(f.rebooted)
	case 2:
		f.restartNodes(drawNodes(1+random.IntN(3), f.nodes...)...)
	case 3, 4:
		f.survivor.delayJobs("startLogWrite", 400*time.Millisecond)
	case 5:
		sendAdmin(protocol.ActionTransferLeader, dataKey, drawNodes(1, f.rebooted, f.survivor, f.survivor, f.dead, f.nodes[8]))
	case 6:
		sendAdmin(protocol.ActionSetReplicas, dataKey, append(drawNodes(2, f.survivor, f.dead, f.nodes[8], f.nodes[9]), f.rebooted))
	case 9:
		sendAdmin(protocol.ActionSetReplicas, observerKey, append(drawNodes(4, f.observers...), f.nodes[8]))
	case 7:
		sendAdmin(protocol.ActionSetReplicas, observerKey, drawNodes(3+2*random.IntN(2), f.nodes...))
	default:
		sendAdmin(protocol.ActionSplit, dataKey, nil)
	}
}
