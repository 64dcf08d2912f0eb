package multiraft

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/kalden/kalden/internal/network/liveness"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/replication/rejoin"
)

// The messages of package rejoin, and of conflicts.
const (
	// messagePositionQuery has a rejoin.Query, and messagePosition a rejoin.Answer.
	messagePositionQuery messageKind = iota + 32
	messagePosition
	// messageConflict tells a replica that its committed entries differ from the sender's.
	messageConflict
	// messageRemovalDescriptor precedes messageRemoved. It has a committed descriptor that lacks the recipient. Earlier releases ignore it.
	messageRemovalDescriptor
	// messageTermGaps replaces messageConflict where a history check may explain the difference. It has the
	// sender's termGaps, after a bool that is set in a reply. Earlier releases ignore it.
	messageTermGaps
)

func (r *replica) sendPositionQuery(query rejoin.Query, recipients []protocol.ReplicaID) {
	send := func() {
		query.Committed = r.log.getCommittedPosition()
		for _, replicaID := range recipients {
			if m := r.membership.findMember(replicaID); m != nil {
				r.sendMessage(m, messagePositionQuery, query.EncodeBody())
			}
		}
	}
	if query.MinTerm == 0 {
		send()
	} else if r.raiseTerm(query.MinTerm) {
		r.store.logWriter.runAfterLogSync(r.log, send)
	}
}

// raiseTerm reports whether the log has at least minTerm. That of a deposed leader gets it only after its round of execution.
func (r *replica) raiseTerm(minTerm uint64) bool {
	if r.log.term < minTerm {
		if r.raft.BasicStatus().GetTerm() < minTerm {
			r.castOwnVote(minTerm)
		}
		r.pollReady()
		r.store.scheduler.triggerStep()
	}
	return r.log.term >= minTerm
}

// answerPositionQuery also answers for a replica that the store has yet to create or to repair, but not
// for one that it has deleted, whose acknowledgements are gone. It then only passes on the descriptor that has removed it.
func (pr *peerRouter) answerPositionQuery(peer *liveness.Peer, header envelope, body []byte) {
	s := pr.store
	query, err := rejoin.DecodeQuery(body)
	if err != nil {
		return
	}
	answer := rejoin.Answer{RoundID: query.RoundID}
	if header.to <= s.tombstones[header.rangeID] {
		// A newer descriptor ends the round, so this answer never counts.
		if answer.Descriptor = pr.removals[header.rangeID].descriptor; query.RoundID != 0 && answer.Descriptor != nil && answer.Descriptor.Generation > query.Generation {
			s.frameSender.sendMessage(peer, header.newReply(messagePosition), answer.EncodeBody())
		}
		return
	}
	if failed := s.repairer.FindFailure(header.rangeID); s.replicas[header.rangeID] == nil || failed != nil && failed.NeedsSnapshot() {
		if log := s.logs[header.rangeID]; log != nil && log.replicaID == header.to {
			log.fillAnswer(&answer)
		}
		s.frameSender.sendMessage(peer, header.newReply(messagePosition), answer.EncodeBody())
	} else if r, m := pr.findRecipient(peer, header); r != nil {
		r.answerPositionQuery(m, query, answer)
	}
}

func (l *rangeLog) fillAnswer(answer *rejoin.Answer) {
	if answer.Term = l.term; !l.isBelowFloor() {
		answer.Last = l.getLastPosition()
	}
}

func (r *replica) answerPositionQuery(asker *member, query rejoin.Query, answer rejoin.Answer) {
	// The log must include what the library has accepted, and the descriptor every committed change.
	if r.pollReady(); r.detectConflict(asker, query.Committed) || r.hasUnappliedMembershipChange() {
		return
	}
	if !r.raiseTerm(query.MinTerm) {
		r.applier.runAfterRound(func() {
			if r.isRunning() && r.raiseTerm(query.MinTerm) {
				r.answerPositionQuery(asker, query, answer)
			}
		})
		return
	}
	r.log.fillAnswer(&answer)
	answer.IsTrusted = query.MinTerm != 0 && r.isTrusted()
	answer.Committed = r.log.getCommittedPosition()
	if r.descriptor.Generation > query.Generation {
		answer.Descriptor = r.descriptor
	}
	if answer.IsLeader = r.raft.BasicStatus().RaftState == raft.StateLeader; answer.IsLeader {
		r.replicator.visitProgress(func(m *member, progress tracker.Progress) {
			if m == asker {
				answer.Match = position{Index: progress.Match, Term: r.log.findTerm(progress.Match)}
			}
		})
	}
	send := func() { r.sendMessage(asker, messagePosition, answer.EncodeBody()) }
	// A damaged replica discards the entries that the answer reports, and a partial round relies on its term.
	if query.RoundID == 0 || query.MinTerm != 0 {
		r.store.logWriter.runAfterLogSync(r.log, send)
	} else {
		send()
	}
	if r.rejoin != nil {
		r.performRejoinEffects(r.rejoin.RepeatQuery(asker.ID)) // It dropped the earlier ones if it has only just joined.
	}
}

func (r *replica) hasUnappliedMembershipChange() bool { return r.hasMembershipChangeUpTo(r.log.commit) }

func (r *replica) hasMembershipChangeUpTo(index uint64) bool {
	l := r.log
	unapplied := l.entries.items[r.applied.Index-l.base.Index : index-l.base.Index]
	return slices.ContainsFunc(unapplied, func(item entryItem) bool { return item.entryType != raftpb.EntryNormal })
}
