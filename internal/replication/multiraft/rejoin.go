package multiraft

import (
	"fmt"
	"math"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/kalden/kalden/internal/network/liveness"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/network/quorum"
	"github.com/kalden/kalden/internal/replication/rejoin"
)

// This file passes the events of a replica to its rejoin.Machine, and performs the effects.

func (r *replica) isPassive() bool { return r.rejoin != nil && r.rejoin.IsPassive() }

// isTrusted reports whether the replica is known to lack no committed entry that it has acknowledged, unless its log is damaged.
func (r *replica) isTrusted() bool { return r.isDiskTrusted() || r.rejoin == nil }

// beginRejoin makes a replica passive.
func (r *replica) beginRejoin() {
	s := r.store
	if r.rejoin == nil {
		r.rejoin, s.rejoining = rejoin.NewMachine(r.id, s.options.Loop.GetRandom(), r.getRejoinView()), append(s.rejoining, r)
	}
	r.rejoin.BecomePassive()
	r.restartRejoinRound()
	s.ticker.markActive()
}

// rejoinAfterSnapshot is called for a replica that a snapshot has created in the place of old.
// A new replica is a learner, so a voter without a predecessor may be one that the store forgot.
func (r *replica) rejoinAfterSnapshot(old *replica) {
	s, isFirst := r.store, old.machine == nil
	// A trusted store has waited for an absent voter once, and would only give up again.
	wouldStopWaiting := s.tickCount >= rejoin.AnswerTickCount && slices.ContainsFunc(r.descriptor.Replicas, func(listed protocol.Replica) bool {
		return listed.Role.CanVote() && !r.membership.isUp(listed)
	})
	switch {
	case old.rejoin != nil:
		r.continueRejoin(old)
	case r.isBelowFloor(), isFirst && !s.handshake.isTrusted, isFirst && r.membership.getRole().CanVote() && !wouldStopWaiting:
		r.beginRejoin()
	case isFirst && r.membership.getRole().CanVote():
		r.scheduleTermSkip()
	}
}

// continueRejoin is called for a replica that a split or a snapshot has made from one that has not
// caught up. The store may have applied that split before, and forgotten it.
func (r *replica) continueRejoin(parent *replica) {
	r.beginRejoin()
	r.rejoin.InheritTimeout(parent.rejoin)
}

// getRejoinView runs on the loop. The next call on the store overwrites the result.
func (r *replica) getRejoinView() *rejoin.View {
	s, view := r.store, &r.store.rejoinView
	*view = rejoin.View{
		Tick: s.tickCount, HasJoined: s.handshake.hasJoined, IsTrusted: r.isDiskTrusted(),
		AbandonedStores: s.monitor.ListAbandonedStores(), FencedStores: s.handshake.fencedStores,
		Descriptor: r.descriptor, LiveMembers: view.LiveMembers[:0], HasLeader: r.election.leaderID != 0,
		Term: r.log.term, Last: r.log.getLastPosition(), Applied: r.applied, DurableFloor: r.log.durableFloor,
	}
	for _, m := range r.membership.members {
		if m.isUp() {
			view.LiveMembers = append(view.LiveMembers, m.ID)
		}
	}
	view.HasUnappliedMembershipChange = !view.IsTrusted && len(view.LiveMembers) < len(r.membership.members) && r.hasUnappliedMembershipChange()
	return view
}

func (s *Store) tickRejoiningReplicas() {
	s.rejoining = slices.DeleteFunc(s.rejoining, func(r *replica) bool {
		if !r.isRunning() {
			return true
		}
		if view := r.getRejoinView(); r.rejoin.HasCaughtUp(view) {
			r.rejoin = nil
		} else {
			r.performRejoinEffects(r.rejoin.HandleTick(view))
		}
		return r.rejoin == nil
	})
	s.handshake.recordCatchUps()
}

// ListWaitingRanges returns the ranges whose replica reports protocol.CauseAbsentVoter.
func (s *Store) ListWaitingRanges() (descriptors []*protocol.Descriptor) {
	addIfWaiting := func(descriptor *protocol.Descriptor, waits []protocol.Wait) {
		if slices.ContainsFunc(waits, func(wait protocol.Wait) bool { return wait.Cause == protocol.CauseAbsentVoter }) {
			descriptors = append(descriptors, descriptor)
		}
	}
	for _, r := range s.rejoining {
		if r.isRunning() && r.election.leaderID == 0 {
			addIfWaiting(r.descriptor, collectWaits(r.visitWaits))
		}
	}
	for _, damaged := range s.surveyDamagedReplicas() {
		addIfWaiting(damaged.Descriptor, damaged.Waits)
	}
	return descriptors
}

func (r *replica) restartRejoinRound() {
	r.performRejoinEffects(r.rejoin.RestartRound(r.getRejoinView()))
}

func (r *replica) restartRejoinRoundWith(peer *liveness.Peer) {
	if r.rejoin != nil && slices.ContainsFunc(r.membership.members, func(m *member) bool { return m.peer == peer }) {
		r.restartRejoinRound()
	}
}

func (r *replica) handlePositionAnswer(m *member, body []byte) {
	answer, err := rejoin.DecodeAnswer(body)
	if err != nil || r.detectConflict(m, answer.Committed) || r.rejoin == nil {
		return
	}
	effects := r.rejoin.HandleAnswer(r.getRejoinView(), m.ID, answer, r.log.lacksPosition(answer.Match))
	if effects.IsOldCopy {
		r.store.retireStore(fmt.Errorf("the leader of range %d at %s holds an acknowledgement of index %d, which the disk lacks", r.rangeID, m.Address, answer.Match.Index))
	}
	r.performRejoinEffects(effects)
}

func (r *replica) performRejoinEffects(effects rejoin.Effects) {
	if effects.NewDescriptor != nil {
		for _, listed := range effects.NewDescriptor.Replicas {
			if listed.ID != r.id && r.membership.findMember(listed.ID) == nil && !isRemoved(r.descriptor, listed.ID) {
				r.membership.addMember(protocol.Replica{Location: listed.Location, ID: listed.ID, Role: quorum.RoleLearner})
			}
		}
		r.restartRejoinRound()
	}
	if len(effects.Recipients) > 0 {
		r.sendPositionQuery(effects.Query, effects.Recipients)
	}
	if m := r.membership.findMember(effects.SnapshotRecipient); m != nil {
		r.requestSnapshot(m)
	}
	if effects.Activation != nil {
		r.enterRaft(effects.Activation)
	}
}

func (r *replica) enterRaft(activation *rejoin.Activation) {
	if activation.VotedTerm != 0 {
		r.castOwnVote(activation.VotedTerm)
	}
	if activation.SkipsTerms {
		r.scheduleTermSkip()
	}
	if activation.SkipsEra {
		r.log.pendingSkipCount += rejoin.TermsPerEra
	}
	if activation.LeaderID != 0 {
		r.sendMessage(r.membership.findMember(activation.LeaderID), messageCheckLeader, nil)
		r.election.scheduleFirstCampaign(startupStagger)
	} else {
		r.election.scheduleFirstCampaign(0)
	}
	r.store.scheduler.triggerStep()
}

// castOwnVote makes the replica a follower in term, if that is not below its own, that has voted in
// it. The context, that of a leader transfer, makes the library handle the vote despite a leader.
func (r *replica) castOwnVote(term uint64) {
	r.stepRaft(&raftpb.Message{
		Type: raftpb.MsgVote.Enum(), From: new(uint64(r.id)), Term: &term,
		LogTerm: new(uint64(math.MaxUint64)), Context: []byte("CampaignTransfer"),
	})
}
