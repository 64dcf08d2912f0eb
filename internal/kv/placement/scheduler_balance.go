package placement

import (
	"cmp"
	"slices"

	"github.com/kalden/kalden/internal/network/protocol"
)

const (
	// Two stores are balanced if their replica counts differ by at most the larger of these.
	minReplicaTolerance      = 3
	replicaToleranceFraction = 0.05
	// balancingWidth is the number of fullest and of emptiest stores per rack that one run considers.
	balancingWidth = 16
)

func getReplicaTolerance(store *storeState) int {
	return max(minReplicaTolerance, int(replicaToleranceFraction*float64(store.dataReplicaCount)))
}

func compareReplicaCounts(a, b *storeState) int { return a.dataReplicaCount - b.dataReplicaCount }

func sumReplicaCounts(stores []*storeState) (sum int) {
	for _, store := range stores {
		sum += store.dataReplicaCount
	}
	return sum
}

// countCopies returns the number of replicas that a move from source to voters has to create.
func countCopies(source, voters []*storeState) int {
	return countFunc(voters, func(store *storeState) bool { return !slices.Contains(source, store) })
}

// isDestination reports whether a range may move from source to voters to improve balance.
func isDestination(source *copysetState, voters []*storeState) bool {
	return len(voters) == len(source.stores) && countRackPairs(voters) <= countRackPairs(source.stores) &&
		!slices.ContainsFunc(voters, func(store *storeState) bool {
			return (!store.isPreferred() || !store.isStable) && !slices.Contains(source.stores, store)
		})
}

// isCopysetAllowed reports whether voters is a copyset that stays, or may become one.
func isCopysetAllowed(voters []*storeState) bool {
	if set := findCopyset(voters); set != nil {
		return !set.isSurplus
	}
	return slices.ContainsFunc(voters, func(store *storeState) bool { return store.getCopysetCount() < targetCopysetCount }) ||
		!slices.ContainsFunc(voters, func(store *storeState) bool { return store.getCopysetCount() >= maxCopysetCount })
}

// planReplicaBalance moves ranges from the fullest to the emptiest stores. Each move lowers the
// sum of the squared replica counts, so balancing ends and never reverts a move of its own.
func (s *scheduler) planReplicaBalance() {
	var donors, receivers []*storeState
	for _, rack := range s.racks {
		stores := slices.DeleteFunc(slices.Clone(rack), func(store *storeState) bool { return !store.isPreferred() || !store.isStable })
		slices.SortStableFunc(stores, compareReplicaCounts)
		receivers = append(receivers, stores[:min(len(stores), balancingWidth)]...)
		donors = append(donors, stores[max(0, len(stores)-balancingWidth):]...)
	}
	slices.SortStableFunc(receivers, compareReplicaCounts)
	slices.SortStableFunc(donors, func(a, b *storeState) int { return compareReplicaCounts(b, a) })
	for _, receiver := range receivers {
		for _, donor := range donors {
			if s.replicaMoveCount >= maxBalancingCount || receiver.receiveCount >= s.settings.MovesPerNode {
				break
			}
			if donor.dataReplicaCount-receiver.dataReplicaCount > getReplicaTolerance(donor) {
				s.balancePair(donor, receiver)
			}
		}
	}
}

// balancePair plans the best move that takes a replica from donor and gives one to receiver.
func (s *scheduler) balancePair(donor, receiver *storeState) {
	var bestSource *copysetState
	var bestVoters []*storeState
	var bestScore float64
	consider := func(source *copysetState, voters []*storeState) {
		gain := sumReplicaCounts(source.stores) - sumReplicaCounts(voters)
		if gain <= getReplicaTolerance(donor) || !isDestination(source, voters) || !isCopysetAllowed(voters) {
			return
		}
		score := float64(gain) / float64(countCopies(source.stores, voters))
		if findCopyset(voters) == nil && receiver.getCopysetCount() >= targetCopysetCount {
			// A further copyset has the lowest priority: this is below the score of any existing one.
			score = 1 - 1/score
		}
		if score > bestScore {
			bestSource, bestVoters, bestScore = source, voters, score
		}
	}
	for _, source := range donor.copysets {
		if source.isSystem || !source.isMovable() || slices.Contains(source.stores, receiver) {
			continue
		}
		swapped := append(removeStore(source.stores, donor), receiver)
		if countRackPairs(swapped) > countRackPairs(source.stores) {
			continue
		}
		consider(source, swapped)
		for _, destination := range receiver.copysets {
			if destination.holdsData() && !slices.Contains(destination.stores, donor) {
				consider(source, destination.stores)
			}
		}
	}
	if bestSource != nil {
		s.moveRange(reasonBalance, bestSource, bestVoters, func(descriptor *protocol.Descriptor) bool {
			// Load balancing would move a hot range back from a busier store. A tail is cheaper to
			// copy once it has stopped growing.
			leader, load := s.findHotLeader(bestSource, descriptor)
			return leader == nil || receiver.report.Load+load <= leader.report.Load && !isEvidenceKey(descriptor.StartKey)
		})
	}
}

// findHotLeader returns the leader and load of a range that is hot enough to be moved for its load.
func (s *scheduler) findHotLeader(set *copysetState, descriptor *protocol.Descriptor) (*storeState, float64) {
	for _, store := range set.stores {
		for _, led := range store.report.Leaders {
			if led.ID == descriptor.ID && s.isHot(led) {
				return store, led.Load
			}
		}
	}
	return nil, 0
}

// markSurplusCopysets marks the smallest copyset of each store that has too many. It spares a
// copyset that some member needs, which balancing would only create again.
func (s *scheduler) markSurplusCopysets() {
	for _, store := range s.stores {
		if store.getCopysetCount() <= maxCopysetCount {
			continue
		}
		var smallest *copysetState
		for _, set := range store.copysets {
			isNeeded := slices.ContainsFunc(set.stores, func(member *storeState) bool { return member.getCopysetCount() <= targetCopysetCount })
			if set.holdsData() && !isNeeded && (smallest == nil || set.rangeCount < smallest.rangeCount) {
				smallest = set
			}
		}
		if smallest != nil {
			smallest.isSurplus = true
		}
	}
}

// planCopysetLimit empties the surplus copysets into copysets that share a store with them.
func (s *scheduler) planCopysetLimit() {
	for _, source := range s.copysets {
		if !source.isSurplus || !source.isMovable() || s.replicaMoveCount >= maxBalancingCount {
			continue
		}
		var neighbours []*copysetState
		for _, member := range source.stores {
			neighbours = append(neighbours, member.copysets...)
		}
		if voters := findEmptiestCopyset(source, neighbours); voters != nil {
			s.moveRange(reasonCopysets, source, voters, func(descriptor *protocol.Descriptor) bool {
				leader, _ := s.findHotLeader(source, descriptor)
				return leader == nil
			})
		}
	}
}

// findEmptiestCopyset returns the stores of the destination for source with the fewest replicas, or nil.
func findEmptiestCopyset(source *copysetState, candidates []*copysetState) (best []*storeState) {
	for _, set := range candidates {
		if set.holdsData() && !set.isSurplus && (best == nil || sumReplicaCounts(set.stores) < sumReplicaCounts(best)) &&
			isDestination(source, set.stores) && !slices.ContainsFunc(set.stores, func(store *storeState) bool { return !store.isPreferred() }) {
			best = set.stores
		}
	}
	return best
}

// planNewTail gives an evidence tail that is still empty to the emptiest copyset, and its
// leadership to another store. Nothing is copied, so no limit applies.
func (s *scheduler) planNewTail(tail newTail) {
	source := s.copysetsByID[newCopyset(tail.descriptor).id]
	if source == nil || !source.isSettled || s.isMoving[tail.descriptor.ID] {
		return
	}
	var created []*storeState
	for range source.stores {
		if candidate := s.findTailCandidate(created); candidate != nil {
			created = append(created, candidate)
		}
	}
	voters := findEmptiestCopyset(source, s.copysets)
	if isDestination(source, created) && (voters == nil || sumReplicaCounts(created) <= sumReplicaCounts(voters)) {
		voters = created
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

// findTailCandidate returns the emptiest store with too few copysets in a rack that voters lack.
func (s *scheduler) findTailCandidate(voters []*storeState) (best *storeState) {
	for _, store := range s.stores {
		if store.isPreferred() && store.isStable && countRack(voters, store.Rack) == 0 && store.getCopysetCount() < targetCopysetCount &&
			(best == nil || cmp.Or(compareReplicaCounts(store, best), cmp.Compare(store.leaderWeight, best.leaderWeight)) < 0) {
			best = store
		}
	}
	return best
}
