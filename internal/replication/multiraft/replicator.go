package multiraft

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/network/quorum"
	"github.com/kalden/kalden/internal/replication/snapshot"
)

// missingTickCount is how long a voter may lack its replica before it is sent a snapshot. It is
// usually about to apply the split that creates the replica.
const missingTickCount = 3

// missingCampaignCount is the same for a replica without a leader, in failed campaigns.
const missingCampaignCount = 4

// A leader yields after one log write of 300 ms, or a series of writes of more than about 150 ms.
const (
	slowWriteTickCount  = 2
	maxDiskLagTickCount = 5
)

// A healthy member may lack maxHealthyLag applied entries, or those of healthyLagTickCount ticks. If
// another voter stopped, the range would stall until the member had them.
const (
	maxHealthyLag       = 256
	healthyLagTickCount = 8
)

// maxProbeBytes is the size of the entries that an append may carry to a follower under probing.
const maxProbeBytes = 4 << 10

// announceDelayTickCount is how long a leader with nothing to replicate waits for another request,
// whose messages carry the commit index, before it sends heartbeats for that purpose.
const announceDelayTickCount = 5

// replicator tracks a leader's followers, sends its heartbeats, and decides when it stops ticking.
type replicator struct {
	replica *replica
	// announcedIndex is the commit index that the latest heartbeats carried to every live member.
	announcedIndex uint64
	// announceTick is the store tick before which no heartbeats are sent only to announce a commit.
	announceTick int
	// wasUnsettled is set if work was in progress at the previous tick.
	wasUnsettled bool
	// readSequenceAtTick is that of the last quorum round that began before the previous tick.
	readSequenceAtTick uint64
	// eagerTickCount counts down the ticks during which commit notifications are not omitted.
	eagerTickCount int
	// diskLagTickCount rises at each tick at which the local disk holds up the range, and falls at others.
	diskLagTickCount int
	// entriesPerTick is the number of entries applied between the last two ticks, up to appliedIndexAtTick.
	entriesPerTick, appliedIndexAtTick uint64
	// syncedIndex is the last entry that the leader has synced in its term, or zero.
	syncedIndex uint64
}

// followerState is what a leader tracks about a member, besides the library's Progress.
type followerState struct {
	// matchAtTick is the member's match index at the previous tick.
	matchAtTick          uint64
	wasSentEntries       bool
	hasAnsweredHeartbeat bool
	// isLagging is set from maxHealthyLag until the member is within maxCaughtUpLag, and while it lacks termStartIndex.
	isLagging bool
	applyLag  applyLagReport
	// pacedIndex is that of the last acknowledgement that went to the pacer.
	pacedIndex uint64
	// deferredIndex is that of the last acknowledgement that waited for the leader's own sync.
	deferredIndex uint64
	// missingTick is the store tick, plus one, at which the member reported that it does not exist.
	missingTick int
	// snapshot is the queued or running transfer to the member.
	snapshot *outgoingSnapshot
	// backlog holds the entries after the member's latest snapshot that the log no longer has.
	backlog *snapshot.Backlog
	// snapshotEndTick limits transfers to one per tick while the member rejects them.
	snapshotEndTick int
	// isSourceVerified is set once a voter has confirmed the leader's rows for the member's next snapshot.
	isSourceVerified bool
}

func (f *followerState) needsSnapshot() bool { return f.snapshot != nil || f.missingTick != 0 }

func (m *member) isHealthy() bool { return m.isUp() && !m.needsSnapshot() && !m.isLagging }

// startTicking makes the store tick the replica until it is idle again.
func (rp *replicator) startTicking() {
	rp.announcedIndex = 0
	rp.replica.store.ticking.addReplica(rp.replica)
}

func (rp *replicator) sendHeartbeats() {
	rp.replica.stepLocal(raftpb.MsgBeat)
	rp.announceTick = 0
	rp.startTicking()
}

// canOmitAppend reports whether message only advances the commit index of a follower that was just
// sent entries. The next append or heartbeat carries that index, which halves the messages of a
// round. Loss is still detected, because an append passes once a tick has gone by without entries.
func (rp *replicator) canOmitAppend(m *member, message *raftpb.Message) bool {
	if len(message.GetEntries()) > 0 {
		m.wasSentEntries = true
		return false
	}
	return m.wasSentEntries && rp.eagerTickCount == 0
}

// limitProbe removes the entries from a large append to a follower whose log position is not known
// yet. The library repeats such a probe on every heartbeat response, and each batch of reads causes
// one, so a returning follower would be sent its backlog hundreds of times per second.
func (rp *replicator) limitProbe(m *member, message *raftpb.Message) {
	if measureEntries(message.GetEntries()) > maxProbeBytes {
		rp.visitProgress(func(visited *member, progress tracker.Progress) {
			if visited == m && progress.State == tracker.StateProbe {
				message.Entries = nil
			}
		})
	}
}

func (rp *replicator) visitProgress(visit func(*member, tracker.Progress)) {
	rp.replica.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if m := rp.replica.membership.findMember(protocol.ReplicaID(id)); m != nil {
			visit(m, progress)
		}
	})
}

// handleTick expires the requests of a replica without a leader, and drives a leader's heartbeats. A
// leader sends none while all members advance, and stops once all live ones know all is committed.
func (rp *replicator) handleTick() {
	r := rp.replica
	if !r.isLeader() {
		r.expireQueued()
		return
	}
	rp.eagerTickCount = max(rp.eagerTickCount-1, 0)
	if r.hasAdminWork() {
		r.runOnLoop(r.tickAdmin)
	}
	rp.yieldIfDiskLags()
	rp.measureEntryRate()
	status := r.raft.BasicStatus()
	lastIndex := r.log.getLastIndex()
	isWaiting := status.LeadTransferee != 0 || len(r.readQueue.batches) > 0
	isSettled := status.LeadTransferee == 0 && r.applied.Index == lastIndex && len(r.proposer.proposals) == 0 && !r.hasAdminWork()
	hasQuorum := r.descriptor.HasQuorum(r.membership.isUp)
	isIdle, needsHeartbeat := rp.announcedIndex == lastIndex, isWaiting || !hasQuorum
	rp.visitProgress(func(m *member, progress tracker.Progress) {
		rp.updateLag(m, rp.getUsableIndex(m, progress.Match)) // Only a tick ends a lag, so isIdle must see a new one.
		if m.isUp() {
			isSettled = isSettled && progress.Match == lastIndex
			isIdle = isIdle && m.hasAnsweredHeartbeat && !m.isLagging
			needsHeartbeat = needsHeartbeat || progress.Match == m.matchAtTick
			if m.missingTick != 0 && r.store.tickCount >= m.missingTick+missingTickCount {
				r.runOnLoop(func() { r.requestSnapshot(m) })
			}
		}
		m.matchAtTick, m.wasSentEntries, m.hasAnsweredHeartbeat = progress.Match, false, false
	})
	// A periodic read can be in flight at every tick of an idle store, without ever being late.
	hasLateRead := len(r.readQueue.batches) > 0 && r.readQueue.batches[0].sequence <= rp.readSequenceAtTick
	if (!isSettled || hasLateRead) && rp.wasUnsettled {
		r.store.hasUnsettledLeader.Store(true)
	}
	isSettled = isSettled && !isWaiting
	rp.wasUnsettled, rp.readSequenceAtTick = !isSettled, r.readQueue.sequence
	if isSettled && isIdle {
		return
	}
	rp.startTicking()
	if isSettled {
		if hasQuorum && r.store.tickCount < rp.announceTick && rp.eagerTickCount == 0 {
			return
		}
		rp.announcedIndex = lastIndex
	}
	if needsHeartbeat || isSettled {
		r.raft.Tick()
		r.store.pending.addReplica(r)
	}
}

func (rp *replicator) measureEntryRate() {
	r := rp.replica
	if rp.entriesPerTick = 0; r.election.isServing {
		rp.entriesPerTick = r.applied.Index - max(rp.appliedIndexAtTick, r.election.termStartIndex)
	}
	rp.appliedIndexAtTick = r.applied.Index
}

// getCaughtUpLag extends maxCaughtUpLag to the entries of half a tick. A busy range commits many
// through a near follower during one round trip to a distant one.
func (rp *replicator) getCaughtUpLag() uint64 { return max(maxCaughtUpLag, rp.entriesPerTick/2) }

func (rp *replicator) updateLag(m *member, matchIndex uint64) {
	r := rp.replica
	limit := max(maxHealthyLag, healthyLagTickCount*rp.entriesPerTick)
	if m.isLagging {
		limit = rp.getCaughtUpLag()
	}
	mayBeBelowFloor := r.election.isServing && matchIndex < r.election.termStartIndex
	if isLagging := mayBeBelowFloor || matchIndex+limit < r.applied.Index; isLagging != m.isLagging {
		m.isLagging = isLagging
		r.store.changed.addReplica(r)
	}
}

// yieldIfDiskLags moves the leadership to a follower if the others keep committing entries that the
// local disk is slow to write, because each commit then waits for the slower follower. If all disks
// are equally slow, nothing commits ahead of the leader, and it stays.
func (rp *replicator) yieldIfDiskLags() {
	r := rp.replica
	var status raft.Status
	if w := &r.store.logWriter; w.isWriting && r.store.tickCount-w.startTick >= slowWriteTickCount {
		status = r.raft.Status()
	}
	if status.Progress == nil || status.Progress[uint64(r.id)].Match >= status.GetCommit() || status.LeadTransferee != 0 {
		rp.diskLagTickCount = max(rp.diskLagTickCount-1, 0)
		return
	}
	if rp.diskLagTickCount++; rp.diskLagTickCount < maxDiskLagTickCount {
		return
	}
	rp.diskLagTickCount = 0
	var targetID protocol.ReplicaID
	rp.visitProgress(func(m *member, progress tracker.Progress) {
		if progress.Match >= status.GetCommit() && m.isUp() && m.Role == quorum.RoleVoter {
			targetID = m.ID
		}
	})
	if targetID != 0 {
		r.store.options.Logger.Warn("disk is slow; transferring the leadership", "range_id", r.descriptor.ID)
		r.membership.transferLeader(targetID)
	}
}

// handleFollowerChange reacts on the leader to a member's store going down or coming up.
func (rp *replicator) handleFollowerChange(m *member) {
	r := rp.replica
	r.store.changed.addReplica(r)
	if m.isUp() {
		rp.sendHeartbeats()
		return
	}
	m.pacedIndex, m.deferredIndex, m.isSourceVerified = 0, 0, false
	r.checksummer.recordInterruption(m)
	r.membership.abandonTransfer(m)
	r.raft.ReportUnreachable(uint64(m.ID))
	if !r.descriptor.HasQuorum(r.membership.isUp) {
		// The first check clears the members' activity, so the second one steps down.
		r.stepLocal(raftpb.MsgCheckQuorum)
		r.stepLocal(raftpb.MsgCheckQuorum)
	}
}

// handleMissing reacts to a member's report that its store does not hold it.
func (rp *replicator) handleMissing(m *member) {
	r := rp.replica
	if !r.isLeader() {
		r.election.forgetLeader(m)
		// No leader can be elected to create a missing voter if the election needs that voter.
		if r.election.leaderID == 0 && r.election.campaignCount >= missingCampaignCount && m.Role.CanVote() {
			r.requestSnapshot(m)
		}
		return
	}
	if m.missingTick == 0 {
		m.missingTick = r.store.tickCount + 1
		r.store.changed.addReplica(r)
	}
	if rp.startTicking(); m.Role == quorum.RoleLearner {
		r.requestSnapshot(m)
	}
}

func (rp *replicator) resetFollowers() {
	rp.syncedIndex = 0
	for _, m := range rp.replica.membership.members {
		m.followerState = followerState{}
	}
}

// announceCommits makes the followers learn of each commit at once, for tickCount ticks.
func (rp *replicator) announceCommits(tickCount int) {
	rp.eagerTickCount = tickCount
	rp.startTicking()
	rp.replica.store.pending.addReplica(rp.replica)
}

func (rp *replicator) postponeAnnouncement() {
	rp.announceTick = rp.replica.store.tickCount + announceDelayTickCount
}
