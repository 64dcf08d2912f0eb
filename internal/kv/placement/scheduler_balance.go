package placement

import "slices"

const (
	// Two stores are balanced if their replica counts differ by at most the larger of these.
	minReplicaTolerance      = 3
	replicaToleranceFraction = 0.05
	// balancingWidth is the number of fullest and of emptiest stores per rack that one run considers.
	balancingWidth = 16
)

// listSpreadClasses returns the classes whose replicas are spread evenly over all suited stores.
func (s *scheduler) listSpreadClasses() []rangeClass {
	if s.hasHotSet() {
		return []rangeClass{classCold, classArchive, classFinal}
	}
	return []rangeClass{classHashed, classCold, classArchive, classFinal}
}

func getReplicaTolerance(class rangeClass, store *storeState) int {
	return max(minReplicaTolerance, int(replicaToleranceFraction*float64(store.replicaCounts[class])))
}

func sumReplicaCounts(class rangeClass, stores []*storeState) (sum int) {
	for _, store := range stores {
		sum += store.replicaCounts[class]
	}
	return sum
}

// countCopies returns the number of replicas that a move from source to voters has to create.
func countCopies(source, voters []*storeState) int {
	return countFunc(voters, func(store *storeState) bool { return !slices.Contains(source, store) })
}

// canBalance reports whether balancing may add a replica of class to the store.
func (s *storeState) canBalance(class rangeClass) bool {
	return s.isPreferred() && s.isStable && s.isSuitedTo(class)
}

// isDestination reports whether a range may move from source to voters to improve balance.
func isDestination(source *copysetState, voters []*storeState) bool {
	return len(voters) == len(source.stores) && isPartOfDestination(source, voters)
}

// isPartOfDestination is isDestination for some of the voters.
func isPartOfDestination(source *copysetState, voters []*storeState) bool {
	return countRackPairs(voters) <= countRackPairs(source.stores) &&
		!slices.ContainsFunc(voters, func(store *storeState) bool {
			return (!store.canBalance(source.class) || store.isUnreachableFrom(source.stores)) && !slices.Contains(source.stores, store)
		})
}

// isCopysetAllowed reports whether voters is a copyset that stays, or may become one.
func isCopysetAllowed(class rangeClass, voters []*storeState) bool {
	if set := findCopyset(class, voters); set != nil {
		return !set.isSurplus
	}
	return slices.ContainsFunc(voters, func(store *storeState) bool { return store.getCopysetCount(class) < class.getTargetCopysetCount() }) ||
		!slices.ContainsFunc(voters, func(store *storeState) bool { return store.getCopysetCount(class) >= class.getMaxCopysetCount() })
}

// planReplicaBalance moves ranges from the fullest to the emptiest stores. Each move lowers the
// sum of the squared replica counts, so balancing ends and never reverts a move of its own.
func (s *scheduler) planReplicaBalance(class rangeClass) {
	compareReplicaCounts := func(a, b *storeState) int { return a.replicaCounts[class] - b.replicaCounts[class] }
	var donors, receivers []*storeState
	for _, rack := range s.racks {
		stores := slices.DeleteFunc(slices.Clone(rack), func(store *storeState) bool { return !store.canBalance(class) })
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
			if compareReplicaCounts(donor, receiver) > getReplicaTolerance(class, donor) {
				s.balancePair(class, donor, receiver)
			}
		}
	}
}

// balancePair plans the best move that takes a replica from donor and gives one to receiver.
func (s *scheduler) balancePair(class rangeClass, donor, receiver *storeState) {
	var bestSource *copysetState
	var bestVoters []*storeState
	var bestScore float64
	consider := func(source *copysetState, voters []*storeState) {
		gain := sumReplicaCounts(class, source.stores) - sumReplicaCounts(class, voters)
		if gain <= getReplicaTolerance(class, donor) || !isDestination(source, voters) || !isCopysetAllowed(class, voters) {
			return
		}
		score := float64(gain) / float64(countCopies(source.stores, voters))
		if findCopyset(class, voters) == nil && receiver.getCopysetCount(class) >= class.getTargetCopysetCount() {
			// A further copyset has the lowest priority: this is below the score of any existing one.
			score = 1 - 1/score
		}
		if score > bestScore {
			bestSource, bestVoters, bestScore = source, voters, score
		}
	}
	for _, source := range donor.copysets {
		if source.class != class || !source.isMovable() || slices.Contains(source.stores, receiver) {
			continue
		}
		swapped := append(removeStore(source.stores, donor), receiver)
		if countRackPairs(swapped) > countRackPairs(source.stores) {
			continue
		}
		consider(source, swapped)
		for _, destination := range receiver.copysets {
			if destination.holdsRanges(class) && !slices.Contains(destination.stores, donor) {
				consider(source, destination.stores)
			}
		}
	}
	if bestSource != nil {
		s.moveRange(reasonBalance, bestSource, bestVoters, bestSource.isAtRest)
	}
}

// markSurplusCopysets marks the smallest copyset of each store that has too many. It spares a
// copyset that some member needs, which balancing would only create again.
func (s *scheduler) markSurplusCopysets(class rangeClass) {
	for _, store := range s.stores {
		if store.getCopysetCount(class) <= class.getMaxCopysetCount() {
			continue
		}
		var smallest *copysetState
		for _, set := range store.copysets {
			isNeeded := slices.ContainsFunc(set.stores, func(member *storeState) bool { return member.getCopysetCount(class) <= class.getTargetCopysetCount() })
			if set.holdsRanges(class) && !isNeeded && (smallest == nil || set.rangeCount < smallest.rangeCount) {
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
		if voters := findCheapestCopyset(source, source.class, len(source.stores), neighbours, func(a, b []*storeState) int {
			return sumReplicaCounts(source.class, a) - sumReplicaCounts(source.class, b)
		}); voters != nil {
			s.moveRange(reasonCopysets, source, voters, source.isAtRest)
		}
	}
}

// findCheapestCopyset returns the first voterCount stores of a copyset that can take a range of source, in the order of compare, or nil.
func findCheapestCopyset(source *copysetState, class rangeClass, voterCount int, candidates []*copysetState, compare func(a, b []*storeState) int) (best []*storeState) {
	for _, set := range candidates {
		if set.holdsRanges(class) && !set.isSurplus && len(set.stores) == voterCount && (best == nil || compare(set.stores, best) < 0) && isPartOfDestination(source, set.stores) &&
			!slices.ContainsFunc(set.stores, func(store *storeState) bool { return !store.isPreferred() || !store.isSuitedTo(class) }) {
			best = set.stores
		}
	}
	return best
}
