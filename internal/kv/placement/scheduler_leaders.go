package placement

import (
	"cmp"
	"slices"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/network/protocol"
)

// Leader weights are in operations per second.
const (
	// An idle leader weighs maxIdleLeaderWeight, but less where that would make the mean store's
	// idle leaders weigh more than maxIdleStoreWeight and hide its load.
	maxIdleLeaderWeight = 100
	maxIdleStoreWeight  = 1000
	// A leader moves only if its old store stays heavier than its new store was by this margin.
	minLeaderMargin      = 200
	leaderMarginFraction = 0.25
	// spanningMarginFraction replaces it while the hot set spans the cluster, whose busiest node then limits it.
	spanningMarginFraction = 0.1
)

// tailSurplusFactor is between the load of one tail and that of two, which are equally busy.
const tailSurplusFactor = 1.5

// imbalanceRunCount is the number of scheduler runs for which moving a leader must have been
// worthwhile, so that a burst of load or a short outage moves none.
const imbalanceRunCount = 40

func (s *scheduler) computeLeaderWeights() {
	liveCount, leaderCount := max(1, countFunc(s.stores, isStoreLive)), 0
	leadingCount := countFunc(s.stores, func(store *storeState) bool {
		return store.isLive && (store.role == RoleMixed || store.role == RoleHotLeader)
	})
	for _, store := range s.stores {
		leaderCount += store.report.LeaderCount
		if store.isSuitedTo(classHashed) {
			s.meanLoad += store.report.Load / float64(max(1, leadingCount))
		}
	}
	s.idleLeaderWeight = min(maxIdleLeaderWeight, maxIdleStoreWeight*float64(liveCount)/float64(max(1, leaderCount)))
	for _, store := range s.stores {
		store.leaderWeight = store.report.Load + s.idleLeaderWeight*float64(store.report.LeaderCount)
		for _, led := range store.report.Leaders {
			if isEvidenceKey(led.StartKey) {
				store.tailLoad += led.Load
			}
		}
	}
}

func isEvidenceKey(key []byte) bool {
	return len(key) > 0 && keyspace.GetTable(key) == keyspace.TableEvidence
}

func (s *storeState) canTakeLeader() bool { return s.isStable && !s.isAvoided }

// canTakeLeaderOf reports whether balancing may move a leader from source to the store.
func (s *storeState) canTakeLeaderOf(source *storeState) bool {
	return s.canTakeLeader() && s.leaderRank <= source.leaderRank
}

// compareAsLeaders orders stores by preference for a further leader.
func compareAsLeaders(a, b *storeState) int {
	return cmp.Or(cmp.Compare(a.report.Health.Severity, b.report.Health.Severity), compareBool(a.isAvoided, b.isAvoided), a.leaderRank-b.leaderRank,
		compareBool(a.role == RoleHotFollower, b.role == RoleHotFollower), cmp.Compare(a.leaderWeight, b.leaderWeight))
}

// findLightestLeader returns the store, other than excluded, that should take a leader, or nil.
func findLightestLeader(stores []*storeState, excluded protocol.StoreID) (best *storeState) {
	for _, store := range stores {
		if store.Store != excluded && store.isLive && store.State == StateActive && (best == nil || compareAsLeaders(store, best) < 0) {
			best = store
		}
	}
	return best
}

// getRoleWithoutBalancing returns the role to which balancing gives no leader. With colocated gateways it moves only
// those that transfers do not write, and spares the machines that run one.
func (s *scheduler) getRoleWithoutBalancing() NodeRole {
	if s.hotSet.LeaderCount > 0 {
		return RoleHotLeader
	}
	return RoleHotFollower
}

// findBalanceTarget returns the store of set that should take a leader of source for balance, or nil.
func (s *scheduler) findBalanceTarget(set *copysetState, source *storeState) *storeState {
	switch {
	case s.hotSet.LeaderCount == 0:
		return findLightestLeader(set.stores, source.Store)
	case set.class == classHashed || set.class == classTail && s.sharesTailWithHotSet():
		return nil // planColocatedLeaders places it.
	}
	return findLightestLeader(slices.DeleteFunc(slices.Clone(set.stores), isHotLeader), source.Store)
}

// improvesBalance reports whether moving a leader with load from one store to another is worthwhile.
// A tail keeps leaders from coming but makes none leave, because it moves on at its next split, unless all nodes lead one.
func (s *scheduler) improvesBalance(from, to *storeState, load float64) bool {
	if to == nil || !to.canTakeLeaderOf(from) || to.role == s.getRoleWithoutBalancing() {
		return false
	}
	lastingWeight, marginFraction := from.leaderWeight-from.tailLoad, leaderMarginFraction
	if s.hotSet.SpansCluster {
		lastingWeight, marginFraction = from.leaderWeight, spanningMarginFraction
	}
	margin := max(minLeaderMargin, marginFraction*lastingWeight)
	return lastingWeight-to.leaderWeight > load+s.idleLeaderWeight+margin
}

// hasTooManyLeaders reports whether store has a much higher leader weight than a store that could take one of its leaders.
func (s *scheduler) hasTooManyLeaders(store *storeState) bool {
	return slices.ContainsFunc(store.copysets, func(set *copysetState) bool {
		return slices.ContainsFunc([]rangeClass{classHashed, classCold, classArchive, classFinal}, set.holdsRanges) &&
			s.improvesBalance(store, s.findBalanceTarget(set, store), 0)
	})
}

// planLeaders drains the leaders of stores that are not active and balances those of the others.
func (s *scheduler) planLeaders() {
	for _, store := range s.stores {
		switch {
		case !store.isLive || store.Name == "":
		case store.State != StateActive:
			s.sampledStores = append(s.sampledStores, store.Store)
			s.drainLeaders(store)
		case store.isOverloaded:
			s.relieveOverload(store)
		case store.isStable:
			s.separateSystemLeaders(store)
			if !store.hasMisplacedLeader && !s.spreadTails(store) && !s.relieveFollower(store) && !s.spreadAccounts(store) && s.hasTooManyLeaders(store) {
				s.sampledStores = append(s.sampledStores, store.Store)
				s.balanceLeaders(store)
			}
		}
	}
}

// findLedRange returns the descriptor and voters of a reported leader, or nil if it cannot move now.
func (s *scheduler) findLedRange(led leaderReport) (*protocol.Descriptor, *copysetState) {
	if s.isMoving[led.ID] {
		return nil, nil
	}
	descriptor := s.directory.findRange(led.StartKey)
	if descriptor == nil || descriptor.ID != led.ID {
		return nil, nil
	}
	return descriptor, s.copysetsByID[newCopyset(descriptor).id]
}

func (s *scheduler) moveLeader(planned *move, from, to *storeState, load float64) {
	planned.oldLeader, planned.newLeader = from.Store, to.GetLocation()
	from.leaderWeight -= load + s.idleLeaderWeight
	to.leaderWeight += load + s.idleLeaderWeight
	s.addMove(planned)
}

func (s *scheduler) drainLeaders(store *storeState) {
	for _, led := range store.report.Leaders {
		if descriptor, set := s.findLedRange(led); set != nil {
			if target := cmp.Or(s.findColocatedLeader(descriptor, set.listVoters()), findLightestLeader(set.listVoters(), store.Store)); target != nil {
				s.moveLeader(&move{reason: reasonDrain, descriptor: descriptor}, store, target, led.Load)
			}
		}
	}
}

// separateSystemLeaders moves the placement leader off the store of the oracle leader, whose event
// loop it would delay.
func (s *scheduler) separateSystemLeaders(store *storeState) {
	findTable := func(table keyspace.Table) int {
		return slices.IndexFunc(store.report.Leaders, func(led leaderReport) bool { return slices.Equal(led.StartKey, table.GetStartKey()) })
	}
	if store.isHeld || findTable(keyspace.TableOracle) < 0 || findTable(keyspace.TablePlacement) < 0 {
		return
	}
	descriptor, set := s.findLedRange(store.report.Leaders[findTable(keyspace.TablePlacement)])
	if set == nil {
		return
	}
	if target := findLightestLeader(set.listVoters(), store.Store); target != nil && target.canTakeLeaderOf(store) {
		s.moveLeader(&move{reason: reasonLeaders, descriptor: descriptor}, store, target, 0)
	}
}

// spreadTails reports whether store leads at least two busy tails more than another voter of one of
// them, and moves that tail once this has lasted.
func (s *scheduler) spreadTails(store *storeState) bool {
	for _, led := range store.report.Leaders {
		if !isEvidenceKey(led.StartKey) || led.Load < s.settings.SplitOperationRate || store.tailLoad <= tailSurplusFactor*led.Load {
			continue
		}
		descriptor, set := s.findLedRange(led)
		if set == nil || !set.isSettled {
			continue
		}
		target := findLightestLeader(slices.DeleteFunc(slices.Clone(set.stores), func(other *storeState) bool {
			return !other.canTakeLeaderOf(store) || store.tailLoad-other.tailLoad <= tailSurplusFactor*led.Load
		}), store.Store)
		if target == nil {
			continue
		}
		s.imbalancedStores = append(s.imbalancedStores, store.Store)
		if !store.isHeld && !target.isHeld && store.imbalancedRunCount >= imbalanceRunCount {
			s.moveLeader(&move{reason: reasonLoad, descriptor: descriptor}, store, target, led.Load)
		}
		return true
	}
	return false
}

// relieveFollower reports whether store is a hot follower that leads active hashed ranges, as after a
// failover, and moves those leaders once this has lasted.
func (s *scheduler) relieveFollower(store *storeState) (isLeading bool) {
	if store.role != RoleHotFollower || s.hotSet.LeaderCount > 0 {
		return false
	}
	for _, led := range store.report.Leaders {
		descriptor, set := s.findLedRange(led)
		if set == nil || !set.holdsRanges(classHashed) {
			continue
		}
		target := findLightestLeader(set.stores, store.Store)
		if target == nil || target.role != RoleHotLeader || !target.canTakeLeaderOf(store) {
			continue
		}
		if isLeading = true; !store.isHeld && !target.isHeld && store.imbalancedRunCount >= imbalanceRunCount {
			s.moveLeader(&move{reason: reasonRole, descriptor: descriptor}, store, target, led.Load)
		}
	}
	if isLeading {
		s.imbalancedStores = append(s.imbalancedStores, store.Store)
	}
	return isLeading
}

// balanceLeaders moves at most one leader of store.
func (s *scheduler) balanceLeaders(store *storeState) {
	isImbalanced := false
	for _, led := range store.report.Leaders {
		// Every transfer needs the oracle and the tail, so their load alone does not move them.
		if len(led.StartKey) == 0 || isSystemKey(led.StartKey) || isEvidenceKey(led.StartKey) && led.Load > 0 || s.isSpreadByShare(led) {
			continue
		}
		descriptor, set := s.findLedRange(led)
		if set == nil || !set.isSettled {
			continue
		}
		planned := &move{reason: reasonLeaders, descriptor: descriptor}
		if led.Load > s.idleLeaderWeight {
			planned.reason = reasonLoad
		}
		target := s.findBalanceTarget(set, store)
		if !s.improvesBalance(store, target, led.Load) {
			continue
		}
		if isImbalanced = true; store.isHeld || store.imbalancedRunCount < imbalanceRunCount {
			break
		}
		if !target.isHeld {
			s.moveLeader(planned, store, target, led.Load)
			break
		}
	}
	if isImbalanced {
		s.imbalancedStores = append(s.imbalancedStores, store.Store)
	}
}
