package multiraft

import (
	"bytes"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/network/liveness"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/replication/repair"
	"github.com/kalden/kalden/internal/replication/snapshot"
	"github.com/kalden/kalden/internal/replication/storage"
)

// maxReplacementTickCount bounds the time for which a staged snapshot waits for an excision. The other replicas
// in the same damage may need its slot for their snapshots.
const maxReplacementTickCount = snapshot.TimeoutTickCount / 2

// snapshotDestination is the snapshot.Destination of the parts that peer sends with header.
//
// A snapshot holds committed state, so it is valid whatever the sender's term. Installing it is a
// restart of one replica from newer rows: the raft library never sees it.
type snapshotDestination struct {
	store  *Store
	peer   *liveness.Peer
	header envelope
	// metadata is that of the offer.
	metadata replicaMetadata
}

func (d *snapshotDestination) SendReply(body []byte, status snapshot.Status) {
	s := d.store
	send := func() { s.frameSender.sendMessage(d.peer, d.header.newReply(messageSnapshotReply), body) }
	// This status acknowledges the snapshot's index, which a follower can apply before it is durable.
	if status == snapshot.StatusInstalled {
		s.logWriter.runAfterLogSync(s.logs[d.header.rangeID], send)
	} else {
		send()
	}
}

func (d *snapshotDestination) CheckOffer(metadata []byte) (*protocol.Descriptor, snapshot.Status) {
	s, reader := d.store, codec.NewReader(metadata)
	d.metadata = readReplicaMetadata(&reader)
	self, isMember := d.metadata.descriptor.FindStore(s.id)
	if reader.Finish() != nil || !isMember || self.ID != d.header.to {
		return nil, snapshot.StatusRejected
	}
	if r := s.replicas[d.header.rangeID]; r != nil && r.isRunning() && r.refusesSnapshot(newSender(d.peer, d.header), d.metadata) {
		return nil, snapshot.StatusRejected
	}
	if failed := s.repairer.FindFailure(d.header.rangeID); failed != nil && failed.Replica.refusesSource(d.header.from, d.metadata.applied) {
		return nil, snapshot.StatusRejected
	}
	return d.metadata.descriptor, s.checkSnapshot(d.metadata)
}

// checkSnapshot returns snapshot.StatusContinue if the snapshot with metadata could be installed now, or after the deletion
// of the damaged rows that it replaces.
func (s *Store) checkSnapshot(metadata replicaMetadata) snapshot.Status {
	descriptor := metadata.descriptor
	self, _ := descriptor.FindStore(s.id)
	if other := s.byStartKey.findOverlapping(descriptor); other != nil {
		// The other replica has yet to apply a split, or to learn of its removal.
		if other.isRunning() {
			other.election.checkLeader()
		}
		return snapshot.StatusRejected
	}
	failed := s.repairer.FindFailure(descriptor.ID)
	isReplacement := failed != nil && failed.Replica.id == self.ID
	switch r := s.replicas[descriptor.ID]; {
	case isReplacement && !failed.AcceptsSnapshot(metadata.applied.Index):
		return snapshot.StatusRejected
	case isReplacement && failed.GetState() == repair.StateDamaged:
		return snapshot.StatusContinue
	case self.ID <= s.tombstones[descriptor.ID] || s.repairer.IsDamaged(descriptor):
		return snapshot.StatusRejected
	case s.logs[descriptor.ID] != nil && self.ID < s.logs[descriptor.ID].replicaID:
		return snapshot.StatusRejected // It would replace the log of a later replica, with its vote and floor.
	case r == nil:
		return snapshot.StatusContinue
	case !r.isRunning() || r.id != self.ID:
		if r.isRunning() && isRemoved(descriptor, r.id) {
			r.destroyReplica()
		}
		return snapshot.StatusRejected
	case r.applied.Index >= metadata.applied.Index:
		return snapshot.StatusInstalled
	default:
		return snapshot.StatusContinue
	}
}

func (d *snapshotDestination) InstallSnapshot(staged *snapshot.Incoming, done func(snapshot.Status)) {
	s, waitStartTick := d.store, staged.GetProgressTick()
	var tryInstallation func()
	tryInstallation = func() {
		if r := s.replicas[d.metadata.descriptor.ID]; r != nil && r.applier.job != nil {
			r.applier.runAfterRound(tryInstallation) // The round may take the replica past the snapshot.
			return
		}
		if failed := s.repairer.FindFailure(d.metadata.descriptor.ID); failed != nil {
			if failed.GetState() == repair.StateDamaged && s.checkSnapshot(d.metadata) == snapshot.StatusContinue {
				s.repairer.DiscardRows(failed)
				waitStartTick = s.tickCount
			}
			if s.repairer.BlocksInstallation(failed, d.metadata.descriptor) && s.tickCount-waitStartTick < maxReplacementTickCount {
				s.options.Loop.After(s.options.Timing.GetHeartbeatInterval(), tryInstallation)
				return
			}
		}
		if status := s.checkSnapshot(d.metadata); status != snapshot.StatusContinue {
			done(status)
		} else {
			s.replaceRows(d.metadata, staged, func() { done(snapshot.StatusInstalled) })
		}
	}
	tryInstallation()
}

func (s *Store) replaceRows(metadata replicaMetadata, staged *snapshot.Incoming, done func()) {
	descriptor := metadata.descriptor
	old := s.replicas[descriptor.ID]
	if old == nil {
		old = s.reserveReplica(descriptor)
	} else {
		old.stopRaft()
	}
	if failed := s.repairer.FindFailure(descriptor.ID); failed != nil && failed.Replica.id == old.id {
		failed.Replica.rebaseLog(metadata.applied)
	}
	oldEndKey := old.descriptor.EndKey
	reopen := func() {
		s.reopenReplica(old, metadata)
		s.options.Logger.Info("installed snapshot", "range_id", descriptor.ID, "index", metadata.applied.Index)
		done()
	}
	chunks, ingestion := staged.TakeRows()
	job := storageJob{ingestion: ingestion, metadata: []storage.MetadataWrite{metadata.newWrite()}}
	if ingestion == nil {
		job.spans = []storage.Span{{StartKey: descriptor.StartKey, EndKey: descriptor.EndKey, Chunks: chunks}}
	}
	if !bytes.Equal(oldEndKey, descriptor.EndKey) {
		// The snapshot skips a split. The other side arrives in a snapshot of its own, if at all.
		job.spans = append(job.spans, storage.Span{StartKey: descriptor.EndKey, EndKey: oldEndKey})
	}
	job.done = func() {
		old.isOverwritten = true
		// The new replica takes the entries in its log to be durable.
		s.logWriter.runAfterLogSync(getRangeLog(s.logs, descriptor.ID, old.id), reopen)
	}
	s.flusher.enqueueStorageJob(job)
}
