package placement

import (
	"cmp"

	"github.com/kalden/kalden/internal/network/quorum"
)

// hotCapacity computes how many hot copysets of voterCount members fit the racks of a cluster.
type hotCapacity struct {
	rackSizes  quorum.RackSizes
	voterCount int
}

func (c hotCapacity) hasRoomFor(copysetCount int) bool {
	return c.rackSizes.HasRoomForCopysets(copysetCount, c.voterCount)
}

// canFormHotSet reports whether copysetCount copysets leave a third of the nodes for tails and as standbys.
func (c hotCapacity) canFormHotSet(copysetCount int) bool {
	return c.hasRoomFor(copysetCount + divideRoundingUp(copysetCount, 2))
}

// getSpanningCopysetCount returns the highest number of disjoint copysets, or 0 if they are too few for a
// hot set or leave over a quarter of the nodes unused.
func (c hotCapacity) getSpanningCopysetCount() (count int) {
	for c.hasRoomFor(count + 1) {
		count++
	}
	if count < defaultMinHotCopysets || 4*c.voterCount*count < 3*c.rackSizes.CountNodes() {
		return 0
	}
	return count
}

// countCopysetsForTails gives a cluster a hot node per tail, because its tails show the load it was built for.
func (c hotCapacity) countCopysetsForTails(tailCount int) int {
	return divideRoundingUp(tailCount, c.voterCount)
}

// getMinCopysetCount takes Settings.MinHotCopysets as configuredCount.
func (c hotCapacity) getMinCopysetCount(configuredCount, tailCount int) int {
	defaultCount := defaultMinHotCopysets
	if !c.canFormHotSet(defaultCount) {
		defaultCount--
	}
	return max(cmp.Or(configuredCount, defaultCount), c.countCopysetsForTails(tailCount))
}
