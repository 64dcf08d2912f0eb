package multiraft

import (
	"sync/atomic"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/replication/rejoin"
	"github.com/kalden/kalden/internal/replication/storage"
)

// replica is the local member of one range. It has no goroutine and, while idle, no timer.
//
// A replica exists only with rows and a descriptor: it comes from bootstrap, a split or a snapshot.
// The spans of a store's replicas never overlap. A stopped replica keeps its span reserved until
// the storage job that replaces or deletes it has finished.
type replica struct {
	store *Store
	shard *shard
	id    protocol.ReplicaID
	// rangeID and isSystemTable repeat the descriptor, which is rarely in the CPU cache.
	rangeID       protocol.RangeID
	isSystemTable bool
	descriptor    *protocol.Descriptor
	log           *rangeLog
	// raft is nil once the replica is stopped.
	raft    *raft.RawNode
	rows    *storage.Range
	machine StateMachine
	// hasRefusedSnapshot is set once a snapshot has lacked a permanent row of this replica.
	hasRefusedSnapshot bool
	// hasLoggedLostRows is set by the job that has found fewer evidence rows than their count.
	hasLoggedLostRows atomic.Bool
	applied           position

	listBits uint16
	// isOverwritten is set on a stopped replica once a snapshot has replaced its stored rows.
	isOverwritten bool
	// isSuspended is set while a callback of runOnLoop waits.
	isSuspended bool
	// rejoin is nil once the replica has caught up.
	rejoin         *rejoin.Machine
	operationCount uint64

	// Each part owns the state of one concern. They are values, so that one prefetch loads them all.
	membership  membership
	election    election
	replicator  replicator
	proposer    proposer
	readQueue   readQueue
	applier     applier
	splitter    splitter
	checksummer checksummer
}

// reserveReplica registers a stopped replica without rows.
func (s *Store) reserveReplica(descriptor *protocol.Descriptor) *replica {
	self, _ := descriptor.FindStore(s.id)
	r := &replica{store: s, shard: s.getShard(descriptor.ID), id: self.ID, descriptor: descriptor}
	r.rangeID, r.isSystemTable = descriptor.ID, keyspace.GetTable(descriptor.StartKey).IsSystem()
	r.membership = membership{replica: r, members: r.membership.memberArray[:0]}
	r.election.replica, r.replicator.replica, r.proposer.replica = r, r, r
	r.readQueue.replica, r.applier.replica, r.splitter.replica, r.checksummer.replica = r, r, r, r
	s.replicas[descriptor.ID] = r
	s.byStartKey.Set(string(descriptor.StartKey), r)
	return r
}

// openReplica registers and starts a replica whose rows are at the position in metadata.
func (s *Store) openReplica(metadata replicaMetadata, rows *storage.Range) *replica {
	r := s.reserveReplica(metadata.descriptor)
	if former := s.logs[r.rangeID]; former != nil {
		s.finishRepair(former)
	}
	r.log, r.rows, r.applied = getRangeLog(s.logs, r.descriptor.ID, r.id), rows, metadata.applied
	r.log.termGaps = metadata.termGaps
	if err := r.log.reconcileWithRows(r.applied); err != nil {
		s.retireStore(err)
	}
	r.membership.setDescriptor(r.descriptor)
	r.openMachine(metadata.state)
	r.raft = newRawNode(r)
	s.pending.addReplica(r)
	return r
}

// openMachine gives the replica to a job if the state machine has to read rows. That job starts after the caller has returned.
func (r *replica) openMachine(state []byte) {
	r.machine, r.operationCount = nil, 0
	r.applier.runGuarded(func() { r.machine = r.store.options.OpenStateMachine(machineHost{r}, state) })
	if r.applier.failure == nil && len(r.applier.tasks) > 0 {
		r.applier.startTime = r.store.now
		r.shard.addRound(r, readCostBytes)
	}
}

func (r *replica) setMachineLeader(isLeader bool) {
	if r.applier.runGuarded(func() { r.machine.SetLeader(isLeader) }) || isLeader || r.machine == nil {
		return
	}
	_ = catchFailure(func() { r.machine.SetLeader(false) }) // A failed machine must still end its timers.
}

func (r *replica) isRunning() bool { return r.raft != nil }

func (r *replica) isSystem() bool { return r.isSystemTable }

// estimateBytes passes done the size of the rows. It reads the indexes of sstables outside the loop.
func (r *replica) estimateBytes(done func(byteCount uint64)) {
	s, descriptor, byteCount := r.store, r.descriptor, uint64(r.applier.bufferedBytes)
	s.options.Loop.Go(func() { byteCount += s.engine.EstimateBytes(descriptor.StartKey, descriptor.EndKey) }, func() { done(byteCount) })
}

func (r *replica) newEnvelope(m *member, kind messageKind) envelope {
	return envelope{kind: kind, rangeID: r.rangeID, from: r.id, to: m.ID}
}

func (r *replica) sendMessage(m *member, kind messageKind, body []byte) {
	if m.isUp() {
		r.store.frameSender.sendMessage(m.peer, r.newEnvelope(m, kind), body)
	}
}

// hasLeftTerm reports whether the library no longer leads in the term of the last Ready.
func (r *replica) hasLeftTerm() bool {
	status := r.raft.BasicStatus()
	return status.RaftState != raft.StateLeader || status.GetTerm() != r.log.term
}

// pollReady handles the output of the raft library, on the loop if the leader or term has changed.
func (r *replica) pollReady() {
	if !r.raft.HasReady() || r.applier.job != nil && r.isLeader() && r.hasLeftTerm() {
		return // The end of a term needs the state machine.
	}
	ready := r.raft.Ready()
	if ms := &r.membership; len(ms.staleRecipients) > 0 {
		ready.Messages, ms.staleRecipients = ms.dropStaleResponses(ready.Messages), nil
	}
	if ready.SoftState == nil && (ready.HardState == nil || ready.GetTerm() == r.log.term) {
		r.handleReady(&ready)
		return
	}
	changed := ready
	r.runOnLoop(func() {
		if r.isRunning() {
			r.handleReady(&changed)
		}
	})
}

// handleReady routes the output of the raft library to the network, the log and the apply queue.
func (r *replica) handleReady(ready *raft.Ready) {
	previousTerm := r.log.term
	for _, message := range ready.Messages {
		switch message.GetType() {
		case raftpb.MsgStorageAppend:
			r.store.logWriter.appendToLog(r, message)
		case raftpb.MsgStorageApply:
			r.applier.enqueueEntries(message)
		default:
			r.routeRaftMessage(message)
		}
	}
	if r.applier.enqueuedIndex < r.log.commit {
		r.store.pending.addReplica(r) // A follower's committed entries may just have become stable.
	}
	if ready.SoftState != nil {
		r.election.setLeader(protocol.ReplicaID(ready.Lead))
	} else if r.log.term != previousTerm {
		r.election.setLeader(r.election.leaderID)
	}
	for _, state := range ready.ReadStates {
		r.readQueue.confirmReads(state)
	}
}

// routeRaftMessage delivers a message of the raft library to this replica or to a member.
func (r *replica) routeRaftMessage(message *raftpb.Message) {
	if message.GetTo() == uint64(r.id) {
		r.stepRaft(message)
		r.replicator.handleOwnMessage(message)
		return
	}
	m := r.membership.findMember(protocol.ReplicaID(message.GetTo()))
	if m == nil {
		return
	}
	switch message.GetType() {
	case raftpb.MsgSnap:
		if m.backlog == nil {
			r.runOnLoop(func() { r.requestSnapshot(m) })
		}
		return
	case raftpb.MsgApp:
		if r.replicator.canOmitAppend(m, message) {
			return
		}
		r.replicator.limitProbe(m, message)
	case raftpb.MsgPreVoteResp, raftpb.MsgVoteResp:
		if !message.GetReject() {
			r.runOnLoop(r.election.postponeCampaign)
		}
	}
	r.encodeRaftMessage(&r.shard.outboxes, m, message)
}

func (r *replica) encodeRaftMessage(outboxes *outboxSet, m *member, message *raftpb.Message) {
	if m != nil && m.isUp() {
		r.addCondition(message)
		box := outboxes.getOutbox(getDestination(m.peer))
		body, offset := codec.BeginBytes(r.newEnvelope(m, messageRaft).appendTo(box.body))
		box.body = codec.EndBytes(appendRaftMessage(body, message), offset)
	}
}

// stopRaft ends the replica's part in Raft. Its rows stay open, because a split that is not yet
// flushed must reach storage together with both of its sides.
func (r *replica) stopRaft() {
	r.election.leaveElections()
	r.redirectQueued()
	r.membership.releaseMembers()
	r.raft = nil
	r.store.statistics.ReplicaStopCount++
}

// releaseRows closes the rows of a stopped replica and frees its span.
func (r *replica) releaseRows() {
	if r.rows != nil {
		r.applier.runGuarded(func() { r.machine.Close() })
		r.rows.Close()
	}
	delete(r.store.replicas, r.descriptor.ID)
	r.store.byStartKey.Delete(string(r.descriptor.StartKey))
}

// destroyReplica deletes a replica that has been removed from its range.
func (r *replica) destroyReplica() {
	r.applier.runAfterRound(func() {
		if r.isRunning() {
			r.stopRaft()
			r.deleteReplica()
		}
	})
}

// deleteReplica is destroyReplica for a replica that has stopped.
func (r *replica) deleteReplica() {
	s, descriptor := r.store, r.descriptor
	s.options.Logger.Info("deleting removed replica", "range_id", descriptor.ID, "replica_id", r.id)
	s.tombstones[descriptor.ID] = max(s.tombstones[descriptor.ID], r.id)
	s.flusher.enqueueStorageJob(storageJob{
		spans:    []storage.Span{{StartKey: descriptor.StartKey, EndKey: descriptor.EndKey}},
		metadata: append(s.peerRouter.takeRemovalWrites(descriptor.ID), newReplicaDeletion(descriptor.ID), newTombstoneWrite(descriptor.ID, s.tombstones[descriptor.ID])),
		done: func() {
			r.releaseRows()
			delete(s.logs, descriptor.ID)
		},
	})
}
