package placement

import (
	"cmp"

	"github.com/kalden/kalden/internal/network/quorum"
)

// copysetCapacity is the load of a copyset, in units of what one node leads with slack. It does not grow with the
// voter count, because every member applies each write.
const copysetCapacity = 3

// hotCapacity computes how many hot copysets of voterCount members fit the racks of a cluster. It counts
// in triples, which are three nodes in as many racks as possible.
type hotCapacity struct {
	rackSizes  quorum.RackSizes
	voterCount int
}

func (c hotCapacity) countTriples(copysetCount int) int {
	return copysetCount * c.voterCount / quorum.MinVoterCount
}

func (c hotCapacity) hasRoomFor(tripleCount int) bool {
	return c.rackSizes.HasRoomForCopysets(tripleCount, quorum.MinVoterCount)
}

// canFormHotSet reports whether copysetCount copysets leave a third of the nodes for tails and as standbys.
func (c hotCapacity) canFormHotSet(copysetCount int) bool {
	tripleCount := c.countTriples(copysetCount)
	return c.hasRoomFor(tripleCount + divideRoundingUp(tripleCount, 2))
}

func (c hotCapacity) getMaxCopysetCount() (count int) {
	for c.canFormHotSet(count + 1) {
		count++
	}
	return count
}

// canKeepHotSet needs less room than canFormHotSet, so that removing a few nodes does not scatter the ranges.
func (c hotCapacity) canKeepHotSet(copysetCount int) bool {
	tripleCount := c.countTriples(copysetCount)
	return c.hasRoomFor(tripleCount + divideRoundingUp(tripleCount, 3))
}

// getSpanningCopysetCount returns the highest number of disjoint copysets, or 0 if they are too few for a
// hot set or leave over a quarter of the nodes unused.
func (c hotCapacity) getSpanningCopysetCount() (count int) {
	for c.hasRoomFor(c.countTriples(count + 1)) {
		count++
	}
	if c.countTriples(count) < defaultMinHotCopysets || 4*c.voterCount*count < 3*c.rackSizes.CountNodes() {
		return 0
	}
	return count
}

// countCopysetsForTails gives a cluster the capacity of one leader per tail, because its tails show the load it was built for.
func countCopysetsForTails(tailCount int) int { return divideRoundingUp(tailCount, copysetCapacity) }

// getMinCopysetCount takes Settings.MinHotCopysets as configuredCount. The default has at least six nodes.
func (c hotCapacity) getMinCopysetCount(configuredCount, tailCount int) int {
	defaultCount := defaultMinHotCopysets
	for c.countTriples(defaultCount) > 2 && !c.canFormHotSet(defaultCount) {
		defaultCount--
	}
	return max(cmp.Or(configuredCount, defaultCount), countCopysetsForTails(tailCount))
}

// getColocatedCopysetLimit returns the most copysets of a hot set with colocated gateways, whose first needs no other node.
func (c hotCapacity) getColocatedCopysetLimit() int {
	if !c.hasRoomFor(c.countTriples(1)) {
		return 0
	}
	return max(1, c.getMaxCopysetCount())
}
