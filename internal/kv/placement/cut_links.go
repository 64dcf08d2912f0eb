package placement

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/network/quorum"
)

// Two stores that both report to placement may still not reach each other.

// Durations, before protocol.Timing is applied.
const (
	// unreachableTimeout is how long the leader of a range may report a live learner as silent before the move ends.
	unreachableTimeout = 3 * time.Second
	// unreachableMemory is how long the scheduler then keeps the two apart. Stores without a common range do not test their link.
	unreachableMemory = 10 * time.Minute
)

// isLinkCut reports whether one of two members reports the other as silent.
func (s *clusterState) isLinkCut(a, b protocol.Replica) bool {
	isReported := func(reporter, peer protocol.Replica) bool {
		store := s.storesByID[reporter.Store]
		return store != nil && slices.Contains(store.report.SilentPeers, peer.Address)
	}
	return isReported(a, b) || isReported(b, a)
}

// hasCutLink reports whether voter does not reach another voter of descriptor.
func (s *clusterState) hasCutLink(descriptor *protocol.Descriptor, voter protocol.Replica) bool {
	return slices.ContainsFunc(descriptor.Replicas, func(other protocol.Replica) bool {
		return other.Role.CanVote() && s.isLinkCut(voter, other)
	})
}

// hasConnectedQuorum reports whether one of the voters that isCounted accepts reaches a quorum of them.
func (s *clusterState) hasConnectedQuorum(descriptor *protocol.Descriptor, isCounted func(protocol.Replica) bool) bool {
	return slices.ContainsFunc(descriptor.Replicas, func(candidate protocol.Replica) bool {
		return candidate.Role.CanVote() && isCounted(candidate) &&
			descriptor.HasQuorum(func(member protocol.Replica) bool { return isCounted(member) && !s.isLinkCut(candidate, member) })
	})
}

// failedCopy names a range leader, and a live store to which it could not copy a range.
type failedCopy struct{ sender, receiver protocol.StoreID }

// addFailedCopies sets storeState.failedSenders.
func (l *leader) addFailedCopies(state *clusterState) {
	maps.DeleteFunc(l.failedCopies, func(_ failedCopy, expiryTime time.Duration) bool { return l.clock >= expiryTime })
	for failed := range l.failedCopies {
		if store := state.storesByID[failed.receiver]; store != nil {
			store.failedSenders = append(store.failedSenders, failed.sender)
		}
	}
}

// isUnreachableFrom reports whether one of others has recently failed to copy a range to the store.
func (s *storeState) isUnreachableFrom(others []*storeState) bool {
	return len(s.failedSenders) > 0 && slices.ContainsFunc(others, func(other *storeState) bool { return slices.Contains(s.failedSenders, other.Store) })
}

// findSilentLearner returns a new voter of planned that the leader in status reports as silent.
func (l *leader) findSilentLearner(planned *move, status protocol.RangeStatus) (learner protocol.Replica, found bool) {
	sender, _ := status.Descriptor.FindReplica(status.Leader)
	for _, member := range status.Descriptor.Replicas {
		if member.Role == quorum.RoleLearner && slices.Contains(planned.voters, member.Location) && l.isReportedSilent(sender, member) {
			return member, true
		}
	}
	return learner, false
}

func (l *leader) isReportedSilent(reporter, peer protocol.Replica) bool {
	return l.isLive(reporter.Store) && slices.Contains(l.observations[reporter.Store].report.SilentPeers, peer.Address)
}

// abandonCopy returns the error that ends a move whose leader cannot reach learner. A repair that has chosen
// the learner again has no other, so a voter that reaches it takes over the range.
func (l *leader) abandonCopy(task *eventloop.Task, planned *move, status protocol.RangeStatus, learner protocol.Replica) error {
	sender, _ := status.Descriptor.FindReplica(status.Leader)
	failed, expiryTime := failedCopy{sender.Store, learner.Store}, l.clock+l.timing.Apply(unreachableMemory)
	previousExpiryTime, hasFailedBefore := l.failedCopies[failed]
	if !hasFailedBefore {
		l.failedCopies[failed] = expiryTime
	}
	err := fmt.Errorf("leader %s cannot reach new voter %s", sender.Address, learner.Address)
	if planned.reason != reasonRepair || !hasFailedBefore || expiryTime-previousExpiryTime < l.timing.Apply(unreachableTimeout) {
		return err
	}
	for _, member := range status.Descriptor.Replicas {
		if member.Role == quorum.RoleVoter && l.isLive(member.Store) && !l.isReportedSilent(member, learner) {
			planned.oldLeader, planned.newLeader = sender.Store, member.Location
			return errors.Join(err, l.transferLeader(task, planned, status))
		}
	}
	return err
}
