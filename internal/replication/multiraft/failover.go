package multiraft

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/kalden/kalden/internal/network/liveness"
	"github.com/kalden/kalden/internal/network/protocol"
)

// This file lets the first election after a leader's failure succeed without a timer, whichever follower
// notices first and whichever has the longer log, and tells the waiting senders its result. It only
// repeats or drops pre-votes, as a network may, and starts campaigns, which any voter may do at any time.

const (
	// maxPreVoteAgeTickCount covers the time by which two followers can differ in noticing a failure.
	maxPreVoteAgeTickCount = 2
	// maxWaiterAgeTickCount exceeds the interval at which a router repeats its search.
	maxWaiterAgeTickCount = 6
	maxWaiterCount        = 256
)

// failover is the part of an election that exists between the loss of a leader and its successor.
type failover struct {
	// earlyPreVote arrived at earlyPreVoteTick, while the replica still had a leader.
	earlyPreVote     *raftpb.Message
	earlyPreVoteTick int
	// failedTerm is that of the forgotten leader, until the first campaign has failed. isPreferred is
	// set if the replica then had no reason to let other voters go first.
	failedTerm  uint64
	isPreferred bool
	// waiters have asked who leads, the latest at waiterTick.
	waiters    []string
	waiterTick int
}

func (s *Store) handleSuspicion(peer *liveness.Peer) {
	if !s.handshake.hasJoined {
		return
	}
	s.options.Logger.Info("peer is suspected", "peer", peer.Address)
	for _, r := range s.byStartKey.Values() {
		if !r.isRunning() {
			continue
		}
		for _, m := range r.membership.members {
			if m.peer == peer {
				r.membership.abandonTransfer(m)
				r.election.forgetLeader(m)
			}
		}
	}
	s.scheduler.triggerStep()
}

// replayEarlyPreVote answers the voter that noticed the failure first, which the library has ignored.
func (e *election) replayEarlyPreVote() {
	r, message := e.replica, e.earlyPreVote
	if e.earlyPreVote = nil; message != nil && r.store.tickCount-e.earlyPreVoteTick <= maxPreVoteAgeTickCount {
		if m := r.membership.findMember(protocol.ReplicaID(message.GetFrom())); m != nil && m.isUp() {
			r.stepMemberMessage(m, message)
		}
	}
}

// isFirstElection reports whether the replica has lost its leader, and no voter has raised the term since.
func (e *election) isFirstElection() bool {
	status := e.replica.raft.BasicStatus()
	return e.failedTerm != 0 && status.Lead == 0 && status.GetTerm() == e.failedTerm
}

// competesWith reports whether the replica drops a pre-vote request of m to campaign itself. The longer
// log wins, and between equal logs of two candidates the lower rank and then ID, so that they do not split the vote.
func (e *election) competesWith(m *member, message *raftpb.Message) bool {
	r := e.replica
	if message.GetType() != raftpb.MsgPreVote || !e.isFirstElection() || message.GetTerm() != e.failedTerm+1 {
		return false
	}
	theirs, ours := position{Index: message.GetIndex(), Term: message.GetLogTerm()}, r.log.getLastPosition()
	hasCampaigned := e.campaignCount > 1
	if theirs.IsBefore(ours) && !hasCampaigned && e.isPreferred {
		e.scheduleCampaign(0)
	}
	return theirs == ours && hasCampaigned && cmp.Or(r.compareAsLeaders(r.store.GetID(), m.Store), cmp.Compare(r.id, m.ID)) < 0
}

// addWaiter makes the replica send its route to address if it learns of a leader soon.
func (e *election) addWaiter(address string) {
	tick := e.replica.store.tickCount
	if tick-e.waiterTick > maxWaiterAgeTickCount {
		e.waiters = nil
	}
	if e.waiterTick = tick; address != "" && len(e.waiters) < maxWaiterCount && !slices.Contains(e.waiters, address) {
		e.waiters = append(e.waiters, address)
	}
}

// announceLeader sends the waiters a redirect that answers no request.
func (e *election) announceLeader() {
	r := e.replica
	if r.store.tickCount-e.waiterTick <= maxWaiterAgeTickCount {
		for _, address := range e.waiters {
			r.store.frameSender.sendResponse(&clientRequest{Request: protocol.Request{RangeID: r.rangeID}, peer: address},
				&protocol.Response{Status: protocol.StatusRedirect, Routes: []protocol.Route{r.getRoute()}})
		}
	}
	e.waiters = nil
}
