package rejoin

import (
	"math/rand/v2"
	"slices"

	"github.com/kalden/kalden/internal/base/invariant"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/replication/raftlog"
)

// AnswerTickCount is how long a replica of a trusted store waits for the answer of a voter.
const AnswerTickCount = 20

// Machine is the state of one replica that has not caught up.
type Machine struct {
	replicaID protocol.ReplicaID
	random    rand.Source
	// descriptor is the newest of the replica and of any answer.
	descriptor *protocol.Descriptor
	isPassive  bool
	round      round
	skip       termSkip
	history    historyCheck
	// highest is the highest position in the last complete round. floor is the lowest such position
	// of all rounds, or zero once the replica has stopped waiting.
	highest, floor raftlog.Position
	// The next queries are due at queryTick, which is queryTickCount after the last ones.
	queryTick, queryTickCount int
	// The replica has lacked answers since silentSinceTick, and a leader since leaderlessSinceTick.
	silentSinceTick, leaderlessSinceTick int
	// hasStalled is set from a stalled round until the next complete one. hasEverStalled stays set.
	hasStalled, hasEverStalled bool
	// leaderID is the last leader that has contacted the passive replica, or zero.
	leaderID protocol.ReplicaID
	// conflict, unless it is zero, is a store whose committed entries differ.
	conflict protocol.Location
	// needsAbandonedStore is set while invariant 8 keeps the replica passive.
	needsAbandonedStore bool
}

// NewMachine returns the state of a passive replica. random draws the IDs of its rounds, which RestartRound begins.
func NewMachine(replicaID protocol.ReplicaID, random rand.Source, view *View) *Machine {
	return &Machine{
		replicaID: replicaID, random: random, descriptor: view.Descriptor, isPassive: true,
		silentSinceTick: view.Tick, leaderlessSinceTick: view.Tick,
	}
}

// InheritTimeout counts the wait of parent, from whose replica a split or a snapshot has made this one.
func (m *Machine) InheritTimeout(parent *Machine) {
	m.silentSinceTick, m.hasStalled = parent.silentSinceTick, parent.hasEverStalled
}

// IsPassive reports whether the replica must stay out of Raft.
func (m *Machine) IsPassive() bool { return m.isPassive }

// IsMemberDown reports whether the newest known descriptor has a member on store that is not up.
func (m *Machine) IsMemberDown(view *View, store protocol.StoreID) bool {
	listed, isMember := m.descriptor.FindStore(store)
	return isMember && !m.getMembers(view).isUp(listed)
}

// GetFloor returns the higher of durableFloor and the floor of the rounds.
func (m *Machine) GetFloor(durableFloor raftlog.Position) raftlog.Position {
	if durableFloor.IsBefore(m.floor) {
		return m.floor
	}
	return durableFloor
}

// HasCaughtUp reports whether the replica needs the Machine no longer.
func (m *Machine) HasCaughtUp(view *View) bool {
	return !m.isPassive && !m.isBelowFloor(view) && !view.Applied.IsBefore(m.floor)
}

func (m *Machine) isBelowFloor(view *View) bool {
	return view.Last.IsBefore(m.GetFloor(view.DurableFloor))
}

// needsAnswers is false for an active replica with a leader, which takes it to its floor.
func (m *Machine) needsAnswers(view *View) bool {
	return view.HasJoined && (m.isPassive || m.isBelowFloor(view) && !view.HasLeader)
}

// HandleTick repeats the queries, and ends the wait of a trusted store.
func (m *Machine) HandleTick(view *View) (effects Effects) {
	m.adoptDescriptor(view.Descriptor)
	if view.HasLeader {
		m.leaderlessSinceTick = view.Tick
	}
	m.hasStalled = m.needsAnswers(view) && (m.hasStalled || m.round.isStalled(view))
	m.hasEverStalled = m.hasEverStalled || m.hasStalled
	if m.round.id != 0 && m.round.partial.minTerm == 0 && (partialRule{}).appliesTo(m.getMembers(view)) {
		m.discardRound()
	}
	if m.needsAnswers(view) && view.Tick >= m.queryTick {
		effects = m.sendQueries(view)
	}
	if !m.needsAnswers(view) || len(view.LiveMembers) == 0 {
		m.silentSinceTick = view.Tick
	}
	if view.IsTrusted && view.Tick-m.silentSinceTick >= AnswerTickCount && !m.HasConflict() {
		// The replica gives up on the silent voters, so that a restart succeeds beside a dead node.
		if m.floor = (raftlog.Position{}); m.isPassive {
			effects.Activation = m.activateReplica(view, Activation{SkipsTerms: true})
		}
	}
	return effects
}

// HandleDescriptor takes a descriptor that the store has learned from outside the range.
func (m *Machine) HandleDescriptor(descriptor *protocol.Descriptor) (effects Effects) {
	if m.adoptDescriptor(descriptor) {
		effects.NewDescriptor = descriptor
	}
	return effects
}

// adoptDescriptor takes one that may be nil, and reports whether it was newer and has ended the round.
func (m *Machine) adoptDescriptor(descriptor *protocol.Descriptor) bool {
	if descriptor == nil || descriptor.Generation <= m.descriptor.Generation {
		return false
	}
	m.descriptor, m.history = descriptor, historyCheck{}
	m.discardRound()
	return true
}

// ObserveLeader records that leaderID has sent the passive replica an append or a heartbeat.
func (m *Machine) ObserveLeader(leaderID protocol.ReplicaID) { m.leaderID = leaderID }

func (m *Machine) hasLiveLeader(view *View) bool {
	return slices.Contains(view.LiveMembers, m.leaderID)
}

// BecomePassive takes an active replica out of Raft again. RestartRound must follow.
func (m *Machine) BecomePassive() { m.isPassive = true }

// RecordConflict keeps the replica passive, because peer has committed other entries.
func (m *Machine) RecordConflict(peer protocol.Location) { m.isPassive, m.conflict = true, peer }

// HasConflict reports whether a RecordConflict is in force.
func (m *Machine) HasConflict() bool { return m.conflict.Store != 0 }

// HandleAbandonedStore stops waiting for store, which View.AbandonedStores now lists.
func (m *Machine) HandleAbandonedStore(view *View, store protocol.StoreID) Effects {
	if m.conflict.Store == store {
		m.conflict = protocol.Location{}
	}
	return m.RestartRound(view)
}

// HandleForce gives up all that the other members had, because an operator has made the replica the only one in descriptor.
func (m *Machine) HandleForce(descriptor *protocol.Descriptor) Effects {
	m.conflict, m.floor, m.leaderID, m.needsAbandonedStore = protocol.Location{}, raftlog.Position{}, 0, false
	return m.HandleDescriptor(descriptor)
}

func (m *Machine) activateReplica(view *View, activation Activation) *Activation {
	if m.HasConflict() {
		invariant.Failf("replica_id=%d of range_id=%d becomes active despite a conflict with store=%d", m.replicaID, m.descriptor.ID, m.conflict.Store)
	}
	if m.isPassive = false; m.hasLiveLeader(view) {
		activation.LeaderID = m.leaderID
	}
	return &activation
}
