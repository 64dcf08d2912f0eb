package rejoin

import (
	"slices"

	"github.com/kalden/kalden/internal/network/protocol"
)

// rule is one argument for invariant 3. A round is complete once it satisfies any rule that applied at its start.
// The floor and the vote follow from the answers in the same way for every rule.
type rule interface {
	// appliesTo reports whether the members that are up could satisfy the rule.
	appliesTo(members) bool
	// acceptsAnswer is false if the sender must be asked again.
	acceptsAnswer(Answer) bool
	isSatisfied(members, *round) bool
}

var allRules = [...]rule{allVotersRule{}, unfencedMembersRule{}, partialRule{}, historyRule{}}

func selectRules(ms members) (rules []rule) {
	for _, candidate := range allRules {
		if candidate.appliesTo(ms) {
			rules = append(rules, candidate)
		}
	}
	return rules
}

// allVotersRule needs every other voter that is not abandoned.
type allVotersRule struct{}

func (allVotersRule) appliesTo(ms members) bool { return !ms.hasMember(ms.isAbsent) }

func (allVotersRule) acceptsAnswer(Answer) bool { return true }

func (allVotersRule) isSatisfied(ms members, r *round) bool { return !ms.lacksVoter(r) }

// unfencedMembersRule lets an untrusted store do without the members that it had fenced before it stopped, because whatever
// it acknowledged from then on is durable on another member (journal/bugs/machine-image-is-trusted.md). It needs the learners
// too: one of them may have been promoted, and have led, without the knowledge of any voter that is up.
// It allows for no second image, so six voters do not use it.
type unfencedMembersRule struct{}

func (unfencedMembersRule) appliesTo(ms members) bool {
	isUnproven := func(listed protocol.Replica) bool {
		return !ms.isUp(listed) && !slices.Contains(ms.view.FencedStores, listed.Store)
	}
	return !ms.view.IsTrusted && ms.hasMember(ms.isAbsent) && ms.descriptor.HasQuorum(ms.isUp) && !ms.hasMember(isUnproven) && !ms.descriptor.ToleratesImages()
}

// acceptsAnswer refuses a member that has a log but no running replica, which cannot tell whether its descriptor is newer.
func (unfencedMembersRule) acceptsAnswer(answer Answer) bool {
	return answer.Term == 0 || answer.Committed.Term != 0
}

func (unfencedMembersRule) isSatisfied(ms members, r *round) bool {
	return !ms.view.HasUnappliedMembershipChange && !ms.hasMember(func(listed protocol.Replica) bool {
		return listed.ID != ms.ownID && ms.isUp(listed) && !r.hasAnswer(listed.ID)
	})
}

// members classifies the replicas of the newest descriptor.
type members struct {
	ownID      protocol.ReplicaID
	descriptor *protocol.Descriptor
	view       *View
	// hasWaited is set once the replica has lacked answers for partialDelayTickCount.
	hasWaited bool
	// hasStalled is that of the Machine.
	hasStalled bool
	// These are zero until a historyCheck has succeeded.
	completeID   protocol.ReplicaID
	silentStores []protocol.StoreID
}

func (m *Machine) getMembers(view *View) members {
	ms := members{ownID: m.replicaID, descriptor: m.descriptor, view: view, hasWaited: view.Tick-m.silentSinceTick >= partialDelayTickCount, hasStalled: m.hasStalled}
	if m.history.completeID != 0 {
		ms.completeID, ms.silentStores = m.history.completeID, m.history.silentStores
	}
	return ms
}

func (ms members) hasMember(matches func(protocol.Replica) bool) bool {
	return slices.ContainsFunc(ms.descriptor.Replicas, matches)
}

func (ms members) isUp(listed protocol.Replica) bool {
	return listed.ID == ms.ownID || slices.Contains(ms.view.LiveMembers, listed.ID) && !slices.Contains(ms.silentStores, listed.Store)
}

// isAwaited reports whether listed is another voter that may still answer.
func (ms members) isAwaited(listed protocol.Replica) bool {
	return listed.ID != ms.ownID && listed.Role.CanVote() && !ms.view.isAbandoned(listed)
}

func (ms members) isAbsent(listed protocol.Replica) bool {
	return ms.isAwaited(listed) && !ms.isUp(listed)
}

func (ms members) lacksVoter(r *round) bool {
	return ms.hasMember(func(listed protocol.Replica) bool { return ms.isAwaited(listed) && !r.hasAnswer(listed.ID) })
}
