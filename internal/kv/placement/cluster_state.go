package placement

import (
	"slices"
	"time"

	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/network/quorum"
	"github.com/kalden/kalden/internal/network/versions"
)

// clusterState is the input of the scheduler and of status queries.
type clusterState struct {
	settings     Settings
	version      versions.Version
	directory    *directory
	runningMoves []*move
	repair       *RepairStatus
	newTails     []newTail
	// preferredRacks is empty unless racks count as sites.
	preferredRacks []string
	// announcedTails is the latest count that a gateway has announced to this leader.
	announcedTails TailCount
	// clock is that of the leader, and the intervals are scaled by its timing.
	clock, hotReplaceAfter, leaderShrinkAfter, rejoinUptime time.Duration
	// The scheduler updates hotSet and the histories, and the leader keeps the results.
	hotSet                                                hotSet
	loadHistory, dataHistory, leaderHistory, cacheHistory demandHistory
	loadTrend                                             loadTrend
	hotCopysets                                           []*hotCopyset
	// isColocated is set while a gateway shares the machine of a node, and for colocationTimeout afterwards.
	isColocated bool
	// isLivenessKnown is false while a new leader still awaits the first report of some store.
	isLivenessKnown bool
	// nodeCount counts the stores for which isMember holds. hasSeveralRacks also covers decommissioned nodes.
	nodeCount       int
	hasSeveralRacks bool

	// stores holds the registered stores in name order, then the other stores that have replicas.
	stores       []*storeState
	storesByID   map[protocol.StoreID]*storeState
	copysets     []*copysetState
	copysetsByID map[copysetID]*copysetState
	// isWaiting holds the IDs of all copysetState.waitingRanges.
	isWaiting map[protocol.RangeID]bool
}

type storeState struct {
	registration
	// report is zero unless the store is live.
	report           report
	downtime, uptime time.Duration
	isLive           bool
	isStable         bool
	isHeld           bool
	// inheritedOutage is what earlier leaders measured of an outage that lasts, and outage is the scheduler's sum of that and downtime.
	inheritedOutage, outage outage
	// isReplacedAndRunning is set for a store that is not live, because its reports are refused, but still votes.
	isReplacedAndRunning bool
	// isProvingFences is set for a live, untrusted store until its uptime reaches fenceProofTimeout.
	isProvingFences bool
	// machine is the result of getMachine.
	machine string
	role    NodeRole
	// hotCopyset is nil unless the store is in the hot set.
	hotCopyset *hotCopyset
	// isIncumbent is set for a member that has over half of the load of a leader of hotCopyset.
	isIncumbent bool
	// acceptsColdRanges is set if the hot set has most disks of the cluster, which would otherwise stay empty.
	acceptsColdRanges bool
	// acceptsTails is set if the hot set spans the cluster, or the other nodes cannot hold all voters of a tail.
	acceptsTails bool
	// isAvoided is set while the loop delay of the store is too high or it is degraded, and for some time after either.
	isOverloaded, isAvoided bool
	// canKeepLeaders is set for a stable store that is not avoided, or only for its probation or a short delay.
	canKeepLeaders bool
	// hasGateway is set if a gateway of the cluster shares the store's machine, and hasReadyGateway while one is ready.
	hasGateway, hasReadyGateway bool
	// leaderRank orders stores by the preference for their racks. A lower one leads.
	leaderRank int
	// staysDegraded is set after degradedReplaceAfter.
	staysDegraded bool
	// loopDelay is that of the report, and at least minSignificantDelay.
	loopDelay time.Duration
	// delayFactor is the result of getDelayFactor, which the report's usage includes.
	delayFactor float64
	// imbalancedRunCount is that of the observation.
	imbalancedRunCount int
	copysets           []*copysetState
	replicaCounts      [classCount]int
	// isReportCurrent is false if the report is too old, precedes a closed connection, or contradicts the registration.
	isReportCurrent bool
	// voterCount counts the ranges in which the directory gives the store a role other than learner.
	voterCount int
	// unrecordedRangeCount counts the descriptors of the report that the directory lacks.
	unrecordedRangeCount int
	// failedSenders are the senders of the recent failedCopy values with this receiver.
	failedSenders []protocol.StoreID

	storePlan
}

type copysetState struct {
	copyset
	// stores is parallel to template.Replicas.
	stores []*storeState
	// isSettled is false during a membership change.
	isSettled bool
	// waitingRanges can have no leader although a quorum of the stores is live.
	waitingRanges []*protocol.Descriptor
	// isSurplus is set by the scheduler on a copyset that it is emptying.
	isSurplus bool
}

func (s *clusterState) addCopyset(set copyset) {
	added := &copysetState{copyset: set, isSettled: true}
	added.rangeCount, added.weight = 0, 0
	for _, member := range set.template.Replicas {
		store := s.storesByID[member.Store]
		store.copysets = append(store.copysets, added)
		added.stores = append(added.stores, store)
		if member.Role.CanVote() {
			store.voterCount += set.rangeCount
		}
		added.isSettled = added.isSettled && member.Role == quorum.RoleVoter
	}
	added.addRanges(set.rangeCount, set.weight)
	s.copysets = append(s.copysets, added)
	s.copysetsByID[set.id] = added
}

func (c *copysetState) addRanges(count int, weight int64) {
	c.rangeCount, c.weight = c.rangeCount+count, c.weight+weight
	for _, store := range c.stores {
		store.replicaCounts[c.class] += count
	}
}

// holdsRanges reports whether the copyset counts toward the limit of its stores on copysets of class.
func (c *copysetState) holdsRanges(class rangeClass) bool {
	return c.class == class && c.isSettled && c.rangeCount > 0
}

// listVoters returns the voters of the configuration that the copyset has or is entering.
func (c *copysetState) listVoters() (voters []*storeState) {
	for index, member := range c.template.Replicas {
		if member.Role.IsNewVoter() {
			voters = append(voters, c.stores[index])
		}
	}
	return voters
}

func (s *storeState) getCopysetCount(class rangeClass) int {
	return countFunc(s.copysets, func(set *copysetState) bool { return set.holdsRanges(class) })
}

// countPeerSets returns the number of distinct sets of stores with which the store shares data.
func (s *storeState) countPeerSets() int {
	var distinct []*copysetState
	for _, set := range s.copysets {
		if set.isSettled && !set.class.isSystem() && !slices.ContainsFunc(distinct, func(other *copysetState) bool { return slices.Equal(other.stores, set.stores) }) {
			distinct = append(distinct, set)
		}
	}
	return len(distinct)
}

// isMember reports whether the store is the current one of a node that is still in the cluster.
func (s *storeState) isMember() bool {
	return !s.IsSuperseded && (s.State != StateDecommissioning || len(s.copysets) > 0)
}

func isStoreLive(store *storeState) bool { return store.isLive }

func isStoreDraining(store *storeState) bool { return store.State == StateDraining }

func countFunc[T any](values []T, matches func(T) bool) (count int) {
	for _, value := range values {
		if matches(value) {
			count++
		}
	}
	return count
}

// hasQuorum reports whether the live members of set form a connected quorum.
func (s *clusterState) hasQuorum(set *copysetState) bool {
	return s.hasConnectedQuorum(set.template, func(member protocol.Replica) bool {
		store := s.storesByID[member.Store]
		return store.isLive || store.isReplacedAndRunning
	})
}

// countSupersededReplicas returns the number of replicas on earlier stores of the node of current.
func (s *clusterState) countSupersededReplicas(current *storeState) (replicaCount int) {
	for _, store := range s.stores {
		if store.IsSuperseded && (store.Name == current.Name || store.Name == "" && store.Address == current.Address) {
			for _, set := range store.copysets {
				replicaCount += set.rangeCount
			}
		}
	}
	return replicaCount
}

func (s *clusterState) listNodes() (nodes []NodeStatus) {
	for _, store := range s.stores {
		if store.Name == "" || store.IsSuperseded {
			continue
		}
		node := NodeStatus{
			Node: store.Node, State: store.State, Role: store.role, Revision: store.Revision, IsLive: store.isLive, Downtime: store.inheritedOutage.Downtime + store.downtime,
			CopysetCount: store.countPeerSets(), LeaderCount: store.report.LeaderCount, Load: store.report.Load,
			AvailableBytes: store.report.AvailableBytes, TotalBytes: store.report.TotalBytes, StartTime: store.report.StartTime,
		}
		for _, set := range store.copysets {
			node.ReplicaCount += set.rangeCount
		}
		if store.State == StateDecommissioning && node.ReplicaCount == 0 {
			// Zero lets the operator destroy the node, and the directory trails the ranges.
			node.ReplicaCount = max(store.countUnconfirmedRanges(), countFunc(s.runningMoves, func(running *move) bool {
				return slices.Contains(running.voters, store.GetLocation())
			}), s.countSupersededReplicas(store))
		}
		nodes = append(nodes, node)
	}
	return nodes
}
