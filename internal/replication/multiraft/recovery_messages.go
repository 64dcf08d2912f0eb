package multiraft

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/network/liveness"
	"github.com/kalden/kalden/internal/network/protocol"
)

// The messages of a recovery.
const (
	// messagePositionQuery has a positionQuery, and messagePosition a positionAnswer.
	messagePositionQuery messageKind = iota + 32
	messagePosition
	// messageConflict tells a replica that its committed entries differ from the sender's.
	messageConflict
)

type positionQuery struct {
	roundID uint64
	// generation is that of the newest descriptor that the asker knows.
	generation uint64
	committed  position
}

type positionAnswer struct {
	roundID, term uint64
	isLeader      bool
	// last is zero below a durable floor: such a replica cannot be elected, so no leader might reach it.
	last, committed position
	// match is what a leader counts as acknowledged by the asker. Its term is zero if it is compacted.
	match position
	// descriptor is nil unless it is newer than the query's generation.
	descriptor *protocol.Descriptor
}

func appendUvarints(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = codec.AppendUvarint(buffer, value)
	}
	return buffer
}

func (q positionQuery) encodeBody() []byte {
	return appendUvarints(codec.AppendUint64(make([]byte, 0, 24), q.roundID), q.generation, q.committed.index, q.committed.term)
}

func readPositionQuery(reader *codec.Reader) positionQuery {
	return positionQuery{reader.ReadUint64(), reader.ReadUvarint(), position{reader.ReadUvarint(), reader.ReadUvarint()}}
}

func (a positionAnswer) encodeBody() []byte {
	body := appendUvarints(codec.AppendBool(codec.AppendUint64(make([]byte, 0, 32), a.roundID), a.isLeader),
		a.term, a.last.index, a.last.term, a.committed.index, a.committed.term, a.match.index, a.match.term)
	if a.descriptor != nil {
		body = a.descriptor.AppendTo(body)
	}
	return body
}

func readPositionAnswer(reader *codec.Reader) positionAnswer {
	answer := positionAnswer{roundID: reader.ReadUint64(), isLeader: reader.ReadBool(), term: reader.ReadUvarint()}
	for _, field := range [...]*position{&answer.last, &answer.committed, &answer.match} {
		*field = position{reader.ReadUvarint(), reader.ReadUvarint()}
	}
	if reader.Len() > 0 {
		answer.descriptor = protocol.ReadDescriptor(reader)
	}
	return answer
}

// answerPositionQuery also answers for a replica that the store has yet to create or to repair, but not
// for one that it has deleted, whose acknowledgements are gone.
func (pr *peerRouter) answerPositionQuery(peer *liveness.Peer, header envelope, body []byte) {
	s, reader := pr.store, codec.NewReader(body)
	query := readPositionQuery(&reader)
	if reader.Finish() != nil || header.to <= s.tombstones[header.rangeID] {
		return
	}
	answer := positionAnswer{roundID: query.roundID}
	if failed := s.repairer.findFailed(header.rangeID); s.replicas[header.rangeID] == nil || failed != nil && failed.needsSnapshot() {
		if log := s.logs[header.rangeID]; log != nil && log.replicaID == header.to {
			answer.describeLog(log)
		}
		s.frameSender.sendMessage(peer, header.newReply(messagePosition), answer.encodeBody())
	} else if r, m := pr.findRecipient(peer, header); r != nil {
		r.answerPositionQuery(m, query, answer)
	}
}

func (a *positionAnswer) describeLog(log *rangeLog) {
	if a.term = log.term; !log.isBelowFloor() {
		a.last = log.getLastPosition()
	}
}

func (r *replica) answerPositionQuery(asker *member, query positionQuery, answer positionAnswer) {
	// The log must include what the library has accepted, and the descriptor every committed change.
	if r.pollReady(); r.detectConflict(asker, query.committed) || r.hasUnappliedMembershipChange() {
		return
	}
	answer.describeLog(r.log)
	answer.committed = r.log.getCommittedPosition()
	if r.descriptor.Generation > query.generation {
		answer.descriptor = r.descriptor
	}
	if answer.isLeader = r.raft.BasicStatus().RaftState == raft.StateLeader; answer.isLeader {
		r.replicator.visitProgress(func(m *member, progress tracker.Progress) {
			if m == asker {
				answer.match = position{progress.Match, r.log.findTerm(progress.Match)}
			}
		})
	}
	send := func() { r.sendMessage(asker, messagePosition, answer.encodeBody()) }
	if query.roundID == 0 {
		r.store.logWriter.runAfterLogSync(r.log, send) // A damaged replica discards the entries that the answer reports.
	} else {
		send()
	}
	if r.recovery != nil {
		r.recovery.sendQuery(asker) // It dropped the earlier ones if it has only just joined.
	}
}

func (r *replica) hasUnappliedMembershipChange() bool { return r.hasMembershipChangeUpTo(r.log.commit) }

func (r *replica) hasMembershipChangeUpTo(index uint64) bool {
	l := r.log
	unapplied := l.entries.items[r.applied.index-l.base.index : index-l.base.index]
	return slices.ContainsFunc(unapplied, func(item entryItem) bool { return item.entryType != raftpb.EntryNormal })
}

func (r *replica) handlePositionAnswer(m *member, body []byte) {
	reader := codec.NewReader(body)
	if answer := readPositionAnswer(&reader); reader.Finish() == nil && !r.detectConflict(m, answer.committed) && r.recovery != nil {
		r.recovery.handleAnswer(m, answer)
	}
}

// findTerm returns the term of the entry at index, or zero if the log does not have it.
func (l *rangeLog) findTerm(index uint64) uint64 {
	switch {
	case index < l.base.index || index > l.getLastIndex():
		return 0
	case index == l.base.index:
		return l.base.term
	default:
		return l.getTerm(index)
	}
}

func (l *rangeLog) getCommittedPosition() position { return position{l.commit, l.findTerm(l.commit)} }

// lacksPosition reports whether the log certainly does not have p, whose term may be unknown.
func (l *rangeLog) lacksPosition(p position) bool {
	term := l.findTerm(p.index)
	return p.index > l.getLastIndex() || term != 0 && p.term != 0 && term != p.term
}
