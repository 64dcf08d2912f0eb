package placement

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/tidwall/btree"

	"github.com/kalden/kalden/internal/network/protocol"
)

const (
	// loadTimeConstant is that of the moving average of operation rates.
	loadTimeConstant = 3 * time.Second
	// minLoad is the rate below which a range is idle.
	minLoad = 0.05

	// Limits per report.
	hotRangeCount      = 8
	sampledLeaderCount = 32
	minDescriptorLimit = 32
	// finalityCheckCount limits the former tails that one tick examines.
	finalityCheckCount = 8
	// Limits per scan of the replicas that are checked against the directory without having
	// changed, to find those that missed their removal.
	leaderlessCheckCount = 64
	routineCheckCount    = 8
)

// localRange is one replica of the node.
type localRange struct {
	status protocol.RangeStatus
	// load is a moving average of operations per second.
	load float64
	// uncheckedOperationCount counts operations since the last size check.
	uncheckedOperationCount uint64
	// nextSizeCheckTick is the tick of the agent from which any operation warrants a size check.
	nextSizeCheckTick int
	// overloadedTickCount counts consecutive ticks in which a split by load would have helped.
	overloadedTickCount int
	scanNumber          int
}

type rangeSet = btree.Map[protocol.RangeID, *localRange]

// localRanges mirrors the replicas of the store, so that a report costs time in proportion to the
// changed and active ones.
type localRanges struct {
	all, active, leaders, systemLeaders, degraded, leaderless rangeSet
	// voters holds the replicas of report.VoterCount.
	voters rangeSet
	// grown holds the leaders that have had operations since their last size check.
	grown rangeSet
	// formerTails holds the leaders that are about to become final.
	formerTails rangeSet
	store       protocol.StoreID
	// changed and unchecked hold the ranges whose descriptors the directory has yet to confirm.
	// changed is reported first.
	changed, unchecked rangeSet

	degradedReport                                             []degradedRanges
	isDegradedReportStale                                      bool
	lastUpdateTime                                             time.Duration
	scanNumber                                                 int
	sampleCursor, leaderlessCursor, routineCursor, grownCursor protocol.RangeID
	formerTailCursor                                           protocol.RangeID
}

func setMembership(set *rangeSet, local *localRange, isMember bool) {
	if isMember {
		set.Set(local.status.Descriptor.ID, local)
	} else {
		set.Delete(local.status.Descriptor.ID)
	}
}

// takeNext returns up to count members of set in rotation, starting at cursor, which it advances.
func takeNext(set *rangeSet, cursor *protocol.RangeID, count int) (taken []*localRange) {
	count = min(count, set.Len())
	for _, start := range []protocol.RangeID{*cursor, 0} {
		set.Ascend(start, func(id protocol.RangeID, local *localRange) bool {
			if len(taken) == count {
				return false
			}
			taken, *cursor = append(taken, local), id+1
			return true
		})
	}
	return taken
}

// observeStatus records the status of a replica and returns it with the number of its new operations.
func (r *localRanges) observeStatus(status protocol.RangeStatus) (*localRange, uint64) {
	local, found := r.all.Get(status.Descriptor.ID)
	if !found {
		local = new(localRange)
		r.all.Set(status.Descriptor.ID, local)
	}
	previous := local.status
	local.status = status
	if found && previous.Descriptor.Epoch != status.Descriptor.Epoch {
		// The load of the parent says little about either side of a split.
		*local = localRange{status: status, load: local.load / 2, scanNumber: local.scanNumber}
		previous.OperationCount = 0
	}
	isChanged := !found || previous.Descriptor.Generation != status.Descriptor.Generation
	if isChanged && r.scanNumber == 0 {
		setMembership(&r.unchecked, local, true)
	} else if isChanged {
		setMembership(&r.changed, local, true)
	}
	if isChanged || previous.IsLeader != status.IsLeader || previous.Leader != status.Leader ||
		!slices.Equal(previous.UnhealthyReplicas, status.UnhealthyReplicas) {
		r.classifyRange(local, true)
	}
	if status.OperationCount < previous.OperationCount {
		return local, status.OperationCount
	}
	return local, status.OperationCount - previous.OperationCount
}

func (r *localRanges) classifyRange(local *localRange, exists bool) {
	isLeader := exists && local.status.IsLeader
	setMembership(&r.leaders, local, isLeader)
	setMembership(&r.grown, local, isLeader && local.uncheckedOperationCount > 0 && !isSystemKey(local.status.Descriptor.StartKey))
	setMembership(&r.formerTails, local, isLeader && isFormerTail(local.status.Descriptor))
	setMembership(&r.systemLeaders, local, isLeader && isSystemKey(local.status.Descriptor.StartKey))
	setMembership(&r.degraded, local, isLeader && len(local.status.UnhealthyReplicas) > 0)
	setMembership(&r.leaderless, local, exists && local.status.Leader == 0)
	own, isMember := local.status.Descriptor.FindStore(r.store)
	setMembership(&r.voters, local, exists && local.status.Leader != 0 && isMember && own.Role.CanVote())
	r.isDegradedReportStale = true
}

// applyChanges takes the changes and the activity since its last call from store.
func (r *localRanges) applyChanges(store LocalStore, now time.Duration, timing protocol.Timing) {
	timeConstant := timing.Apply(loadTimeConstant).Seconds()
	decay := math.Exp(-(now - r.lastUpdateTime).Seconds() / timeConstant)
	r.lastUpdateTime = now
	for _, local := range r.active.Values() {
		if local.load *= decay; local.load < minLoad {
			local.load = 0
			setMembership(&r.active, local, false)
		}
	}
	for _, status := range slices.Concat(store.TakeActiveRanges(), store.TakeChangedRanges()) {
		if local, operationCount := r.observeStatus(status); operationCount > 0 {
			local.load += float64(operationCount) / timeConstant
			local.uncheckedOperationCount += operationCount
			setMembership(&r.active, local, true)
			setMembership(&r.grown, local, status.IsLeader && !isSystemKey(status.Descriptor.StartKey))
		}
	}
}

// scanReplicas finds the replicas that were loaded at startup, and forgets deleted ones.
func (r *localRanges) scanReplicas(store LocalStore) {
	store.VisitRanges(func(status protocol.RangeStatus) {
		local, _ := r.observeStatus(status)
		local.scanNumber = r.scanNumber + 1
	})
	r.scanNumber++
	for _, local := range r.all.Values() {
		if local.scanNumber != r.scanNumber {
			r.classifyRange(local, false)
			for _, set := range []*rangeSet{&r.all, &r.active, &r.changed, &r.unchecked} {
				setMembership(set, local, false)
			}
		}
	}
}

// queueChecks has the next few replicas in rotation checked against the directory.
func (r *localRanges) queueChecks() {
	for _, local := range append(takeNext(&r.leaderless, &r.leaderlessCursor, leaderlessCheckCount), takeNext(&r.all, &r.routineCursor, routineCheckCount)...) {
		setMembership(&r.unchecked, local, true)
	}
}

// listUnconfirmed returns up to limit descriptors for the next report.
func (r *localRanges) listUnconfirmed(limit int) (descriptors []*protocol.Descriptor) {
	for _, set := range []*rangeSet{&r.changed, &r.unchecked} {
		set.Scan(func(_ protocol.RangeID, local *localRange) bool {
			if len(descriptors) == limit {
				return false
			}
			descriptors = append(descriptors, local.status.Descriptor)
			return true
		})
	}
	return descriptors
}

func (r *localRanges) confirmReported(reported []*protocol.Descriptor, confirmedIDs []protocol.RangeID) {
	for _, descriptor := range reported {
		local, found := r.all.Get(descriptor.ID)
		if found && local.status.Descriptor.Generation == descriptor.Generation && slices.Contains(confirmedIDs, descriptor.ID) {
			r.changed.Delete(descriptor.ID)
			r.unchecked.Delete(descriptor.ID)
		}
	}
}

// listActiveLeaders returns the led ranges that have load, hottest first, and their total load.
func (r *localRanges) listActiveLeaders() (leaders []*localRange, load float64) {
	r.active.Scan(func(_ protocol.RangeID, local *localRange) bool {
		if local.status.IsLeader {
			leaders, load = append(leaders, local), load+local.load
		}
		return true
	})
	slices.SortStableFunc(leaders, func(a, b *localRange) int { return cmp.Compare(b.load, a.load) })
	return leaders, load
}

func (r *localRanges) buildReport(isSampleRequested bool, activeLeaderLimit int) *report {
	if r.isDegradedReportStale {
		r.degradedReport, r.isDegradedReportStale = r.aggregateDegraded(), false
	}
	activeLeaders, load := r.listActiveLeaders()
	result := &report{LeaderCount: r.leaders.Len(), VoterCount: r.voters.Len(), Load: math.Round(load), Degraded: r.degradedReport}
	listed := append(r.systemLeaders.Values(), activeLeaders[:min(len(activeLeaders), max(hotRangeCount, activeLeaderLimit))]...)
	if isSampleRequested {
		listed = append(listed, takeNext(&r.leaders, &r.sampleCursor, sampledLeaderCount)...)
	}
	for index, local := range listed {
		if descriptor := local.status.Descriptor; !slices.Contains(listed[:index], local) {
			result.Leaders = append(result.Leaders, leaderReport{ID: descriptor.ID, StartKey: descriptor.StartKey, Term: local.status.Term, Load: math.Round(local.load)})
		}
	}
	return result
}

// aggregateDegraded groups the led ranges that have unhealthy voters.
func (r *localRanges) aggregateDegraded() (groups []degradedRanges) {
	r.degraded.Scan(func(_ protocol.RangeID, local *localRange) bool {
		descriptor := local.status.Descriptor
		var stores []protocol.StoreID
		for _, replica := range descriptor.Replicas {
			if replica.Role.CanVote() && slices.Contains(local.status.UnhealthyReplicas, replica.ID) {
				stores = append(stores, replica.Store)
			}
		}
		if len(stores) == 0 {
			return true
		}
		slices.Sort(stores)
		id := newCopyset(descriptor).id
		index := slices.IndexFunc(groups, func(group degradedRanges) bool {
			return group.Copyset == id && slices.Equal(group.UnhealthyStores, stores)
		})
		if index < 0 {
			index, groups = len(groups), append(groups, degradedRanges{Copyset: id, UnhealthyStores: stores, SampleKey: descriptor.StartKey})
		}
		groups[index].RangeCount++
		return true
	})
	return groups
}
