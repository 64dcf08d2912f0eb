package multiraft

import (
	"math/bits"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/replication/storage"
)

// A snapshot is a sequence of parts. A part starts with the transfer ID and its sequence number. Part 0
// continues with the weight and the replicaMetadata, and each later part with a chunk of rows and a byte
// of flags. A reply holds the transfer ID, the highest staged sequence number and a snapshotStatus.
type snapshotStatus byte

const (
	snapshotContinue snapshotStatus = iota + 1
	snapshotRejected
	snapshotInstalled
	// snapshotDelivered precedes the staging of a part, and has that part's number.
	snapshotDelivered
)

// Flags of a part.
const (
	partIsLast byte = 1 << iota
	// partIsUrgent exempts the part from the pacers of both stores.
	partIsUrgent
)

const (
	// A snapshot is urgent once the entries after it take 1/urgentLogDivisor of LogBytes. Those that the
	// leader drops from memory go to a backlog, whose size is limited.
	urgentLogDivisor      = 16
	maxSnapshotChunkBytes = 256 << 10
	// The weight of a snapshot is its estimated size in half chunks, from 1 to maxSnapshotWeight. A store
	// thus sends four large snapshots at a time, or 128 small ones.
	maxSnapshotWeight = 32
	maxOutgoingWeight = 4 * maxSnapshotWeight
	// snapshotWindow is the number of parts that may await a reply, once part 0 has had one.
	snapshotWindow = 16
	// The congestion window holds at least minPartCount parts.
	minPartCount = 4
	// Parts without a reply are sent again after snapshotResendTickCount, and whenever that time has doubled.
	// Both sides abandon a transfer that has not advanced for snapshotTimeoutTickCount.
	snapshotResendTickCount  = 6
	snapshotTimeoutTickCount = 200
	// A delivered part can wait for the receiver's pacer, and is not sent again before stagingTickCount.
	stagingTickCount = 4 * snapshotResendTickCount
)

// snapshotSender streams the rows of a store's replicas to the members that need them.
type snapshotSender struct {
	store            *Store
	queued, outgoing []*outgoingSnapshot
	window           congestionWindow
	backlogs         []*backlog
}

type outgoingSnapshot struct {
	replica *replica
	member  *member
	// weight is zero until the size has been estimated.
	weight int
	// isExempt is set while the transfer may start unverified. The range had commitIndex and an uncommitted entry since commitTick.
	isExempt    bool
	commitIndex uint64
	commitTick  int
	// The remaining fields are set when the transfer starts.
	id, index uint64
	jobs      *pacedJobQueue
	rows      *storage.Snapshot
	// unanswered holds the parts that have been sent, from number answeredCount on, and unsent the next ones.
	unanswered    []sentPart
	unsent        [][]byte
	answeredCount uint64
	progressTick  int
	// A pacedJob owns rows while isReading is set.
	isReading, hasReadAll, hasEnded bool
}

// isNeeded is false once the term has ended or the member has been removed.
func (o *outgoingSnapshot) isNeeded() bool {
	return o.member.snapshot == o && o.replica.membership.findMember(o.member.ID) == o.member
}

func (ss *snapshotSender) requestSnapshot(r *replica, m *member) {
	if m.snapshot == nil && (r.isLeader() || r.election.leaderID == 0) {
		o := &outgoingSnapshot{replica: r, member: m}
		m.snapshot, ss.queued = o, append(ss.queued, o)
		ss.store.changed.addReplica(r)
		r.estimateBytes(func(byteCount uint64) {
			o.weight = min(int(2*byteCount)/ss.store.getChunkBytes()+1, maxSnapshotWeight)
			o.updateExemption()
			ss.startSnapshots()
		})
	}
}

func (s *Store) getChunkBytes() int { return min(maxSnapshotChunkBytes, s.options.BufferBytes/4) }

func (ss *snapshotSender) startSnapshots() {
	s := ss.store
	defer ss.verifySources()
	weight := 0
	for _, o := range ss.outgoing {
		weight += o.weight
	}
	ss.queued = slices.DeleteFunc(ss.queued, func(o *outgoingSnapshot) bool {
		switch {
		case weight >= maxOutgoingWeight:
			return false
		case !o.isNeeded():
			return true
		case o.weight == 0 || !o.member.isUp() || o.member.snapshotEndTick == s.tickCount:
			return false
		case !o.member.isSourceVerified && !o.isExempt:
			return false
		case o.replica.applier.job != nil:
			if len(o.replica.applier.afterRound) == 0 {
				o.replica.applier.runAfterRound(ss.startSnapshots)
			}
			return false
		}
		metadata, isSaved := o.replica.applier.saveMetadata()
		if !isSaved {
			return true
		}
		o.id, o.index, o.rows = s.options.Loop.GetRandom().Uint64(), metadata.applied.Index, o.replica.rows.NewSnapshot()
		o.jobs = s.snapshotJobs.chooseQueue(o.weight)
		ss.outgoing, weight = append(ss.outgoing, o), weight+o.weight
		ss.startBacklog(o)
		o.sendPart(metadata.appendTo(append(beginSnapshotMessage(o.id, 0), byte(o.weight))))
		return true
	})
}

func beginSnapshotMessage(transferID, sequence uint64) []byte {
	return codec.AppendUvarint(codec.AppendUint64(nil, transferID), sequence)
}

func (o *outgoingSnapshot) getSentCount() uint64 { return o.answeredCount + uint64(len(o.unanswered)) }

func (o *outgoingSnapshot) sendPart(part []byte) {
	if len(o.unanswered) == 0 {
		o.progressTick = o.replica.store.tickCount
	}
	o.unanswered = append(o.unanswered, sentPart{body: part, sendTime: o.replica.store.options.Loop.Now()})
	o.replica.sendMessage(o.member, messageSnapshot, part)
	if b := o.member.backlog; b != nil {
		b.maxByteCount += 2 * len(part)
	}
}

func (ss *snapshotSender) handleSnapshotReply(m *member, body []byte) {
	reader, o := codec.NewReader(body), m.snapshot
	if o == nil || o.rows == nil || reader.ReadUint64() != o.id {
		return
	}
	switch sequence, status := reader.ReadUvarint(), snapshotStatus(reader.ReadUint8()); {
	case status != snapshotContinue && status != snapshotDelivered:
		ss.endSnapshot(o, status == snapshotInstalled)
		ss.startSnapshots()
	case sequence < o.answeredCount || sequence >= o.getSentCount():
	case status == snapshotDelivered:
		ss.recordDelivery(&o.unanswered[sequence-o.answeredCount])
	default:
		o.unanswered = slices.Delete(o.unanswered, 0, int(sequence+1-o.answeredCount))
		o.answeredCount, o.progressTick = sequence+1, ss.store.tickCount
		ss.readNextPart(o)
	}
	ss.fillWindow()
}

func (r *replica) isSnapshotUrgent(index uint64) bool {
	return r.log.estimateBytesAfter(index) >= r.store.options.LogBytes/urgentLogDivisor
}

func (ss *snapshotSender) readNextPart(o *outgoingSnapshot) {
	s := ss.store
	if o.isReading || o.hasReadAll || len(o.unanswered)+len(o.unsent) >= snapshotWindow || len(o.unsent) >= minPartCount {
		return
	}
	o.isReading = true
	chunkBytes := min(s.getChunkBytes(), ss.window.getSize()/minPartCount)
	part, isLast, isIntact := beginSnapshotMessage(o.id, o.getSentCount()+uint64(len(o.unsent))), false, false
	isUrgent := o.replica.isSnapshotUrgent(o.index)
	o.jobs.enqueueJob(pacedJob{isUrgent: isUrgent, work: func() int {
		var err error
		part, isLast, err = o.rows.AppendChunk(part, chunkBytes)
		isIntact = s.checkRead("read snapshot", err)
		return len(part)
	}, done: func() {
		if o.isReading, o.hasReadAll = false, isLast; o.hasEnded {
			o.rows.Close()
			return
		}
		if !isIntact {
			ss.endSnapshot(o, false)
			return
		}
		var flags byte
		if isLast {
			flags |= partIsLast
		}
		if isUrgent {
			flags |= partIsUrgent
		}
		o.unsent = append(o.unsent, append(part, flags))
		ss.fillWindow()
		ss.readNextPart(o)
	}})
}

// endSnapshot ends a transfer, and tells the library the outcome. If the member still needs a
// snapshot, the library or the member asks for another.
func (ss *snapshotSender) endSnapshot(o *outgoingSnapshot, isInstalled bool) {
	s := ss.store
	if o.hasEnded = true; !o.isReading {
		o.rows.Close()
	}
	ss.outgoing = slices.DeleteFunc(ss.outgoing, func(other *outgoingSnapshot) bool { return other == o })
	if !o.isNeeded() {
		return
	}
	r, m := o.replica, o.member
	m.snapshot, m.missingTick, m.snapshotEndTick = nil, 0, s.tickCount
	m.isSourceVerified = m.isSourceVerified && !isInstalled && o.answeredCount == 0 // A rejected offer is repeated at every tick.
	if isInstalled && r.isLeader() {
		// The member durably holds the committed state at o.index, which is what an append
		// response for that index asserts.
		r.stepRaft(&raftpb.Message{
			Type: raftpb.MsgAppResp.Enum(), From: new(uint64(m.ID)), Term: new(r.log.term), Index: new(o.index),
		})
		s.statistics.SnapshotCount++
	} else if isInstalled && r.election.leaderID == 0 && r.membership.getRole().CanVote() {
		r.election.restartCampaign(m.ID) // The member can now vote, and the backoff may have grown to seconds.
	}
	if b := m.backlog; b != nil && isInstalled {
		b.snapshot, b.progressTick = nil, s.tickCount
		b.sendAppends()
	} else if b != nil {
		b.endBacklog(nil)
	}
	r.raft.ReportSnapshot(uint64(m.ID), raft.SnapshotFailure) // No effect if the response sufficed.
	r.replicator.startTicking()
	s.changed.addReplica(r)
}

func isResendDue(idleTickCount int) bool {
	return idleTickCount%snapshotResendTickCount == 0 && bits.OnesCount(uint(idleTickCount/snapshotResendTickCount)) == 1
}

func (ss *snapshotSender) tickSnapshots() {
	for _, b := range slices.Clone(ss.backlogs) {
		b.tickBacklog()
	}
	for _, o := range slices.Clone(ss.outgoing) {
		switch idleTickCount := ss.store.tickCount - o.progressTick; {
		case !o.isNeeded() || !o.member.isUp() || len(o.unanswered) > 0 && idleTickCount >= snapshotTimeoutTickCount:
			ss.endSnapshot(o, false)
			ss.window = congestionWindow{}
		case isResendDue(idleTickCount):
			for _, part := range o.unanswered {
				if !part.isDelivered || idleTickCount >= stagingTickCount {
					o.replica.sendMessage(o.member, messageSnapshot, part.body)
				}
			}
		}
	}
	for _, o := range ss.queued {
		o.updateExemption()
	}
	if ss.startSnapshots(); !ss.isSending() {
		ss.window = congestionWindow{}
	}
	ss.fillWindow()
}

func (ss *snapshotSender) isSending() bool { return len(ss.queued)+len(ss.outgoing) > 0 }
