package placement

import (
	"cmp"
	"slices"
	"time"

	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/network/quorum"
)

// maxSerialRepairCount full ranges take one store about half an hour.
const maxSerialRepairCount = 80

// fenceProofTimeout is how long the oracle keeps its voter count for a store that has returned untrusted.
// A store without a fence stays untrusted until its dead voters are removed.
const fenceProofTimeout = 10 * time.Second

// planRepairs replaces stores that must be vacated, grows ranges that have too few voters, and
// ends abandoned membership changes. It reports whether any such work is running or waiting,
// and whether some of it is for the ranges of the hot set.
func (s *scheduler) planRepairs() (isRepairing, isRepairingHotSet bool) {
	for _, running := range s.runningMoves {
		if running.reason == reasonRepair && !s.resumesMove(running.descriptor) {
			isRepairing, isRepairingHotSet = true, isRepairingHotSet || getRangeClass(running.descriptor).belongsOnHotSet()
		}
	}
	var damaged []*copysetState
	for _, set := range s.copysets {
		isDamaged := !set.isSettled || len(set.stores) != s.getVoterCount(set) || slices.ContainsFunc(set.stores, set.mustVacate)
		if isDamaged && set.rangeCount > 0 && s.hasQuorum(set) {
			damaged = append(damaged, set)
		}
	}
	slices.SortStableFunc(damaged, func(a, b *copysetState) int {
		return cmp.Or(compareBool(b.class.isSystem(), a.class.isSystem()), compareBool(b.class.isWrittenByTransfers(), a.class.isWrittenByTransfers()),
			countFunc(a.listVoters(), isStoreLive)-countFunc(b.listVoters(), isStoreLive), cmp.Compare(min(a.class, classCold), min(b.class, classCold)),
			b.rangeCount-a.rangeCount)
	})
	for _, set := range damaged {
		if s.replicaMoveCount >= maxRepairCount && !set.class.isWrittenByTransfers() {
			return true, isRepairingHotSet
		}
		voters := s.chooseVoters(set)
		if set.isSettled && len(voters) == len(set.stores) && containsAll(voters, set.stores) {
			continue
		}
		if !s.resumesMove(set.template) {
			isRepairing, isRepairingHotSet = true, isRepairingHotSet || set.class.belongsOnHotSet()
		}
		for s.moveRange(reasonRepair, set, voters, nil) {
			voters = s.chooseVoters(set)
		}
		s.addSecondReceiver(set, voters)
	}
	return isRepairing, isRepairingHotSet
}

// resumesMove reports whether the repair of a range only ends an abandoned move: it has enough voters, which all stay.
// Moves are abandoned on overloaded nodes, which need the other moves to continue.
func (s *scheduler) resumesMove(descriptor *protocol.Descriptor) bool {
	set := s.copysetsByID[newCopyset(descriptor).id]
	return set != nil && !set.isSettled && len(set.listVoters()) == s.getVoterCount(set) && !slices.ContainsFunc(set.stores, set.mustVacate)
}

// addSecondReceiver starts to repair a large copyset on another store than that of voters, because its two
// remaining members can send twice as much as one store receives. Later runs find both copysets.
func (s *scheduler) addSecondReceiver(set *copysetState, voters []*storeState) {
	kept, voterCount := slices.DeleteFunc(slices.Clone(set.stores), set.mustVacate), quorum.MinVoterCount
	if set.rangeCount <= maxSerialRepairCount || set.class.isWrittenByTransfers() || !set.isSettled || len(kept) != voterCount-1 || len(voters) != voterCount {
		return
	}
	if countFunc(kept[0].copysets, func(other *copysetState) bool {
		return other != set && other.holdsRanges(set.class) && containsAll(other.stores, kept)
	}) != 1 {
		return
	}
	candidate := s.findCandidate(set.class, kept, nil, voterCount, voters...)
	if second := append(kept, candidate); candidate != nil && candidate.canBalance(set.class) && countRackPairs(second) <= countRackPairs(voters) {
		s.moveRange(reasonRepair, set, second, nil)
	}
}

func (c *copysetState) mustVacate(store *storeState) bool {
	return store.needsReplacement && (!store.keepsHistory || !c.class.isHistory()) || store.isLost && c.class.isWrittenByTransfers()
}

// getVoterCount returns the number of voters that a repair gives set. It never shrinks below three, and leaves
// the changes to and from six voters to planGrowth and planShrinks.
func (s *scheduler) getVoterCount(set *copysetState) int {
	if set.hasSixVoters() {
		return quorum.MaxVoterCount
	}
	count := min(quorum.MinVoterCount, s.remainingCount)
	if set.class.isSystem() {
		count = s.remainingRackSizes.GetSystemVoterCount()
	}
	if count < quorum.MaxSystemVoterCount && len(set.listVoters()) == quorum.MaxSystemVoterCount && s.mustKeepVoterCount(set) {
		return quorum.MaxSystemVoterCount
	}
	if currentCount := len(set.listVoters()); currentCount > count && s.mustDelayShrink(set) {
		return currentCount
	}
	if count >= quorum.MinVoterCount {
		return count
	}
	return max(count, min(quorum.MinVoterCount, len(set.listVoters())))
}

// mayNeedFence reports whether the ranges of set lack a quorum, or have an untrusted member that has just returned.
func (s *scheduler) mayNeedFence(set *copysetState) bool {
	isProvingFences := func(store *storeState) bool { return store.isProvingFences }
	return set.rangeCount > 0 && (!s.hasQuorum(set) || slices.ContainsFunc(set.stores, isProvingFences))
}

// mustDropDeadVoters reports whether a system range must shrink to voters, for lack of a replacement. An untrusted member
// awaits a dead voter until its removal, and meanwhile cannot be the replacement in another range.
func (s *scheduler) mustDropDeadVoters(set *copysetState, voters []*storeState) bool {
	isUntrusted := func(store *storeState) bool { return store.report.IsUntrusted }
	return set.class.isSystem() && countFunc(voters, isStoreLive) >= quorum.MinVoterCount && slices.ContainsFunc(voters, isUntrusted) &&
		!slices.ContainsFunc(s.copysets, s.mayNeedFence)
}

// chooseVoters returns the voters of set with as few changes as make it whole. A voter that must be
// vacated stays if there is no replacement, because it may return. mustDropDeadVoters has the exception.
func (s *scheduler) chooseVoters(set *copysetState) []*storeState {
	if !set.isSettled && len(set.stores) == quorum.MaxVoterCount && s.shouldGrow(set) {
		if grown := s.chooseSixVoters(set); containsAll(grown, set.stores) {
			return grown // The learners of an abandoned growth keep their copies.
		}
	}
	var voters, vacating []*storeState
	for _, store := range set.listVoters() {
		if set.mustVacate(store) {
			vacating = append(vacating, store)
		} else {
			voters = append(voters, store)
		}
	}
	voters, voterCount := s.resizeVoters(set, voters, s.getVoterCount(set))
	if len(vacating) > 0 && s.mustDropDeadVoters(set, voters) {
		vacating = slices.DeleteFunc(vacating, func(store *storeState) bool { return !store.isLive })
	}
	slices.SortStableFunc(vacating, func(a, b *storeState) int { return compareBool(b.isLive, a.isLive) })
	for _, checksRack := range []bool{true, false} {
		for _, store := range vacating {
			if len(voters) < voterCount && !slices.Contains(voters, store) && (!checksRack || hasRoomInRack(voters, store.Rack, voterCount)) {
				voters = append(voters, store)
			}
		}
	}
	if s.createsMajorityRack(set, voters, len(voters)) {
		return set.listVoters()
	}
	return voters
}

// resizeVoters reduces or extends kept, which are voters of set, to at most voterCount, and returns the count that it has aimed at.
// A system range does not change to five voters while only four are available, because one rack can hold two of those.
func (s *scheduler) resizeVoters(set *copysetState, kept []*storeState, voterCount int) ([]*storeState, int) {
	voters := s.addCandidates(set, removeSurplusVoters(set, slices.Clone(kept), voterCount), voterCount)
	currentCount := len(set.listVoters())
	if voterCount == quorum.MaxSystemVoterCount && len(voters) < voterCount && (currentCount <= quorum.MinVoterCount || currentCount > voterCount) {
		return s.resizeVoters(set, kept, quorum.MinVoterCount)
	}
	if currentCount > voterCount && s.createsMajorityRack(set, voters, voterCount) {
		// The voters that a shrink keeps can share a rack, so it also replaces one of them.
		spread := s.addCandidates(set, removeSurplusVoters(set, slices.Clone(voters), len(voters)-1), voterCount)
		if len(spread) == voterCount {
			voters = spread
		}
	}
	return voters, voterCount
}

// removeSurplusVoters reduces voters, which are those of set, to at most voterCount.
func removeSurplusVoters(set *copysetState, voters []*storeState, voterCount int) []*storeState {
	for len(voters) > voterCount {
		hasTooManyDraining := countFunc(voters, isStoreDraining) > quorum.CountToleratedFailures(voterCount)
		voters = removeStore(voters, slices.MinFunc(voters, func(a, b *storeState) int {
			return cmp.Or(compareBool(a.isLive, b.isLive), compareBool(hasTooManyDraining && isStoreDraining(b), hasTooManyDraining && isStoreDraining(a)),
				countRack(voters, b.Rack)-countRack(voters, a.Rack), compareBool(set.isSystemLeader(a), set.isSystemLeader(b)))
		}))
	}
	return voters
}

// addCandidates extends voters, which are for the ranges of set, to at most voterCount.
func (s *scheduler) addCandidates(set *copysetState, voters []*storeState, voterCount int, excluded ...*storeState) []*storeState {
	for len(voters) < voterCount {
		candidate := s.findCandidate(set.class, voters, set.stores, voterCount, excluded...)
		if candidate == nil || s.createsMajorityRack(set, append(slices.Clip(voters), candidate), voterCount) {
			break
		}
		voters = append(voters, candidate)
	}
	return voters
}

// isSystemLeader reports whether store leads the system range of the copyset. A shrink keeps that voter, because
// a new leader of placement restarts ReplaceAfter, and a new one of the oracle can displace that of placement.
func (c *copysetState) isSystemLeader(store *storeState) bool {
	return c.class.isSystem() && slices.ContainsFunc(store.report.Leaders, func(led leaderReport) bool {
		return getRangeClass(&protocol.Descriptor{StartKey: led.StartKey}) == c.class
	})
}

// needsEveryNode reports whether a range must use drained nodes too. After a recovery has left two nodes
// of a larger cluster, it serves only once it is on both.
func needsEveryNode(voterCount, registeredCount int) bool {
	return voterCount < quorum.MinVoterCount && registeredCount >= quorum.MinVoterCount
}

// findCandidate returns the best store to add to voters, or nil. holders already have a copy.
// Draining stores may stop at any time, so they stay a minority of the final voterCount.
func (s *scheduler) findCandidate(class rangeClass, voters, holders []*storeState, voterCount int, excluded ...*storeState) *storeState {
	allowsDraining := countFunc(voters, isStoreDraining) < quorum.CountToleratedFailures(voterCount)
	allowsDraining = allowsDraining || needsEveryNode(voterCount, len(s.stores))
	// On an untrusted store, a new replica of any other range would wait for the voter that it replaces.
	allowsUntrusted := voterCount == quorum.MaxVoterCount || class.isHistory()
	var completingStores []*storeState
	if len(voters) > 0 {
		for _, set := range voters[0].copysets {
			if set.holdsRanges(class) && containsAll(set.stores, voters) {
				completingStores = append(completingStores, set.stores...)
			}
		}
	}
	if hot := s.findHotCopyset(voters); hot != nil && class == classHashed {
		completingStores = hot.stores
	}
	var machineCounts map[string]int
	if class == classTail {
		machineCounts = s.countBusyNodes()
	}
	compare := func(a, b *storeState) int {
		return cmp.Or(
			compareBool(a.isUnreachableFrom(voters), b.isUnreachableFrom(voters)),
			compareBool(b.isPreferred(), a.isPreferred()),
			compareBool(slices.Contains(holders, b), slices.Contains(holders, a)),
			compareBool(b.isSuitedTo(class), a.isSuitedTo(class)),
			machineCounts[a.machine]-machineCounts[b.machine],
			compareBool(slices.Contains(completingStores, b), slices.Contains(completingStores, a)),
			// The copysets of a failed store go to different stores, which repair in parallel.
			a.receiveCount-b.receiveCount,
			a.getCopysetCount(class)-b.getCopysetCount(class),
			a.replicaCounts[class]-b.replicaCounts[class],
		)
	}
	var best *storeState
	for sharedCount := 0; best == nil && sharedCount <= len(voters); sharedCount++ {
		for _, rack := range s.racks {
			if countRack(voters, rack[0].Rack) != sharedCount || !hasRoomInRack(voters, rack[0].Rack, voterCount) {
				continue
			}
			for _, store := range rack {
				if !slices.Contains(voters, store) && !slices.Contains(excluded, store) && (allowsUntrusted || !store.report.IsUntrusted) &&
					(allowsDraining || store.State != StateDraining) && (best == nil || compare(store, best) < 0) {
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
		if hot := s.findHotCopyset(set.stores); set.class == classHashed && hot != nil && countRackPairs(hot.stores) < countRackPairs(set.stores) && isDestination(set, hot.stores) {
			continue // planHotRanges moves them.
		}
		var best []*storeState
		members := slices.Clone(set.stores)
		slices.SortStableFunc(members, func(a, b *storeState) int { return b.replicaCounts[set.class] - a.replicaCounts[set.class] })
		for _, member := range members {
			kept := removeStore(set.stores, member)
			if !slices.ContainsFunc(s.racks, func(rack []*storeState) bool { return countRack(kept, rack[0].Rack) < countRack(kept, member.Rack) }) {
				continue
			}
			voters := s.replaceMember(set, member)
			if voters != nil && countRackPairs(voters) < countRackPairs(set.stores) && (best == nil || findCopyset(set.class, voters) != nil) {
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
	candidate := s.findCandidate(set.class, kept, nil, len(set.stores))
	if candidate == nil || candidate == member || !candidate.isPreferred() || !candidate.isStable || candidate.isUnreachableFrom(set.stores) {
		return nil
	}
	return append(kept, candidate)
}

// planEvictions moves replicas off stores that are out of space or whose role excludes them. The hot
// set does so for its hashed ranges by replacing the member.
func (s *scheduler) planEvictions() {
	for _, set := range s.copysets {
		if set.class == classHashed && s.hasHotSet() {
			continue
		}
		for _, member := range set.stores {
			isOutOfSpace := member.isOutOfSpace() && !set.class.isSystem()
			if !isOutOfSpace && member.isSuitedTo(set.class) || !set.isMovable() || s.replicaMoveCount >= maxBalancingCount {
				continue
			}
			switch voters := s.replaceMember(set, member); {
			case voters == nil || countRackPairs(voters) > countRackPairs(set.stores):
			case isOutOfSpace:
				s.moveRange(reasonDiskSpace, set, voters, nil)
			case isDestination(set, voters):
				s.moveRange(reasonRole, set, voters, func(descriptor *protocol.Descriptor) bool {
					// A shared tail drops its hot voters when it is final, which copies nothing.
					return set.isAtRest(descriptor) && (!s.sharesTailWithHotSet() || !isFormerTail(descriptor) || !set.hasSixVoters())
				})
			}
		}
	}
}

// isAtRest reports whether a range of the copyset is not an evidence range that still grows or is being sealed.
func (c *copysetState) isAtRest(descriptor *protocol.Descriptor) bool {
	return !isEvidenceKey(descriptor.StartKey) || !slices.ContainsFunc(c.stores, func(store *storeState) bool {
		return slices.ContainsFunc(store.report.Leaders, func(led leaderReport) bool { return led.ID == descriptor.ID && led.Load > maxIdleLeaderWeight })
	})
}
