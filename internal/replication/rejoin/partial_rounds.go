package rejoin

import (
	"slices"

	"github.com/kalden/kalden/internal/network/protocol"
)

// With six voters, an untrusted replica does without the absent ones once the answers cover every quorum. An absent leader or
// candidate may still hold a forgotten acknowledgement or vote, and complete its quorum later. So an answer counts only if its
// sender has durably left every term that the replica can have forgotten. journal/decisions/six-voter-rules.md has the counterexamples.
//
// No answer need reveal those terms, so eras bound them. A replica enters a new era only once a quorum has reached the
// previous one. No term is thus more than one era above the highest of the answers that cover every quorum.
// The first partial round learns that term, and each further one raises the terms by one era, until they are two above it.

const (
	// TermsPerEra exceeds the terms that elections and random skips can use while no quorum learns of them.
	TermsPerEra = 1 << 32
	// partialDelayTickCount is how long a replica waits for all voters, whose answers cost no election.
	partialDelayTickCount = AnswerTickCount / 2
)

// getEraStart returns the first term of the era that is eraCount after that of term.
func getEraStart(term, eraCount uint64) uint64 { return (term/TermsPerEra + eraCount) * TermsPerEra }

// termSkip is the progress of a replica's partial rounds. Both terms are zero until the first is complete.
type termSkip struct {
	// requestedTerm is Query.MinTerm. It rises to finalTerm, which exceeds every term that the replica has forgotten.
	requestedTerm, finalTerm uint64
}

// advanceTerm takes the lowest and highest terms of a complete partial round, and reports whether another must follow.
func (s *termSkip) advanceTerm(lowestTerm, highestTerm uint64) (needsRound bool) {
	if s.finalTerm == 0 {
		s.finalTerm = getEraStart(highestTerm, 2)
	}
	if lowestTerm >= s.finalTerm {
		return false
	}
	s.requestedTerm = min(s.finalTerm, max(getEraStart(highestTerm, 0), getEraStart(lowestTerm, 1)))
	return true
}

// partialRule needs five answers of six including the replica's own, or three trusted ones. Its safety does not
// depend on why the others are missing, so appliesTo only avoids its election while all voters are about to answer.
type partialRule struct{}

func (partialRule) appliesTo(ms members) bool {
	isDown := func(listed protocol.Replica) bool { return listed.Role.CanVote() && !ms.isUp(listed) }
	return ms.hasWaited && !ms.view.IsTrusted && ms.descriptor.ToleratesImages() && (ms.hasStalled || ms.hasMember(isDown)) && ms.descriptor.HasQuorum(ms.isUp)
}

func (partialRule) acceptsAnswer(Answer) bool { return true }

func (partialRule) isSatisfied(ms members, r *round) bool {
	hasReportedTerm := func(listed protocol.Replica) bool {
		return listed.ID == ms.ownID || slices.Contains(r.partial.counted, listed.ID)
	}
	hasReportedLog := func(listed protocol.Replica) bool {
		return hasReportedTerm(listed) && (listed.ID != ms.ownID || !ms.view.Last.IsBefore(ms.view.DurableFloor))
	}
	isTrusted := func(listed protocol.Replica) bool { return slices.Contains(r.partial.trusted, listed.ID) }
	return !ms.view.HasUnappliedMembershipChange && ms.descriptor.HasQuorum(hasReportedTerm) && ms.descriptor.CoversEveryQuorum(hasReportedLog, isTrusted)
}

// partialAnswers holds the answers of a round that count for partialRule.
type partialAnswers struct {
	// minTerm is Query.MinTerm. It is zero if the rule does not apply to the round.
	minTerm          uint64
	counted, trusted []protocol.ReplicaID
	// lowestTerm is that of counted.
	lowestTerm uint64
}

// omitsAnswer is true for a sender that has lost entries, and for one that is not running, which cannot tell whether its descriptor is newer.
func (p *partialAnswers) omitsAnswer(answer Answer) bool {
	return p.minTerm == 0 || answer.Term < p.minTerm || answer.Last.Index == 0 || answer.Committed.Term == 0
}

func (p *partialAnswers) addAnswer(senderID protocol.ReplicaID, answer Answer) {
	if p.omitsAnswer(answer) {
		return
	}
	if len(p.counted) == 0 || answer.Term < p.lowestTerm {
		p.lowestTerm = answer.Term
	}
	if p.counted = append(p.counted, senderID); answer.IsTrusted {
		p.trusted = append(p.trusted, senderID)
	}
}

// shouldOfferSnapshot reports whether the answer of senderID cannot count until it has a replica, which no leader will create.
// A voter lacks one if it has missed the split that created the range. A snapshot has only committed state, so it is valid even
// from an image. The replica that it creates keeps any log of that store, and is passive unless the store is trusted.
//
// No other voter confirms the rows of such a snapshot, so the replica first waits AnswerTickCount for the other answers to suffice.
func (m *Machine) shouldOfferSnapshot(view *View, senderID protocol.ReplicaID, answer Answer) bool {
	listed, isMember := m.descriptor.FindReplica(senderID)
	return m.round.partial.minTerm != 0 && answer.Committed.Term == 0 && isMember && listed.Role.CanVote() &&
		view.Tick-m.silentSinceTick >= AnswerTickCount && !m.hasLiveLeader(view) && !m.HasConflict()
}
