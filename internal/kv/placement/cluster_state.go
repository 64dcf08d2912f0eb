package placement

import (
	"fmt"
	"slices"
	"time"

	"github.com/kalden/kalden/internal/network/protocol"
)

const maxListedBlockerCount = 100

// clusterState is the input of the scheduler and of status queries.
type clusterState struct {
	settings     Settings
	directory    *directory
	runningMoves []*move
	newTails     []newTail
	// isLivenessKnown is false while a new leader still awaits the first report of some store.
	isLivenessKnown bool

	// stores holds the registered stores in name order, then the other stores that have replicas.
	stores       []*storeState
	storesByID   map[protocol.StoreID]*storeState
	copysets     []*copysetState
	copysetsByID map[copysetID]*copysetState
}

type storeState struct {
	registration
	// report is zero unless the store is live.
	report           report
	downtime, uptime time.Duration
	isLive           bool
	isStable         bool
	isHeld           bool
	// isAvoided is set while the loop delay of the store is too high, and for some time after an overload.
	isOverloaded, isAvoided bool
	// loopDelay is that of the report, and at least minSignificantDelay.
	loopDelay time.Duration
	// imbalancedRunCount is that of the observation.
	imbalancedRunCount int
	copysets           []*copysetState
	// dataReplicaCount excludes replicas of system ranges.
	dataReplicaCount int

	storePlan
}

type copysetState struct {
	copyset
	// stores is parallel to template.Replicas.
	stores   []*storeState
	isSystem bool
	// isSettled is false during a membership change.
	isSettled bool
	// isSurplus is set by the scheduler on a copyset that it is emptying.
	isSurplus bool
}

func (s *clusterState) addCopyset(set copyset) {
	added := &copysetState{copyset: set, isSystem: isSystemKey(set.template.StartKey), isSettled: true}
	added.rangeCount = 0
	for _, member := range set.template.Replicas {
		store := s.storesByID[member.Store]
		store.copysets = append(store.copysets, added)
		added.stores = append(added.stores, store)
		added.isSettled = added.isSettled && member.Role == protocol.RoleVoter
	}
	added.addRanges(set.rangeCount)
	s.copysets = append(s.copysets, added)
	s.copysetsByID[set.id] = added
}

func (c *copysetState) addRanges(count int) {
	c.rangeCount += count
	if !c.isSystem {
		for _, store := range c.stores {
			store.dataReplicaCount += count
		}
	}
}

// holdsData reports whether the copyset counts toward the copyset limit of its stores.
func (c *copysetState) holdsData() bool { return !c.isSystem && c.isSettled && c.rangeCount > 0 }

// listVoters returns the voters of the configuration that the copyset has or is entering.
func (c *copysetState) listVoters() (voters []*storeState) {
	for index, member := range c.template.Replicas {
		if member.Role == protocol.RoleVoter || member.Role == protocol.RoleIncoming {
			voters = append(voters, c.stores[index])
		}
	}
	return voters
}

// lacksLiveVoters reports whether a voter is down, or the copyset has fewer voters than a cluster
// of nodeCount nodes allows.
func (c *copysetState) lacksLiveVoters(nodeCount int) bool {
	voters := c.listVoters()
	return countFunc(voters, isStoreLive) < max(len(voters), min(dataVoterCount, nodeCount))
}

func (s *storeState) getCopysetCount() int { return countFunc(s.copysets, (*copysetState).holdsData) }

// isMember reports whether the store is the current one of a node that is still in the cluster.
func (s *storeState) isMember() bool {
	return !s.IsSuperseded && (s.State != StateDecommissioning || len(s.copysets) > 0)
}

func isStoreLive(store *storeState) bool { return store.isLive }

func countFunc[T any](values []T, matches func(T) bool) (count int) {
	for _, value := range values {
		if matches(value) {
			count++
		}
	}
	return count
}

// hasQuorum reports whether the live members of set, except for excludedStores, form a quorum.
func (s *clusterState) hasQuorum(set *copysetState, excludedStores ...protocol.StoreID) bool {
	return set.template.HasQuorum(func(member protocol.Replica) bool {
		return s.storesByID[member.Store].isLive && !slices.Contains(excludedStores, member.Store)
	})
}

// visitDegraded calls visit for the ranges whose leaders report unhealthy members.
func (s *clusterState) visitDegraded(visit func(*copysetState, degradedRanges)) {
	for _, store := range s.stores {
		for _, degraded := range store.report.Degraded {
			if set := s.copysetsByID[degraded.Copyset]; set != nil {
				visit(set, degraded)
			}
		}
	}
}

func (s *clusterState) buildSummary() *Summary {
	summary := &Summary{MovingRangeCount: len(s.runningMoves)}
	for _, store := range s.stores {
		if store.isMember() {
			summary.NodeCount++
			if store.isLive {
				summary.LiveNodeCount++
			}
		}
		summary.LockCount += store.report.Locks.Count
		summary.OldestLockAge = max(summary.OldestLockAge, store.report.Locks.OldestAge)
	}
	degradedCounts := make(map[*copysetState]int)
	s.visitDegraded(func(set *copysetState, degraded degradedRanges) { degradedCounts[set] += degraded.RangeCount })
	for _, set := range s.copysets {
		summary.RangeCount += set.rangeCount
		if !s.hasQuorum(set) {
			summary.UnavailableRangeCount += set.rangeCount
		}
		if set.lacksLiveVoters(summary.NodeCount) {
			summary.UnderReplicatedRangeCount += set.rangeCount
		} else {
			summary.UnderReplicatedRangeCount += min(set.rangeCount, degradedCounts[set])
		}
	}
	if !s.directory.isComplete() {
		summary.UnavailableRangeCount++
	}
	return summary
}

func (s *clusterState) listNodes() (nodes []NodeStatus) {
	for _, store := range s.stores {
		if store.Name == "" || store.IsSuperseded {
			continue
		}
		node := NodeStatus{
			Node: store.Node, State: store.State, Revision: store.Revision, IsLive: store.isLive, Downtime: store.downtime,
			CopysetCount: store.getCopysetCount(), LeaderCount: store.report.LeaderCount, Load: store.report.Load,
			AvailableBytes: store.report.AvailableBytes, TotalBytes: store.report.TotalBytes, StartTime: store.report.StartTime,
		}
		for _, set := range store.copysets {
			node.ReplicaCount += set.rangeCount
		}
		nodes = append(nodes, node)
	}
	return nodes
}

// findBlockers returns the ranges on the named nodes that would be left without a quorum of live,
// caught-up voters if those nodes stopped.
func (s *clusterState) findBlockers(names []string) (*Blockers, error) {
	var stoppedStores []protocol.StoreID
	isAffected := make(map[*copysetState]bool)
	for _, name := range names {
		index := slices.IndexFunc(s.stores, func(store *storeState) bool { return name != "" && store.Name == name })
		if index < 0 {
			return nil, fmt.Errorf("node %q is not registered", name)
		}
		stoppedStores = append(stoppedStores, s.stores[index].Store)
		for _, set := range s.stores[index].copysets {
			isAffected[set] = true
		}
	}
	blockers := new(Blockers)
	for _, set := range s.copysets {
		if isAffected[set] && !s.hasQuorum(set, stoppedStores...) {
			blockers.RangeCount += set.rangeCount
			blockers.Ranges = append(blockers.Ranges, s.directory.listRanges(set.id, maxListedBlockerCount-len(blockers.Ranges))...)
			delete(isAffected, set)
		}
	}
	s.visitDegraded(func(set *copysetState, degraded degradedRanges) {
		if isAffected[set] && !s.hasQuorum(set, slices.Concat(stoppedStores, degraded.UnhealthyStores)...) {
			blockers.RangeCount += degraded.RangeCount
			if sample := s.directory.findRange(degraded.SampleKey); sample != nil && len(blockers.Ranges) < maxListedBlockerCount {
				blockers.Ranges = append(blockers.Ranges, sample)
			}
		}
	})
	return blockers, nil
}
