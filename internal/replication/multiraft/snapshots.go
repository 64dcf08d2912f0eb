package multiraft

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kalden/kalden/internal/replication/snapshot"
	"github.com/kalden/kalden/internal/replication/storage"
)

// A snapshot is urgent once the entries after it take 1/urgentLogDivisor of LogBytes. Those that the
// leader drops from memory go to a backlog, whose size is limited.
const urgentLogDivisor = 16

// snapshots holds the parts of package snapshot, and decides when each requested snapshot starts.
type snapshots struct {
	environment *snapshot.Environment
	sender      *snapshot.Sender
	receiver    *snapshot.Receiver
	backlogs    *snapshot.Backlogs
	queued      []*outgoingSnapshot
}

func (s *Store) newSnapshots() snapshots {
	options := &s.options
	environment := &snapshot.Environment{
		Loop: options.Loop, Timing: options.Timing, Pacer: s.pacer, ChunkBytes: min(snapshot.MaxChunkBytes, options.BufferBytes/4),
		GetTick: s.getTick, CheckIO: s.checkIO, CheckRead: s.checkRead,
	}
	return snapshots{
		environment: environment,
		sender:      snapshot.NewSender(environment),
		receiver:    snapshot.NewReceiver(environment, func(startKey, endKey []byte) *storage.Ingestion { return s.engine.NewIngestion(startKey, endKey) }),
		backlogs: snapshot.NewBacklogs(environment, snapshot.BacklogOptions{
			FS: s.GetFS(), Directory: options.FS.PathJoin(s.GetDirectory(), backlogName), DiskPath: options.Directory,
			MemoryBytes: options.LogBytes + options.BufferBytes, MaxInflightBytes: maxInflightAppendCount * maxAppendBytes, AppendMessage: appendRaftMessage,
		}),
	}
}

// outgoingSnapshot is a queued or running snapshot, and its snapshot.Recipient.
type outgoingSnapshot struct {
	replica *replica
	member  *member
	// weight is zero until the size has been estimated.
	weight int
	// isExempt is set while the transfer may start unverified. The range had commitIndex and an uncommitted entry since commitTick.
	isExempt    bool
	commitIndex uint64
	commitTick  int
	// transfer is nil until the snapshot is taken, at index.
	transfer *snapshot.Transfer
	index    uint64
}

func (r *replica) requestSnapshot(m *member) {
	if ss := &r.store.snapshots; m.snapshot == nil && (r.isLeader() || r.election.leaderID == 0) {
		o := &outgoingSnapshot{replica: r, member: m}
		m.snapshot, ss.queued = o, append(ss.queued, o)
		r.store.changed.addReplica(r)
		r.estimateBytes(func(byteCount uint64) {
			o.weight = ss.environment.GetWeight(byteCount)
			o.updateExemption()
			ss.startSnapshots()
		})
	}
}

func (ss *snapshots) startSnapshots() {
	defer ss.verifySources()
	weight := ss.sender.SumWeights()
	ss.queued = slices.DeleteFunc(ss.queued, func(o *outgoingSnapshot) bool {
		switch {
		case weight >= snapshot.MaxOutgoingWeight:
			return false
		case !o.isNeeded():
			return true
		case o.weight == 0 || !o.member.isUp() || o.member.snapshotEndTick == ss.environment.GetTick():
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
		jobs := ss.environment.ChooseQueue(o.weight)
		o.index, weight = metadata.applied.Index, weight+o.weight
		o.startBacklog(jobs)
		o.transfer = ss.sender.StartTransfer(snapshot.Offer{
			Recipient: o, Metadata: metadata.encodeValue(), Rows: o.openRows(), IsUnconfirmed: !o.member.isSourceVerified, Weight: o.weight, Jobs: jobs,
		})
		return true
	})
}

func (ss *snapshots) handleReply(m *member, body []byte) {
	if m.snapshot == nil || m.snapshot.transfer == nil {
		return
	}
	if hasEnded := ss.sender.HandleReply(m.snapshot.transfer, body); hasEnded {
		ss.startSnapshots()
	}
	ss.sender.FillWindow()
}

func (ss *snapshots) handleTick() {
	ss.backlogs.HandleTick()
	ss.sender.HandleTick()
	for _, o := range ss.queued {
		o.updateExemption()
	}
	if ss.startSnapshots(); !ss.isSending() {
		ss.sender.ResetWindow()
	}
	ss.sender.FillWindow()
	ss.receiver.HandleTick()
}

func (ss *snapshots) isSending() bool { return len(ss.queued) > 0 || ss.sender.SumWeights() > 0 }

// isNeeded is false once the term has ended or the member has been removed.
func (o *outgoingSnapshot) isNeeded() bool {
	return o.member.snapshot == o && o.replica.membership.findMember(o.member.ID) == o.member
}

func (o *outgoingSnapshot) IsActive() bool { return o.isNeeded() && o.member.isUp() }

func (o *outgoingSnapshot) IsUrgent() bool { return o.replica.isSnapshotUrgent(o.index) }

func (r *replica) isSnapshotUrgent(index uint64) bool {
	return r.log.estimateBytesAfter(index) >= r.store.options.LogBytes/urgentLogDivisor
}

func (o *outgoingSnapshot) SendPart(part []byte, isRepeated bool) {
	if o.replica.sendMessage(o.member, messageSnapshot, part); o.member.backlog != nil && !isRepeated {
		o.member.backlog.RecordSnapshotPart(len(part))
	}
}

// FinishTransfer tells the library the outcome. If the member still needs a snapshot, the library or the member asks for another.
func (o *outgoingSnapshot) FinishTransfer(isAccepted, isInstalled bool) {
	if !o.isNeeded() {
		return
	}
	r, m, s := o.replica, o.member, o.replica.store
	m.snapshot, m.missingTick, m.snapshotEndTick = nil, 0, s.tickCount
	m.isSourceVerified = m.isSourceVerified && !isInstalled && !isAccepted // A rejected offer is repeated at every tick.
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
	if m.backlog != nil && isInstalled {
		m.backlog.RecordInstallation()
	} else if m.backlog != nil {
		m.backlog.EndBacklog(nil)
	}
	r.raft.ReportSnapshot(uint64(m.ID), raft.SnapshotFailure) // No effect if the response sufficed.
	r.replicator.startTicking()
	s.changed.addReplica(r)
}
