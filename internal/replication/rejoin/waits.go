package rejoin

import "github.com/kalden/kalden/internal/network/protocol"

// WaitTickCount is the time without a leader from which the wait of a replica is reported.
const WaitTickCount = 2 * AnswerTickCount

// VisitWaits calls visit for each store that keeps a replica without a leader from catching up.
func (m *Machine) VisitWaits(view *View, visit func(protocol.Location, protocol.WaitCause)) {
	switch members := m.getMembers(view); {
	case m.HasConflict():
		visit(m.conflict, protocol.CauseConflict)
	case !m.needsAnswers(view) || view.Tick-m.leaderlessSinceTick < WaitTickCount:
	case m.isPassive && m.hasLiveLeader(view): // With five or six voters, the range works without this replica.
	case m.mayLackEntries(view) && !members.hasMember(members.isAbsent): // Only a force ends this.
		self, _ := view.Descriptor.FindReplica(m.replicaID)
		visit(self.Location, protocol.CauseLostEntries)
	case !view.IsTrusted || view.Last.IsBefore(view.DurableFloor):
		for _, listed := range m.descriptor.Replicas {
			isSilent := m.round.isStalled(view) && members.isAwaited(listed) && !m.round.hasAnswer(listed.ID)
			if members.isAbsent(listed) || isSilent {
				visit(listed.Location, protocol.CauseAbsentVoter)
			}
		}
	}
}

// mayLackEntries reports whether no voter that has answered is known to have every acknowledged entry.
func (m *Machine) mayLackEntries(view *View) bool {
	if m.isPassive {
		return m.needsAbandonedStore
	}
	return m.highest.IsBefore(view.DurableFloor)
}
