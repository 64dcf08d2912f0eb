package placement

import (
	"cmp"
	"slices"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/network/protocol"
)

// MaxDetailRangeCount limits each list of Details.
const MaxDetailRangeCount = 20

// Details names some of what a Summary counts.
type Details struct {
	// No range is in both lists. Only Descriptor and UnhealthyReplicas are set.
	UnavailableRanges     []protocol.RangeStatus `json:"unavailable_ranges"`
	UnderReplicatedRanges []protocol.RangeStatus `json:"under_replicated_ranges"`
	// ColdUnavailableCount counts the unavailable ranges, listed or not, that no transfer writes.
	ColdUnavailableCount int `json:"cold_unavailable_count,omitempty"`
	// WaitingHistoryCount counts those of them that are history ranges and wait for an absent voter. They answer reads.
	WaitingHistoryCount int `json:"waiting_history_count,omitempty"`
	// HotAccountRanges are the busiest account ranges, in descending order of load.
	HotAccountRanges []HotRange `json:"hot_account_ranges"`
	// BusiestRanges are the busiest ranges of any table, in descending order of load.
	BusiestRanges []HotRange `json:"busiest_ranges,omitempty"`
	// Locks describes the locks of OldestLockNode, which has the oldest one.
	Locks          mvcc.LockStatus `json:"locks"`
	OldestLockNode string          `json:"oldest_lock_node"`
}

// HotRange is a range and its operations per second.
type HotRange struct {
	ID       protocol.RangeID `json:"id"`
	StartKey []byte           `json:"start_key"`
	Load     float64          `json:"load"`
	// Leader is the name of the node that has reported Load.
	Leader string `json:"leader,omitempty"`
}

func (s *clusterState) collectDetails() *Details {
	details := new(Details)
	for _, store := range s.stores {
		if locks := store.report.Locks; locks.Count > 0 && locks.OldestAge >= details.Locks.OldestAge {
			details.Locks, details.OldestLockNode = locks, store.Name
		}
	}
	for _, ranked := range s.rankRangesByLoad() {
		if len(details.BusiestRanges) < MaxDetailRangeCount {
			details.BusiestRanges = append(details.BusiestRanges, ranked)
		}
		if len(details.HotAccountRanges) < MaxDetailRangeCount && keyspace.GetTable(ranked.StartKey) == keyspace.TableAccount {
			details.HotAccountRanges = append(details.HotAccountRanges, ranked)
		}
	}

	stopped := s.listStoppedRanges()
	details.UnavailableRanges = stopped[:min(len(stopped), MaxDetailRangeCount)]
	isListed := func(set *copysetState) bool {
		return set != nil && (s.lacksHealthyVoters(set.template) || s.dependsOnRack(set.template))
	}
	for _, set := range s.copysets {
		list := &details.UnavailableRanges
		if s.hasQuorum(set) {
			if !isListed(set) {
				continue
			}
			list = &details.UnderReplicatedRanges
		} else if !set.class.isWrittenByTransfers() {
			details.ColdUnavailableCount += set.rangeCount
		}
		if len(*list) < MaxDetailRangeCount {
			for _, descriptor := range s.directory.listRanges(set.id, MaxDetailRangeCount-len(*list)) {
				*list = append(*list, s.describeMembers(descriptor, nil))
			}
		}
	}
	s.visitDegraded(func(set *copysetState, degraded degradedRanges) {
		if len(details.UnderReplicatedRanges) < MaxDetailRangeCount && !isListed(set) {
			if sample := s.directory.findRange(degraded.SampleKey); sample != nil {
				details.UnderReplicatedRanges = append(details.UnderReplicatedRanges, s.describeMembers(sample, degraded.UnhealthyStores))
			}
		}
	})
	s.addWaitingRanges(details)
	details.UnderReplicatedRanges = slices.DeleteFunc(details.UnderReplicatedRanges, func(listed protocol.RangeStatus) bool {
		return s.isWaiting[listed.Descriptor.ID] || slices.ContainsFunc(stopped, func(other protocol.RangeStatus) bool { return other.Descriptor.ID == listed.Descriptor.ID })
	})
	return details
}

// rankRangesByLoad returns the reported ranges that have load, in descending order of it.
// After a change of leader two stores report a range, and the higher term counts.
func (s *clusterState) rankRangesByLoad() (ranges []HotRange) {
	latestTerms := make(map[protocol.RangeID]uint64)
	for _, store := range s.stores {
		for _, led := range store.report.Leaders {
			latestTerms[led.ID] = max(latestTerms[led.ID], led.Term)
		}
	}
	for _, store := range s.stores {
		for _, led := range store.report.Leaders {
			if led.Load > 0 && led.Term == latestTerms[led.ID] {
				ranges = append(ranges, HotRange{ID: led.ID, StartKey: led.StartKey, Load: led.Load, Leader: store.Name})
			}
		}
	}
	slices.SortStableFunc(ranges, func(a, b HotRange) int { return cmp.Compare(b.Load, a.Load) })
	return ranges
}

// describeMembers marks the members of a range that are down or in unhealthyStores.
func (s *clusterState) describeMembers(descriptor *protocol.Descriptor, unhealthyStores []protocol.StoreID) protocol.RangeStatus {
	status := protocol.RangeStatus{Route: protocol.Route{Descriptor: descriptor}}
	for _, member := range descriptor.Replicas {
		if !s.isMemberHealthy(member) || slices.Contains(unhealthyStores, member.Store) {
			status.UnhealthyReplicas = append(status.UnhealthyReplicas, member.ID)
		}
	}
	return status
}
