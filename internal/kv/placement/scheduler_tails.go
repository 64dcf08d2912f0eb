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
		return sumReplicaCounts(classFinal, stores) + sumReplicaCounts(classCold, stores) + sumReplicaCounts(classTail, stores)
	}
	return func(a, b []*storeState) int {
		return cmp.Or(countConflicts(a)-countConflicts(b), countReplicas(a)-countReplicas(b))
	}
}

// planNewTail gives an evidence tail that is still empty to voters that include the copyset that will keep it when it is
// final, and its leadership to another store. Nothing is copied, so no limit applies.
func (s *scheduler) planNewTail(tail newTail) {
	source := s.copysetsByID[newCopyset(tail.descriptor).id]
	if source == nil || !source.isSettled || s.isMoving[tail.descriptor.ID] {
		return
	}
	compare := s.newTailComparison(source)
	voters := s.chooseTailVoters(source, compare, s.isSharedTail(tail.descriptor.StartKey))
	if hot := s.findHotCopysetForTail(source, compare); hot != nil {
		voters = hot
	}
	planned := &move{reason: reasonNewTail, descriptor: tail.descriptor, oldLeader: tail.leader}
	if voters == nil || countCopies(source.stores, voters) == 0 {
		voters = source.stores
	} else {
		planned.voters = getLocations(voters)
	}
	if newLeader := s.findColocatedLeader(tail.descriptor, voters); newLeader != nil {
		if newLeader.Store != tail.leader {
			planned.newLeader = newLeader.GetLocation()
		}
	} else if newLeader := findTailLeader(voters, tail.leader); newLeader != nil {
		planned.newLeader = newLeader.GetLocation()
	}
	if planned.newLeader.Store != 0 || len(planned.voters) > 0 {
		s.addMove(planned)
	}
}

// chooseTailVoters returns the best new or existing copyset of classFinal, extended to the size of source, or nil.
func (s *scheduler) chooseTailVoters(source *copysetState, compare func(a, b []*storeState) int, isShared bool) []*storeState {
	// Where the hot nodes keep history too, the few others stay outside the tail. They hold the copies of the gateways' outcomes.
	if isShared {
		if hot := s.hotCopysets[0].stores; isDestination(source, hot) && hot[0].acceptsColdRanges {
			return hot
		}
	}
	finalCount := min(len(source.stores), quorum.MinVoterCount)
	voters := findCheapestCopyset(source, classFinal, finalCount, s.copysets, compare)
	created := s.addTailVoters(nil, finalCount, compare, func(store *storeState) bool {
		return store.getCopysetCount(classFinal) < classFinal.getTargetCopysetCount() && (!s.sharesTailWithHotSet() || store.isSuitedTo(classFinal))
	})
	if len(created) == finalCount && isPartOfDestination(source, created) && (voters == nil || compare(created, voters) <= 0) {
		voters = created
	}
	if voters == nil {
		return nil
	}
	if voters = slices.Clone(voters); isShared {
		voters = s.addHotLeadersToTail(voters, len(source.stores))
	}
	if voters = s.addTailVoters(voters, len(source.stores), compare, isStoreLive); !isDestination(source, voters) {
		return nil
	}
	return voters
}

// findHotCopysetForTail returns the best copyset of a hot set that spans the cluster, among those whose members
// have less than their share of tails, or nil. A tail there adds no peer to a member.
func (s *scheduler) findHotCopysetForTail(source *copysetState, compare func(a, b []*storeState) int) (best []*storeState) {
	if !s.hotSet.SpansCluster {
		return nil
	}
	hasItsShare := func(store *storeState) bool {
		return store.replicaCounts[classTail]-countFunc(source.stores, func(holder *storeState) bool { return holder == store }) >= copysetCapacity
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
	healthy := selectBestRanked(slices.DeleteFunc(slices.Clone(voters), func(store *storeState) bool { return !store.canTakeLeader() }))
	if len(healthy) == 0 {
		return findLightestLeader(voters, oldLeader)
	}
	fastest := slices.MinFunc(healthy, func(a, b *storeState) int { return cmp.Compare(a.loopDelay, b.loopDelay) })
	healthy = slices.DeleteFunc(healthy, func(store *storeState) bool { return store.loopDelay > tailDelayFactor*fastest.loopDelay })
	// Tails fill together, and a store that is held may have received one whose load has not begun.
	unheld := slices.DeleteFunc(slices.Clone(healthy), func(store *storeState) bool { return store.isHeld })
	return cmp.Or(findLightestLeader(unheld, oldLeader), findLightestLeader(healthy, oldLeader))
}

// addTailVoters extends voters to at most voterCount with the best eligible stores, in the racks that have the fewest of them.
func (s *scheduler) addTailVoters(voters []*storeState, voterCount int, compare func(a, b []*storeState) int, isEligible func(*storeState) bool) []*storeState {
	for len(voters) < voterCount {
		var best *storeState
		for _, store := range s.stores {
			if store.canBalance(classTail) && countRack(voters, store.Rack) < quorum.GetRackShare(voterCount, len(s.racks)) && !slices.Contains(voters, store) && isEligible(store) &&
				(best == nil || cmp.Or(countRack(voters, store.Rack)-countRack(voters, best.Rack),
					compare([]*storeState{store}, []*storeState{best}), cmp.Compare(store.leaderWeight, best.leaderWeight)) < 0) {
				best = store
			}
		}
		if best == nil {
			break
		}
		voters = append(voters, best)
	}
	return voters
}
