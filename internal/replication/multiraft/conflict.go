package multiraft

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/network/liveness"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/network/quorum"
	"github.com/kalden/kalden/internal/replication/storage"
)

// An old copy that nothing distinguishes from the current store can form a majority with a lagging
// replica. When the voter with the lost entries returns, the range has two committed histories. The
// raft library would not notice, and a snapshot would overwrite one of them. Instead both sides become
// passive and keep their data, until an operator abandons one. Each stores the conflict, because the other may be down after a restart.

// contradictsCommitted reports whether a log that contains p cannot contain all committed entries of l.
func (l *rangeLog) contradictsCommitted(p position) bool {
	switch {
	case p.Term == 0:
		return false
	case l.termGaps.excludesPosition(p):
		return true
	case p.Index > l.commit:
		return p.Term < l.findTerm(l.commit)
	case p.Index >= l.base.Index:
		return l.lacksPosition(p)
	default:
		return p.Term > l.base.Term
	}
}

// detectConflict stops the replica if committed, which m has committed, contradicts its own history.
func (r *replica) detectConflict(m *member, committed position) bool {
	isConflict := r.log.contradictsCommitted(committed)
	if isConflict {
		r.handleContradiction(m, committed.Term)
	}
	return isConflict
}

// handleContradiction takes the term of the entry, or of the leader, that contradicts the replica's history.
func (r *replica) handleContradiction(m *member, term uint64) {
	if r.mayDifferByHistoryCheck(term) {
		r.sendTermGaps(m, false)
	} else {
		r.reportConflict(m)
	}
}

// revealsConflict tests the rule that a leader has every entry committed in its term or an earlier one.
func (r *replica) revealsConflict(message *raftpb.Message) bool {
	switch l := r.log; message.GetType() {
	case raftpb.MsgApp:
		if message.GetIndex() > l.commit || message.GetTerm() < l.term {
			return false
		}
		claimed := position{Index: message.GetIndex(), Term: message.GetLogTerm()}
		if count := min(l.commit-claimed.Index, uint64(len(message.GetEntries()))); count > 0 {
			claimed = position{Index: claimed.Index + count, Term: message.GetEntries()[count-1].GetTerm()}
		}
		return l.contradictsCommitted(claimed)
	case raftpb.MsgAppResp:
		return message.GetIndex() > l.getLastIndex() && !message.GetReject() && message.GetTerm() == l.term && r.isLeader()
	default:
		return false
	}
}

// ignoresMessage reports whether the Raft message of m must not reach the library.
func (r *replica) ignoresMessage(m *member, message *raftpb.Message) bool {
	if r.revealsConflict(message) {
		term := message.GetTerm()
		r.runOnLoop(func() { r.handleContradiction(m, term) })
		return true
	}
	if r.isPassive() && isFromLeader(message) {
		r.rejoin.ObserveLeader(m.ID)
	} else if !r.isPassive() && r.log.pendingSkipCount > 0 {
		r.skipTerms(message)
	}
	return r.isPassive()
}

func (r *replica) reportConflict(m *member) {
	r.sendMessage(m, messageConflict, nil)
	r.stopForConflict(m)
}

func (r *replica) stopForConflict(m *member) {
	if !r.isRunning() || r.hasConflict() {
		return
	}
	r.store.options.Logger.Error("range is stopped: its replicas have committed different entries, so acknowledged writes were lost",
		"range_id", r.rangeID, "peer", m.Address, "commit_index", r.log.commit)
	r.beginRejoin()
	r.rejoin.RecordConflict(m.Location)
	r.castOwnVote(r.raft.BasicStatus().GetTerm() + 1)
	r.store.flusher.enqueueStorageJob(storageJob{metadata: []storage.MetadataWrite{storedConflict{r.id, m.Location}.newWrite(r.rangeID)}, done: func() {}})
}

// restoreConflict must follow beginRejoin.
func (r *replica) restoreConflict() {
	if stored := r.store.conflicts[r.rangeID]; stored.replicaID == r.id && !r.store.monitor.IsAbandoned(stored.peer.Store) {
		r.rejoin.RecordConflict(stored.peer)
	}
}

func (r *replica) hasConflict() bool { return r.rejoin != nil && r.rejoin.HasConflict() }

// detectExclusion stops the replica if the history of m, which has gaps, lacks its committed entries.
func (r *replica) detectExclusion(m *member, gaps termGaps) bool {
	isConflict := gaps.excludesPosition(r.log.getCommittedPosition())
	if isConflict {
		r.reportConflict(m)
	}
	return isConflict
}

// refusesSnapshot reports whether the snapshot with metadata would overwrite or delete another history.
func (r *replica) refusesSnapshot(sender *member, metadata replicaMetadata) bool {
	return r.rebuildIfSuperseded(metadata.termGaps) || r.detectExclusion(sender, metadata.termGaps) || r.detectConflict(sender, metadata.applied) || r.hasConflict()
}

// handleRemoved deletes the replica, unless it has committed entries that its range has lost.
func (r *replica) handleRemoved(m *member, body []byte) {
	reader := codec.NewReader(body)
	if gaps := readTermGaps(&reader); reader.Finish() == nil && (r.isSupersededBy(gaps) || !r.detectExclusion(m, gaps)) {
		r.destroyReplica()
	}
}

// newSender describes the sender of a message, which need not be a member.
func newSender(peer *liveness.Peer, header envelope) *member {
	location := protocol.Location{Store: peer.Store, Address: peer.Address}
	return &member{Replica: protocol.Replica{Location: location, ID: header.from, Role: quorum.RoleLearner}, peer: peer}
}
