package keyindex

import (
	"slices"
	"sync/atomic"

	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/network/protocol"
)

// Replica tells the index of one local hot request replica. Its methods are safe on any goroutine.
type Replica struct {
	index   *Index
	rangeID protocol.RangeID
	span    span
	history atomic.Pointer[History]
	// isDiscarding is set until the partitions that the store had in span are deleted.
	isDiscarding atomic.Bool

	// The remaining fields belong to the loop.
	purgedCount uint64
	// scanCount is the number of unfinished scans.
	scanCount int
	// failedCopyCount is the number of consecutive copies that no peer could serve.
	failedCopyCount int
	// peerNeeds backs Index.NeedsPeer, by the ID of the learner.
	peerNeeds map[protocol.ReplicaID]*peerNeed
}

// postChange runs change on the loop.
func (x *Index) postChange(change func()) {
	x.options.Loop.Post(func() {
		change()
		x.scheduleWork()
	})
}

// AddReplica makes the index cover a range until Replica.Close. A replica that has failed is not closed,
// so this also ends when an overlapping one is added, or when Options.ListPeers no longer knows it.
func (x *Index) AddReplica(descriptor *protocol.Descriptor) *Replica {
	added := &Replica{index: x, rangeID: descriptor.ID, span: newSpan(descriptor.StartKey, descriptor.EndKey)}
	added.history.Store(&History{})
	// The check of the indexes has missed what the store has kept from an earlier membership.
	added.isDiscarding.Store(x.isUnverified.Load() && isJoining(descriptor, x.options.StoreID))
	x.postChange(func() {
		x.replicas = append(slices.DeleteFunc(x.replicas, func(other *Replica) bool { return other.span.overlapsSpan(added.span) }), added)
	})
	return added
}

// isJoining reports whether storeID has a learner that is newer than all voters. A demoted voter is older than its successor.
func isJoining(descriptor *protocol.Descriptor, storeID protocol.StoreID) bool {
	own, isMember := descriptor.FindStore(storeID)
	return isMember && !slices.ContainsFunc(descriptor.Replicas, func(member protocol.Replica) bool { return member.Role.CanVote() && member.ID >= own.ID })
}

// SetPeriods reports the frozen periods, of which lookups need the first purgedCount.
func (r *Replica) SetPeriods(history History, purgedCount uint64) {
	r.history.Store(&history)
	r.index.postChange(func() { r.purgedCount = purgedCount })
}

// BeginScan returns the functions that receive the keys of all final rows of the newest period, in ascending
// order, and then the end of the scan. The period of an incomplete scan is copied once it is purged.
func (r *Replica) BeginScan() (addKey func(key []byte), finish func(isComplete bool)) {
	x, encoder, history := r.index, &runEncoder{}, r.history.Load()
	x.postChange(func() { r.scanCount++ })
	addKey = func(key []byte) {
		if prefix := GetPrefix(key); r.span.containsPrefix(prefix) {
			encoder.addPrefixes(prefix)
		}
	}
	return addKey, func(isComplete bool) {
		scanned := encoder.finishRun(coverage{r.span, history.periodCount - 1, history.periodCount})
		scanned.periodID = history.GetNewestID()
		x.postChange(func() {
			if r.scanCount--; isComplete {
				x.periods = append(x.periods, scanned)
			}
		})
	}
}

// Close ends the need for the range. Its files remain for a while, because a split or a snapshot opens it again.
func (r *Replica) Close() {
	x := r.index
	x.postChange(func() { x.replicas = slices.DeleteFunc(x.replicas, func(other *Replica) bool { return other == r }) })
}

// excludesPartition reports whether member overlaps r, and is of lost log entries, too old to tell, or to be discarded.
func (r *Replica) excludesPartition(member partition) bool {
	return member.getSpan().overlapsSpan(r.span) && (r.isDiscarding.Load() || r.history.Load().excludesID(member.getPeriodID()))
}

// canFill reports whether a run of r may be added for gap.
func (r *Replica) canFill(gap coverage) bool {
	extended := r.index.getPartitions().findPartition(gap.start)
	return !gap.overlapsSpan(r.index.dividedSpan) && (extended == nil || r.history.Load().containsID(extended.getPeriodID()))
}

// findStoreStep stores a part of a scanned period. A period that waits for a copy or a division of its
// partition is kept, unless one that is far newer shows that a copy has to replace it.
func (x *Index) findStoreStep() (found step) {
	const maxWaitingPeriodCount = 4
	x.periods = slices.DeleteFunc(x.periods, func(scanned *run) bool {
		isNeeded := false
		for _, replica := range x.replicas {
			if !replica.history.Load().containsID(scanned.periodID) {
				continue
			}
			for gap := range x.getPartitions().listGaps(replica.span.intersectSpan(scanned.span), scanned.periodCount) {
				isUsable := gap.firstPeriod == scanned.firstPeriod && scanned.containsSpan(gap.span) && replica.canFill(gap)
				isNeeded = isNeeded || isUsable || replica.purgedCount < scanned.periodCount+maxWaitingPeriodCount
				if isUsable && found == nil {
					found = func(task *eventloop.Task) error {
						return x.addRun(task, runRequest{
							coverage: gap, periodID: scanned.periodID, source: newRunSource(scanned), isResident: true, isRebuilt: x.requiresRebuild.Load(),
						})
					}
				}
			}
		}
		return !isNeeded
	})
	return found
}
