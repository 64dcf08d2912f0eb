package multiraft

import (
	"fmt"
	"math"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/kalden/kalden/internal/network/liveness"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/network/quorum"
)

const (
	// answerTickCount is how long a replica of a trusted store waits for the answer of a voter.
	answerTickCount = 20
	// The interval between the queries of a replica doubles between these bounds.
	minQueryTickCount = 2
	maxQueryTickCount = 40
)

// recovery protects a range from a replica that may have forgotten its votes and acknowledgements,
// as one of an old copy has. Every replica of a restarted store goes through it.
//
// The replica is passive until all other voters have sent their term and last position: it does not
// vote, acknowledge or confirm a read. A majority would not do, because an absent leader may count a
// forgotten acknowledgement. It then treats its vote in the highest term as cast, and takes the
// highest position as a floor. It has caught up once it has applied that position.
//
// The answers must be of one round, during which all voters stay up. Otherwise one voter could answer,
// and the leader then commit an entry with it, lose the entry in a crash, and answer too.
//
// A round can do without the members that the store had fenced before it stopped: see fences.go.
type recovery struct {
	replica *replica
	// descriptor is the newest of the replica and of any answer. Each of its replicas is a member.
	descriptor *protocol.Descriptor
	round      positionRound
	// highest is the highest position in the last complete round. target, the floor, is the lowest
	// such position of all rounds, or zero once the replica has stopped waiting.
	highest, target position
	// queryTick is when the next queries are due.
	queryTick, queryTickCount int
	// The replica has lacked answers since silentSinceTick, and a leader since leaderlessSinceTick.
	silentSinceTick, leaderlessSinceTick int
	// leader is the last one that has contacted the passive replica, or nil.
	leader *member
	// conflict, unless it is zero, is a store whose committed entries differ. It keeps the replica passive.
	conflict protocol.Location
	// needsAbandonedStore keeps the replica passive: only an abandoned voter could show that it has forgotten no entry.
	needsAbandonedStore bool
}

type positionRound struct {
	// id is zero until the first query.
	id uint64
	// isValid is set if all voters were up at that time. Other rounds only find newer descriptors and conflicts.
	isValid bool
	// skipsFenced is set on a valid round without some voter. It needs the answers of all members that are up.
	skipsFenced bool
	answered    []protocol.ReplicaID
	term        uint64
	highest     position
}

// beginRecovery makes a replica passive.
func (r *replica) beginRecovery() {
	s := r.store
	if r.recovery == nil {
		r.recovery = &recovery{replica: r, descriptor: r.descriptor, silentSinceTick: s.tickCount, leaderlessSinceTick: s.tickCount}
		s.recoveries = append(s.recoveries, r.recovery)
	}
	r.isPassive = true
	r.recovery.restartRound()
	s.ticker.markActive()
}

// recoverAfterSnapshot begins the recovery of a replica that a snapshot has created in the place of
// old. A new replica is a learner, so a voter without a predecessor may be one that the store forgot.
func (r *replica) recoverAfterSnapshot(old *replica) {
	s, isFirst := r.store, old.machine == nil
	// A trusted store has waited for an absent voter once, and would only give up again.
	wouldStopWaiting := s.tickCount >= answerTickCount && slices.ContainsFunc(r.descriptor.Replicas, func(listed protocol.Replica) bool {
		return listed.Role.CanVote() && !r.membership.isUp(listed)
	})
	switch {
	case old.recovery != nil:
		r.continueRecovery(old)
	case r.isBelowFloor(), isFirst && !s.handshake.isTrusted, isFirst && r.membership.getRole().CanVote() && !wouldStopWaiting:
		r.beginRecovery()
	case isFirst && r.membership.getRole().CanVote():
		r.scheduleTermSkip()
	}
}

// continueRecovery begins the recovery of a replica that a split or a snapshot has made from one that
// has not caught up. The store may have applied that split before, and forgotten it.
func (r *replica) continueRecovery(parent *replica) {
	r.beginRecovery()
	r.recovery.silentSinceTick = parent.recovery.silentSinceTick
}

func (s *Store) tickRecoveries() {
	s.recoveries = slices.DeleteFunc(s.recoveries, func(rc *recovery) bool {
		r := rc.replica
		if !r.isRunning() {
			return true
		}
		if r.isPassive || r.isBelowFloor() || r.applied.isBefore(rc.target) {
			rc.handleTick()
			return false
		}
		r.recovery = nil
		return true
	})
}

func (rc *recovery) handleTick() {
	r, s := rc.replica, rc.replica.store
	rc.adoptDescriptor(r.descriptor)
	if r.election.leaderID != 0 {
		rc.leaderlessSinceTick = s.tickCount
	}
	// A leader takes the replica to its floor. Without one it asks again, because the floor can be an
	// unsynced entry that its only holder has lost since.
	if rc.needsAnswers() && s.tickCount >= rc.queryTick {
		rc.sendQueries()
	}
	if !rc.needsAnswers() || !slices.ContainsFunc(r.membership.members, (*member).isUp) {
		rc.silentSinceTick = s.tickCount
	}
	if s.handshake.isTrusted && s.tickCount-rc.silentSinceTick >= answerTickCount && !r.hasConflict() {
		rc.stopWaiting()
	}
}

func (rc *recovery) needsAnswers() bool {
	r := rc.replica
	return r.store.handshake.hasJoined && (r.isPassive || r.isBelowFloor() && r.election.leaderID == 0)
}

// isAwaited reports whether a round needs the answer of listed.
func (rc *recovery) isAwaited(listed protocol.Replica) bool {
	r := rc.replica
	return listed.ID != r.id && listed.Role.CanVote() && !r.store.monitor.IsAbandoned(listed.Store)
}

func (rc *recovery) isAbsent(listed protocol.Replica) bool {
	return rc.isAwaited(listed) && !rc.isUp(listed)
}

func (rc *recovery) isUp(listed protocol.Replica) bool {
	m := rc.replica.membership.findMember(listed.ID)
	return listed.ID == rc.replica.id || m != nil && m.isUp()
}

func (rc *recovery) hasAnswered(replicaID protocol.ReplicaID) bool {
	return slices.Contains(rc.round.answered, replicaID)
}

func (rc *recovery) adoptDescriptor(descriptor *protocol.Descriptor) {
	r := rc.replica
	if descriptor == nil || descriptor.Generation <= rc.descriptor.Generation {
		return
	}
	rc.descriptor = descriptor
	for _, listed := range descriptor.Replicas {
		if listed.ID != r.id && r.membership.findMember(listed.ID) == nil && !isRemoved(r.descriptor, listed.ID) {
			r.membership.addMember(protocol.Replica{Location: listed.Location, ID: listed.ID, Role: quorum.RoleLearner})
		}
	}
	rc.restartRound()
}

func (rc *recovery) handlePeerChange(peer *liveness.Peer) {
	if slices.ContainsFunc(rc.replica.membership.members, func(m *member) bool { return m.peer == peer }) {
		rc.restartRound()
	}
}

// restartRound discards the answers so far.
func (rc *recovery) restartRound() {
	rc.round, rc.queryTick, rc.queryTickCount = positionRound{}, 0, 0
	if rc.needsAnswers() {
		rc.sendQueries()
	}
}

// sendQueries asks the members that are up and have not answered. If there are none, it starts a round.
func (rc *recovery) sendQueries() {
	r, s := rc.replica, rc.replica.store
	isPending := func(m *member) bool { return m.isUp() && !rc.hasAnswered(m.ID) }
	if rc.round.id == 0 || !slices.ContainsFunc(r.membership.members, isPending) || rc.queryTickCount == maxQueryTickCount && !rc.round.isValid {
		rc.round = positionRound{id: s.options.Loop.GetRandom().Uint64() | 1, isValid: !slices.ContainsFunc(rc.descriptor.Replicas, rc.isAbsent)}
		if !rc.round.isValid && !s.handshake.isTrusted && rc.canSkipFencedMembers() {
			rc.round.isValid, rc.round.skipsFenced = true, true
		}
	}
	rc.queryTickCount = min(max(2*rc.queryTickCount, minQueryTickCount), maxQueryTickCount)
	rc.queryTick = s.tickCount + rc.queryTickCount
	for _, m := range r.membership.members {
		rc.sendQuery(m)
	}
	rc.finishRoundIfComplete()
}

func (rc *recovery) sendQuery(m *member) {
	if r := rc.replica; rc.round.id != 0 && !rc.hasAnswered(m.ID) {
		query := positionQuery{roundID: rc.round.id, generation: rc.descriptor.Generation, committed: r.log.getCommittedPosition()}
		r.sendMessage(m, messagePositionQuery, query.encodeBody())
	}
}

func (rc *recovery) handleAnswer(m *member, answer positionAnswer) {
	r := rc.replica
	if answer.roundID == 0 || answer.roundID != rc.round.id || rc.hasAnswered(m.ID) {
		return
	}
	if rc.round.skipsFenced && answer.term != 0 && answer.committed.term == 0 {
		return // The member has a log but no running replica, so it cannot tell whether its descriptor is newer.
	}
	// The leader never sends again what it counts as acknowledged. A higher local term deposes it.
	if answer.term >= r.log.term && r.log.lacksPosition(answer.match) {
		r.store.retireStore(fmt.Errorf("the leader of range %d at %s holds an acknowledgement of index %d, which the disk lacks", r.rangeID, m.Address, answer.match.index))
	}
	rc.round.answered, rc.round.term = append(rc.round.answered, m.ID), max(rc.round.term, answer.term)
	if answer.isLeader {
		rc.leader = m
	} else if rc.leader == m {
		rc.leader = nil
	}
	// Only a voter's position is a floor that some candidate is sure to reach.
	if listed, found := rc.descriptor.FindReplica(m.ID); found && rc.isAwaited(listed) && rc.round.highest.isBefore(answer.last) {
		rc.round.highest = answer.last
	}
	rc.adoptDescriptor(r.descriptor)
	rc.adoptDescriptor(answer.descriptor)
	rc.finishRoundIfComplete()
}

func (rc *recovery) finishRoundIfComplete() {
	r, s, round := rc.replica, rc.replica.store, rc.round
	isMissing := func(listed protocol.Replica) bool {
		if round.skipsFenced {
			return listed.ID != r.id && rc.isUp(listed) && !rc.hasAnswered(listed.ID)
		}
		return rc.isAwaited(listed) && !rc.hasAnswered(listed.ID)
	}
	if !round.isValid || r.hasConflict() || slices.ContainsFunc(rc.descriptor.Replicas, isMissing) || round.skipsFenced && r.hasUnappliedMembershipChange() {
		return
	}
	rc.round, rc.highest, rc.silentSinceTick = positionRound{}, round.highest, s.tickCount
	rc.queryTick, rc.queryTickCount = s.tickCount+answerTickCount/2, 0
	if r.isPassive || round.highest.isBefore(rc.target) {
		rc.target = round.highest
	}
	isAbandonedVoter := func(listed protocol.Replica) bool {
		return listed.Role.CanVote() && !s.isRemaining(listed)
	}
	rc.needsAbandonedStore = r.isPassive && !s.handshake.isTrusted && !rc.hasLeader() && slices.ContainsFunc(rc.descriptor.Replicas, isAbandonedVoter)
	if r.isPassive && !rc.needsAbandonedStore {
		if r.castOwnVote(max(round.term, r.log.term)); round.skipsFenced {
			r.scheduleTermSkip()
		}
		rc.endPassivity()
	}
}

// stopWaiting gives up on the voters that have not answered, so that a restart succeeds beside a dead node.
func (rc *recovery) stopWaiting() {
	r := rc.replica
	rc.target = position{}
	if !r.isPassive {
		return
	}
	r.scheduleTermSkip()
	rc.endPassivity()
}

func (rc *recovery) hasLeader() bool { return rc.leader != nil && rc.leader.isUp() }

func (rc *recovery) endPassivity() {
	r := rc.replica
	r.isPassive = false
	if rc.hasLeader() {
		r.sendMessage(rc.leader, messageCheckLeader, nil)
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
