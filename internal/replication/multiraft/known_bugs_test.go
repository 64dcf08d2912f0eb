//go:build knownbugs

package multiraft_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/replication/provenance/provenancetest"
	"github.com/kalden/kalden/internal/testing/knownbug"
)

// In each case rebooted and the observers without its fence are a quorum, which could have taken a release.
func TestKnownBugRebootWithFewFenceHoldersNeedsNoOperator(t *testing.T) {
	for name, injectFault := range map[string]func(f *fenceTest){
		"one of three observers is dead": func(f *fenceTest) {
			f.setObservers(f.observers[:3]...)
			f.crashNodes(f.dead)
		},
		"two of five observers are dead": func(f *fenceTest) { f.crashNodes(f.dead, f.observers[3]) },
		"one of five observers is dead and one restarts": func(f *fenceTest) {
			f.crashNodes(f.dead)
			f.world.RunFor(fenceDelay)
			f.requestStop(f.rebooted)
			f.restartNodes(f.observers[3])
		},
	} {
		t.Run(name, func(t *testing.T) {
			knownbug.ExpectFailure(t, "a fence proves nothing unless its holders intersect every quorum of the observers", `range did not answer before the deadline`, func(t *testing.T) {
				f := startFenceTest(t, 1, 0)
				key := f.writeDataKey()
				injectFault(f)
				f.world.RunFor(fenceDelay)
				f.rebootNodes(f.rebooted)
				f.requireKeys([][]byte{key})
			})
		})
	}
}

func TestKnownBugRebootAfterALostFenceNeedsNoOperator(t *testing.T) {
	for name, test := range map[string]struct {
		observerCount int
		injectFault   func(f *fenceTest)
	}{
		"a crash just after a start": {5, func(f *fenceTest) {
			f.rebootNodes(f.rebooted)
			require.True(f.t, f.world.RunUntil(time.Second, f.rebooted.store.IsHealthy))
			f.crashNodes(f.rebooted)
		}},
		"a stop before the join": {5, func(f *fenceTest) {
			// The observers answer this start, and their answers do not arrive.
			f.isDropped = func(_, to *testNode, _ []byte) bool { return to == f.rebooted }
			f.rebootNodes(f.rebooted)
			require.False(f.t, f.world.RunUntil(100*time.Millisecond, f.rebooted.store.IsHealthy))
			f.requestStop(f.rebooted)
			f.healNetwork()
		}},
		"a change from five observers to three": {5, func(f *fenceTest) { f.setObservers(f.observers[:3]...) }},
		"a change from three observers to five": {3, func(f *fenceTest) { f.setObservers(f.observers...) }},
	} {
		t.Run(name, func(t *testing.T) {
			knownbug.ExpectFailure(t, name+" loses a fence, so the ranges of a rebooted node wait for a dead one", `range did not answer before the deadline`, func(t *testing.T) {
				requireRecoveryBesideFencedNode(t, test.observerCount, test.injectFault)
			})
		})
	}
}

func TestKnownBugRebootBesideDeadNodeNeedsNoOperator(t *testing.T) {
	knownbug.ExpectFailure(t, "a rebooted machine equals an old image of its disks, so its ranges wait for a dead voter that it has not fenced", `range did not answer before the deadline`, func(t *testing.T) {
		c := startCluster(t, 1, 3)
		keys := c.writeKeys(1)
		c.waitUntilRecovered()
		c.crashNodes(c.nodes[:2]...)
		require.NoError(t, c.nodes[1].fs.Remove(provenancetest.VolatileFile))
		c.restartNodes(c.nodes[1])
		c.requireKeys(keys)
	})
}

func TestKnownBugRebootBesideDeadLearnerNeedsNoOperator(t *testing.T) {
	knownbug.ExpectFailure(t, "beside a fenced voter, a rebooted store waits for a dead learner that it has not fenced", `range did not answer before the deadline`, func(t *testing.T) {
		f, key := rebootBesideDeadLearner(t, 50*time.Millisecond)
		f.requireKeys([][]byte{key})
	})
}

func TestKnownBugMemorySnapshotFormsNoMajorityWithLaggingVoter(t *testing.T) {
	knownbug.ExpectFailure(t, "a restored snapshot of a machine's memory and disks equals a pause, and can lose acknowledged writes", `acknowledged key=.* is missing`, func(t *testing.T) {
		c := startCluster(t, 1, 3)
		restored, lagging := c.nodes[1], c.nodes[2]
		c.writeKeys(1)
		c.waitUntilRecovered()
		c.crashNodes(lagging)
		snapshot := restored.fs.CrashClone(vfs.CrashCloneCfg{})
		keys := c.writeKeys(1)
		c.crashNodes(c.nodes...)
		c.restoreUnobservedCopy(restored, snapshot, lagging)
		c.requireKeys(keys)
	})
}

func TestKnownBugOnlyCurrentReplicaSpreadsItsLostRow(t *testing.T) {
	knownbug.ExpectFailure(t, "a range that has no quorum until a voter gets a snapshot cannot check the rows that this voter has not applied and that the leader has not counted", `lacks an acknowledged row`, func(t *testing.T) {
		c := startLostRowCluster(t)
		c.outdateReplica(c.nodes[2])
		c.dropRow(c.nodes[0])
		c.crashNodes(c.nodes[1])
		c.restartNodes(c.nodes[2])
		c.world.RunFor(10 * time.Second)
		c.requireRow(c.nodes[2])
	})
}

func TestKnownBugSlowFollowerDelaysASnapshot(t *testing.T) {
	knownbug.ExpectFailure(t, "a snapshot waits until the other follower has read the whole range, however slow its disk is", `the replica has not caught up`, func(t *testing.T) {
		catchUpBesideSlowFollower(t, 15*time.Second)
	})
}
