package multiraft

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kalden/kalden/internal/base/invariant"
	"github.com/kalden/kalden/internal/network/liveness"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/network/quorum"
)

// Election delays, before scaling. Voters campaign in the order of Sites.RankedStores and then of the descriptor,
// one stagger apart, so that they do not split the vote.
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

// election tracks the leader of a replica's range. The raft library's own election timer is never used: a
// replica campaigns exactly while it knows no leader, and forgets a leader whose store is suspected or down.
type election struct {
	replica *replica
	// leaderID is zero while no leader is known.
	leaderID protocol.ReplicaID
	// isServing is set on a leader that has applied an entry of its own term.
	isServing bool
	// logBaseIndex was the base index of the log when the replica last became the leader.
	logBaseIndex uint64
	// termStartIndex is the first entry of that term. A member that lacks it may be below a floor, and
	// one that has it is not, because a floor is in an earlier term.
	termStartIndex uint64
	// campaignToken identifies the only campaign timer that is still valid.
	campaignToken    uint64
	hasCampaignTimer bool
	campaignCount    int
	// leaderCheckTick is the store tick at which messageCheckLeader was last sent.
	leaderCheckTick int
	// Until handoverEndTick the replica is the target of a handover, which can take several campaigns.
	handoverEndTick int
	failover
}

func (r *replica) isLeader() bool { return r.election.leaderID == r.id }

// setLeader is called whenever the leader, the Raft role or the term has changed.
func (e *election) setLeader(leaderID protocol.ReplicaID) {
	r := e.replica
	r.store.ticker.markActive()
	previousID := e.leaderID
	e.leaderID = leaderID
	if previousID == r.id {
		e.endTerm()
	}
	if leaderID != 0 {
		e.hasCampaignTimer, e.campaignCount, e.failedTerm, e.earlyPreVote = false, 0, 0, nil
		e.announceLeader()
	}
	if r.isLeader() {
		e.logBaseIndex, e.termStartIndex = r.log.base.Index, r.log.getLastIndex()
		r.store.statistics.ElectionCount++
		r.store.options.Logger.Info("elected leader", "range_id", r.descriptor.ID, "term", r.log.term, "is_planned", r.store.tickCount < e.handoverEndTick || r.applied == initialPosition)
		r.replicator.startTicking()
	}
	r.store.changed.addReplica(r)
	r.store.pending.addReplica(r)
}

// startServing is called when the leader has applied an entry of its own term.
func (e *election) startServing() {
	if !e.isServing {
		e.isServing = true
		e.replica.setMachineLeader(true)
	}
}

// leaveElections ends the term of a replica that stops.
func (e *election) leaveElections() {
	e.leaderID = 0
	e.endTerm()
}

// endTerm drops everything that is valid only while this replica leads.
func (e *election) endTerm() {
	r := e.replica
	if r.applier.job != nil {
		invariant.Failf("term=%d of range_id=%d ends during a round", r.log.term, r.rangeID)
	}
	if e.isServing {
		e.isServing = false
		r.setMachineLeader(false)
	}
	r.proposer.redirectProposals()
	r.proposer.revokePositions()
	r.redirectReads()
	r.resetAdmin()
	r.replicator.resetFollowers()
}

// forgetLeader starts an election if m is the current leader.
func (e *election) forgetLeader(m *member) {
	r := e.replica
	if r.raft.BasicStatus().Lead != uint64(m.ID) {
		return
	}
	_ = r.raft.ForgetLeader() // Step fails only for a nil message or a dropped proposal.
	r.store.pending.addReplica(r)
	e.restartCampaign(m.ID)
	e.failedTerm = r.raft.BasicStatus().GetTerm()
	e.replayEarlyPreVote()
}

// SetSlow selects whether the store's replicas campaign after the other voters when a leader fails.
func (s *Store) SetSlow(isSlow bool) { s.isSlow = isSlow }

// restartCampaign schedules a campaign after those of the live voters that precede this replica,
// and after all of them if it is behind with applying or its store is slow.
func (e *election) restartCampaign(excludedID protocol.ReplicaID) {
	r := e.replica
	rank := e.getRank(func(listed protocol.Replica) bool { return listed.ID != excludedID && r.membership.isUp(listed) })
	hasApplyLag := r.applier.hasApplyLag(r.log.commit)
	if e.isPreferred = !hasApplyLag && !r.store.isSlow; hasApplyLag {
		rank += len(r.descriptor.Replicas)
	}
	if r.store.isSlow {
		rank += slowStoreRank
	}
	e.campaignCount = 1
	e.scheduleCampaign(time.Duration(rank) * failoverStagger)
}

// scheduleFirstCampaign gives an existing leader, and then the first voter, time to make contact.
func (e *election) scheduleFirstCampaign(delay time.Duration) {
	r := e.replica
	rank := e.getRank(func(protocol.Replica) bool { return true })
	// Before a campaign the library reads all unapplied entries, which for thousands of replicas blocks the loop.
	if r.store.hasManyReplicas() && r.applier.hasApplyLag(r.log.commit) {
		rank += len(r.descriptor.Replicas)
	}
	e.scheduleCampaign(delay + time.Duration(rank)*startupStagger)
}

func (e *election) getRank(isCounted func(protocol.Replica) bool) (rank int) {
	r, isListedEarlier := e.replica, true
	for _, listed := range r.descriptor.Replicas {
		isListedEarlier = isListedEarlier && listed.ID != r.id
		order := r.compareAsLeaders(listed.Store, r.store.GetID())
		if (order < 0 || order == 0 && isListedEarlier) && listed.Role.CanVote() && isCounted(listed) {
			rank++
		}
	}
	return rank
}

// postponeCampaign schedules the next campaign after a randomized, exponential backoff.
func (e *election) postponeCampaign() {
	backoff := minCampaignBackoff << min(e.campaignCount, maxBackoffShift)
	e.scheduleCampaign(backoff/2 + time.Duration(e.replica.store.options.Loop.GetRandom().Int64N(int64(backoff))))
}

func (e *election) scheduleCampaign(delay time.Duration) {
	r := e.replica
	e.campaignToken++
	e.hasCampaignTimer = true
	token := e.campaignToken
	r.store.options.Loop.After(r.store.options.Timing.Apply(delay), func() {
		if token != e.campaignToken || !e.hasCampaignTimer || !r.isRunning() {
			return
		}
		if e.hasCampaignTimer = false; r.raft.BasicStatus().Lead == 0 {
			e.startElection()
		}
		r.store.pending.addReplica(r)
		r.store.scheduler.triggerStep()
	})
}

// ensureCampaignTimer keeps the invariant that a replica without a leader will campaign. It finds
// no timer when another voter has raised the term, and that voter is likely to win first.
func (e *election) ensureCampaignTimer() {
	r := e.replica
	if e.leaderID == 0 && !e.hasCampaignTimer && !r.isPassive() && !r.isSuspended {
		r.runOnLoop(e.postponeCampaign)
	}
}

func (e *election) startElection() {
	r := e.replica
	if e.campaignCount > 1 {
		e.failedTerm = 0
	}
	switch {
	case r.isPassive():
		return
	case r.membership.getRole() == quorum.RoleLearner || r.isBelowFloor():
		// Such a replica cannot campaign, but must still find the leader or learn of its removal.
		for _, m := range r.membership.members {
			r.sendMessage(m, messageCheckLeader, nil)
			// A voter that has not applied this replica's demotion still needs its vote, which a
			// longer log refuses forever. A voter that has applied as much declines the snapshot.
			if e.campaignCount >= missingCampaignCount && m.Role.CanVote() && m.isUp() {
				r.requestSnapshot(m)
			}
		}
	case e.isFirstElection() || r.store.logWriter.isLogSynced(r.log): // Otherwise a vote is still being written: let it finish.
		_ = r.raft.Campaign() // Step fails only for a nil message or a dropped proposal.
		r.store.pending.addReplica(r)
	}
	e.postponeCampaign()
	e.campaignCount++
}

// acceptTransfer steps a MsgTimeoutNow until the replica campaigns or the leader has abandoned the
// transfer at endTick. The library drops that message while a membership change is not applied, and
// the leader, which accepts no writes meanwhile, does not repeat it.
func (e *election) acceptTransfer(message *raftpb.Message, endTick int) {
	r := e.replica
	e.handoverEndTick = endTick
	r.stepRaft(message)
	r.store.options.Loop.After(r.store.options.Timing.Apply(transferRetryInterval), func() {
		if r.isRunning() && r.raft.BasicStatus().GetTerm() == message.GetTerm() && r.store.tickCount < endTick {
			e.acceptTransfer(message, endTick)
			r.store.scheduler.triggerStep()
		}
	})
}

// checkLeader asks the leader to confirm its role, at most once per tick. An idle follower has no
// other way to notice that a leader on a live store has stepped down.
func (e *election) checkLeader() {
	r := e.replica
	if m := r.membership.findMember(e.leaderID); m != nil && e.leaderCheckTick != r.store.tickCount {
		e.leaderCheckTick = r.store.tickCount
		r.sendMessage(m, messageCheckLeader, nil)
	}
}

// observeMessage updates election and follower state for a Raft message from m.
func (e *election) observeMessage(m *member, message *raftpb.Message) {
	r := e.replica
	if m.missingTick != 0 {
		m.missingTick = 0
		r.store.changed.addReplica(r)
	}
	switch message.GetType() {
	case raftpb.MsgHeartbeatResp:
		m.hasAnsweredHeartbeat = true
	case raftpb.MsgPreVoteResp:
		if message.GetTerm() >= r.log.term+minSkippedTermCount {
			e.restartCampaign(0) // The voter has refused only because it skipped terms.
		}
	case raftpb.MsgPreVote:
		switch {
		case r.isLeader():
			r.replicator.sendHeartbeats()
		case m.ID == e.leaderID && message.GetTerm() > r.log.term:
			e.forgetLeader(m)
		default:
			e.checkLeader()
			if r.raft.BasicStatus().Lead != 0 {
				e.earlyPreVote, e.earlyPreVoteTick = message, r.store.tickCount
			}
		}
	}
}

func (e *election) handlePeerChange(peer *liveness.Peer) {
	r := e.replica
	for _, m := range r.membership.members {
		switch {
		case m.peer != peer:
		case r.raft.BasicStatus().RaftState == raft.StateLeader: // leaderID is stale until the next Ready.
			r.replicator.handleFollowerChange(m)
		case !m.isUp():
			e.forgetLeader(m)
		case e.leaderID == 0 && e.campaignCount > 0:
			e.restartCampaign(0)
		}
	}
}
