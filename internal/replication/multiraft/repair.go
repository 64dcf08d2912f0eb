package multiraft

import (
	"slices"

	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/replication/repair"
	"github.com/kalden/kalden/internal/replication/storage"
)

// repairedStore is the repair.Store of a Store.
type repairedStore struct{ store *Store }

func (s *Store) newRepairer() *repair.Repairer[*failedReplica] {
	return repair.NewRepairer[*failedReplica](repair.Options{
		Store: repairedStore{s}, Loop: s.options.Loop, Logger: s.options.Logger, Engine: s.engine, FS: s.options.FS, Directory: s.GetDirectory(),
	})
}

func (rs repairedStore) GetTick() int { return rs.store.tickCount }

func (rs repairedStore) IsRedundant() bool { return rs.store.isRedundant((*member).isUp) }

func (rs repairedStore) IsReceivingSnapshot(rangeID protocol.RangeID) bool {
	return rs.store.snapshots.receiver.IsReceivingRange(rangeID)
}

func (rs repairedStore) IsAbandoned(store protocol.StoreID) bool {
	return rs.store.monitor.IsAbandoned(store)
}

func (rs repairedStore) RunStorageJob(work, done func()) {
	rs.store.flusher.enqueueStorageJob(storageJob{prepare: work, done: done})
}

func (rs repairedStore) CheckIO(operation string, err error) { rs.store.checkIO(operation, err) }

func (rs repairedStore) StopReplicas(isDamaged func(*protocol.Descriptor) bool) (hasDamagedReplica bool) {
	for _, r := range rs.store.byStartKey.Values() {
		if isDamaged(r.descriptor) {
			hasDamagedReplica = true
			r.failAfterRound(storage.ErrCorrupt)
		}
	}
	return hasDamagedReplica
}

// isRedundant reports whether each range of the store has a quorum of live voters without it.
func (s *Store) isRedundant(isLive func(*member) bool) bool {
	return !slices.ContainsFunc(s.byStartKey.Values(), func(r *replica) bool {
		members := r.membership.members
		if failure := s.repairer.FindFailure(r.rangeID); failure != nil {
			members = failure.Replica.members
		}
		return !r.descriptor.HasQuorum(func(listed protocol.Replica) bool {
			return slices.ContainsFunc(members, func(m *member) bool { return m.ID == listed.ID && isLive(m) })
		})
	})
}

// finishRepair is called when a replica that may have failed is created again or deleted.
func (s *Store) finishRepair(log *rangeLog) {
	failure := s.repairer.FindFailure(log.rangeID)
	if failure != nil {
		for _, m := range failure.Replica.members {
			s.monitor.Unwatch(m.peer)
		}
		s.repairer.ForgetFailure(failure)
	}
	if failure != nil && failure.GetState() == repair.StateMissing || log.isBelowFloor() && log.getLastIndex() == 0 {
		s.repairer.DeleteLinks(log.rangeID)
	}
}

// detectFailedReplicaRemoval deletes the failed replica to which header is addressed, or its predecessor, if header proves its removal.
func (s *Store) detectFailedReplicaRemoval(header envelope) {
	failure := s.repairer.FindFailure(header.rangeID)
	if failure != nil && (header.to > failure.Replica.id || header.to == failure.Replica.id && header.kind == messageRemoved) {
		s.deleteFailedReplica(failure)
	}
}

// missesFailureNotices reports whether header is addressed to a replica that needs a snapshot, by a member that was added after its failure.
func (s *Store) missesFailureNotices(header envelope) bool {
	failure := s.repairer.FindFailure(header.rangeID)
	return failure != nil && failure.NeedsSnapshot() && header.to == failure.Replica.id &&
		!slices.ContainsFunc(failure.Replica.members, func(m *member) bool { return m.ID == header.from })
}

func (s *Store) deleteFailedReplica(failure *repair.Failure[*failedReplica]) {
	switch r := failure.Replica; failure.GetState() {
	case repair.StateViolated, repair.StateDamaged:
		s.finishRepair(r.log)
		r.deleteReplica()
	case repair.StateMissing:
		// The span may belong to another replica by now, and the key in s.logs to a successor.
		s.finishRepair(r.log)
		s.tombstones[r.rangeID] = max(s.tombstones[r.rangeID], r.id)
		s.flusher.enqueueStorageJob(storageJob{metadata: []storage.MetadataWrite{newTombstoneWrite(r.rangeID, s.tombstones[r.rangeID])}, done: func() {
			if s.logs[r.rangeID] == r.log && s.replicas[r.rangeID] == nil {
				delete(s.logs, r.rangeID)
			}
		}})
	case repair.StateReopening, repair.StateDeleting:
	}
}

// ListStoppedRanges returns the ranges whose replica has stopped on a violated invariant.
func (s *Store) ListStoppedRanges() (descriptors []protocol.Descriptor) {
	for _, failure := range s.repairer.ListFailures() {
		if failure.GetState() == repair.StateViolated {
			descriptors = append(descriptors, *failure.Replica.descriptor)
		}
	}
	return descriptors
}
