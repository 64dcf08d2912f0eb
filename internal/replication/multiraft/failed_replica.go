package multiraft

import (
	"bytes"
	"errors"
	"math"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/replication/rejoin"
	"github.com/kalden/kalden/internal/replication/repair"
	"github.com/kalden/kalden/internal/replication/storage"
)

// A damaged replica returns to its range in one of two ways: it is reopened from its own rows, or a snapshot
// replaces them. It keeps its log in both, unless the snapshot ends before that log begins or the log is superseded.

// failedReplica is the repair.Replica of a stopped replica. It keeps watching the members.
type failedReplica struct {
	*replica
	members []*member
	// isSuperseded means that the log contradicts that of the range, and is discarded with the rows.
	isSuperseded bool
	// sourceIDs are the members whose logs are known to supersede it.
	sourceIDs []protocol.ReplicaID
}

// stopForFailure takes the replica out of Raft. No job may own it.
func (r *replica) stopForFailure(cause error) {
	s, failed := r.store, &failedReplica{replica: r, isSuperseded: errors.Is(cause, repair.ErrSuperseded)}
	for _, m := range r.membership.members {
		failed.members = append(failed.members, &member{Replica: m.Replica, peer: s.monitor.Watch(m.Address)})
	}
	s.repairer.AddFailure(failed, r.applied.Index, cause)
	r.stopRaft()
	s.ticker.markActive()
}

func (r *replica) failAfterRound(cause error) {
	r.applier.runAfterRound(func() {
		if r.isRunning() {
			r.stopForFailure(cause)
		}
	})
}

func (f *failedReplica) GetDescriptor() *protocol.Descriptor { return f.descriptor }

func (f *failedReplica) GetLogBounds() (base, last position) {
	return f.log.base, f.log.getLastPosition()
}

func (f *failedReplica) SendNotices(needsSnapshot bool) {
	r := f.replica
	for _, m := range f.members {
		if needsSnapshot {
			r.sendMessage(m, messageMissing, nil)
			r.sendMessage(m, messagePositionQuery, rejoin.Query{Generation: r.descriptor.Generation}.EncodeBody())
		} else {
			r.sendMessage(m, messageNotLeader, nil)
		}
	}
}

// visitSourceWaits calls visit for each store that a replica without a source for its snapshot waits for.
func (f *failedReplica) visitSourceWaits(visit func(protocol.Location, protocol.WaitCause)) {
	hasAbsentVoter := false
	for _, m := range f.members {
		if m.Role.CanVote() && !m.peer.IsUp() {
			hasAbsentVoter = true
			visit(m.Location, protocol.CauseAbsentVoter)
		}
	}
	if self, _ := f.descriptor.FindReplica(f.id); !hasAbsentVoter {
		visit(self.Location, protocol.CauseLostEntries)
	}
}

// enqueueAfterLogSync enqueues job once the entries and the last position of the replica's log are durable.
func (f *failedReplica) enqueueAfterLogSync(job storageJob) {
	s := f.store
	s.logWriter.addRecord(f.log, nil)
	s.handshake.syncBatch(func() { s.flusher.enqueueStorageJob(job) })
}

// DeleteRows first makes the last position of the log durable, because a replay takes it for the floor.
func (f *failedReplica) DeleteRows(linkRows, done func()) {
	f.store.statistics.DamagedReplicaCount++
	f.enqueueAfterLogSync(storageJob{
		prepare:  linkRows,
		spans:    []storage.Span{{StartKey: f.descriptor.StartKey, EndKey: f.descriptor.EndKey}},
		metadata: []storage.MetadataWrite{newReplicaDeletion(f.rangeID)},
		done: func() {
			f.releaseRows()
			if f.isSuperseded {
				f.store.discardLog(f.log)
				f.store.handshake.syncBatch(done)
			} else {
				done()
			}
		},
	})
}

// ReopenReplica restarts the replica from its flushed rows and its log, like a restart of the process.
func (f *failedReplica) ReopenReplica(onError func()) {
	s, old := f.store, f.replica
	var stored replicaMetadata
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
			onError()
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
	switch s, log := f.store, f.log; {
	case applied.Index < log.base.Index:
		s.discardLog(log)
	case applied.Index < log.flushedIndex: // The segments with these entries may have been truncated.
		s.logWriter.addRecord(log, log.getEntries(applied.Index+1, log.getLastIndex()+1, math.MaxUint64))
		log.flushedIndex = applied.Index
	}
}
