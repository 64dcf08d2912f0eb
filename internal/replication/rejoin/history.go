package rejoin

import (
	"slices"

	"github.com/kalden/kalden/internal/network/protocol"
)

// The rows of a history range are final, or are recorded by the hot ranges. A check outside the range can therefore show that
// a member is complete: it has applied placement's newest descriptor, and every row that anything relies on. Untrusted
// replicas then resume beside a lost voter. An old copy among them can still have forgotten other entries, such as the
// first of a term, so they skip a whole era. That marks the lost voter's log as superseded (journal/decisions/six-voter-placement.md).

// historyCheck is one such check. Like a round, it is void once a member goes down or comes up, or the descriptor changes.
type historyCheck struct {
	id uint64
	// completeID is zero until the check has succeeded.
	completeID protocol.ReplicaID
	// silentStores count as down from then on, as they would behind a cut link. Placement has given them up, and a round has stalled.
	silentStores []protocol.StoreID
}

// BeginHistoryCheck returns the ID of a new check, or zero if none would end the wait. Placement has given up lostStores.
func (m *Machine) BeginHistoryCheck(view *View, lostStores []protocol.StoreID) (checkID uint64) {
	ms := m.getMembers(view)
	if m.hasStalled {
		ms.silentStores = lostStores
	}
	mayReturn := func(listed protocol.Replica) bool {
		return ms.isAbsent(listed) && !slices.Contains(lostStores, listed.Store)
	}
	if m.history.completeID != 0 || !m.needsAnswers(view) || m.HasConflict() || !ms.canResumeHistory() || ms.hasMember(mayReturn) {
		return 0
	}
	m.history = historyCheck{id: m.random.Uint64() | 1, silentStores: slices.Clone(ms.silentStores)}
	return m.history.id
}

// HasHighestLog reports whether the check with checkID is valid, and all members that are up have answered with no higher log than the replica's.
func (m *Machine) HasHighestLog(view *View, checkID uint64) bool {
	ms := m.getMembers(view)
	ms.silentStores = m.history.silentStores
	isPending := func(listed protocol.Replica) bool {
		return listed.ID != ms.ownID && ms.isUp(listed) && !m.round.hasAnswer(listed.ID)
	}
	return checkID == m.history.id && ms.canResumeHistory() && !ms.hasMember(isPending) && !view.Last.IsBefore(m.round.highest) && !m.isBelowFloor(view)
}

// FinishHistoryCheck records that the member completeID was complete at some time after the check with checkID began.
func (m *Machine) FinishHistoryCheck(view *View, checkID uint64, completeID protocol.ReplicaID) Effects {
	if checkID != m.history.id {
		return Effects{}
	}
	m.history.completeID = completeID
	return m.startRound(view)
}

func (ms members) canResumeHistory() bool {
	descriptor := ms.descriptor
	return descriptor.IsHistory() && !descriptor.IsIncomplete() && !ms.view.IsTrusted && ms.hasMember(ms.isAbsent) &&
		descriptor.HasQuorum(ms.isUp) && !descriptor.ToleratesImages()
}

// historyRule needs the answers of all members that are up. The floor then covers the log of the complete one.
type historyRule struct{ unfencedMembersRule }

func (historyRule) appliesTo(ms members) bool {
	complete, isMember := ms.descriptor.FindReplica(ms.completeID)
	return isMember && complete.Role.CanVote() && ms.isUp(complete) && ms.canResumeHistory()
}
