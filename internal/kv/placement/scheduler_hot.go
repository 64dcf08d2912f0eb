package placement

import (
	"cmp"
	"reflect"
	"slices"

	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/network/quorum"
)

// Two hot copysets are balanced if their weights differ by at most the larger over weightToleranceDivisor.
const weightToleranceDivisor = 10

// planHotSet decides the size and the members of the hot set. The rest of the run works toward the result.
func (s *scheduler) planHotSet() (isDecided bool) {
	// A cluster that is starting keeps its hashed ranges where they are only if their stores have reported.
	if !s.directory.isComplete() || !s.hasHotSet() && slices.ContainsFunc(s.stores, func(store *storeState) bool {
		return store.replicaCounts[classHashed] > 0 && store.Name == "" && store.downtime < s.hotReplaceAfter && !store.needsReplacement
	}) {
		return false
	}
	previous := s.hotSet
	s.decideVoterCount()
	var copysets [][]*storeState
	if count := s.sizeHotSet(); count > 0 {
		copysets = s.chooseHotCopysets(count)
	}
	s.hotSet.Copysets = nil
	for _, members := range copysets {
		var storeIDs []protocol.StoreID
		slices.SortFunc(members, func(a, b *storeState) int { return cmp.Or(cmp.Compare(a.Rack, b.Rack), cmp.Compare(a.Store, b.Store)) })
		for _, member := range members {
			storeIDs = append(storeIDs, member.Store)
		}
		s.hotSet.Copysets = append(s.hotSet.Copysets, storeIDs)
	}
	if !reflect.DeepEqual(previous, s.hotSet) {
		s.hotSet.Revision++
		s.assignRoles()
	}
	return true
}

// hotSelection tracks the members while chooseHotCopysets changes them.
type hotSelection struct {
	stores        []*storeState
	voterCount    int
	isMember      map[*storeState]bool
	machineCounts map[string]int
}

func (h *hotSelection) setMember(store *storeState, isMember bool) {
	if h.isMember[store] = isMember; isMember {
		h.machineCounts[store.machine]++
	} else {
		h.machineCounts[store.machine]--
	}
}

// compareSpread orders two candidates for a copyset with the members others: by rack, then by machine.
func (h *hotSelection) compareSpread(a, b *storeState, others []*storeState) int {
	return cmp.Or(countRack(others, a.Rack)-countRack(others, b.Rack), h.machineCounts[a.machine]-h.machineCounts[b.machine])
}

// findStandby returns the best store to join the members others, or nil.
func (h *hotSelection) findStandby(others []*storeState) (best *storeState) {
	for _, store := range h.stores {
		if !h.isMember[store] && store.isPreferred() && store.isStable && !store.isUnreachableFrom(others) && hasRoomInRack(others, store.Rack, h.voterCount) && (best == nil || cmp.Or(
			h.compareSpread(store, best, others),
			compareBool(store.isAvoided, best.isAvoided),
			compareBool(best.hasReadyGateway, store.hasReadyGateway),
			best.replicaCounts[classHashed]-store.replicaCounts[classHashed],
			store.replicaCounts[classTail]-best.replicaCounts[classTail],
			store.replicaCounts[classPlacement]-best.replicaCounts[classPlacement],
			cmp.Compare(store.loopDelay, best.loopDelay),
			store.countColdReplicas()-best.countColdReplicas(),
		) < 0) {
			best = store
		}
	}
	return best
}

func (s *storeState) countColdReplicas() int {
	return s.replicaCounts[classCold] + s.replicaCounts[classArchive] + s.replicaCounts[classFinal]
}

func sumHashedLoads(stores []*storeState) (load float64) {
	for _, store := range stores {
		load += store.getHashedLoad()
	}
	return load
}

// replaceMembers replaces each member that has failed, or for which a standby is in a better rack or
// machine. The latter lowers the number of pairs that share one, so it cannot repeat.
func (h *hotSelection) replaceMembers(members []*storeState) {
	for index, member := range members {
		others, hasFailed := removeStore(members, member), member.isLost || member.isOutOfSpace() || member.isUnreachableFrom(members)
		h.setMember(member, false)
		if standby := h.findDegradedReplacement(member, others); standby != nil {
			members[index] = standby
		} else if member.needsReplacement || hasFailed || countRack(others, member.Rack)+h.machineCounts[member.machine] > 0 {
			standby := h.findStandby(others)
			if standby != nil && (member.needsReplacement || h.compareSpread(standby, member, others) < 0 ||
				hasFailed && countRack(others, standby.Rack) <= countRack(others, member.Rack)) {
				members[index] = standby
			}
		}
		h.setMember(members[index], true)
	}
}

// chooseHotCopysets returns up to count copysets: the current ones, then those that
// already hold hashed ranges, then new ones.
func (s *scheduler) chooseHotCopysets(count int) (copysets [][]*storeState) {
	voterCount := s.hotSet.getVoterCount()
	selection := hotSelection{stores: s.stores, voterCount: voterCount, isMember: make(map[*storeState]bool), machineCounts: make(map[string]int)}
	addCopyset := func(members []*storeState) {
		if len(copysets) < count {
			copysets = append(copysets, slices.Clone(members))
			for _, member := range members {
				selection.setMember(member, true)
			}
		}
	}
	for _, hot := range s.hotCopysets {
		if len(hot.stores) > voterCount {
			addCopyset(chooseThreeVoters(hot.stores, func(a, b []*storeState) int { return cmp.Compare(sumHashedLoads(b), sumHashedLoads(a)) }))
		} else {
			addCopyset(hot.stores)
		}
	}
	for _, set := range s.copysets {
		if set.holdsRanges(classHashed) && len(set.stores) == voterCount &&
			!slices.ContainsFunc(set.stores, func(store *storeState) bool { return selection.isMember[store] || store.Name == "" }) {
			addCopyset(set.stores)
		}
	}
	copysets = append(copysets, make([][]*storeState, count-len(copysets))...)
	for index, members := range copysets {
		selection.replaceMembers(members)
		s.admitColocatedStandby(&selection, members)
		for range voterCount - len(members) {
			if standby := selection.findStandby(members); standby != nil {
				selection.setMember(standby, true)
				members = append(members, standby)
			}
		}
		copysets[index] = members
	}
	return slices.DeleteFunc(copysets, func(members []*storeState) bool { return len(members) == 0 })
}

// findHotCopyset returns the hot copyset that has a majority of a range on stores, or nil.
func (s *scheduler) findHotCopyset(stores []*storeState) *hotCopyset {
	majority := quorum.GetMajority(min(max(len(stores), quorum.MinVoterCount), s.hotSet.getVoterCount()))
	for _, store := range stores {
		if store.hotCopyset != nil && countFunc(stores, func(other *storeState) bool { return other.hotCopyset == store.hotCopyset }) >= majority {
			return store.hotCopyset
		}
	}
	return nil
}

// planHotRanges brings each hashed range to a hot copyset, and then balances their weights. Each
// balancing move lowers the sum of the squared weights, so balancing ends and reverts no move.
func (s *scheduler) planHotRanges() {
	var strays []*copysetState
	for _, set := range s.copysets {
		if set.class != classHashed || set.rangeCount <= 0 {
			continue
		}
		hot := s.findHotCopyset(set.listVoters())
		if hot == nil {
			strays = append(strays, set)
			continue
		}
		hot.weight += set.weight
	}
	for _, set := range s.copysets {
		if set.class != classHashed {
			continue
		}
		for hot := s.findHotCopyset(set.stores); hot != nil && !containsAll(set.stores, hot.stores); {
			if s.moveToHotCopyset(set, hot, set.weight) == 0 {
				break
			}
		}
	}
	compareWeights := func(a, b *hotCopyset) int { return cmp.Compare(a.weight, b.weight) }
	ready := slices.DeleteFunc(slices.Clone(s.hotCopysets), func(hot *hotCopyset) bool {
		return countFunc(hot.stores, func(store *storeState) bool { return store.isPreferred() && store.isStable }) < s.hotSet.getVoterCount()
	})
	if len(ready) == 0 {
		return
	}
	for _, set := range strays {
		lightest := slices.MinFunc(ready, compareWeights)
		lightest.weight += s.moveToHotCopyset(set, lightest, set.weight)
	}
	if len(strays) > 0 {
		return
	}
	slices.SortStableFunc(ready, compareWeights)
	for index, receiver := range ready {
		for _, donor := range slices.Backward(ready[index+1:]) {
			source, difference := findCopyset(classHashed, donor.stores), donor.weight-receiver.weight
			if source != nil && difference > donor.weight/weightToleranceDivisor {
				// A heavier range would leave over half of the difference.
				weight := s.moveToHotCopyset(source, receiver, difference*3/4)
				donor.weight, receiver.weight = donor.weight-weight, receiver.weight+weight
			}
		}
	}
}

// moveToHotCopyset plans to move a range of at most maxWeight, and returns its weight, or 0 if it cannot.
func (s *scheduler) moveToHotCopyset(source *copysetState, hot *hotCopyset, maxWeight int64) int64 {
	if s.replicaMoveCount >= maxBalancingCount || !source.isMovable() || !isDestination(source, hot.stores) {
		return 0
	}
	// An outgoing leader hands over to the first new voter.
	voters := slices.Clone(hot.stores)
	slices.SortStableFunc(voters, compareAsLeaders)
	if !s.moveRange(reasonHotSet, source, voters, func(descriptor *protocol.Descriptor) bool { return getRangeWeight(descriptor) <= maxWeight }) {
		return 0
	}
	return getRangeWeight(s.moves[len(s.moves)-1].descriptor)
}
