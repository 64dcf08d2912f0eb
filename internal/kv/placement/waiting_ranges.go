package placement

import (
	"maps"
	"slices"

	"github.com/kalden/kalden/internal/network/protocol"
)

// A replica of a rebooted store can wait for an absent voter (see package rejoin). Its range may then
// have no leader although most of its stores are live. Such a range is unavailable, and cannot be moved.

// findWaitingRanges sets s.isWaiting and copysetState.waitingRanges.
func (s *clusterState) findWaitingRanges() {
	storesByKey := make(map[string][]protocol.StoreID)
	for _, store := range s.stores {
		for _, key := range store.report.WaitingKeys {
			storesByKey[string(key)] = append(storesByKey[string(key)], store.Store)
		}
	}
	s.isWaiting = make(map[protocol.RangeID]bool)
	for _, key := range slices.Sorted(maps.Keys(storesByKey)) {
		descriptor := s.directory.findRange([]byte(key))
		if descriptor == nil || s.isWaiting[descriptor.ID] {
			continue
		}
		isActive := func(member protocol.Replica) bool {
			return s.storesByID[member.Store].isLive && !slices.Contains(storesByKey[key], member.Store)
		}
		if set := s.copysetsByID[newCopyset(descriptor).id]; s.hasQuorum(set) && !s.hasConnectedQuorum(descriptor, isActive) {
			s.isWaiting[descriptor.ID], set.waitingRanges = true, append(set.waitingRanges, descriptor)
		}
	}
}

func (s *clusterState) countWaitingHistory() (rangeCount int) {
	for _, set := range s.copysets {
		if set.class.isHistory() {
			rangeCount += len(set.waitingRanges)
		}
	}
	return rangeCount
}

// addWaitingRanges counts the waiting ranges, and lists them with the members that are down.
func (s *clusterState) addWaitingRanges(details *Details) {
	details.WaitingHistoryCount = s.countWaitingHistory()
	for _, set := range s.copysets {
		if !set.class.isWrittenByTransfers() {
			details.ColdUnavailableCount += len(set.waitingRanges)
		}
		for _, descriptor := range set.waitingRanges[:min(len(set.waitingRanges), MaxDetailRangeCount-len(details.UnavailableRanges))] {
			status := protocol.RangeStatus{Route: protocol.Route{Descriptor: descriptor}}
			for _, member := range descriptor.Replicas {
				if !s.storesByID[member.Store].isLive {
					status.UnhealthyReplicas = append(status.UnhealthyReplicas, member.ID)
				}
			}
			details.UnavailableRanges = append(details.UnavailableRanges, status)
		}
	}
}
