package multiraft

import (
	"errors"
	"fmt"
	"slices"

	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/replication/storage"
)

const (
	// noticeTickCount is the interval at which a failed replica tells the other members of its state.
	// Those of an idle range would not notice it otherwise.
	noticeTickCount = 10
	// The interval at which known damage is read again doubles between these bounds.
	minRecheckTickCount = 20
	maxRecheckTickCount = 160
)

// failureState is the stage that a failed replica has reached.
type failureState uint8

const (
	// failureViolated keeps the stored rows and the log, and lasts until a restart. A snapshot is no
	// repair, because a committed entry that violates an invariant does so on every replica.
	failureViolated failureState = iota
	// failureDamaged keeps them until the rows can be read again, or a whole snapshot has arrived.
	failureDamaged
	failureReopening
	failureDeleting
	// failureMissing has its log but no rows, and waits for the installation of a snapshot.
	failureMissing
)

type failedReplica struct {
	replica *replica
	state   failureState
	members []*member
	// noticeTick is the store tick from which the next notice is due, and reopenTick that from which the replica may be reopened.
	noticeTick, reopenTick int
	// sourceTick is the last tick at which a member could have sent an acceptable snapshot.
	sourceTick int
	// hasIntactLog tells of each member whether it was running, and not below a durable floor, at its latest answer.
	hasIntactLog map[protocol.ReplicaID]bool
	// canDiscardLog is set once those members form a quorum, or a running voter's log has reached the end of this one.
	canDiscardLog bool
	// isOutvoted is set after errOutvoted. The replica is never reopened, and its links outlast the repair, because the quorum could be wrong.
	isOutvoted bool
}

// repairer takes failed replicas out of Raft, and has those with damaged rows rebuilt:
//
//  1. Storage locates the damaged keys, and reads them again at intervals.
//  2. Each replica that has such keys, or has failed on a read, stops and asks for a snapshot. It keeps its rows
//     and its log, which may be the last copy. If the read errors end, it is reopened from them.
//  3. Once a whole snapshot has arrived, its rows and metadata are deleted, without a tombstone.
//  4. Once no replica has the damaged blocks, they are excised. The snapshots then create the replicas
//     again, with their former IDs and logs.
//
// After a crash in between, the damage is found again, and the replay turns a log without rows into a floor.
type repairer struct {
	store  *Store
	failed []*failedReplica
	damage storage.Damage
	// storeDamage is nil, or the reason why the store could not be opened again.
	storeDamage error
	// Step 1 is repeated at recheckTick, which is recheckTickCount after its last end.
	recheckTick, recheckTickCount int
	// isBusy is set during steps 1 and 4.
	isBusy bool
}

func (rp *repairer) findFailed(rangeID protocol.RangeID) *failedReplica {
	for _, failed := range rp.failed {
		if failed.replica.rangeID == rangeID {
			return failed
		}
	}
	return nil
}

func (rp *repairer) stopReplica(r *replica, cause error) {
	s, failed := rp.store, &failedReplica{replica: r, reopenTick: rp.store.tickCount + minRecheckTickCount, sourceTick: rp.store.tickCount}
	failed.hasIntactLog = map[protocol.ReplicaID]bool{}
	if failed.isOutvoted = errors.Is(cause, errOutvoted); failed.isOutvoted {
		failed.state = failureDamaged
		s.options.Logger.Error("replica differs and will be rebuilt; its rows are kept", "range_id", r.rangeID, "directory", rp.getLinkDirectory(r.rangeID, true), "error", cause)
	} else if errors.Is(cause, storage.ErrCorrupt) {
		failed.state = failureDamaged
		s.options.Logger.Error("replica is damaged and will be rebuilt, unless its rows can be read again", "range_id", r.rangeID, "error", cause)
	} else {
		s.options.Logger.Error("replica is stopped until a restart; its rows and log are kept",
			"range_id", r.rangeID, "applied_index", r.applied.Index, "error", cause)
	}
	for _, m := range r.membership.members {
		failed.members = append(failed.members, &member{Replica: m.Replica, peer: s.monitor.Watch(m.Address)})
	}
	rp.failed = append(rp.failed, failed)
	r.stopRaft()
	s.ticker.markActive()
}

func (rp *repairer) handleTick() {
	s := rp.store
	for _, failed := range rp.failed {
		if s.tickCount < failed.noticeTick {
			continue
		}
		failed.noticeTick = s.tickCount + noticeTickCount
		failed.sendNotices()
	}
	switch {
	case rp.isBusy:
	case rp.hasDamage() && s.tickCount >= rp.recheckTick, !rp.hasDamage() && s.engine.HasSuspectTables():
		rp.locateDamage()
	default:
		rp.removeDamage()
	}
}

func (rp *repairer) hasDamage() bool { return len(rp.damage) > 0 || rp.storeDamage != nil }

func (rp *repairer) locateDamage() {
	s := rp.store
	var damage storage.Damage
	var storeDamage error
	rp.isBusy = true
	s.options.Loop.Go(func() {
		damage, storeDamage = s.engine.LocateDamage()
		s.checkRead("locate damage", storeDamage)
	}, func() {
		if storeDamage != nil && rp.storeDamage == nil {
			s.options.Logger.Error("store is damaged and would not survive a restart; it runs on until its ranges can do without it", "error", storeDamage)
		} else if storeDamage != nil && rp.isStoreRedundant((*member).isUp) {
			s.checkIO("locate damage", storeDamage)
		}
		if !rp.hasDamage() {
			rp.recheckTickCount = 0
		}
		rp.recheckTickCount = min(max(2*rp.recheckTickCount, minRecheckTickCount), maxRecheckTickCount)
		rp.damage, rp.storeDamage, rp.recheckTick, rp.isBusy = damage, storeDamage, s.tickCount+rp.recheckTickCount, false
		rp.removeDamage()
	})
}

// isStoreRedundant reports whether each range of the store has a quorum of live voters without it.
func (rp *repairer) isStoreRedundant(isLive func(*member) bool) bool {
	return !slices.ContainsFunc(rp.store.byStartKey.Values(), func(r *replica) bool {
		members := r.membership.members
		if failed := rp.findFailed(r.rangeID); failed != nil {
			members = failed.members
		}
		return !r.descriptor.HasQuorum(func(listed protocol.Replica) bool {
			return slices.ContainsFunc(members, func(m *member) bool { return m.ID == listed.ID && isLive(m) })
		})
	})
}

// removeDamage starts step 2 for the damaged replicas, and step 4 once none is left.
func (rp *repairer) removeDamage() {
	s, canExcise := rp.store, len(rp.damage) > 0
	if canExcise {
		for _, r := range s.byStartKey.Values() {
			if rp.isDamaged(r.descriptor) {
				canExcise = false
				r.applier.runAfterRound(func() {
					if r.isRunning() {
						rp.stopReplica(r, storage.ErrCorrupt)
					}
				})
			}
		}
	}
	for _, failed := range rp.failed {
		switch isDamaged := rp.isDamaged(failed.replica.descriptor); {
		case failed.state == failureViolated && isDamaged:
			failed.state = failureDamaged
		case failed.state == failureDamaged && !isDamaged && !failed.isOutvoted && s.tickCount >= failed.reopenTick && !s.snapshots.receiver.IsReceivingRange(failed.replica.rangeID):
			failed.reopenReplica()
		}
	}
	if canExcise {
		rp.exciseDamage()
	}
}

func (rp *repairer) isDamaged(descriptor *protocol.Descriptor) bool {
	return rp.damage.Overlaps(descriptor.StartKey, descriptor.EndKey)
}

// getLinkDirectory returns the directory that keeps the sstables of a damaged replica until it is
// rebuilt, because they may be the last copy of its intact rows. That of an outvoted replica is never deleted.
func (rp *repairer) getLinkDirectory(rangeID protocol.RangeID, isOutvoted bool) string {
	options, name := &rp.store.options, fmt.Sprintf("damaged-%d", rangeID)
	if isOutvoted {
		name = fmt.Sprintf("outvoted-%d", rangeID)
	}
	return options.FS.PathJoin(options.Directory, storeName, name)
}

// discardReplica is step 3. The last position of the log is durable first, because a replay takes it for the floor.
func (rp *repairer) discardReplica(failed *failedReplica) {
	s, r := rp.store, failed.replica
	span := storage.Span{StartKey: r.descriptor.StartKey, EndKey: r.descriptor.EndKey}
	failed.state = failureDeleting
	s.statistics.DamagedReplicaCount++
	failed.enqueueAfterLogSync(storageJob{
		prepare: func() {
			// An sstable may be missing.
			if err := s.engine.LinkSpan(rp.getLinkDirectory(r.rangeID, failed.isOutvoted), span.StartKey, span.EndKey); err != nil {
				s.options.Logger.Warn("cannot keep the damaged rows until their snapshot is installed", "range_id", r.rangeID, "error", err)
			}
		},
		spans:    []storage.Span{span},
		metadata: []storage.MetadataWrite{newReplicaDeletion(r.rangeID)},
		done: func() {
			r.releaseRows()
			failed.state, failed.noticeTick = failureMissing, 0
		},
	})
}

func (rp *repairer) exciseDamage() {
	s, damage, isDone := rp.store, rp.damage, false
	rp.isBusy = true
	s.flusher.enqueueStorageJob(storageJob{prepare: func() {
		var err error
		isDone, err = s.engine.ExciseDamage(damage)
		s.checkIO("excise damage", err)
	}, done: func() {
		if isDone {
			rp.damage, rp.isBusy = nil, false
		} else {
			rp.locateDamage()
		}
	}})
}

// finishRepair is called when a replica that may have failed is created again or deleted.
func (rp *repairer) finishRepair(log *rangeLog) {
	s := rp.store
	failed := rp.findFailed(log.rangeID)
	if failed != nil {
		for _, m := range failed.members {
			s.monitor.Unwatch(m.peer)
		}
		rp.failed = slices.DeleteFunc(rp.failed, func(other *failedReplica) bool { return other == failed })
	}
	if failed != nil && failed.state == failureMissing || log.isBelowFloor() && log.getLastIndex() == 0 {
		s.flusher.enqueueStorageJob(storageJob{prepare: func() {
			s.checkIO("delete damaged rows", s.options.FS.RemoveAll(rp.getLinkDirectory(log.rangeID, false)))
		}, done: func() {}})
	}
}

// handleRemoval deletes the failed replica to which header is addressed, if there is one, or its predecessor.
func (rp *repairer) handleRemoval(header envelope) {
	failed := rp.findFailed(header.rangeID)
	if failed != nil && (header.to > failed.replica.id || header.to == failed.replica.id && header.kind == messageRemoved) {
		rp.deleteRemoved(failed)
	}
}

func (rp *repairer) deleteRemoved(failed *failedReplica) {
	switch s, r := rp.store, failed.replica; failed.state {
	case failureViolated, failureDamaged:
		rp.finishRepair(r.log)
		r.deleteReplica()
	case failureMissing:
		// The span may belong to another replica by now, and the key in s.logs to a successor.
		rp.finishRepair(r.log)
		s.tombstones[r.rangeID] = max(s.tombstones[r.rangeID], r.id)
		s.flusher.enqueueStorageJob(storageJob{metadata: []storage.MetadataWrite{newTombstoneWrite(r.rangeID, s.tombstones[r.rangeID])}, done: func() {
			if s.logs[r.rangeID] == r.log && s.replicas[r.rangeID] == nil {
				delete(s.logs, r.rangeID)
			}
		}})
	case failureReopening, failureDeleting:
	}
}

// ListStoppedRanges returns the ranges whose replica has stopped on a violated invariant.
func (s *Store) ListStoppedRanges() (descriptors []protocol.Descriptor) {
	for _, failed := range s.repairer.failed {
		if failed.state == failureViolated {
			descriptors = append(descriptors, *failed.replica.descriptor)
		}
	}
	return descriptors
}
