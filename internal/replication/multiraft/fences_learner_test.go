package multiraft_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/network/protocol"
)

// rebootAfterLearnerRemoval lets rebooted lead, remove a learner beside the fenced node dead, and lose power once the
// learner has deleted its replica. survivor stores the removal, and learns of its commit only if isCommitDelivered.
// With restartsLearner, the learner's store restarts too.
func rebootAfterLearnerRemoval(t *testing.T, isCommitDelivered, restartsLearner bool) (f *fenceTest, key []byte) {
	f = startFenceTest(t, 1, 5)
	learner := f.nodes[8]
	f.setReplicas(f.rebooted, f.survivor, f.dead, learner)
	f.transferLeader(f.rebooted)
	change := newReplicaChange(f.rebooted, f.survivor, f.dead)
	f.crashNodes(f.dead)
	key = f.writeDataKey()
	f.world.RunFor(fenceDelay)
	f.isDropped = func(from, to *testNode, _ []byte) bool {
		return !isCommitDelivered && from == f.rebooted && to == f.survivor && from.store.HasCommittedLearnerRemoval(1, learner.store.GetID())
	}
	f.pollAdmin(change, f.client.Now()+time.Second, func(protocol.AdminResponse, error) {})
	isRemovalCommitted := func() bool { return f.rebooted.store.HasCommittedLearnerRemoval(1, learner.store.GetID()) }
	f.rebooted.delayJobsWhile("startLogWrite", time.Hour, isRemovalCommitted)
	require.True(t, f.world.RunUntil(time.Second, isRemovalCommitted))
	require.True(t, f.world.RunUntil(time.Second, func() bool { return learner.getStatus().Descriptor == nil }))
	f.healNetwork()
	f.crashNodes(f.rebooted)
	if restartsLearner {
		f.world.RunFor(100 * time.Millisecond) // The deletion becomes durable.
		f.restartNodes(learner)
	}
	f.rebootNodes(f.rebooted)
	return f, key
}

func TestRebootDoesNotWaitForLearnerWhoseRemovalIsKnown(t *testing.T) {
	f, key := rebootAfterLearnerRemoval(t, true, true)
	f.requireKeys([][]byte{key})
}

func TestRebootDuringLearnerRemovalNeedsNoOperator(t *testing.T) {
	f, key := rebootAfterLearnerRemoval(t, false, false)
	f.requireKeys([][]byte{key})
}

func TestRebootBesideRestartedLearnerNeedsNoOperator(t *testing.T) {
	f, key := rebootAfterLearnerRemoval(t, false, true)
	f.requireKeys([][]byte{key})
}

func TestWaitForDeletedLearnerEndsWhenTheFencedVoterReturns(t *testing.T) {
	f, key := rebootAfterLearnerRemoval(t, false, true)
	learner := f.nodes[8]
	f.crashNodes(learner)
	f.requireWaitUntilReturn(key, f.rebooted, f.dead)
}

// rebootBesideDeadLearner adds a learner to replace the fenced node dead, kills it, and lets rebooted lose power after delay.
func rebootBesideDeadLearner(t *testing.T, delay time.Duration) (f *fenceTest, key []byte) {
	f = startFenceTest(t, 1, 5)
	learner := f.nodes[8]
	change, learnerID := newReplicaChange(f.rebooted, f.survivor, learner), learner.store.GetID()
	f.crashNodes(f.dead)
	key = f.writeDataKey()
	f.world.RunFor(fenceDelay)
	f.pollAdmin(change, f.client.Now()+time.Second, func(protocol.AdminResponse, error) {})
	require.True(t, f.world.RunUntil(time.Second, func() bool {
		_, isMember := f.rebooted.getStatus().Descriptor.FindStore(learnerID)
		return isMember
	}))
	f.crashNodes(learner)
	f.world.RunFor(delay)
	f.rebootNodes(f.rebooted)
	return f, key
}

func TestRebootBesideFencedLearnerNeedsNoOperator(t *testing.T) {
	f, key := rebootBesideDeadLearner(t, fenceDelay)
	f.requireKeys([][]byte{key})
}

func TestWaitForUnfencedLearnerEndsWhenItReturns(t *testing.T) {
	f, key := rebootBesideDeadLearner(t, 50*time.Millisecond)
	f.requireWaitUntilReturn(key, f.rebooted, f.nodes[8])
}
