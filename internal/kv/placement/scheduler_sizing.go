package placement

import (
	"math"
	"time"
)

const (
	// The hot set grows to growthSlack times the demand, and shrinks to shrinkSlack times the highest
	// demand of a whole Settings.ShrinkAfter. A demand that stays within their ratio changes nothing.
	growthSlack = 1.25
	shrinkSlack = 2
	// A hot set forms if the cluster has room for formationFactor times its copysets. It ends only
	// without room for a third more, so that removing a few nodes does not scatter its ranges.
	formationFactor = 2
)

// demandHistory is the leader's memory of one demand. A new leader starts anew, which only delays changes.
type demandHistory struct {
	excessRunCount int
	// peak is the highest demand since periodStart, which is on the scale of leader.clock.
	peak        float64
	periodStart time.Duration
}

// adjustCount records the demand of one scheduler run, in copysets, and returns the new number of them.
func (h *demandHistory) adjustCount(count int, demand float64, now, shrinkAfter time.Duration) int {
	if h.peak, h.excessRunCount = max(h.peak, demand), h.excessRunCount+1; demand <= float64(count) {
		h.excessRunCount = 0
	}
	switch {
	case h.excessRunCount >= imbalanceRunCount:
		count = int(math.Ceil(growthSlack * demand))
	case now-h.periodStart >= shrinkAfter:
		count = min(count, int(math.Ceil(shrinkSlack*h.peak)))
	default:
		return count
	}
	*h = demandHistory{periodStart: now}
	return count
}

// measureDemand returns the copysets that the load of the hashed ranges needs, and those that their
// data needs. Both are sums over stores, so they do not depend on how the ranges are spread.
func (s *scheduler) measureDemand() (loadDemand, dataDemand float64) {
	var total usage
	var highestLoad float64
	for _, store := range s.stores {
		if store.replicaCounts[classHashed] <= 0 {
			continue
		}
		load := store.report.Usage.Load * (1 - store.tailLoad/max(1, store.report.Load))
		total.Load, total.Disk = total.Load+load, total.Disk+store.report.Usage.Disk
		// A cache stays full after ranges have left, so a former member would be counted beside its successor.
		if store.isSuitedTo(classHashed) {
			total.Memory, highestLoad = total.Memory+store.report.Usage.Memory, max(highestLoad, load)
		}
	}
	loadDemand = total.Load / dataVoterCount
	if highestLoad > 1 {
		// A busy account needs no further copyset, but the followers of its own must lead too.
		loadDemand = max(loadDemand, float64(len(s.hotCopysets))/growthSlack)
	}
	return loadDemand, max(total.Disk, total.Memory) / dataVoterCount
}

// sizeHotSet updates the counts of the hot set, and reports whether the cluster is large enough for it.
func (s *scheduler) sizeHotSet() (hasRoom bool) {
	tailCount, rackSizes := 0, make(map[string]int)
	for _, set := range s.copysets {
		if set.class == classTail {
			tailCount += set.rangeCount
		}
	}
	// Nodes that are down count too, so that no outage ends the hot set.
	for _, store := range s.stores {
		if store.Name != "" && !store.IsSuperseded && store.State != StateDecommissioning {
			rackSizes[store.Rack]++
		}
	}
	loadDemand, dataDemand := s.measureDemand()
	adjustCount := func(history *demandHistory, count, minCount int, demand float64) int {
		return max(minCount, history.adjustCount(max(minCount, count), demand, s.clock, s.settings.ShrinkAfter))
	}
	hot := &s.hotSet
	hot.LoadCopysetCount = adjustCount(&s.loadHistory, hot.LoadCopysetCount, getMinHotCopysetCount(s.settings.MinHotCopysets, tailCount), loadDemand)
	hot.CopysetCount = adjustCount(&s.dataHistory, hot.CopysetCount, hot.LoadCopysetCount, dataDemand)
	if s.hasHotSet() {
		return hasRoomForCopysets(rackSizes, hot.CopysetCount+divideRoundingUp(hot.CopysetCount, 3))
	}
	return hasRoomForCopysets(rackSizes, formationFactor*hot.CopysetCount)
}

// getMinHotCopysetCount gives a cluster a hot node per tail, because its tails show the load it was built for.
func getMinHotCopysetCount(configuredCount, tailCount int) int {
	return max(configuredCount, divideRoundingUp(tailCount, dataVoterCount))
}

// hasRoomForCopysets reports whether count disjoint copysets can each span as many racks as possible.
func hasRoomForCopysets(rackSizes map[string]int, count int) bool {
	usableCount := 0
	for _, size := range rackSizes {
		usableCount += min(size, count*divideRoundingUp(dataVoterCount, len(rackSizes)))
	}
	return usableCount >= count*dataVoterCount
}
