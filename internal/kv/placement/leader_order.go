package placement

import (
	"cmp"
	"slices"

	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/network/versions"
)

// orderLeaders sets the leaderOrder of the copyset at index. The members that lead most already come first, also on
// probation, so the leaders do not move again when a failed or degraded member returns.
func (h *hotCopyset) orderLeaders(index, leaderCount int) {
	totalLoad := sumHashedLoads(h.stores)
	for _, store := range h.stores {
		store.isIncumbent = 2*store.getHashedLoad()*float64(leaderCount) > totalLoad
	}
	isFit := func(store *storeState) bool {
		return store.State == StateActive && (store.canTakeLeader() || store.isIncumbent && store.canKeepLeaders)
	}
	compareFitness := func(a, b *storeState) int {
		return cmp.Or(compareBool(isFit(b), isFit(a)), a.leaderRank-b.leaderRank, compareBool(b.hasReadyGateway, a.hasReadyGateway))
	}
	// Members are in rack order, so the rotation spreads the leaders of new copysets over the racks.
	h.leaderOrder = rotateSlice(h.stores, index)
	slices.SortStableFunc(h.leaderOrder, func(a, b *storeState) int {
		return cmp.Or(compareFitness(a, b), cmp.Compare(b.getHashedLoad(), a.getHashedLoad()),
			compareBool(b.leadsOracleBesideGateway(), a.leadsOracleBesideGateway()), b.report.LeaderCount-a.report.LeaderCount)
	})
	// Nodes campaign in this order, so that of the successors must not change with their load. The first can also take over the tail.
	slices.SortFunc(h.leaderOrder[leaderCount:], func(a, b *storeState) int {
		return cmp.Or(compareFitness(a, b), compareBool(b.replicaCounts[classTail] > 0, a.replicaCounts[classTail] > 0), cmp.Compare(a.Store, b.Store))
	})
}

// listSuccessors returns multiraft.Sites.Successors for each member of the hot set and voter of a shared tail, unless all members lead.
func (s *clusterState) listSuccessors() map[protocol.StoreID][]protocol.StoreID {
	if s.hotSet.AllMembersLead || s.version < versions.LeaderSuccessors {
		return nil
	}
	successors := make(map[protocol.StoreID][]protocol.StoreID)
	for _, hot := range s.hotCopysets {
		var order []protocol.StoreID
		for _, store := range hot.listSuccessors() {
			order = append(order, store.Store)
		}
		for _, store := range s.stores {
			if store.hotCopyset == hot || s.sharesTailWithHotSet() && store.replicaCounts[classTail] > 0 {
				successors[store.Store] = order
			}
		}
	}
	return successors
}

// listSuccessors prefers a follower to another leader, which would have twice the load.
func (h *hotCopyset) listSuccessors() []*storeState {
	if countFunc(h.stores, isHotLeader) == 1 {
		return h.leaderOrder
	}
	return slices.SortedStableFunc(slices.Values(h.leaderOrder), func(a, b *storeState) int {
		return cmp.Or(compareBool(b.canTakeLeader(), a.canTakeLeader()), compareBool(b.hasReadyGateway, a.hasReadyGateway), compareBool(isHotLeader(a), isHotLeader(b)))
	})
}
