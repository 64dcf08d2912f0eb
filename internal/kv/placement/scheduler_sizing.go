package placement

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/kalden/kalden/internal/network/quorum"
)

const (
	// The hot set grows to growthSlack times the demand, and shrinks to shrinkSlack times the highest
	// demand of a whole Settings.ShrinkAfter. A demand that stays within their ratio changes nothing.
	growthSlack = 1.25
	shrinkSlack = 2
	// leaderShrinkAfter replaces Settings.ShrinkAfter for the number of leaders, whose moves copy no data. It is before protocol.Timing.
	leaderShrinkAfter = 30 * time.Second
)

// A load that has risen over each of the last two periods of trendRunCount scheduler runs is taken to continue for forecastPeriodCount
// of them, the time in which moves end, but to at most maxForecastFactor times its value. An overloaded node would delay those moves.
const (
	trendRunCount       = 15
	forecastPeriodCount = 10
	maxForecastFactor   = 1.5
)

// loadTrend holds the demand of every trendRunCount-th scheduler run, newest first.
type loadTrend struct {
	runCount int
	samples  [3]float64
}

// forecastDemand records the demand of one scheduler run, and returns the expected one.
func (t *loadTrend) forecastDemand(demand float64) float64 {
	if t.runCount++; t.runCount%trendRunCount == 0 {
		t.samples = [3]float64{demand, t.samples[0], t.samples[1]}
	}
	increase := max(0, min(t.samples[0]-t.samples[1], t.samples[1]-t.samples[2]))
	return min(demand+forecastPeriodCount*increase, maxForecastFactor*demand)
}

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
		count, h.excessRunCount = int(math.Ceil(growthSlack*demand)), 0
	case now-h.periodStart >= shrinkAfter:
		count = min(count, int(math.Ceil(shrinkSlack*h.peak)))
	default:
		return count
	}
	h.peak, h.periodStart = 0, now
	return count
}

// measureDemand returns the copysets that the load of the hashed ranges needs, and those that their
// data needs on disk and in memory. All are sums over stores, so they do not depend on how the ranges are spread.
func (s *scheduler) measureDemand() (loadDemand, diskDemand, memoryDemand float64) {
	var total usage
	for _, store := range s.stores {
		if store.replicaCounts[classHashed] <= 0 {
			continue
		}
		total.Load, total.Disk = total.Load+store.getHashedUsage(), total.Disk+store.report.Usage.Disk
		// A cache stays full after ranges have left, so a former member would be counted beside its successor.
		if store.isSuitedTo(classHashed) {
			total.Memory += store.report.Usage.Memory
		}
	}
	voterCount := float64(quorum.MinVoterCount)
	if slices.ContainsFunc(s.copysets, func(set *copysetState) bool { return set.class == classHashed && set.hasSixVoters() }) {
		voterCount = quorum.MaxVoterCount
	}
	return total.Load / copysetCapacity, total.Disk / voterCount, total.Memory / voterCount
}

// getHashedUsage returns usage.Load without the share of tails.
func (s *storeState) getHashedUsage() float64 {
	return s.report.Usage.Load * (1 - s.tailLoad/max(1, s.report.Load))
}

// measureLeaderDemand returns the highest usage of a hot copyset by load, and by reads, as if one member led all its ranges.
// maxNominalLoad is maxLoad without the effect of late timers.
func (s *scheduler) measureLeaderDemand() (maxLoad, maxNominalLoad, maxReads float64) {
	for _, hot := range s.hotCopysets {
		var load, nominalLoad, reads float64
		for _, store := range hot.stores {
			load, reads = load+store.getHashedUsage(), reads+store.report.Usage.Reads
			nominalLoad += store.getHashedUsage() / max(1, store.delayFactor)
		}
		maxLoad, maxNominalLoad, maxReads = max(maxLoad, load), max(maxNominalLoad, nominalLoad), max(maxReads, reads)
	}
	return maxLoad, maxNominalLoad, maxReads
}

// needsAllLeaders records the load of the busiest copyset, and reports whether it exceeds what its members carry
// together. Below that, one leader is faster: every member applies each write anyway. Only a leader reads
// accounts from storage, so more reads than one node carries need all members too.
func (s *scheduler) needsAllLeaders() bool {
	load, _, reads := s.measureLeaderDemand()
	leaderCount := 1
	if s.hotSet.AllMembersLead {
		leaderCount = copysetCapacity
	}
	return s.leaderHistory.adjustCount(leaderCount, max(load/copysetCapacity, reads), s.clock, s.leaderShrinkAfter) > 1
}

func (s *scheduler) adjustCopysetCount(history *demandHistory, count, minCount int, demand float64) int {
	return max(minCount, history.adjustCount(max(minCount, count), demand, s.clock, s.settings.ShrinkAfter))
}

// countTails returns the number of tails that take appends.
func (s *scheduler) countTails() (count int) {
	for _, set := range s.copysets {
		if set.class == classTail {
			count += set.rangeCount
		}
	}
	return cmp.Or(s.hotSet.Tails.Count, count)
}

// sizeHotSet updates the counts of the hot set, and returns its number of copysets, which is 0 if the cluster is too small.
func (s *scheduler) sizeHotSet() int {
	capacity := hotCapacity{rackSizes: make(quorum.RackSizes), voterCount: s.hotSet.getVoterCount()}
	if s.announcedTails.ChangeCount > s.hotSet.Tails.ChangeCount {
		s.hotSet.Tails = s.announcedTails
	}
	tailCount := s.countTails()
	// Nodes that are down count too, so that no outage ends the hot set.
	for _, store := range s.stores {
		if store.Name != "" && !store.IsSuperseded && store.State != StateDecommissioning {
			capacity.rackSizes[store.Rack]++
		}
	}
	loadDemand, diskDemand, memoryDemand := s.measureDemand()
	loadDemand = s.loadTrend.forecastDemand(loadDemand)
	// Memory never ends the hot set: the other nodes would add at most half to its caches, and a miss costs one read.
	dataDemand := max(diskDemand, min(memoryDemand, math.Floor(float64(capacity.getMaxCopysetCount())/growthSlack)))
	hot := &s.hotSet
	if limit := s.getColocatedCopysetLimit(capacity, diskDemand); limit > 0 {
		return s.sizeColocatedHotSet(limit, loadDemand, dataDemand)
	}
	hot.LeaderCount = 0
	hot.LoadCopysetCount = s.adjustCopysetCount(&s.loadHistory, hot.LoadCopysetCount, capacity.getMinCopysetCount(s.settings.MinHotCopysets, tailCount), loadDemand)
	hot.CopysetCount = s.adjustCopysetCount(&s.dataHistory, hot.CopysetCount, hot.LoadCopysetCount, dataDemand)
	hot.ExceedsCaches = s.exceedsCaches()
	hot.AllMembersLead = s.needsAllLeaders() || tailCount > 1 || hot.ExceedsCaches
	fitsCluster := func(count int) bool {
		if s.hasHotSet() && !hot.SpansCluster {
			return capacity.canKeepHotSet(count)
		}
		return capacity.canFormHotSet(count)
	}
	// A count that only a setting or a formerly larger cluster explains does not make the set span the cluster.
	spanningCount, neededCount := capacity.getSpanningCopysetCount(), hot.LoadCopysetCount
	if !hot.SpansCluster {
		neededCount = min(neededCount, max(int(math.Ceil(growthSlack*loadDemand)), countCopysetsForTails(tailCount)))
	}
	// New tails are placed once, while they are empty. On under a third of the nodes they would add little capacity.
	hasRoomForTails := capacity.canFormHotSet(countCopysetsForTails(tailCount))
	isSpanning, hasRoom := spanningCount > 0 && (!hasRoomForTails || !fitsCluster(neededCount)), fitsCluster(hot.CopysetCount)
	switch hot.SpansCluster = isSpanning; {
	case isSpanning:
		hot.AllMembersLead = true
		return spanningCount
	case hasRoom:
		return hot.CopysetCount
	}
	return 0
}
