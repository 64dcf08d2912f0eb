package placement

import (
	"cmp"
	"slices"
)

// planRepairs replaces stores that must be vacated, grows ranges that have too few voters, and
// ends abandoned membership changes. It reports whether any such work is running or waiting.
func (s *scheduler) planRepairs() (isRepairing bool) {
	var damaged []*copysetState
	for _, set := range s.copysets {
		isDamaged := !set.isSettled || len(set.stores) != s.getVoterCount(set) ||
			slices.ContainsFunc(set.stores, func(store *storeState) bool { return store.needsReplacement })
		if isDamaged && set.rangeCount > 0 && s.hasQuorum(set) {
			damaged = append(damaged, set)
		}
	}
	slices.SortStableFunc(damaged, func(a, b *copysetState) int {
		return cmp.Or(compareBool(b.isSystem, a.isSystem), countFunc(a.listVoters(), isStoreLive)-countFunc(b.listVoters(), isStoreLive))
	})
	for _, set := range damaged {
		if s.replicaMoveCount >= maxRepairCount {
			return true
		}
		voters := s.chooseVoters(set)
		if set.isSettled && len(voters) == len(set.stores) && containsAll(voters, set.stores) {
			continue
		}
		isRepairing = true
		for s.moveRange(reasonRepair, set, voters, nil) {
			voters = s.chooseVoters(set)
		}
	}
	return isRepairing || slices.ContainsFunc(s.runningMoves, func(running *move) bool { return running.reason == reasonRepair })
}

// getVoterCount returns the number of voters that set should have. It never shrinks below three.
func (s *scheduler) getVoterCount(set *copysetState) int {
	count := min(dataVoterCount, s.remainingCount)
	if set.isSystem {
		count = getSystemVoterCount(s.remainingRackSizes)
	}
	if count >= dataVoterCount {
		return count
	}
	return max(count, min(dataVoterCount, len(set.listVoters())))
}

// chooseVoters returns the voters of set with as few changes as make it whole. A voter that must be
// vacated stays if there is no replacement, because it may return.
func (s *scheduler) chooseVoters(set *copysetState) []*storeState {
	var voters, vacating []*storeState
	for _, store := range set.listVoters() {
		if store.needsReplacement {
			vacating = append(vacating, store)
		} else {
			voters = append(voters, store)
		}
	}
	voterCount := s.getVoterCount(set)
	for len(voters) > voterCount {
		voters = removeStore(voters, slices.MinFunc(voters, func(a, b *storeState) int {
			return cmp.Or(compareBool(a.isLive, b.isLive), countRack(voters, b.Rack)-countRack(voters, a.Rack))
		}))
	}
	for len(voters) < voterCount {
		candidate := s.findCandidate(voters, set.stores, voterCount)
		if candidate == nil {
			break
		}
		voters = append(voters, candidate)
	}
	slices.SortStableFunc(vacating, func(a, b *storeState) int { return compareBool(b.isLive, a.isLive) })
	return append(voters, vacating[:min(len(vacating), voterCount-len(voters))]...)
}

// findCandidate returns the best store to add to voters, or nil. holders already have a copy.
// Draining stores may stop at any time, so they stay a minority of the final voterCount.
func (s *scheduler) findCandidate(voters, holders []*storeState, voterCount int) *storeState {
	allowsDraining := countFunc(voters, func(store *storeState) bool { return store.State == StateDraining }) < (voterCount-1)/2
	var completingStores []*storeState
	if len(voters) > 0 {
		for _, set := range voters[0].copysets {
			if set.holdsData() && containsAll(set.stores, voters) {
				completingStores = append(completingStores, set.stores...)
			}
		}
	}
	compare := func(a, b *storeState) int {
		return cmp.Or(
			compareBool(b.isPreferred(), a.isPreferred()),
			compareBool(slices.Contains(holders, b), slices.Contains(holders, a)),
			compareBool(slices.Contains(completingStores, b), slices.Contains(completingStores, a)),
			// The copysets of a failed store go to different stores, which repair in parallel.
			compareBool(a.receiveCount > 0, b.receiveCount > 0),
			a.getCopysetCount()-b.getCopysetCount(),
			a.dataReplicaCount-b.dataReplicaCount,
		)
	}
	var best *storeState
	for sharedCount := 0; best == nil && sharedCount <= len(voters); sharedCount++ {
		for _, rack := range s.racks {
			if countRack(voters, rack[0].Rack) != sharedCount {
				continue
			}
			for _, store := range rack {
				if !slices.Contains(voters, store) && (allowsDraining || store.State != StateDraining) && (best == nil || compare(store, best) < 0) {
					best = store
				}
			}
		}
	}
	return best
}

// isMovable reports whether ranges may leave the copyset for a reason other than repair.
func (c *copysetState) isMovable() bool {
	return c.isSettled && c.rangeCount > 0 && !slices.ContainsFunc(c.stores, func(store *storeState) bool {
		return !store.isStable || store.Name == "" || store.needsReplacement
	})
}

// planRackSpread moves replicas out of racks that hold more of a range than necessary, as they do
// after a lost rack has returned.
func (s *scheduler) planRackSpread() {
	for _, set := range s.copysets {
		if s.replicaMoveCount >= maxBalancingCount {
			return
		}
		if countRackPairs(set.stores) == 0 || !set.isMovable() {
			continue
		}
		var best []*storeState
		members := slices.Clone(set.stores)
		slices.SortStableFunc(members, func(a, b *storeState) int { return b.dataReplicaCount - a.dataReplicaCount })
		for _, member := range members {
			kept := removeStore(set.stores, member)
			if !slices.ContainsFunc(s.racks, func(rack []*storeState) bool { return countRack(kept, rack[0].Rack) < countRack(kept, member.Rack) }) {
				continue
			}
			voters := s.replaceMember(set, member)
			if voters != nil && countRackPairs(voters) < countRackPairs(set.stores) && (best == nil || findCopyset(voters) != nil) {
				best = voters
			}
		}
		if best != nil {
			s.moveRange(reasonRackSpread, set, best, nil)
		}
	}
}

// replaceMember returns the stores of set with the best candidate instead of member. It returns
// nil if only a repair could use that candidate.
func (s *scheduler) replaceMember(set *copysetState, member *storeState) []*storeState {
	kept := removeStore(set.stores, member)
	candidate := s.findCandidate(kept, nil, len(set.stores))
	if candidate == nil || candidate == member || !candidate.isPreferred() || !candidate.isStable {
		return nil
	}
	return append(kept, candidate)
}

// planLowDiskMoves moves replicas off nearly full stores. It starts at half the free space at which
// a store stops receiving, so that the two rules do not alternate.
func (s *scheduler) planLowDiskMoves() {
	for _, store := range s.stores {
		if !store.isNearlyFull || store.getFreeFraction() >= nearlyFullFraction/2 {
			continue
		}
		for _, set := range store.copysets {
			if set.isSystem || !set.isMovable() || s.replicaMoveCount >= maxBalancingCount {
				continue
			}
			if voters := s.replaceMember(set, store); voters != nil && countRackPairs(voters) <= countRackPairs(set.stores) {
				s.moveRange(reasonDiskSpace, set, voters, nil)
			}
		}
	}
}
