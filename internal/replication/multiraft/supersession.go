package multiraft

import (
	"slices"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/replication/rejoin"
	"github.com/kalden/kalden/internal/replication/repair"
)

// A history range can resume without a voter that has committed entries on which nothing relies (see package rejoin).
// If that voter returns as a member, its log contradicts the others, but no write is lost. The two sides then
// exchange their term gaps, which show whether one has passed a history check that the other has missed.
// The other is rebuilt like a damaged replica. Every other contradiction is a conflict.

// minEraDistance separates the terms before and after a history check. The absent voter's term can exceed that of the survivors.
const minEraDistance = rejoin.TermsPerEra / 2

// mayDifferByHistoryCheck reports whether a check can lie between the replica's last committed entry and term.
func (r *replica) mayDifferByHistoryCheck(term uint64) bool {
	ownTerm := r.log.getCommittedPosition().Term
	return r.descriptor.IsHistory() && !r.descriptor.ToleratesImages() && max(term, ownTerm)-min(term, ownTerm) >= minEraDistance
}

// listLoggedGaps includes the gaps of unapplied entries. The first entry after a check proves that check, and may need the other side for its commit.
func (r *replica) listLoggedGaps() termGaps {
	gaps, previous := r.log.termGaps, r.applied
	for previous.Index < r.log.getLastIndex() {
		next := position{Index: previous.Index + 1, Term: r.log.findTerm(previous.Index + 1)}
		gaps, previous = gaps.recordEntry(previous, next.Term), next
	}
	return gaps
}

func (r *replica) sendTermGaps(m *member, isReply bool) {
	r.sendMessage(m, messageTermGaps, r.listLoggedGaps().appendTo(codec.AppendBool(nil, isReply)))
}

func (r *replica) handleTermGaps(m *member, body []byte) {
	reader := codec.NewReader(body)
	isReply := reader.ReadBool()
	switch gaps := readTermGaps(&reader); {
	case reader.Finish() != nil || r.rebuildIfSuperseded(gaps):
	case isReply:
		r.reportConflict(m)
	default:
		r.sendTermGaps(m, true)
	}
}

// containsChecksOf is false if other has passed a history check of its own since the fork. Either history can then be the later one.
func (gaps termGaps) containsChecksOf(other termGaps) bool {
	return !slices.ContainsFunc(other, func(gap termGap) bool { return gap.skipsEra() && !slices.Contains(gaps, gap) })
}

// rebuildIfSuperseded fails the replica, and reports so, if the history with gaps has given up its committed entries in a check.
func (r *replica) rebuildIfSuperseded(gaps termGaps) bool {
	isSuperseded := r.isSupersededBy(gaps) && gaps.excludesPosition(r.log.getCommittedPosition()) && gaps.containsChecksOf(r.listLoggedGaps()) && !r.hasConflict()
	if isSuperseded {
		r.failAfterRound(repair.ErrSuperseded)
	}
	return isSuperseded
}

// recordSource takes the answer of senderID to a notice.
func (f *failedReplica) recordSource(senderID protocol.ReplicaID, answer rejoin.Answer) {
	if f.isSuperseded && answer.Committed.Index != 0 && f.precedesCheck(answer.Last.Term) && !slices.Contains(f.sourceIDs, senderID) {
		f.sourceIDs = append(f.sourceIDs, senderID)
	}
}

func (f *failedReplica) precedesCheck(term uint64) bool { return term >= f.applied.Term+minEraDistance }

// refusesSource reports whether a superseded replica must keep its rows, because the sender of a snapshot at applied may
// lack the log of the member that the check has found complete.
func (f *failedReplica) refusesSource(senderID protocol.ReplicaID, applied position) bool {
	return f.isSuperseded && !f.precedesCheck(applied.Term) && !slices.Contains(f.sourceIDs, senderID)
}
