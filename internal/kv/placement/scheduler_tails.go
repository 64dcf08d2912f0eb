package placement

import (
	"cmp"
	"slices"

	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/network/quorum"
)

// countBusyNodes returns, per machine, the members of the hot set and the replicas of tails.
func (s *scheduler) countBusyNodes() map[string]int {
	machineCounts := make(map[string]int)
	for _, store := range s.stores {
		if machineCounts[store.machine] += store.replicaCounts[classTail]; store.hotCopyset != nil {
			machineCounts[store.machine]++
		}
	}
	return machineCounts
}

// newTailComparison returns the order of preference among stores for a tail that leaves source: responsive
// ones whose machines have the fewest other busy nodes, and then the emptiest.
func (s *scheduler) newTailComparison(source *copysetState) func(a, b []*storeState) int {
	machineCounts := s.countBusyNodes()
	for _, store := range source.stores {
		machineCounts[store.machine]--
	}
	countConflicts := func(stores []*storeState) (count int) {
		for _, store := range stores {
			count += machineCounts[store.machine] + store.replicaCounts[classTail]
		}
		return count - (len(stores) - countCopies(source.stores, stores)) + countFunc(stores, func(store *storeState) bool { return store.isAvoided })
	}
	countReplicas := func(stores []*storeState) int {
		return sumReplicaCounts(classCold, stores) + sumReplicaCounts(classTail, stores)
	}
	return func(a, b []*storeState) int {
		return cmp.Or(countConflicts(a)-countConflicts(b), countReplicas(a)-countReplicas(b))
	}
}

// planNewTail gives an evidence tail that is still empty to the copyset that will keep it when it is
// full, and its leadership to another store. Nothing is copied, so no limit applies.
func (s *scheduler) planNewTail(tail newTail) {
	source := s.copysetsByID[newCopyset(tail.descriptor).id]
	if source == nil || !source.isSettled || s.isMoving[tail.descriptor.ID] {
		return
	}
	compare := s.newTailComparison(source)
	var created []*storeState
	for range source.stores {
		if candidate := s.findTailCandidate(created, compare); candidate != nil {
			created = append(created, candidate)
		}
	}
	voters := findCheapestCopyset(source, classCold, s.copysets, compare)
	if isDestination(source, created) && (voters == nil || compare(created, voters) <= 0) {
		voters = created
	}
	if hot := s.findHotCopysetForTail(source, compare); hot != nil {
		voters = hot
	}
	planned := &move{reason: reasonNewTail, descriptor: tail.descriptor, oldLeader: tail.leader}
	if voters == nil || countCopies(source.stores, voters) == 0 {
		voters = source.stores
	} else {
		planned.voters = getLocations(voters)
	}
	if newLeader := findTailLeader(voters, tail.leader); newLeader != nil {
		planned.newLeader = newLeader.GetLocation()
	}
	if planned.newLeader.Store != 0 || len(planned.voters) > 0 {
		s.addMove(planned)
	}
}

// findHotCopysetForTail returns the best copyset of a hot set that spans the cluster, among those whose members
// have less than their share of tails, or nil. A tail there adds no peer to a member.
func (s *scheduler) findHotCopysetForTail(source *copysetState, compare func(a, b []*storeState) int) (best []*storeState) {
	if !s.hotSet.SpansCluster {
		return nil
	}
	hasItsShare := func(store *storeState) bool {
		return store.replicaCounts[classTail]-countFunc(source.stores, func(holder *storeState) bool { return holder == store }) >= s.settings.policy.HotVoterCount
	}
	for _, hot := range s.hotCopysets {
		if isDestination(source, hot.stores) && !slices.ContainsFunc(hot.stores, hasItsShare) && (best == nil || compare(hot.stores, best) < 0) {
			best = hot.stores
		}
	}
	return best
}

// findTailLeader returns the voter that should take a new tail from oldLeader, or nil if it should stay.
// Every transfer waits for the tail, so it does not leave a healthy store for a slow or restarted one.
func findTailLeader(voters []*storeState, oldLeader protocol.StoreID) *storeState {
	healthy := slices.DeleteFunc(slices.Clone(voters), func(store *storeState) bool { return !store.canTakeLeader() })
	if len(healthy) == 0 {
		return findLightestLeader(voters, oldLeader)
	}
	fastest := slices.MinFunc(healthy, func(a, b *storeState) int { return cmp.Compare(a.loopDelay, b.loopDelay) })
	healthy = slices.DeleteFunc(healthy, func(store *storeState) bool { return store.loopDelay > tailDelayFactor*fastest.loopDelay })
	// Tails fill together, and a store that is held may have received one whose load has not begun.
	unheld := slices.DeleteFunc(slices.Clone(healthy), func(store *storeState) bool { return store.isHeld })
	return cmp.Or(findLightestLeader(unheld, oldLeader), findLightestLeader(healthy, oldLeader))
}

// findTailCandidate returns the best store with too few copysets in a rack that has room beside voters.
func (s *scheduler) findTailCandidate(voters []*storeState, compare func(a, b []*storeState) int) (best *storeState) {
	for _, store := range s.stores {
		if store.canBalance(classTail) && countRack(voters, store.Rack) < quorum.GetRackShare(s.settings.policy.HotVoterCount, len(s.racks)) && !slices.Contains(voters, store) &&
			store.getCopysetCount(classCold) < classCold.getTargetCopysetCount() &&
			(best == nil || cmp.Or(compare([]*storeState{store}, []*storeState{best}), cmp.Compare(store.leaderWeight, best.leaderWeight)) < 0) {
			best = store
		}
	}
	return best
}
