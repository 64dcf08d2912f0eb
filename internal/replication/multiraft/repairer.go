package multiraft

import (
	"errors"
	"fmt"
	"slices"

	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/replication/storage"
)

// noticeTickCount is the interval at which a failed replica tells the other members of its state.
// Those of an idle range would not notice it otherwise.
const noticeTickCount = 10

// failureState is the stage that a failed replica has reached.
type failureState uint8

const (
	// failureViolated keeps the stored rows and the log, and lasts until a restart. A snapshot is no
	// repair, because a committed entry that violates an invariant does so on every replica.
	failureViolated failureState = iota
	// failureDamaged waits until the damage is located.
	failureDamaged
	failureDeleting
	// failureMissing has no rows, and waits for a snapshot.
	failureMissing
)

type failedReplica struct {
	replica *replica
	state   failureState
	members []*member
	// noticeTick is the store tick from which the next notice is due.
	noticeTick int
}

// repairer takes failed replicas out of Raft, and has those with damaged rows rebuilt:
//
//  1. Storage locates the damaged keys. From then on no snapshot is accepted for them.
//  2. Each replica that has such keys stops, and syncs a floor in place of its log.
//  3. Its rows and metadata are deleted, without a tombstone.
//  4. The damaged blocks are excised, and a snapshot creates the replica again under its former ID.
//
// After a crash in between, the damage is found again.
type repairer struct {
	store  *Store
	failed []*failedReplica
	damage storage.Damage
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
	s, failed := rp.store, &failedReplica{replica: r}
	if errors.Is(cause, storage.ErrCorrupt) {
		failed.state = failureDamaged
		s.options.Logger.Error("replica is damaged and will be rebuilt", "range_id", r.rangeID, "error", cause)
	} else {
		s.options.Logger.Error("replica is stopped until a restart; its rows and log are kept",
			"range_id", r.rangeID, "applied_index", r.applied.index, "error", cause)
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
		kind := messageNotLeader
		if failed.state == failureMissing {
			kind = messageMissing
		}
		for _, m := range failed.members {
			failed.replica.sendMessage(m, kind, nil)
		}
	}
	switch {
	case rp.isBusy:
	case len(rp.damage) == 0 && s.engine.HasSuspectTables():
		rp.locateDamage()
	default:
		rp.removeDamage()
	}
}

func (rp *repairer) locateDamage() {
	s, damage := rp.store, rp.damage
	rp.isBusy = true
	s.options.Loop.Go(func() {
		var err error
		damage, err = s.engine.LocateDamage(damage)
		s.checkIO("locate damage", err)
	}, func() {
		rp.damage, rp.isBusy = damage, false
		rp.removeDamage()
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
		if failed.state == failureDamaged || failed.state == failureViolated && rp.isDamaged(failed.replica.descriptor) {
			rp.discardReplica(failed)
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
// rebuilt, because they may be the last copy of its intact rows.
func (rp *repairer) getLinkDirectory(rangeID protocol.RangeID) string {
	options := &rp.store.options
	return options.FS.PathJoin(options.Directory, storeName, fmt.Sprintf("damaged-%d", rangeID))
}

func (rp *repairer) discardReplica(failed *failedReplica) {
	s, r := rp.store, failed.replica
	span := storage.Span{StartKey: r.descriptor.StartKey, EndKey: r.descriptor.EndKey}
	failed.state = failureDeleting
	s.statistics.DamagedReplicaCount++
	s.discardLog(r.log, func() {
		s.flusher.enqueueStorageJob(storageJob{
			prepare: func() {
				s.checkIO("keep damaged rows", s.engine.LinkSpan(rp.getLinkDirectory(r.rangeID), span.StartKey, span.EndKey))
			},
			spans:    []storage.Span{span},
			metadata: []storage.MetadataWrite{newReplicaDeletion(r.rangeID)},
			done: func() {
				r.releaseRows()
				r.log.flushedIndex = 0 // A flush may have ended since discardLog.
				failed.state, failed.noticeTick = failureMissing, 0
			},
		})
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
	if failed := rp.findFailed(log.rangeID); failed != nil {
		for _, m := range failed.members {
			s.monitor.Unwatch(m.peer)
		}
		rp.failed = slices.DeleteFunc(rp.failed, func(other *failedReplica) bool { return other == failed })
	}
	if log.isBelowFloor() && log.getLastIndex() == 0 {
		s.flusher.enqueueStorageJob(storageJob{prepare: func() {
			s.checkIO("delete damaged rows", s.options.FS.RemoveAll(rp.getLinkDirectory(log.rangeID)))
		}, done: func() {}})
	}
}

// handleRemoval deletes the failed replica to which header is addressed, if there is one, or its predecessor.
func (rp *repairer) handleRemoval(header envelope) {
	s, failed := rp.store, rp.findFailed(header.rangeID)
	if failed == nil || header.to < failed.replica.id || header.to == failed.replica.id && header.kind != messageRemoved {
		return
	}
	switch r := failed.replica; failed.state {
	case failureViolated:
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
	case failureDamaged, failureDeleting:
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
