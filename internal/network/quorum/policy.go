package quorum

const (
	// MaxVoterCount voters keep a quorum without any two of them. Ranges that still change have them where the racks allow it.
	MaxVoterCount = 6
	// MaxVotersPerRack applies to MaxVoterCount voters. With more, a quorum would have only one voter outside that rack.
	MaxVotersPerRack = 2
	// MaxSystemVoterCount limits the voters of placement and of the oracle in a cluster whose data ranges have MinVoterCount.
	MaxSystemVoterCount = 5
)

// RackSizes holds the number of nodes in each rack. It has no entry for an empty rack.
type RackSizes map[string]int

// CountNodes returns the number of nodes in all racks.
func (r RackSizes) CountNodes() (nodeCount int) {
	for _, size := range r {
		nodeCount += size
	}
	return nodeCount
}

// countUsableNodes counts up to maxCountPerRack nodes of each rack.
func (r RackSizes) countUsableNodes(maxCountPerRack int) (nodeCount int) {
	for _, size := range r {
		nodeCount += min(size, maxCountPerRack)
	}
	return nodeCount
}

// AllowsMaxVoterCount reports whether the racks can hold MaxVoterCount voters of one range.
func (r RackSizes) AllowsMaxVoterCount() bool {
	return r.countUsableNodes(MaxVotersPerRack) >= MaxVoterCount
}

// GetSystemVoterCount returns the size of the placement and oracle groups beside data ranges of MinVoterCount. A fourth voter would
// enlarge the quorum without tolerating another failure. So would five where one rack must hold three
// of them, although three voters could be in three racks.
func (r RackSizes) GetSystemVoterCount() int {
	nodeCount := r.CountNodes()
	if r.countUsableNodes(CountToleratedFailures(MaxSystemVoterCount)) >= MaxSystemVoterCount || nodeCount >= MaxSystemVoterCount && len(r) < MinRackCount {
		return MaxSystemVoterCount
	}
	return min(nodeCount, MinVoterCount)
}

// HasRoomForCopysets reports whether copysetCount disjoint sets of voterCount nodes can each span as many racks as possible.
func (r RackSizes) HasRoomForCopysets(copysetCount, voterCount int) bool {
	return copysetCount == 0 || len(r) > 0 && r.countUsableNodes(copysetCount*GetRackShare(voterCount, len(r))) >= copysetCount*voterCount
}

// GetRackShare returns the most voters that one rack holds if voterCount voters are spread evenly over rackCount racks.
func GetRackShare(voterCount, rackCount int) int { return (voterCount + rackCount - 1) / rackCount }
