package multiraft

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/network/liveness"
	"github.com/kalden/kalden/internal/network/protocol"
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
	// members are the other replicas, including senders that descriptor does not list yet.
	members     []*member
	memberArray [4]*member
	log         *rangeLog
	// raft is nil once the replica is stopped.
	raft    *raft.RawNode
	rows    *storage.Range
	machine StateMachine
	applied position

	listBits uint16
	// isOverwritten is set on a stopped replica once a snapshot has replaced its stored rows.
	isOverwritten bool
	// isSuspended is set while a callback of runOnLoop waits.
	isSuspended    bool
	bufferedBytes  int
	operationCount uint64
	// checksumReport is the body of the latest messageChecksum.
	checksumReport []byte

	leadership
	reachability
	requestQueues
	execution
	round
	adminState
}

// member is the local state about another replica.
type member struct {
	protocol.Replica
	peer *liveness.Peer
	// The remaining fields are used by the leader.
	followerState
}

// isUp also requires the member's own store, and not a successor, to be at its address.
func (m *member) isUp() bool { return m.peer.IsUp() && m.peer.Store == m.Store }

// isRemoved reports whether descriptor proves that replicaID has been removed from its range.
func isRemoved(descriptor *protocol.Descriptor, replicaID protocol.ReplicaID) bool {
	_, isMember := descriptor.FindReplica(replicaID)
	return !isMember && replicaID < descriptor.NextReplicaID
}

// reserveReplica registers a stopped replica without rows.
func (s *Store) reserveReplica(descriptor *protocol.Descriptor) *replica {
	self, _ := descriptor.FindStore(s.id)
	r := &replica{store: s, shard: s.getShard(descriptor.ID), id: self.ID, descriptor: descriptor}
	r.rangeID, r.isSystemTable = descriptor.ID, keyspace.GetTable(descriptor.StartKey).IsSystem()
	r.members = r.memberArray[:0]
	s.replicas[descriptor.ID] = r
	s.byStartKey.Set(string(descriptor.StartKey), r)
	return r
}

// openReplica registers and starts a replica whose rows are at the position in metadata.
func (s *Store) openReplica(metadata replicaMetadata, rows *storage.Range) *replica {
	r := s.reserveReplica(metadata.descriptor)
	r.log, r.rows, r.applied = getRangeLog(s.logs, r.descriptor.ID, r.id), rows, metadata.applied
	if err := r.log.reconcileWithRows(r.applied); err != nil {
		s.retireStore(err)
	}
	r.setDescriptor(r.descriptor)
	r.machine = s.options.OpenStateMachine(r, metadata.state)
	r.raft = newRawNode(r)
	s.pending.addReplica(r)
	return r
}

func (r *replica) isRunning() bool { return r.raft != nil }

func (r *replica) isSystem() bool { return r.isSystemTable }

// estimateBytes returns the size of the rows. It requires joinExecution.
func (r *replica) estimateBytes() uint64 {
	return r.store.engine.EstimateBytes(r.descriptor.StartKey, r.descriptor.EndKey) + uint64(r.rows.GetBufferedBytes())
}

func (r *replica) setDescriptor(descriptor *protocol.Descriptor) {
	r.descriptor = descriptor
	r.members = slices.DeleteFunc(r.members, func(m *member) bool {
		if !isRemoved(descriptor, m.ID) {
			return false
		}
		r.sendMessage(m, messageRemoved, nil)
		r.store.monitor.Unwatch(m.peer)
		return true
	})
	for _, listed := range descriptor.Replicas {
		if m := r.findMember(listed.ID); m != nil {
			m.Role = listed.Role
		} else if listed.ID != r.id {
			r.addMember(listed)
		}
	}
	r.store.changed.addReplica(r)
}

func (r *replica) addMember(listed protocol.Replica) *member {
	m := &member{Replica: listed, peer: r.store.monitor.Watch(listed.Address)}
	r.members = append(r.members, m)
	return m
}

func (r *replica) findMember(replicaID protocol.ReplicaID) *member {
	for _, m := range r.members {
		if m.ID == replicaID {
			return m
		}
	}
	return nil
}

func (r *replica) getRole() protocol.Role {
	self, _ := r.descriptor.FindReplica(r.id)
	return self.Role
}

// isUp reports whether listed is this replica or a member that is up.
func (r *replica) isUp(listed protocol.Replica) bool {
	return listed.ID == r.id || r.findMember(listed.ID).isUp()
}

func (r *replica) newEnvelope(m *member, kind messageKind) envelope {
	return envelope{kind: kind, rangeID: r.rangeID, from: r.id, to: m.ID}
}

func (r *replica) sendMessage(m *member, kind messageKind, body []byte) {
	if m.isUp() {
		r.store.sendMessage(m.peer, r.newEnvelope(m, kind), body)
	}
}

// pollReady handles the output of the raft library, on the loop if the leader or term has changed.
func (r *replica) pollReady() {
	if !r.raft.HasReady() {
		return
	}
	ready := r.raft.Ready()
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
			r.store.appendToLog(r, message)
		case raftpb.MsgStorageApply:
			r.enqueueEntries(message)
		default:
			r.routeRaftMessage(message)
		}
	}
	if r.enqueuedIndex < r.log.commit {
		r.store.pending.addReplica(r) // A follower's committed entries may just have become stable.
	}
	if ready.SoftState != nil {
		r.setLeader(protocol.ReplicaID(ready.Lead))
	} else if r.log.term != previousTerm {
		r.setLeader(r.leaderID)
	}
	for _, state := range ready.ReadStates {
		r.confirmReads(state)
	}
}

// routeRaftMessage delivers a message of the raft library to this replica or to a member.
func (r *replica) routeRaftMessage(message *raftpb.Message) {
	if message.GetTo() == uint64(r.id) {
		r.stepRaft(message)
		return
	}
	m := r.findMember(protocol.ReplicaID(message.GetTo()))
	if m == nil {
		return
	}
	switch message.GetType() {
	case raftpb.MsgSnap:
		r.runOnLoop(func() { r.requestSnapshot(m) })
		return
	case raftpb.MsgApp:
		if r.canOmitAppend(m, message) {
			return
		}
		r.limitProbe(m, message)
	case raftpb.MsgPreVoteResp, raftpb.MsgVoteResp:
		if !message.GetReject() {
			r.runOnLoop(r.postponeCampaign)
		}
	}
	r.encodeRaftMessage(&r.shard.outboxes, m, message)
}

func (r *replica) encodeRaftMessage(outboxes *outboxSet, m *member, message *raftpb.Message) {
	if m != nil && m.isUp() {
		box := outboxes.getOutbox(getDestination(m.peer))
		body, offset := codec.BeginBytes(r.newEnvelope(m, messageRaft).appendTo(box.body))
		box.body = codec.EndBytes(appendRaftMessage(body, message), offset)
	}
}

// stopRaft ends the replica's part in Raft. Its rows stay open, because a split that is not yet
// flushed must reach storage together with both of its sides.
func (r *replica) stopRaft() {
	r.leaderID = 0
	r.endTerm()
	r.redirectQueued()
	for _, m := range r.members {
		r.store.monitor.Unwatch(m.peer)
	}
	r.raft, r.members = nil, nil
}

// releaseRows closes the rows of a stopped replica and frees its span.
func (r *replica) releaseRows() {
	if r.machine != nil {
		r.machine.Close()
		r.rows.Close()
	}
	delete(r.store.replicas, r.descriptor.ID)
	r.store.byStartKey.Delete(string(r.descriptor.StartKey))
}

// destroyReplica deletes a replica that has been removed from its range.
func (r *replica) destroyReplica() {
	s, descriptor := r.store, r.descriptor
	s.options.Logger.Info("deleting removed replica", "range_id", descriptor.ID, "replica_id", r.id)
	r.stopRaft()
	s.tombstones[descriptor.ID] = max(s.tombstones[descriptor.ID], r.id)
	s.enqueueStorageJob(storageJob{
		spans:    []storage.Span{{StartKey: descriptor.StartKey, EndKey: descriptor.EndKey}},
		metadata: newTombstoneWrites(descriptor.ID, s.tombstones[descriptor.ID]),
		done: func() {
			r.releaseRows()
			delete(s.logs, descriptor.ID)
		},
	})
}

// GetDescriptor implements Host.
func (r *replica) GetDescriptor() *protocol.Descriptor { return r.descriptor }

// GetRows implements Host.
func (r *replica) GetRows() *storage.Range { return r.rows }

// GetMedianWallTime implements Host.
func (r *replica) GetMedianWallTime() time.Time {
	times := append(make([]time.Time, 0, 8), r.store.options.Loop.GetWallTime().Round(0))
	for _, m := range r.members {
		if m.isUp() && m.Role != protocol.RoleLearner {
			times = append(times, m.peer.GetWallTime(r.store.now))
		}
	}
	slices.SortFunc(times, time.Time.Compare)
	return times[(len(times)-1)/2]
}
