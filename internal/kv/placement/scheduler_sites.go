package placement

import (
	"slices"
	"time"

	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/replication/multiraft"
)

const (
	// failbackDelay, before scaling, is how long a store that has returned ranks after all others. Its rack may fail again,
	// and the first node to return must not get all leaders.
	failbackDelay = 10 * time.Second
	// maxPreferenceMoveCount bounds the running moves beyond which only the leaders that transfers need change their rack.
	maxPreferenceMoveCount = 1024
)

// getRackRank returns the index of rack in preferredRacks, or their count if it is not among them.
func getRackRank(preferredRacks []string, rack string) int {
	if index := slices.Index(preferredRacks, rack); index >= 0 {
		return index
	}
	return len(preferredRacks)
}

// getLastRank returns the rank of a store that is down or has just returned.
func getLastRank(preferredRacks []string) int { return len(preferredRacks) + 1 }

// rankStore sets the leaderRank of store, whose uptime is known. Without preferred racks, all ranks are zero.
func (l *leader) rankStore(store *storeState) {
	preferredRacks := l.getPreferredRacks()
	// The uptime of a store that has never failed starts at the election of this leader.
	hasReturned := l.clock-store.uptime > l.timing.Apply(stableUptime) && store.uptime < l.timing.Apply(failbackDelay)
	if store.leaderRank = getRackRank(preferredRacks, store.Rack); len(preferredRacks) > 0 && (hasReturned || !store.isLive) {
		store.leaderRank = getLastRank(preferredRacks)
	}
}

// siteRanking is what nodes and gateways learn of one scheduler run.
type siteRanking struct {
	// liveRacks are the preferred racks in which at least half of the nodes can lead, in their order.
	liveRacks []string
	// sites describes, for each store, that store and those that share a range with it.
	sites map[protocol.StoreID]multiraft.Sites
}

// canAttractLeaders differs from canTakeLeader in that it also holds just after the election of the placement leader.
func (s *storeState) canAttractLeaders() bool {
	return s.isLive && s.State == StateActive && !s.isAvoided
}

func (s *clusterState) listLiveRacks() []string {
	margins := make(map[string]int)
	for _, store := range s.stores {
		if store.canAttractLeaders() && store.leaderRank < len(s.preferredRacks) {
			margins[store.Rack]++
		} else if store.isMember() {
			margins[store.Rack]--
		}
	}
	return slices.DeleteFunc(slices.Clone(s.preferredRacks), func(rack string) bool {
		margin, hasNodes := margins[rack]
		return !hasNodes || margin < 0
	})
}

func (s *clusterState) buildRanking() *siteRanking {
	if len(s.preferredRacks) == 0 {
		return &siteRanking{}
	}
	ranking := &siteRanking{liveRacks: s.listLiveRacks(), sites: make(map[protocol.StoreID]multiraft.Sites, len(s.stores))}
	for _, store := range s.stores {
		ranking.sites[store.Store] = s.describeSites(store)
	}
	return ranking
}

func (s *clusterState) describeSites(store *storeState) multiraft.Sites {
	sites := multiraft.Sites{RankedStores: make([][]protocol.StoreID, getLastRank(s.preferredRacks)+1)}
	for _, set := range store.copysets {
		for _, peer := range set.stores {
			// The rack of a store is unknown until its first report.
			if ranked := &sites.RankedStores[peer.leaderRank]; peer.Name != "" && !slices.Contains(*ranked, peer.Store) {
				if *ranked = append(*ranked, peer.Store); peer.Rack == store.Rack {
					sites.LocalStores = append(sites.LocalStores, peer.Store)
				}
			}
		}
	}
	return sites
}

// selectBestRanked returns those of stores that have the lowest leaderRank among them.
func selectBestRanked(stores []*storeState) []*storeState {
	return slices.DeleteFunc(slices.Clone(stores), func(store *storeState) bool {
		return slices.ContainsFunc(stores, func(other *storeState) bool { return other.leaderRank < store.leaderRank })
	})
}

// findPreferredLeader returns the best of voters in a rack that precedes that of leader, or nil.
func (s *clusterState) findPreferredLeader(voters []*storeState, leader *storeState) (best *storeState) {
	rackRank := getRackRank(s.preferredRacks, leader.Rack)
	for _, store := range voters {
		if store.leaderRank < rackRank && store.canAttractLeaders() && (best == nil || compareAsLeaders(store, best) < 0) {
			best = store
		}
	}
	return best
}

// planRackPreference moves each leader to the first preferred rack that has a voter which can lead.
func (s *scheduler) planRackPreference() {
	if len(s.preferredRacks) == 0 {
		return
	}
	// An operator's transfer holds both its stores. The moves of this run must not hold each other up.
	wasHeld := make(map[*storeState]bool, len(s.stores))
	for _, store := range s.stores {
		wasHeld[store] = store.isHeld
	}
	var movePlacementLeader func()
	for _, store := range s.stores {
		if store.Name == "" || store.State != StateActive || store.report.LeaderCount == 0 ||
			!slices.ContainsFunc(store.copysets, func(set *copysetState) bool { return s.findPreferredLeader(set.stores, store) != nil }) {
			continue
		}
		s.sampledStores = append(s.sampledStores, store.Store)
		for _, led := range store.report.Leaders {
			if led.Load <= s.idleLeaderWeight && !isSystemKey(led.StartKey) && len(s.isMoving) >= maxPreferenceMoveCount {
				continue
			}
			descriptor, set := s.findLedRange(led)
			if set == nil {
				continue
			}
			target := s.findPreferredLeader(set.listVoters(), store)
			if target == nil || wasHeld[store] && wasHeld[target] {
				continue
			}
			moveLeader := func() {
				s.moveLeader(&move{reason: reasonRackPreference, descriptor: descriptor}, store, target, led.Load)
			}
			if set.class == classPlacement {
				movePlacementLeader = moveLeader
			} else {
				moveLeader()
			}
		}
	}
	// Its successor schedules nothing for up to a second, during which transfers would need leaders in two racks.
	if movePlacementLeader != nil && !slices.ContainsFunc(s.moves, func(planned *move) bool { return planned.reason == reasonRackPreference }) {
		movePlacementLeader()
	}
}
