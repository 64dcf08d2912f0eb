package multiraft

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kalden/kalden/internal/codec"
	"github.com/kalden/kalden/internal/storage"
)

// A snapshot is a sequence of parts, each sent after the reply to the one before. A part starts
// with the transfer ID and its sequence number. Part 0 continues with the replicaMetadata, and each
// later part with a chunk of rows and a byte that marks the last. A reply holds the transfer ID,
// the sequence number and a snapshotStatus.
type snapshotStatus byte

const (
	snapshotContinue snapshotStatus = iota + 1
	snapshotRejected
	snapshotInstalled
)

const (
	snapshotChunkBytes       = 256 << 10
	maxOutgoingSnapshotCount = 4
	// A part without a reply is sent again after snapshotResendTickCount. Both sides abandon a
	// transfer that has not advanced for snapshotTimeoutTickCount.
	snapshotResendTickCount  = 6
	snapshotTimeoutTickCount = 200
)

// snapshotTransfers holds the snapshots that a store is sending and receiving.
type snapshotTransfers struct {
	queued, outgoing []*outgoingSnapshot
	incoming         []*incomingSnapshot
	// nextSendTime is the earliest time at which the rate limit allows another chunk.
	nextSendTime time.Duration
}

type outgoingSnapshot struct {
	replica *replica
	member  *member
	// The remaining fields are set when the transfer starts.
	id, index uint64
	rows      *storage.Snapshot
	sequence  uint64
	// part awaits its reply. It is nil while the next one is read or waits for the rate limit.
	part         []byte
	progressTick int
}

// isNeeded is false once the term has ended or the member has been removed.
func (o *outgoingSnapshot) isNeeded() bool {
	return o.member.snapshot == o && o.replica.findMember(o.member.ID) == o.member
}

func (r *replica) requestSnapshot(m *member) {
	if m.snapshot == nil && (r.isLeader() || r.leaderID == 0) {
		m.snapshot = &outgoingSnapshot{replica: r, member: m}
		r.store.snapshots.queued = append(r.store.snapshots.queued, m.snapshot)
		r.store.changed.addReplica(r)
		r.store.startSnapshots()
	}
}

func (s *Store) startSnapshots() {
	t := &s.snapshots
	t.queued = slices.DeleteFunc(t.queued, func(o *outgoingSnapshot) bool {
		if !o.isNeeded() {
			return true
		}
		if len(t.outgoing) >= maxOutgoingSnapshotCount || !o.member.isUp() || o.member.snapshotEndTick == s.tickCount {
			return false
		}
		metadata := o.replica.saveMetadata()
		o.id, o.index, o.rows = s.options.Loop.GetRandom().Uint64(), metadata.applied.index, o.replica.rows.NewSnapshot()
		t.outgoing = append(t.outgoing, o)
		o.sendPart(metadata.appendTo(beginSnapshotMessage(o.id, 0)))
		return true
	})
}

func beginSnapshotMessage(transferID, sequence uint64) []byte {
	return codec.AppendUvarint(codec.AppendUint64(nil, transferID), sequence)
}

func (o *outgoingSnapshot) sendPart(part []byte) {
	o.part, o.progressTick = part, o.replica.store.tickCount
	o.replica.sendMessage(o.member, messageSnapshot, part)
}

func (s *Store) handleSnapshotReply(m *member, body []byte) {
	reader, o := codec.NewReader(body), m.snapshot
	if o == nil || o.part == nil || reader.ReadUint64() != o.id || reader.ReadUvarint() != o.sequence {
		return
	}
	if status := snapshotStatus(reader.ReadUint8()); status != snapshotContinue {
		s.endSnapshot(o, status == snapshotInstalled)
		s.startSnapshots()
		return
	}
	o.part = nil
	o.sequence++
	var part []byte
	s.options.Loop.Go(func() {
		chunk, isLast, err := o.rows.AppendChunk(beginSnapshotMessage(o.id, o.sequence), min(snapshotChunkBytes, s.options.BufferBytes/4))
		s.checkIO("read snapshot", err)
		part = codec.AppendBool(chunk, isLast)
	}, func() {
		t, now := &s.snapshots, s.options.Loop.Now()
		sendTime := max(t.nextSendTime, now)
		t.nextSendTime = sendTime + time.Duration(len(part))*time.Second/time.Duration(s.options.SnapshotBytesPerSecond)
		s.options.Loop.After(sendTime-now, func() { o.sendPart(part) })
	})
}

// endSnapshot ends a transfer that is not reading its rows, and tells the library the outcome. If
// the member still needs a snapshot, the library or the member asks for another.
func (s *Store) endSnapshot(o *outgoingSnapshot, isInstalled bool) {
	o.rows.Close()
	s.snapshots.outgoing = slices.DeleteFunc(s.snapshots.outgoing, func(other *outgoingSnapshot) bool { return other == o })
	if !o.isNeeded() {
		return
	}
	r, m := o.replica, o.member
	m.snapshot, m.missingTick, m.snapshotEndTick = nil, 0, s.tickCount
	if isInstalled && r.isLeader() {
		// The member durably holds the committed state at o.index, which is what an append
		// response for that index asserts.
		r.stepRaft(&raftpb.Message{
			Type: raftpb.MsgAppResp.Enum(), From: new(uint64(m.ID)), Term: new(r.log.term), Index: new(o.index),
		})
		s.statistics.SnapshotCount++
	}
	r.raft.ReportSnapshot(uint64(m.ID), raft.SnapshotFailure) // No effect if the response sufficed.
	r.startTicking()
	s.changed.addReplica(r)
}

func (s *Store) tickSnapshots() {
	for _, o := range slices.Clone(s.snapshots.outgoing) {
		switch idleTickCount := s.tickCount - o.progressTick; {
		case o.part == nil:
		case !o.isNeeded() || !o.member.isUp() || idleTickCount >= snapshotTimeoutTickCount:
			s.endSnapshot(o, false)
		case idleTickCount > 0 && idleTickCount%snapshotResendTickCount == 0:
			o.replica.sendMessage(o.member, messageSnapshot, o.part)
		}
	}
	s.startSnapshots()
	s.expireIncomingSnapshots(snapshotTimeoutTickCount)
}
