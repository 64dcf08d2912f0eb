package placement

import (
	"cmp"
	"slices"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/network/protocol"
)

// With colocated gateways, the leaders of a hot copyset get equal shares of each table's hash space. Shares do not
// vary with the load, so no leader moves while the same members lead.

// strayRunCount replaces imbalanceRunCount for the few leaders that an election has separated from the others.
const strayRunCount = 10

// tableShare identifies the ranges of one table that one store leads.
type tableShare struct {
	store *storeState
	table keyspace.Table
}

// ledRange is a reported leader of an active range that transfers write.
type ledRange struct {
	descriptor *protocol.Descriptor
	set        *copysetState
	tableShare
	load float64
}

// listLedRanges returns the ranges of the hot set's leaders that can move now, and the getRangeWeight that each store will lead.
func (s *scheduler) listLedRanges() (ranges []ledRange, weights map[tableShare]int64) {
	weights = make(map[tableShare]int64)
	for _, store := range s.stores {
		for _, led := range store.report.Leaders {
			descriptor, set := s.findLedRange(led)
			if set == nil || !set.class.isWrittenByTransfers() || led.Load == 0 && !set.class.isSystem() {
				continue
			}
			share := tableShare{store, keyspace.GetTable(led.StartKey)}
			ranges, weights[share] = append(ranges, ledRange{descriptor, set, share, led.Load}), weights[share]+getRangeWeight(descriptor)
		}
	}
	return ranges, weights
}

// planColocatedLeaders moves the leaders of a store together, once some have been misplaced for getMoveDelay runs.
func (s *scheduler) planColocatedLeaders() {
	if s.hotSet.LeaderCount == 0 {
		return
	}
	// The moves of this run must not hold each other up.
	wasHeld := make(map[*storeState]bool, len(s.stores))
	for _, store := range s.stores {
		wasHeld[store] = store.isHeld
	}
	ranges, weights := s.listLedRanges()
	for _, led := range ranges {
		source := led.store
		if !source.isStable || source.State != StateActive || source.isOverloaded || !led.set.isSettled {
			continue
		}
		target := s.findShareTarget(led, weights)
		if target == nil || !target.canKeepLeaders || target.leaderRank > source.leaderRank {
			continue
		}
		if !source.hasMisplacedLeader {
			source.hasMisplacedLeader, s.imbalancedStores = true, append(s.imbalancedStores, source.Store)
		}
		if !wasHeld[source] && !wasHeld[target] && source.imbalancedRunCount >= getMoveDelay(source, target) {
			weights[led.tableShare] -= getRangeWeight(led.descriptor)
			weights[tableShare{target, led.table}] += getRangeWeight(led.descriptor)
			s.moveLeader(&move{reason: reasonRole, descriptor: led.descriptor}, source, target, led.load)
		}
	}
}

// getMoveDelay returns the scheduler runs for which a leader must have belonged on target.
func getMoveDelay(source, target *storeState) int {
	switch {
	case isHotLeader(source) && source.hasReadyGateway == target.hasReadyGateway:
		return 0 // The number of leaders has risen, or one has been replaced.
	case target.isIncumbent && !source.isIncumbent:
		return strayRunCount
	}
	return imbalanceRunCount
}

// findShareTarget returns the store that should lead a range instead of led.store, or nil. A move between two
// hot leaders lowers the sum of their squared shares, so such moves end.
func (s *scheduler) findShareTarget(led ledRange, weights map[tableShare]int64) *storeState {
	if led.set.class != classHashed {
		if isHotLeader(led.store) {
			return nil
		}
		return s.findColocatedLeader(led.descriptor, led.set.stores)
	}
	candidates := slices.DeleteFunc(slices.Clone(led.set.stores), func(store *storeState) bool {
		return !isHotLeader(store) || !store.canKeepLeaders || store.State != StateActive || store.leaderRank > led.store.leaderRank
	})
	// Only the leader of a request range saves a round trip with its gateway, so the other leaders take accounts.
	hasReadyGateway := func(store *storeState) bool { return store.hasReadyGateway }
	if led.table == keyspace.TableRequest && slices.ContainsFunc(candidates, hasReadyGateway) {
		candidates = slices.DeleteFunc(candidates, func(store *storeState) bool { return !store.hasReadyGateway })
	}
	if len(candidates) == 0 {
		return nil
	}
	getWeight := func(store *storeState) int64 { return weights[tableShare{store, led.table}] }
	target := slices.MinFunc(candidates, func(a, b *storeState) int { return cmp.Compare(getWeight(a), getWeight(b)) })
	ownWeight := getWeight(led.store)
	if slices.Contains(candidates, led.store) && ownWeight-getWeight(target)-ownWeight/weightToleranceDivisor <= getRangeWeight(led.descriptor) {
		return nil
	}
	return target
}

// findColocatedLeader returns the hot leader among voters that should take a range from another store, or nil.
func (s *scheduler) findColocatedLeader(descriptor *protocol.Descriptor, voters []*storeState) *storeState {
	class := getRangeClass(descriptor)
	if s.hotSet.LeaderCount == 0 || !class.belongsOnHotSet() && (class != classTail || !s.isSharedTail(descriptor.StartKey)) {
		return nil
	}
	return findLightestLeader(slices.DeleteFunc(slices.Clone(voters), func(store *storeState) bool { return !isHotLeader(store) || !store.canKeepLeaders }), 0)
}
