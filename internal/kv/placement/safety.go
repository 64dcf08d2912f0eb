package placement

import (
	"cmp"
	"slices"

	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/network/quorum"
)

// Operators stop nodes once Summary.UnderReplicatedRangeCount is zero, so a lack of information must
// count as a fault. A range is fully replicated only if all of these hold:
//
//   - Every voter, also an outgoing one of a joint configuration, is on a healthy store and reaches all others.
//   - Its leader reports no unhealthy voter.
//   - Each of its stores reports as many voters with a leader as the directory assigns to it. This
//     covers what no leader reports: a missing or stopped replica, and a range without a leader.
//   - No report has shown a descriptor that the directory lacks.
//   - It keeps a quorum without any one rack, now and after its running move.

// isHealthy reports whether the replicas of the store may count toward a quorum.
func (s *storeState) isHealthy() bool {
	return s.isReporting() && !s.report.IsUntrusted
}

// isReporting reports whether the store is registered, and its latest report is current.
func (s *storeState) isReporting() bool { return s.isLive && s.isReportCurrent && s.Name != "" }

// countUnconfirmedRanges returns the number of ranges on which the report of a live store and the
// directory disagree, or that have yet to catch up. A surplus counts too, because it could offset a missing replica.
func (s *storeState) countUnconfirmedRanges() int {
	if !s.isLive {
		return 0
	}
	return max(s.voterCount-s.report.VoterCount, s.report.VoterCount-s.voterCount, s.unrecordedRangeCount, s.report.RecoveringCount)
}

// lacksHealthyVoters reports whether a voter of descriptor is not on a healthy store or is cut off from another,
// or it has fewer voters than the cluster allows.
func (s *clusterState) lacksHealthyVoters(descriptor *protocol.Descriptor) bool {
	var tally quorum.Tally
	for _, member := range descriptor.Replicas {
		if member.Role.CanVote() && (!s.isMemberHealthy(member) || s.hasCutLink(descriptor, member)) {
			return true
		}
		tally.AddMember(member.Role, true)
	}
	return tally.CountVoters() < min(quorum.MinVoterCount, s.nodeCount)
}

func (s *clusterState) isMemberHealthy(member protocol.Replica) bool {
	store := s.storesByID[member.Store]
	return store != nil && store.isHealthy()
}

// dependsOnRack reports whether the loss of one rack would leave descriptor, whose voters are healthy,
// without a quorum. Racks are no failure domains in a cluster of one rack or fewer than three nodes.
func (s *clusterState) dependsOnRack(descriptor *protocol.Descriptor) bool {
	return s.hasSeveralRacks && s.nodeCount >= quorum.MinVoterCount && slices.ContainsFunc(descriptor.Replicas, func(lost protocol.Replica) bool {
		lostRack := s.storesByID[lost.Store].Rack
		return !descriptor.HasQuorum(func(member protocol.Replica) bool { return s.storesByID[member.Store].Rack != lostRack })
	})
}

// visitDegraded calls visit for the ranges whose leaders report unhealthy members. The copyset is nil
// if the report is older or newer than the directory.
func (s *clusterState) visitDegraded(visit func(*copysetState, degradedRanges)) {
	for _, store := range s.stores {
		for _, degraded := range store.report.Degraded {
			visit(s.copysetsByID[degraded.Copyset], degraded)
		}
	}
}

func (s *clusterState) buildSummary() *Summary {
	summary := &Summary{NodeCount: s.nodeCount, MovingRangeCount: len(s.runningMoves), Repair: s.repair, DegradedNodes: s.listDegradedNodes(), DegradedLinks: s.listDegradedLinks()}
	for _, store := range s.stores {
		if store.isMember() && store.isLive {
			summary.LiveNodeCount++
		}
		for _, stopped := range store.report.StoppedRanges[:min(len(store.report.StoppedRanges), MaxDetailRangeCount)] {
			if summary.StoppedReplicas == nil {
				summary.StoppedReplicas = make(map[string][]protocol.RangeID)
			}
			summary.StoppedReplicas[store.Name] = append(summary.StoppedReplicas[store.Name], stopped.ID)
		}
		summary.Archive.Merge(store.report.Archive)
		summary.LockCount += store.report.Locks.Count
		summary.OldestLockAge = max(summary.OldestLockAge, store.report.Locks.OldestAge)
	}
	summary.CountsWaits = !slices.ContainsFunc(s.stores, func(store *storeState) bool {
		return store.report.RecoveringCount > 0 && store.report.WaitingKeys == nil
	})
	summary.PreferredRacks, summary.LeadingRack = s.preferredRacks, cmp.Or(s.listLiveRacks()...)
	if s.hotSet.SpansCluster {
		summary.MinTailCount = copysetCapacity * len(s.hotCopysets)
	}
	degradedCounts := make(map[*copysetState]int)
	s.visitDegraded(func(set *copysetState, degraded degradedRanges) { degradedCounts[set] += degraded.RangeCount })
	damagedCount, rackDependentCount := 0, 0
	for _, set := range s.copysets {
		summary.RangeCount += set.rangeCount
		if !s.hasQuorum(set) {
			summary.UnavailableRangeCount += set.rangeCount
		}
		summary.UnavailableRangeCount += len(set.waitingRanges)
		count := min(set.rangeCount, degradedCounts[set])
		if s.lacksHealthyVoters(set.template) {
			count = set.rangeCount
		} else if s.dependsOnRack(set.template) {
			rackDependentCount += set.rangeCount - count
		}
		damagedCount += count
	}
	summary.UnavailableRangeCount += len(s.listStoppedRanges())
	if !s.directory.isComplete() {
		summary.UnavailableRangeCount++
	}

	// The remaining sources may name ranges that are counted already, so each is only a lower bound.
	damagedCount = max(damagedCount, summary.UnavailableRangeCount, degradedCounts[nil])
	for _, store := range s.stores {
		damagedCount = max(damagedCount, store.countUnconfirmedRanges())
	}
	for _, running := range s.runningMoves {
		switch target := running.getTarget(); {
		case len(running.voters) == 0:
		case s.lacksHealthyVoters(target):
			damagedCount = max(damagedCount, 1)
		case s.dependsOnRack(target):
			rackDependentCount = max(rackDependentCount, 1)
		}
	}
	summary.RackDependentRangeCount = max(0, min(rackDependentCount, summary.RangeCount-damagedCount))
	summary.UnderReplicatedRangeCount = damagedCount + summary.RackDependentRangeCount
	return summary
}
