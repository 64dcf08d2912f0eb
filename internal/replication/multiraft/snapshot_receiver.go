package multiraft

import (
	"bytes"
	"slices"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/network/liveness"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/replication/storage"
)

const (
	maxIncomingWeight = 2 * maxOutgoingWeight
	// A snapshot of up to maxHeldChunkCount full chunks stays in memory, and shares its sstables and syncs
	// with the others that are installed at the same time.
	maxHeldChunkCount = 4
)

// snapshotReceiver stages and installs the snapshots that a store receives.
type snapshotReceiver struct {
	store    *Store
	incoming []*incomingSnapshot
}

// incomingSnapshot is a snapshot that is being staged.
//
// A snapshot holds committed state, so it is valid whatever the sender's term. Installing it is a
// restart of one replica from newer rows: the raft library never sees it.
type incomingSnapshot struct {
	id       uint64
	metadata replicaMetadata
	weight   int
	jobs     *pacedJobQueue
	// chunks holds the rows until ingestion is set.
	chunks    [][]byte
	heldBytes int
	ingestion *storage.Ingestion
	// The parts after stagedSequence, up to acceptedSequence, are being staged or installed.
	acceptedSequence, stagedSequence uint64
	hasLastPart                      bool
	progressTick                     int
}

func (sr *snapshotReceiver) handleSnapshotPart(peer *liveness.Peer, header envelope, body []byte) {
	s := sr.store
	reader := codec.NewReader(body)
	transferID, sequence := reader.ReadUint64(), reader.ReadUvarint()
	reply := func(status snapshotStatus) {
		send := func() {
			s.frameSender.sendMessage(peer, header.newReply(messageSnapshotReply), append(beginSnapshotMessage(transferID, sequence), byte(status)))
		}
		// snapshotInstalled acknowledges the snapshot's index, which a follower can apply before it is durable.
		if status == snapshotInstalled {
			s.logWriter.runAfterLogSync(s.logs[header.rangeID], send)
		} else {
			send()
		}
	}
	index := slices.IndexFunc(sr.incoming, func(in *incomingSnapshot) bool { return in.id == transferID })
	if index < 0 {
		status := snapshotRejected
		if sequence == 0 {
			status = sr.handleSnapshotOffer(transferID, peer, header, &reader)
		}
		reply(status)
		return
	}
	switch in := sr.incoming[index]; {
	case sequence == in.stagedSequence:
		reply(snapshotContinue)
	case sequence == in.acceptedSequence+1 && sequence <= in.stagedSequence+snapshotWindow && !in.hasLastPart && reader.Len() > 0:
		chunk, flags := reader.ReadFixed(reader.Len()-1), reader.ReadUint8()
		isLast := flags&partIsLast != 0
		in.acceptedSequence, in.hasLastPart = sequence, isLast
		reply(snapshotDelivered)
		sr.stageChunk(in, chunk, flags&partIsUrgent != 0, func() {
			if isLast {
				sr.installSnapshot(in, reply)
			} else {
				in.stagedSequence, in.progressTick = sequence, s.tickCount
				reply(snapshotContinue)
			}
		})
	}
}

// stageChunk keeps chunk in memory if the snapshot is as small as its weight implies, allowing for
// compression, and otherwise writes it to files.
func (sr *snapshotReceiver) stageChunk(in *incomingSnapshot, chunk []byte, isUrgent bool, done func()) {
	s := sr.store
	if in.chunks = append(in.chunks, chunk); in.ingestion == nil {
		if in.heldBytes < min(in.weight+1, maxHeldChunkCount)*s.getChunkBytes() {
			in.heldBytes += len(chunk)
			done()
			return
		}
		in.ingestion = s.engine.NewIngestion(in.metadata.descriptor.StartKey, in.metadata.descriptor.EndKey)
	}
	chunks := in.chunks
	in.chunks = nil
	in.jobs.enqueueJob(pacedJob{isUrgent: isUrgent, work: func() (costBytes int) {
		for _, chunk := range chunks {
			s.checkIO("stage snapshot", in.ingestion.AddChunk(chunk))
			costBytes += len(chunk)
		}
		return costBytes
	}, done: done})
}

func (sr *snapshotReceiver) handleSnapshotOffer(transferID uint64, peer *liveness.Peer, header envelope, reader *codec.Reader) snapshotStatus {
	weight, metadata := max(int(reader.ReadUint8()), 1), readReplicaMetadata(reader)
	self, isMember := metadata.descriptor.FindStore(sr.store.id)
	if reader.Finish() != nil || !isMember || self.ID != header.to {
		return snapshotRejected
	}
	if r := sr.store.replicas[header.rangeID]; r != nil && r.isRunning() && r.refusesSnapshot(newSender(peer, header), metadata) {
		return snapshotRejected
	}
	if status := sr.checkSnapshot(metadata); status != snapshotContinue {
		return status
	}
	incomingWeight := 0
	for _, in := range sr.incoming {
		incomingWeight += in.weight
	}
	if incomingWeight >= maxIncomingWeight {
		// A sender does not announce that it has given up, so a transfer that stands still yields.
		sr.expireIncomingSnapshots(3 * snapshotResendTickCount)
		return snapshotRejected
	}
	sr.incoming = append(sr.incoming, &incomingSnapshot{
		id: transferID, metadata: metadata, weight: weight, jobs: sr.store.snapshotJobs.chooseQueue(weight), progressTick: sr.store.tickCount,
	})
	return snapshotContinue
}

// checkSnapshot returns snapshotContinue if the snapshot with metadata could be installed now, or after the deletion
// of the damaged rows that it replaces.
func (sr *snapshotReceiver) checkSnapshot(metadata replicaMetadata) snapshotStatus {
	s := sr.store
	descriptor := metadata.descriptor
	self, _ := descriptor.FindStore(s.id)
	if other := s.byStartKey.findOverlapping(descriptor); other != nil {
		// The other replica has yet to apply a split, or to learn of its removal.
		if other.isRunning() {
			other.election.checkLeader()
		}
		return snapshotRejected
	}
	failed := s.repairer.findFailed(descriptor.ID)
	isReplacement := failed != nil && failed.replica.id == self.ID
	switch r := s.replicas[descriptor.ID]; {
	case isReplacement && !failed.acceptsSnapshot(metadata.applied):
		return snapshotRejected
	case isReplacement && failed.state == failureDamaged:
		return snapshotContinue
	case self.ID <= s.tombstones[descriptor.ID] || s.repairer.isDamaged(descriptor):
		return snapshotRejected
	case s.logs[descriptor.ID] != nil && self.ID < s.logs[descriptor.ID].replicaID:
		return snapshotRejected // It would replace the log of a later replica, with its vote and floor.
	case r == nil:
		return snapshotContinue
	case !r.isRunning() || r.id != self.ID:
		if r.isRunning() && isRemoved(descriptor, r.id) {
			r.destroyReplica()
		}
		return snapshotRejected
	case r.applied.Index >= metadata.applied.Index:
		return snapshotInstalled
	default:
		return snapshotContinue
	}
}

func (sr *snapshotReceiver) installSnapshot(in *incomingSnapshot, reply func(snapshotStatus)) {
	s := sr.store
	if r := s.replicas[in.metadata.descriptor.ID]; r != nil && r.applier.job != nil {
		r.applier.runAfterRound(func() { sr.installSnapshot(in, reply) }) // The round may take the replica past the snapshot.
		return
	}
	if s.repairer.delaysInstallation(in) {
		s.options.Loop.After(s.options.Timing.GetHeartbeatInterval(), func() { sr.installSnapshot(in, reply) })
		return
	}
	if status := sr.checkSnapshot(in.metadata); status != snapshotContinue {
		sr.abortIncomingSnapshot(in)
		reply(status)
		return
	}
	descriptor := in.metadata.descriptor
	old := s.replicas[descriptor.ID]
	if old == nil {
		old = s.reserveReplica(descriptor)
	} else {
		old.stopRaft()
	}
	if failed := s.repairer.findFailed(descriptor.ID); failed != nil && failed.replica.id == old.id {
		failed.rebaseLog(in.metadata.applied)
	}
	oldEndKey := old.descriptor.EndKey
	reopen := func() {
		s.reopenReplica(old, in.metadata)
		s.options.Logger.Info("installed snapshot", "range_id", descriptor.ID, "index", in.metadata.applied.Index)
		sr.forgetIncomingSnapshot(in)
		reply(snapshotInstalled)
	}
	job := storageJob{ingestion: in.ingestion, metadata: []storage.MetadataWrite{in.metadata.newWrite()}}
	if in.ingestion == nil {
		job.spans = []storage.Span{{StartKey: descriptor.StartKey, EndKey: descriptor.EndKey, Chunks: in.chunks}}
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

func (sr *snapshotReceiver) forgetIncomingSnapshot(in *incomingSnapshot) {
	sr.incoming = slices.DeleteFunc(sr.incoming, func(other *incomingSnapshot) bool { return other == in })
}

func (sr *snapshotReceiver) abortIncomingSnapshot(in *incomingSnapshot) {
	if sr.forgetIncomingSnapshot(in); in.ingestion != nil {
		sr.store.options.Loop.Go(in.ingestion.Abort, func() {})
	}
}

func (sr *snapshotReceiver) expireIncomingSnapshots(idleTickCount int) {
	for _, in := range slices.Clone(sr.incoming) {
		if in.stagedSequence == in.acceptedSequence && sr.store.tickCount-in.progressTick >= idleTickCount {
			sr.abortIncomingSnapshot(in)
		}
	}
}

func (sr *snapshotReceiver) isReceiving() bool { return len(sr.incoming) > 0 }

func (sr *snapshotReceiver) isReceivingRange(rangeID protocol.RangeID) bool {
	return slices.ContainsFunc(sr.incoming, func(in *incomingSnapshot) bool { return in.metadata.descriptor.ID == rangeID })
}
