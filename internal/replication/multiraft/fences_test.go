package multiraft_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/network/liveness"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/network/quorum"
	"github.com/kalden/kalden/internal/replication/multiraft"
)

// fenceDelay lets the peers of a silent node fence it.
const fenceDelay = 3 * time.Second

// observerKey is in the second of two ranges.
var observerKey = append(keyspace.TableRequest.GetStartKey(), "ffff"...)

// fenceTest has a range on the nodes rebooted, survivor and dead, and another on the five observers.
type fenceTest struct {
	*partitionedCluster
	rebooted, survivor, dead *testNode
	observers                []*testNode
}

// startFenceTest puts the first range on three of ten nodes from firstIndex. The first five are the observers.
func startFenceTest(t *testing.T, seed uint64, firstIndex int) *fenceTest {
	c := startClusterWithOptions(t, seed, clusterOptions{
		nodeCount: 10, voterCount: 5, rangeCount: 2, bufferBytes: 16 << 10,
		configureStore: func(options *multiraft.Options) {
			options.CounterObserverKey = observerKey
			options.Seeds = []string{"node-0", "node-1", "node-2", "node-3", "node-4"}
		},
	})
	f := &fenceTest{partitionedCluster: newPartitionedCluster(c), rebooted: c.nodes[firstIndex], survivor: c.nodes[firstIndex+1], dead: c.nodes[firstIndex+2], observers: c.nodes[:5]}
	c.waitUntilRecovered()
	c.setReplicas(f.rebooted, f.survivor, f.dead)
	c.waitUntilRecovered()
	return f
}

// newDataKey returns a key of the first range.
func (f *fenceTest) newDataKey() []byte {
	return fmt.Appendf(keyspace.TableRequest.GetStartKey(), "0%015x", f.world.GetRandom().Uint64()>>4)
}

func (f *fenceTest) writeDataKey() []byte {
	key := f.newDataKey()
	require.NoError(f.t, f.executeOperation(protocol.KindWrite, key))
	return key
}

func (f *fenceTest) setObservers(nodes ...*testNode) {
	request := newReplicaChange(nodes...)
	request.Key = observerKey
	f.runAdmin(request)
}

// restoreImage starts rebooted on image, and lets no sync counter reveal that.
func (f *fenceTest) restoreImage(image *vfs.MemFS) {
	running := slices.DeleteFunc(slices.Clone(f.nodes), func(node *testNode) bool { return node.store == nil || node == f.rebooted })
	f.restoreUnobservedCopy(f.rebooted, image, running...)
}

func TestRebootBesideNodeThatDiedEarlierNeedsNoOperator(t *testing.T) {
	for _, firstIndex := range []int{0, 3, 5} {
		for _, hasNewDisk := range []bool{false, true} {
			f := startFenceTest(t, 1, firstIndex)
			if f.crashNodes(f.dead); hasNewDisk {
				f.dead.fs = vfs.NewCrashableMem()
				f.startNode(f.dead)
			}
			var keys [][]byte
			for _, rebooted := range [][]*testNode{{f.rebooted}, {f.rebooted}, {f.survivor}} {
				f.world.RunFor(fenceDelay)
				keys = append(keys, f.writeDataKey())
				f.rebootNodes(rebooted...)
				startTime := f.world.Now()
				f.requireKeys(keys)
				require.Less(t, f.world.Now()-startTime, 2*time.Second)
				f.waitUntilRecovered()
			}
		}
	}
}

func TestBothSurvivorsRebootBesideFencedNode(t *testing.T) {
	f := startFenceTest(t, 1, 5)
	f.crashNodes(f.dead)
	key := f.writeDataKey()
	f.world.RunFor(fenceDelay)
	f.crashNodes(f.survivor)
	// The store cannot become trusted alone, and must pass its evidence on to its next start.
	f.rebootNodes(f.rebooted)
	f.world.RunFor(fenceDelay)
	f.rebootNodes(f.rebooted, f.survivor)
	f.requireKeys([][]byte{key})
}

func (f *fenceTest) stopCleanly(node *testNode) {
	isHeld := false
	node.process.Post(func() { node.store.FenceBeforeStop(func() { isHeld = true }) })
	require.True(f.t, f.world.RunUntil(50*time.Millisecond, func() bool { return isHeld }))
	f.crashNodes(node)
}

func TestFenceOfCleanStopCoversNodeThatDiesDuringTheReboot(t *testing.T) {
	for _, firstIndex := range []int{0, 3, 5} {
		f := startFenceTest(t, 1, firstIndex)
		f.world.RunFor(fenceDelay)
		keys := [][]byte{f.writeDataKey()}
		f.stopCleanly(f.rebooted)
		keys = append(keys, f.writeDataKey())
		f.crashNodes(f.dead)
		f.rebootNodes(f.rebooted)
		f.requireKeys(keys)
	}
}

// requestStop ends the process of node as SIGTERM does: once its fences are held, or after 0.5 s.
func (f *fenceTest) requestStop(node *testNode) {
	isHeld := false
	node.process.Post(func() { node.store.FenceBeforeStop(func() { isHeld = true }) })
	f.world.RunUntil(500*time.Millisecond, func() bool { return isHeld })
	f.crashNodes(node)
}

func TestCleanStopJustAfterRebootKeepsTheFence(t *testing.T) {
	for _, firstIndex := range []int{0, 3, 5} {
		f := startFenceTest(t, 1, firstIndex)
		f.crashNodes(f.dead)
		key := f.writeDataKey()
		f.world.RunFor(fenceDelay)
		f.rebootNodes(f.rebooted)
		for _, uptime := range []time.Duration{0, 100 * time.Millisecond, 300 * time.Millisecond} {
			require.True(t, f.world.RunUntil(time.Second, f.rebooted.store.IsHealthy))
			f.world.RunFor(uptime)
			f.requestStop(f.rebooted)
			f.startNode(f.rebooted)
		}
		f.requireKeys([][]byte{key})
	}
}

// Without survivor, the store stays untrusted.
func TestFenceIsRenewedWithItsProof(t *testing.T) {
	f := startFenceTest(t, 1, 5)
	f.crashNodes(f.dead)
	key := f.writeDataKey()
	f.world.RunFor(fenceDelay)
	f.crashNodes(f.survivor)
	f.rebootNodes(f.rebooted)
	f.world.RunFor(700 * time.Millisecond)
	f.restartNodes(f.rebooted, f.survivor)
	f.requireKeys([][]byte{key})
}

// The image has a fence that has ended, and its clean stop must not set a new one.
func TestCleanStopOfImageRenewsNoEndedFence(t *testing.T) {
	f := startFenceTest(t, 1, 5)
	f.crashNodes(f.dead)
	f.world.RunFor(fenceDelay)
	image := f.takeImage(f.rebooted)
	f.crashNodes(f.survivor)
	f.startNode(f.dead)
	key := f.writeDataKey()
	f.crashNodes(f.rebooted, f.dead)
	f.startNode(f.survivor)
	f.restoreImage(image)
	require.True(t, f.world.RunUntil(5*time.Second, f.rebooted.store.IsHealthy))
	f.requestStop(f.rebooted)
	f.startNode(f.rebooted)
	f.requireNoLoss(key)
}

// requireRecoveryBesideFencedNode stops rebooted once observerCount observers hold its fence of dead, calls injectFault,
// and reboots it. Neither node is an observer.
func requireRecoveryBesideFencedNode(t *testing.T, observerCount int, injectFault func(f *fenceTest)) {
	f := startFenceTest(t, 1, 5)
	f.setObservers(f.observers[:observerCount]...)
	f.crashNodes(f.dead)
	key := f.writeDataKey()
	f.world.RunFor(fenceDelay)
	f.stopCleanly(f.rebooted)
	injectFault(f)
	f.rebootNodes(f.rebooted)
	f.requireKeys([][]byte{key})
}

func TestThreeOrFiveObserversHoldAFence(t *testing.T) {
	for _, observerCount := range []int{3, 5} {
		requireRecoveryBesideFencedNode(t, observerCount, func(*fenceTest) {})
	}
}

// The process starts again without a reboot, and commits with dead.
func TestImageFromCleanStopWaitsAfterAnotherRun(t *testing.T) {
	f := startFenceTest(t, 1, 5)
	f.world.RunFor(fenceDelay)
	f.stopCleanly(f.rebooted)
	image := f.takeImage(f.rebooted)
	f.crashNodes(f.survivor)
	f.cutLinks(f.rebooted, f.observers[:2]...)
	f.startNode(f.rebooted)
	key := f.writeDataKey()
	f.crashNodes(f.rebooted, f.dead)
	f.healNetwork()
	f.startNode(f.survivor)
	f.restoreImage(image)
	f.requireNoLoss(key)
}

func TestFenceOutlastsReplacementOfObserversDuringTheReboot(t *testing.T) {
	f := startFenceTest(t, 1, 4)
	f.crashNodes(f.dead)
	key := f.writeDataKey()
	f.world.RunFor(fenceDelay)
	f.crashNodes(f.rebooted)
	f.setObservers(f.nodes[0], f.nodes[1], f.nodes[2], f.nodes[3], f.nodes[8])
	f.setObservers(f.nodes[0], f.nodes[1], f.nodes[2], f.nodes[9], f.nodes[8])
	f.rebootNodes(f.rebooted)
	f.requireKeys([][]byte{key})
}

// The image has a fence of dead, which then returns, and commits with rebooted behind the back of survivor.
func TestImageWithEndedFenceWaits(t *testing.T) {
	for name, endFence := range map[string]func(f *fenceTest){
		"release": func(*fenceTest) {},
		"release by a bare quorum": func(f *fenceTest) {
			f.cutLinks(f.rebooted, f.observers[:2]...)
		},
		"restart of the process": func(f *fenceTest) {
			f.cutLinks(f.rebooted, f.observers[:2]...)
			f.restartNodes(f.rebooted)
		},
		"restart of the observers that took the release": func(f *fenceTest) {
			f.startNode(f.dead)
			f.writeDataKey()
			f.restartNodes(f.observers...)
		},
		"more observers": func(f *fenceTest) {
			// Three of five observers hold the fence, and four of seven drop it.
			f.isDropped = func(from, to *testNode, frame []byte) bool {
				return from == f.rebooted && slices.Contains(f.observers[:3], to) && liveness.IsFenceFrame(frame)
			}
			f.setObservers(slices.Concat(f.observers, f.nodes[8:])...)
		},
		"other observers, and then the first again": func(f *fenceTest) {
			f.isDropped = func(from, to *testNode, frame []byte) bool {
				return from == f.rebooted && slices.Contains(f.observers[:3], to) && liveness.IsFenceFrame(frame)
			}
			f.setObservers(slices.Concat(f.observers, f.nodes[8:])...)
			f.startNode(f.dead)
			f.writeDataKey()
			f.setObservers(f.observers...)
		},
		"new fence": func(*fenceTest) {},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startFenceTest(t, 1, 5)
			f.crashNodes(f.dead)
			requests := map[*testNode][]byte{}
			f.isDropped = func(from, to *testNode, frame []byte) bool {
				if from == f.rebooted && liveness.IsFenceFrame(frame) {
					requests[to] = frame
				}
				return false
			}
			f.world.RunFor(fenceDelay)
			f.healNetwork()
			image := f.takeImage(f.rebooted)
			f.crashNodes(f.survivor)
			if endFence(f); f.dead.store == nil {
				f.startNode(f.dead)
			}
			key := f.writeDataKey()
			if f.crashNodes(f.dead); name == "new fence" {
				f.world.RunFor(fenceDelay)
			}
			f.crashNodes(f.rebooted)
			f.healNetwork()
			// A forwarder can deliver a request late, and twice.
			for _, observer := range slices.Concat(f.observers, f.observers) {
				observer.process.Post(func() { observer.store.HandleFrame(f.rebooted.address, requests[observer]) })
			}
			f.startNode(f.survivor)
			f.restoreImage(image)
			f.requireNoLoss(key)
		})
	}
}

func TestFenceEndsOnlyWithAQuorumOfObservers(t *testing.T) {
	f := startFenceTest(t, 1, 5)
	f.crashNodes(f.dead)
	f.world.RunFor(fenceDelay)
	f.cutLinks(f.rebooted, f.observers[:3]...)
	f.startNode(f.dead)
	f.waitUntilRecovered() // Its own wait for an absent voter is no part of the release.
	f.crashNodes(f.survivor)
	require.Error(t, f.executeOperation(protocol.KindWrite, f.newDataKey()))
	f.healNetwork()
	startTime := f.world.Now()
	f.writeDataKey()
	require.Less(t, f.world.Now()-startTime, 500*time.Millisecond)
}

func TestNodeWithoutObserversSetsNoFence(t *testing.T) {
	f := startFenceTest(t, 1, 5)
	f.cutLinks(f.rebooted, f.observers[:3]...)
	f.crashNodes(f.dead)
	f.world.RunFor(fenceDelay)
	f.crashNodes(f.survivor)
	f.startNode(f.dead)
	f.writeDataKey()
}

// rebooted never talks to dead again, but survivor leads, and hears both.
func TestLeaderCommitsNoUnsyncedEntryWithFencedVoters(t *testing.T) {
	for _, voterCount := range []int{3, 5} {
		f := startFenceTest(t, 1, 5)
		voters := f.nodes[5 : 5+voterCount]
		fenced, lagging := voters[2:2+voterCount/2], voters[2+voterCount/2:]
		f.setReplicas(voters...)
		f.transferLeader(f.survivor)
		keys := [][]byte{f.writeDataKey()}
		f.cutLinks(f.rebooted, fenced...)
		f.world.RunFor(fenceDelay)
		image, key := f.takeImage(f.rebooted), f.newDataKey()
		f.crashNodes(lagging...)
		f.survivor.delayJobs("startLogWrite", time.Hour)
		f.sendOperation(protocol.KindWrite, key, 100*time.Millisecond, func(_ []byte, err error) {
			if err == nil {
				keys = append(keys, key)
			}
		})
		f.world.RunFor(200 * time.Millisecond)
		f.crashNodes(voters...)
		f.restartNodes(append([]*testNode{f.survivor}, lagging...)...)
		f.restoreImage(image)
		f.requireKeys(keys)
	}
}

func TestFiveVotersBypassSlowLeaderBesideFencedVoter(t *testing.T) {
	f := startFenceTest(t, 1, 5)
	f.setReplicas(f.nodes[5:]...)
	f.transferLeader(f.survivor)
	f.crashNodes(f.dead)
	f.world.RunFor(fenceDelay)
	f.writeDataKey()
	f.survivor.delayJobs("startLogWrite", time.Hour)
	startTime := f.world.Now()
	f.writeDataKey()
	require.Less(t, f.world.Now()-startTime, 20*time.Millisecond)
}

// survivor stores the promotion of a learner, and misses its commit. The new voter then leads rebooted and dead.
func TestImageWaitsForLearnerThatMayHaveLed(t *testing.T) {
	f := startFenceTest(t, 1, 5)
	promoted := f.nodes[8]
	f.transferLeader(f.survivor)
	f.cutLinks(f.rebooted, f.dead)
	f.world.RunFor(fenceDelay)
	hasRole := func(node *testNode, role quorum.Role) bool {
		descriptor := node.getStatus().Descriptor
		if descriptor == nil {
			return false
		}
		listed, found := descriptor.FindStore(promoted.store.GetID())
		return found && listed.Role == role
	}
	image := f.takeImage(f.rebooted)
	f.pollAdmin(newReplicaChange(f.rebooted, f.dead, promoted), f.client.Now()+time.Second, func(protocol.AdminResponse, error) {})
	require.True(t, f.world.RunUntil(time.Second, func() bool { return hasRole(f.survivor, quorum.RoleIncoming) }))
	survivorFiles := f.survivor.fs.CrashClone(vfs.CrashCloneCfg{})
	f.survivor.delayJobs("startLogWrite", time.Hour)
	require.True(t, f.world.RunUntil(time.Second, func() bool { return hasRole(promoted, quorum.RoleIncoming) }))
	f.crashNodes(f.survivor)
	key := f.writeDataKey()
	f.crashNodes(f.rebooted, f.dead, promoted)
	f.survivor.fs = survivorFiles
	f.startNode(f.survivor)
	f.restoreImage(image)
	f.requireNoLoss(key)
}
