package placement

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/network/quorum"
)

// A gateway is colocated if it shares the machine of a node. A transfer that it coordinates for a range which that node
// leads crosses the network less often, and waits for fewer machines (journal/decisions/colocated-gateways.md). Once one gateway
// is colocated, the hot set therefore has as few copysets and leaders as the load allows, and prefers such nodes.

const (
	// colocatedLeaderCapacity is the usage, by load or by reads, at which a colocated leader and its gateway fill their machine.
	colocatedLeaderCapacity = 2
	// colocatedLeaderLimit is reportFeedback.ActiveLeaderLimit for the members, whose leaders move together.
	colocatedLeaderLimit = 64
	// rejoinUptime, before scaling, is how long a colocated standby must have been live before data is copied for its sake.
	rejoinUptime = time.Minute
	// colocationTimeout, before scaling, is how long the layout outlasts its last gateway. It covers a replacement, and the first start.
	colocationTimeout = time.Minute
)

func (l *leader) markColocatedStores(state *clusterState) {
	for _, process := range l.processes.entries.Values() {
		registered, found := l.registry.byName.Get(process.Node)
		if !found || !process.IsGateway || registered.State == StateDecommissioning {
			continue
		}
		store := state.storesByID[registered.Store]
		announced, isAnnounced := l.announcements.Get(process.Name)
		store.hasGateway = true
		store.hasReadyGateway = store.hasReadyGateway || !l.isGatewayDown(process.Name) && (!isAnnounced || announced.isReady())
		l.colocationTime = l.clock
	}
	hasAnyGateway := slices.ContainsFunc(l.processes.entries.Values(), func(process processEntry) bool { return process.IsGateway })
	state.isColocated = slices.ContainsFunc(state.stores, hasGateway) ||
		l.hotSet.LeaderCount > 0 && (!hasAnyGateway || l.clock-l.colocationTime < l.timing.Apply(colocationTimeout))
}

func hasGateway(store *storeState) bool { return store.hasGateway }

// leadsOracleBesideGateway identifies the colocated leader of an idle cluster, which reports no other hot range.
func (s *storeState) leadsOracleBesideGateway() bool {
	return s.hasGateway && slices.ContainsFunc(s.report.Leaders, func(led leaderReport) bool { return slices.Equal(led.StartKey, keyspace.TableOracle.GetStartKey()) })
}

func isHotLeader(store *storeState) bool { return store.role == RoleHotLeader }

// hasStandbys reports whether some nodes are outside the hot set, and replace a member soon after its failure.
func (s *clusterState) hasStandbys() bool {
	return s.hasHotSet() && !s.hotSet.SpansCluster && s.nodeCount > s.hotSet.getVoterCount()*len(s.hotSet.Copysets)
}

// sharesTailWithHotSet reports whether hot members hold voters of the first tail, so that one machine can lead all that a transfer
// writes. Beside several copysets a transfer needs other machines anyway, and three voters would have to copy each full range.
func (s *clusterState) sharesTailWithHotSet() bool {
	return s.hotSet.LeaderCount > 0 && len(s.hotSet.Copysets) == 1 && s.hotSet.HasSixVoters
}

// getColocatedCopysetLimit returns 0 unless the cluster has the colocated layout. Only full disks end that.
func (s *scheduler) getColocatedCopysetLimit(capacity hotCapacity, diskDemand float64) int {
	if !s.isColocated {
		return 0
	}
	limit := capacity.getColocatedCopysetLimit()
	if s.hotSet.LeaderCount == 0 {
		diskDemand *= growthSlack
	} else if count := len(s.hotSet.Copysets); capacity.canKeepHotSet(count) {
		limit = max(limit, count)
	}
	if diskDemand > float64(limit) && limit*capacity.voterCount < capacity.rackSizes.CountNodes() {
		return 0
	}
	return limit
}

// sizeColocatedHotSet is sizeHotSet for the colocated layout. Its size does not follow the tails, which a bulk load multiplies.
func (s *scheduler) sizeColocatedHotSet(limit int, loadDemand, dataDemand float64) int {
	hot := &s.hotSet
	hot.LoadCopysetCount = min(limit, s.adjustCopysetCount(&s.loadHistory, hot.LoadCopysetCount, max(1, s.settings.MinHotCopysets), loadDemand))
	hot.CopysetCount = min(limit, s.adjustCopysetCount(&s.dataHistory, hot.CopysetCount, hot.LoadCopysetCount, dataDemand))
	hot.ExceedsCaches, hot.AllMembersLead, hot.SpansCluster = s.exceedsCaches(), false, false
	load, nominalLoad, reads := s.measureLeaderDemand()
	leaderCount := s.leaderHistory.adjustCount(max(1, hot.LeaderCount), max(load, reads)/colocatedLeaderCapacity, s.clock, s.leaderShrinkAfter)
	// The nodes have averaged their counts over seconds, and one leader does not survive a step in the load for long. Only late timers flap.
	if demand := max(nominalLoad, reads) / colocatedLeaderCapacity; demand > float64(leaderCount) {
		leaderCount = int(math.Ceil(growthSlack * demand))
	}
	hot.LeaderCount = min(max(1, leaderCount), quorum.MaxVoterCount)
	return hot.CopysetCount
}

// countLeaders returns how many stores at the start of the leaderOrder of hot lead.
func (s *clusterState) countLeaders(hot *hotCopyset) int {
	count := max(1, s.hotSet.LeaderCount)
	// A member without a gateway adds a round trip, so it leads only once the others lack half of the capacity.
	if gatewayCount := countFunc(hot.stores, hasGateway); count < 2*gatewayCount {
		count = min(count, gatewayCount)
	}
	if s.hotSet.LeaderCount > 0 && s.hotSet.ExceedsCaches {
		count = max(count, copysetCapacity)
	}
	return min(count, len(hot.stores))
}

// admitColocatedStandby exchanges one of members for a colocated standby, if they lack one for a leader or its successor.
// It waits for the ranges to arrive on members. Each exchange adds a colocated member, so it cannot repeat.
func (s *scheduler) admitColocatedStandby(selection *hotSelection, members []*storeState) {
	if len(members) == 0 || s.replicaMoveCount > 0 || countFunc(members, hasGateway) > s.hotSet.LeaderCount || s.hotSet.LeaderCount == 0 ||
		findCopyset(classHashed, members) == nil || slices.ContainsFunc(members, func(member *storeState) bool { return !member.isStable }) {
		return
	}
	candidates := *selection
	candidates.stores = slices.DeleteFunc(slices.Clone(s.stores), func(store *storeState) bool {
		return !store.hasReadyGateway || store.isAvoided || store.uptime < s.rejoinUptime
	})
	for _, member := range slices.Backward(slices.SortedStableFunc(slices.Values(members), func(a, b *storeState) int { return cmp.Compare(b.getHashedLoad(), a.getHashedLoad()) })) {
		if member.hasGateway {
			continue
		}
		others := removeStore(members, member)
		selection.setMember(member, false)
		if standby := candidates.findStandby(others); standby != nil && selection.compareSpread(standby, member, others) <= 0 {
			members[slices.Index(members, member)] = standby
			selection.setMember(standby, true)
			return
		}
		selection.setMember(member, true)
	}
}

// isSharedTail reports whether a hot leader should lead the tail with the evidence key startKey.
func (s *clusterState) isSharedTail(startKey []byte) bool {
	return s.sharesTailWithHotSet() && isFirstTail(startKey)
}

// addHotLeadersToTail extends the voters of a new tail with the members that lead or would succeed, as far as the racks allow.
func (s *scheduler) addHotLeadersToTail(voters []*storeState, voterCount int) []*storeState {
	for _, store := range s.hotCopysets[0].leaderOrder {
		if len(voters) < voterCount && !slices.Contains(voters, store) && store.canBalance(classTail) && countRack(voters, store.Rack) < quorum.GetRackShare(voterCount, len(s.racks)) {
			voters = append(voters, store)
		}
	}
	return voters
}
