package multiraft

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kalden/kalden/internal/network/liveness"
	"github.com/kalden/kalden/internal/network/protocol"
)

// Election delays, before scaling. Voters campaign in descriptor order, one stagger apart, so that
// they do not split the vote.
const (
	failoverStagger    = 10 * time.Millisecond
	startupStagger     = 150 * time.Millisecond
	minCampaignBackoff = 20 * time.Millisecond
	maxBackoffShift    = 6
	// transferRetryInterval is how often the target of a transfer tries to campaign.
	transferRetryInterval = 2 * time.Millisecond
)

// slowStoreRank covers two ticks, by which the followers of a silent leader can differ in noticing it.
const slowStoreRank = 10

// leadership is a replica's election state. The raft library's own election timer is never used: a
// replica campaigns exactly while it knows no leader, and forgets a leader whose store is down.
type leadership struct {
	// leaderID is zero while no leader is known.
	leaderID protocol.ReplicaID
	// isServing is set on a leader that has applied an entry of its own term.
	isServing bool
	// electionBaseIndex was the base index of the log when the replica last became the leader.
	electionBaseIndex uint64
	// campaignToken identifies the only campaign timer that is still valid.
	campaignToken    uint64
	hasCampaignTimer bool
	campaignCount    int
	// leaderCheckTick is the store tick at which messageCheckLeader was last sent, and applyLagTick
	// that of messageApplyLag.
	leaderCheckTick, applyLagTick int
	heartbeatState
}

func (r *replica) isLeader() bool { return r.leaderID == r.id }

// setLeader is called whenever the leader, the Raft role or the term has changed.
func (r *replica) setLeader(leaderID protocol.ReplicaID) {
	r.store.markActive()
	previousID := r.leaderID
	r.leaderID = leaderID
	if previousID == r.id {
		r.endTerm()
	}
	if leaderID != 0 {
		r.hasCampaignTimer, r.campaignCount = false, 0
	}
	if r.isLeader() {
		r.electionBaseIndex = r.log.base.index
		r.store.statistics.ElectionCount++
		r.store.options.Logger.Info("elected leader", "range_id", r.descriptor.ID, "term", r.log.term)
		r.startTicking()
	}
	r.store.changed.addReplica(r)
	r.store.pending.addReplica(r)
}

// endTerm drops everything that is valid only while this replica leads.
func (r *replica) endTerm() {
	r.joinExecution()
	if r.isServing {
		r.isServing = false
		r.machine.SetLeader(false)
	}
	r.redirectDispatched()
	r.adminState = adminState{}
	for _, m := range r.members {
		m.followerState = followerState{}
	}
}

// forgetLeader starts an election if m is the current leader.
func (r *replica) forgetLeader(m *member) {
	if r.raft.BasicStatus().Lead != uint64(m.ID) {
		return
	}
	_ = r.raft.ForgetLeader() // Step fails only for a nil message or a dropped proposal.
	r.store.pending.addReplica(r)
	r.restartCampaign(m.ID)
}

// SetSlow selects whether the store's replicas campaign after the other voters when a leader fails.
func (s *Store) SetSlow(isSlow bool) { s.isSlow = isSlow }

// restartCampaign schedules a campaign after those of the live voters that precede this replica,
// and after all of them if it is behind with applying or its store is slow.
func (r *replica) restartCampaign(excludedID protocol.ReplicaID) {
	rank := r.getRank(func(listed protocol.Replica) bool { return listed.ID != excludedID && r.isUp(listed) })
	if r.hasApplyLag(r.log.commit) {
		rank += len(r.descriptor.Replicas)
	}
	if r.store.isSlow {
		rank += slowStoreRank
	}
	r.campaignCount = 1
	r.scheduleCampaign(time.Duration(rank) * failoverStagger)
}

// scheduleFirstCampaign gives an existing leader, and then the first voter, time to make contact.
func (r *replica) scheduleFirstCampaign(delay time.Duration) {
	rank := r.getRank(func(protocol.Replica) bool { return true })
	// Before a campaign the library reads all unapplied entries, which for thousands of replicas blocks the loop.
	if r.store.hasManyReplicas() && r.hasApplyLag(r.log.commit) {
		rank += len(r.descriptor.Replicas)
	}
	r.scheduleCampaign(delay + time.Duration(rank)*startupStagger)
}

func (r *replica) getRank(isCounted func(protocol.Replica) bool) (rank int) {
	for _, listed := range r.descriptor.Replicas {
		if listed.ID == r.id {
			break
		}
		if listed.Role != protocol.RoleLearner && isCounted(listed) {
			rank++
		}
	}
	return rank
}

// postponeCampaign schedules the next campaign after a randomized, exponential backoff.
func (r *replica) postponeCampaign() {
	backoff := minCampaignBackoff << min(r.campaignCount, maxBackoffShift)
	r.scheduleCampaign(backoff/2 + time.Duration(r.store.options.Loop.GetRandom().Int64N(int64(backoff))))
}

func (r *replica) scheduleCampaign(delay time.Duration) {
	r.campaignToken++
	r.hasCampaignTimer = true
	token := r.campaignToken
	r.store.options.Loop.After(r.store.options.Timing.Apply(delay), func() {
		if token != r.campaignToken || !r.hasCampaignTimer || !r.isRunning() {
			return
		}
		if r.hasCampaignTimer = false; r.raft.BasicStatus().Lead == 0 {
			r.startElection()
		}
		r.store.pending.addReplica(r)
		r.store.triggerStep()
	})
}

// ensureCampaignTimer keeps the invariant that a replica without a leader will campaign. It finds
// no timer when another voter has raised the term, and that voter is likely to win first.
func (r *replica) ensureCampaignTimer() {
	if r.leaderID == 0 && !r.hasCampaignTimer && r.store.hasJoined && !r.isSuspended {
		r.runOnLoop(r.postponeCampaign)
	}
}

func (r *replica) startElection() {
	switch {
	case r.getRole() == protocol.RoleLearner:
		// A learner cannot campaign, but must still find the leader or learn of its removal.
		for _, m := range r.members {
			r.sendMessage(m, messageCheckLeader, nil)
			// A voter that has not applied this replica's demotion still needs its vote, which a
			// longer log refuses forever. A voter that has applied as much declines the snapshot.
			if r.campaignCount >= missingCampaignCount && m.Role != protocol.RoleLearner && m.isUp() {
				r.requestSnapshot(m)
			}
		}
	case r.store.isLogSynced(r.log): // Otherwise a vote is still being written: let it finish.
		_ = r.raft.Campaign() // Step fails only for a nil message or a dropped proposal.
		r.store.pending.addReplica(r)
	}
	r.postponeCampaign()
	r.campaignCount++
}

// acceptTransfer steps a MsgTimeoutNow until the replica campaigns or the leader has abandoned the
// transfer at endTick. The library drops that message while a membership change is not applied, and
// the leader, which accepts no writes meanwhile, does not repeat it.
func (r *replica) acceptTransfer(message *raftpb.Message, endTick int) {
	r.stepRaft(message)
	r.store.options.Loop.After(r.store.options.Timing.Apply(transferRetryInterval), func() {
		if r.isRunning() && r.raft.BasicStatus().GetTerm() == message.GetTerm() && r.store.tickCount < endTick {
			r.acceptTransfer(message, endTick)
			r.store.triggerStep()
		}
	})
}

// checkLeader asks the leader to confirm its role, at most once per tick. An idle follower has no
// other way to notice that a leader on a live store has stepped down.
func (r *replica) checkLeader() {
	if m := r.findMember(r.leaderID); m != nil && r.leaderCheckTick != r.store.tickCount {
		r.leaderCheckTick = r.store.tickCount
		r.sendMessage(m, messageCheckLeader, nil)
	}
}

// observeMessage updates election and follower state for a Raft message from m.
func (r *replica) observeMessage(m *member, message *raftpb.Message) {
	if m.missingTick != 0 {
		m.missingTick = 0
		r.store.changed.addReplica(r)
	}
	switch message.GetType() {
	case raftpb.MsgHeartbeatResp:
		m.hasAnsweredHeartbeat = true
	case raftpb.MsgPreVote:
		switch {
		case r.isLeader():
			r.sendHeartbeats()
		case m.ID == r.leaderID && message.GetTerm() > r.log.term:
			r.forgetLeader(m)
		default:
			r.checkLeader()
		}
	}
}

func (r *replica) handlePeerChange(peer *liveness.Peer) {
	for _, m := range r.members {
		switch {
		case m.peer != peer:
		case r.raft.BasicStatus().RaftState == raft.StateLeader: // leaderID is stale until the next Ready.
			r.handleFollowerChange(m)
		case !m.isUp():
			r.forgetLeader(m)
		case r.leaderID == 0 && r.campaignCount > 0:
			r.restartCampaign(0)
		}
	}
}
