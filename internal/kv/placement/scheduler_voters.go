package placement

import (
	"cmp"
	"slices"

	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/network/quorum"
)

// Ranges that still change have six voters where the racks allow it, and history has three (journal/decisions/six-voter-placement.md).
//
// Invariants:
//
//  1. A range reaches and leaves six voters in one membership change.
//  2. No move gives a rack more than two of those six voters.
//  3. No range shrinks while a store is down and not yet due for replacement. A final range waits only for its own voters.

// minGrowthFreeFraction is the free disk space with which a store still takes an additional voter.
const minGrowthFreeFraction = nearlyFullFraction / 2

func (c *copysetState) hasSixVoters() bool {
	return c.template.CountVoters() == quorum.MaxVoterCount
}

// hasRoomInRack reports whether a store of rack may join others in a range of voterCount voters.
func hasRoomInRack(others []*storeState, rack string, voterCount int) bool {
	return voterCount < quorum.MaxVoterCount || countRack(others, rack) < quorum.MaxVotersPerRack
}

// canHoldSixVoters reports whether the racks of the stores that isCounted accepts allow six voters.
func (s *clusterState) canHoldSixVoters(isCounted func(*storeState) bool) bool {
	rackSizes := make(quorum.RackSizes)
	for _, store := range s.stores {
		switch {
		case !isCounted(store):
		case store.Name == "":
			rackSizes[store.Address]++ // The rack of a store is unknown until its first report.
		default:
			rackSizes[store.Rack]++
		}
	}
	return rackSizes.AllowsMaxVoterCount()
}

func (s *storeState) canTakeAdditionalVoter() bool {
	return s.isPreferred() && s.isStable && s.getFreeFraction() >= minGrowthFreeFraction
}

// decideVoterCount sets hotSet.HasSixVoters. Starting needs six stores that can take a voter now. Ending needs
// a node or rack that is due for replacement and has none, when three voters survive more further failures than the rest of six.
func (s *scheduler) decideVoterCount() {
	hot := &s.hotSet
	hasStarted := hot.HasSixVoters || slices.ContainsFunc(s.copysets, func(set *copysetState) bool {
		return set.rangeCount > 0 && !set.class.isHistory() && set.hasSixVoters() // A new cluster has not stored its hot set yet.
	})
	hasSixVoters := s.settings.HotVoterCount == quorum.MaxVoterCount && s.canHoldSixVoters(func(store *storeState) bool {
		return !store.needsReplacement && (hasStarted || store.canTakeAdditionalVoter())
	})
	if hasSixVoters != hot.HasSixVoters && hot.CopysetCount <= defaultMinHotCopysets {
		// The default number of copysets depends on their size. sizeHotSet raises both counts to it, or to the demand.
		hot.CopysetCount, hot.LoadCopysetCount = 0, 0
	}
	hot.HasSixVoters = hasSixVoters
}

// mustKeepVoterCount reports whether set is the oracle's, and a change of its voter count would void fences that may be needed.
func (s *scheduler) mustKeepVoterCount(set *copysetState) bool {
	return set.class == classOracle && slices.ContainsFunc(s.copysets, s.mayNeedFence)
}

// mustDelayShrink reports whether the ranges of set keep their voters for a store that is expected back or has just returned.
// A shrink would keep that store in place of a live voter, or choose fewer voters for lack of it.
func (s *scheduler) mustDelayShrink(set *copysetState) bool {
	return s.hasAbsentStore && !set.class.isHistory() ||
		slices.ContainsFunc(set.listVoters(), func(store *storeState) bool { return !store.needsReplacement && !store.isStable })
}

func (s *scheduler) shouldGrow(set *copysetState) bool {
	return s.hotSet.HasSixVoters && !set.class.isHistory() && !set.hasSixVoters() && !slices.ContainsFunc(set.stores, set.mustVacate) && !s.mustKeepVoterCount(set)
}

// chooseSixVoters returns the voters of set and as many further stores as make six, or nil.
func (s *scheduler) chooseSixVoters(set *copysetState) []*storeState {
	excluded := slices.DeleteFunc(slices.Concat(s.racks...), (*storeState).canTakeAdditionalVoter)
	voters := s.addCandidates(set, set.listVoters(), quorum.MaxVoterCount, excluded...)
	if len(voters) != quorum.MaxVoterCount || slices.ContainsFunc(voters, func(store *storeState) bool { return countRack(voters, store.Rack) > quorum.MaxVotersPerRack }) {
		return nil
	}
	return voters
}

// planGrowth gives six voters to the ranges that still change, first to those that transfers write. It skips former tails,
// which are about to become final. An upgraded cluster has thousands of their copysets, so one run examines only a few.
func (s *scheduler) planGrowth() {
	var pending, cold []*copysetState
	for _, set := range s.copysets {
		switch {
		case !s.shouldGrow(set) || !set.isMovable():
		case set.class == classCold:
			cold = append(cold, set)
		default:
			pending = append(pending, set)
		}
	}
	if len(cold) > maxBalancingCount {
		cold = rotateSlice(cold, int(s.clock.Milliseconds()))[:maxBalancingCount]
	}
	for _, set := range append(pending, cold...) {
		if s.replicaMoveCount >= maxBalancingCount {
			return
		}
		if voters := s.chooseSixVoters(set); voters != nil {
			s.moveRange(reasonVoterCount, set, voters, func(descriptor *protocol.Descriptor) bool {
				return !descriptor.IsIncomplete() && !isFormerTail(descriptor)
			})
		}
	}
}

// planShrinks removes the surplus voters of final ranges, and of all others once six voters have ended.
// It copies only if too few voters remain, so it does not wait for repairs. It reports whether a shrink is one.
func (s *scheduler) planShrinks() (isRepairing bool) {
	for _, set := range s.copysets {
		if !set.isSettled || set.rangeCount <= 0 || !set.hasSixVoters() || s.hotSet.HasSixVoters && !set.class.isHistory() || !s.hasQuorum(set) || s.mustKeepVoterCount(set) {
			continue
		}
		remaining := slices.DeleteFunc(slices.Clone(set.stores), func(store *storeState) bool { return store.needsReplacement })
		if s.remainingCount < quorum.MinVoterCount || s.mustDelayShrink(set) {
			continue
		}
		if voters := s.chooseFewerVoters(set, remaining); s.createsMajorityRack(set, voters, len(voters)) {
			continue // planRepairs first gives the range a voter in a third rack, if one can take it.
		}
		reason := reasonVoterCount
		if len(remaining) < len(set.stores) {
			reason, isRepairing = reasonRepair, true
		}
		for isMoved := true; isMoved; {
			voters := s.chooseFewerVoters(set, remaining)
			isMoved = len(voters) >= quorum.MinVoterCount && s.moveRange(reason, set, voters, nil)
		}
	}
	return isRepairing
}

// chooseFewerVoters returns the voters that a range of set has after its shrink, if possible from remaining.
func (s *scheduler) chooseFewerVoters(set *copysetState, remaining []*storeState) []*storeState {
	if set.class.isSystem() {
		voters, _ := s.resizeVoters(set, remaining, s.remainingRackSizes.GetSystemVoterCount())
		return voters
	}
	if len(remaining) <= quorum.MinVoterCount {
		return s.addCandidates(set, slices.Clone(remaining), quorum.MinVoterCount)
	}
	class := set.class
	isEstablished := func(voters []*storeState) bool {
		if class == classHashed && s.hasHotSet() {
			return voters[0].hotCopyset != nil && containsAll(voters[0].hotCopyset.stores, voters)
		}
		if existing := findCopyset(class, voters); existing != nil {
			return !existing.isSurplus
		}
		return !slices.ContainsFunc(voters, func(store *storeState) bool { return store.getCopysetCount(class) >= class.getTargetCopysetCount() })
	}
	isSuited := func(store *storeState) bool { return store.isSuitedTo(class) }
	return chooseThreeVoters(remaining, func(a, b []*storeState) int {
		return cmp.Or(countFunc(b, isSuited)-countFunc(a, isSuited), compareBool(isEstablished(b), isEstablished(a)), sumReplicaCounts(class, a)-sumReplicaCounts(class, b))
	})
}

// chooseThreeVoters returns the three of stores that survive the most failures. compare orders equally safe choices.
func chooseThreeVoters(stores []*storeState, compare func(a, b []*storeState) int) []*storeState {
	var choices [][]*storeState
	for third := range stores {
		for second := range third {
			for first := range second {
				choices = append(choices, []*storeState{stores[first], stores[second], stores[third]})
			}
		}
	}
	hasDrainingMajority := func(voters []*storeState) bool {
		return countFunc(voters, isStoreDraining) >= quorum.GetMajority(len(voters))
	}
	isPreferred := (*storeState).isPreferred
	return slices.MinFunc(choices, func(a, b []*storeState) int {
		return cmp.Or(compareBool(hasDrainingMajority(a), hasDrainingMajority(b)), countRackPairs(a)-countRackPairs(b),
			countFunc(b, isPreferred)-countFunc(a, isPreferred), compare(a, b))
	})
}
