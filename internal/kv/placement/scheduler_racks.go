package placement

import (
	"slices"

	"github.com/kalden/kalden/internal/network/quorum"
)

// A rack that holds the majority of a range acknowledges writes alone, and its loss then loses them.
// In a cluster of at least three racks, no move therefore gives a rack the majority of a range in which none has it.
// A rack counts, also while it is down, until all its nodes are decommissioned (journal/bugs/one-rack-gets-majority.md).

// rackTable maps each rack of the cluster to whether one of its remaining nodes is live.
// The stores that have never reported count as one rack with the empty name.
type rackTable map[string]bool

func buildRackTable(stores []*storeState) rackTable {
	racks := make(rackTable)
	for _, store := range stores {
		if !store.IsSuperseded && store.State != StateDecommissioning {
			racks[store.Rack] = racks[store.Rack] || store.isLive
		}
	}
	return racks
}

// isIrreplaceable reports whether the other live racks are too few to take over the replicas of rack.
func (r rackTable) isIrreplaceable(rack string) bool {
	otherCount := 0
	for other, isLive := range r {
		if isLive && other != rack {
			otherCount++
		}
	}
	return len(r) >= quorum.MinRackCount && otherCount < quorum.MinRackCount
}

// hasMajorityRack reports whether one rack has enough of voters for a majority of voterCount.
func hasMajorityRack(voters []*storeState, voterCount int) bool {
	return slices.ContainsFunc(voters, func(store *storeState) bool { return countRack(voters, store.Rack) >= quorum.GetMajority(voterCount) })
}

// createsMajorityRack reports whether the ranges of source must not have voters among voterCount voters.
func (s *scheduler) createsMajorityRack(source *copysetState, voters []*storeState, voterCount int) bool {
	if len(s.clusterRacks) < quorum.MinRackCount || !hasMajorityRack(voters, voterCount) {
		return false
	}
	current := source.listVoters()
	return !hasMajorityRack(current, len(current))
}
