package rejoin

import (
	"slices"

	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/replication/raftlog"
)

// The interval between the queries of a replica doubles between these bounds.
const (
	minQueryTickCount = 2
	maxQueryTickCount = 40
)

// stallTickCount is the age from which a round is stalled. A voter can be up and still not answer, as one whose store cannot join does.
const stallTickCount = 3 * AnswerTickCount

type round struct {
	// id is zero until the first query.
	id        uint64
	startTick int
	// rules applied at that time. A round without any only finds newer descriptors and conflicts.
	rules    []rule
	answered []protocol.ReplicaID
	// term is the highest of all answers, and highest the highest last position of a voter.
	term    uint64
	highest raftlog.Position
	partial partialAnswers
}

func (r *round) hasAnswer(replicaID protocol.ReplicaID) bool {
	return slices.Contains(r.answered, replicaID)
}

func (r *round) isStalled(view *View) bool {
	return r.id != 0 && view.Tick-r.startTick >= stallTickCount
}

// hasUncountedAnswer reports whether replicaID has given an answer that does not count in this partial round.
func (r *round) hasUncountedAnswer(replicaID protocol.ReplicaID) bool {
	return r.partial.minTerm != 0 && r.hasAnswer(replicaID) && !slices.Contains(r.partial.counted, replicaID)
}

func (m *Machine) discardRound() { m.round, m.queryTick, m.queryTickCount = round{}, 0, 0 }

// RestartRound discards the answers so far. It must be called whenever a member goes down or comes up
// (invariant 2), or an absent one is added to View.FencedStores.
func (m *Machine) RestartRound(view *View) Effects {
	m.history = historyCheck{}
	return m.startRound(view)
}

func (m *Machine) startRound(view *View) Effects {
	if m.discardRound(); !m.needsAnswers(view) {
		return Effects{}
	}
	return m.sendQueries(view)
}

// sendQueries asks the members that are up and have not answered, and again those whose answers do not count.
// If all have answered, it starts a round.
func (m *Machine) sendQueries(view *View) Effects {
	isPending := func(replicaID protocol.ReplicaID) bool { return !m.round.hasAnswer(replicaID) }
	if m.round.id == 0 || !slices.ContainsFunc(view.LiveMembers, isPending) || m.queryTickCount == maxQueryTickCount && len(m.round.rules) == 0 {
		m.round = round{id: m.random.Uint64() | 1, startTick: view.Tick, rules: selectRules(m.getMembers(view))}
		if slices.Contains(m.round.rules, rule(partialRule{})) {
			m.round.partial.minTerm = max(m.skip.requestedTerm, 1)
		}
	}
	m.queryTickCount = min(max(2*m.queryTickCount, minQueryTickCount), maxQueryTickCount)
	m.queryTick = view.Tick + m.queryTickCount
	effects := m.RepeatQuery(view.LiveMembers...)
	for _, replicaID := range view.LiveMembers {
		if m.round.hasUncountedAnswer(replicaID) {
			effects.Recipients = append(effects.Recipients, replicaID)
		}
	}
	return m.finishRoundIfComplete(view, effects)
}

// RepeatQuery asks those of replicaIDs that have not answered in the current round.
func (m *Machine) RepeatQuery(replicaIDs ...protocol.ReplicaID) Effects {
	if m.round.id == 0 {
		return Effects{}
	}
	return Effects{
		Query:      Query{RoundID: m.round.id, Generation: m.descriptor.Generation, MinTerm: m.round.partial.minTerm},
		Recipients: slices.DeleteFunc(slices.Clone(replicaIDs), m.round.hasAnswer),
	}
}

// HandleAnswer takes the answer of senderID. lacksMatch is set if the replica's log certainly lacks answer.Match.
func (m *Machine) HandleAnswer(view *View, senderID protocol.ReplicaID, answer Answer, lacksMatch bool) Effects {
	r := &m.round
	isRefused := func(applied rule) bool { return !applied.acceptsAnswer(answer) }
	if answer.RoundID == r.id && r.hasUncountedAnswer(senderID) {
		return m.handleRepeatedAnswer(view, senderID, answer)
	}
	if answer.RoundID == 0 || answer.RoundID != r.id || r.hasAnswer(senderID) || slices.ContainsFunc(r.rules, isRefused) {
		return Effects{}
	}
	// The leader never sends again what it counts as acknowledged. A higher local term deposes it.
	if answer.Term >= view.Term && lacksMatch {
		return Effects{IsOldCopy: true}
	}
	r.answered, r.term = append(r.answered, senderID), max(r.term, answer.Term)
	r.partial.addAnswer(senderID, answer)
	if answer.IsLeader {
		m.leaderID = senderID
	} else if m.leaderID == senderID {
		m.leaderID = 0
	}
	// Only a voter's position is a floor that some candidate is sure to reach.
	if listed, found := m.descriptor.FindReplica(senderID); found && m.getMembers(view).isAwaited(listed) && r.highest.IsBefore(answer.Last) {
		r.highest = answer.Last
	}
	if hasApplied := m.adoptDescriptor(view.Descriptor); m.adoptDescriptor(answer.Descriptor) || hasApplied {
		return Effects{NewDescriptor: m.descriptor}
	}
	return m.finishRoundIfComplete(view, m.offerSnapshotIfDue(view, senderID, answer))
}

// handleRepeatedAnswer starts a round once the answer of senderID would count, as it does after a split or a snapshot has
// created its replica. A member that is up and silent would otherwise keep the current round from ever ending.
func (m *Machine) handleRepeatedAnswer(view *View, senderID protocol.ReplicaID, answer Answer) Effects {
	if !m.round.partial.omitsAnswer(answer) {
		return m.startRound(view)
	}
	return m.offerSnapshotIfDue(view, senderID, answer)
}

func (m *Machine) offerSnapshotIfDue(view *View, senderID protocol.ReplicaID, answer Answer) (effects Effects) {
	if m.shouldOfferSnapshot(view, senderID, answer) {
		effects.SnapshotRecipient = senderID
	}
	return effects
}

// finishRoundIfComplete adds the Activation to effects, or replaces their queries by those of the next partial round.
func (m *Machine) finishRoundIfComplete(view *View, effects Effects) Effects {
	members := m.getMembers(view)
	if m.HasConflict() || !slices.ContainsFunc(m.round.rules, func(applied rule) bool { return applied.isSatisfied(members, &m.round) }) {
		return effects
	}
	isPartial := m.round.partial.minTerm != 0 && partialRule{}.isSatisfied(members, &m.round)
	activation := Activation{VotedTerm: max(m.round.term, view.Term), SkipsTerms: !isPartial && members.lacksVoter(&m.round)}
	activation.SkipsEra = activation.SkipsTerms && slices.Equal(m.round.rules, []rule{historyRule{}})
	if isPartial && m.skip.advanceTerm(min(m.round.partial.lowestTerm, view.Term), activation.VotedTerm) {
		return m.RestartRound(view)
	}
	m.highest, m.silentSinceTick, m.hasStalled = m.round.highest, view.Tick, false
	m.discardRound()
	m.queryTick = view.Tick + AnswerTickCount/2
	if m.isPassive || m.highest.IsBefore(m.floor) {
		m.floor = m.highest
	}
	m.needsAbandonedStore = m.isPassive && !view.IsTrusted && !isPartial && !m.hasLiveLeader(view) && members.hasMember(func(listed protocol.Replica) bool {
		return listed.Role.CanVote() && view.isAbandoned(listed)
	})
	if m.isPassive && !m.needsAbandonedStore {
		effects.Activation = m.activateReplica(view, activation)
	}
	return effects
}
