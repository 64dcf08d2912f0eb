package multiraft

import (
	"bytes"
	"math"
	"slices"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/replication/rejoin"
)

// A damaged replica returns to its range in one of two ways: it is reopened from its own rows, or a snapshot
// replaces them. It keeps its log in both, unless the snapshot ends before that log begins.

func (f *failedReplica) needsSnapshot() bool {
	return f.state == failureDamaged || f.state == failureMissing
}

func (f *failedReplica) sendNotices() {
	r := f.replica
	for _, m := range f.members {
		if f.needsSnapshot() {
			r.sendMessage(m, messageMissing, nil)
			r.sendMessage(m, messagePositionQuery, rejoin.Query{Generation: r.descriptor.Generation}.EncodeBody())
		} else {
			r.sendMessage(m, messageNotLeader, nil)
		}
	}
}

// handlePositionAnswer ignores the answer of a replica that is not running, which has no committed position.
func (f *failedReplica) handlePositionAnswer(senderID protocol.ReplicaID, body []byte) {
	r := f.replica
	answer, err := rejoin.DecodeAnswer(body)
	f.hasIntactLog[senderID] = answer.Committed.Index != 0 && answer.Last.Index != 0
	if err != nil || answer.Committed.Index == 0 {
		return
	}
	// Such a quorum has each committed entry. It may be waiting for an uncommitted one that only this log has.
	if r.descriptor.HasQuorum(func(voter protocol.Replica) bool { return f.hasIntactLog[voter.ID] }) {
		f.canDiscardLog = true
	}
	if sender, isMember := r.descriptor.FindReplica(senderID); isMember && sender.Role.CanVote() && !answer.Last.IsBefore(r.log.getLastPosition()) {
		f.canDiscardLog = true
	}
	if f.acceptsSnapshot(answer.Committed) {
		f.sourceTick = r.store.tickCount
	}
}

// acceptsSnapshot reports whether the range loses no entry if a snapshot at applied replaces the rows.
func (f *failedReplica) acceptsSnapshot(applied position) bool {
	r := f.replica
	return applied.Index >= r.log.base.Index || f.canDiscardLog ||
		slices.ContainsFunc(r.descriptor.Replicas, func(listed protocol.Replica) bool { return r.store.monitor.IsAbandoned(listed.Store) })
}

// lacksSource reports whether no member that is up can replace the rows.
func (f *failedReplica) lacksSource() bool {
	return f.needsSnapshot() && f.replica.store.tickCount-f.sourceTick >= 2*rejoin.WaitTickCount
}

// visitWaits is replica.visitWaits for a failed replica.
func (f *failedReplica) visitWaits(visit func(protocol.Location, protocol.WaitCause)) {
	if !f.lacksSource() {
		return
	}
	hasAbsentVoter := false
	for _, m := range f.members {
		if m.Role.CanVote() && !m.peer.IsUp() {
			hasAbsentVoter = true
			visit(m.Location, protocol.CauseAbsentVoter)
		}
	}
	if self, _ := f.replica.descriptor.FindReplica(f.replica.id); !hasAbsentVoter {
		visit(self.Location, protocol.CauseLostEntries)
	}
}

// enqueueAfterLogSync enqueues job once the entries and the last position of the replica's log are durable.
func (f *failedReplica) enqueueAfterLogSync(job storageJob) {
	s := f.replica.store
	s.logWriter.addRecord(f.replica.log, nil)
	s.handshake.syncBatch(func() { s.flusher.enqueueStorageJob(job) })
}

// reopenReplica restarts the replica from its flushed rows and its log, like a restart of the process.
func (f *failedReplica) reopenReplica() {
	s, old := f.replica.store, f.replica
	var stored replicaMetadata
	f.state = failureReopening
	f.enqueueAfterLogSync(storageJob{prepare: func() {
		metadataKey := newReplicaDeletion(old.rangeID).Key
		s.checkRead("reopen replica", s.engine.ScanMetadata(func(key, value []byte) error {
			if reader := codec.NewReader(value); bytes.Equal(key, metadataKey) {
				stored = readReplicaMetadata(&reader)
			}
			return nil
		}))
	}, done: func() {
		if stored.descriptor == nil {
			f.state, f.reopenTick = failureDamaged, s.tickCount+minRecheckTickCount
			return
		}
		s.reopenReplica(old, stored)
		s.options.Logger.Info("reopened replica, because its read errors have ended", "range_id", old.rangeID)
	}})
}

// reopenReplica starts a replica in the place of old, which is stopped, from the stored rows that metadata describes.
func (s *Store) reopenReplica(old *replica, metadata replicaMetadata) {
	old.releaseRows()
	r := s.openReplica(metadata, s.engine.OpenRange(metadata.descriptor.StartKey, metadata.descriptor.EndKey))
	r.log.flushedIndex = r.applied.Index
	r.election.scheduleFirstCampaign(startupStagger)
	r.rejoinAfterSnapshot(old)
}

// rebaseLog prepares the log for rows at applied, which can be older than the deleted ones.
func (f *failedReplica) rebaseLog(applied position) {
	switch s, log := f.replica.store, f.replica.log; {
	case applied.Index < log.base.Index:
		s.discardLog(log)
	case applied.Index < log.flushedIndex: // The segments with these entries may have been truncated.
		s.logWriter.addRecord(log, log.getEntries(applied.Index+1, log.getLastIndex()+1, math.MaxUint64))
		log.flushedIndex = applied.Index
	}
}

func (rp *repairer) blocksInstallation(failed *failedReplica, descriptor *protocol.Descriptor) bool {
	return failed.state == failureDeleting || failed.state == failureMissing && rp.isDamaged(descriptor)
}
