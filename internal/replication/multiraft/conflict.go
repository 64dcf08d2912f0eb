package multiraft

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// An old copy that nothing distinguishes from the current store can form a majority with a lagging
// replica. When the voter with the lost entries returns, the range has two committed histories. The
// raft library would not notice, and a snapshot would overwrite one of them. Instead both sides become
// passive and keep their data, until an operator abandons one. After a restart they find the conflict again.

// maxTermEndCount bounds rangeLog.termEnds.
const maxTermEndCount = 16

// recordTermEnds keeps the last position of each term that ends before index, up to which the log is compacted.
func (l *rangeLog) recordTermEnds(index uint64) {
	for end, lastTerm := l.base, l.getTerm(index); end.term != lastTerm; {
		next := position{end.index + 1, l.getTerm(end.index + 1)}
		if next.term != end.term {
			l.termEnds = append(l.termEnds[max(len(l.termEnds)+1-maxTermEndCount, 0):], position{end.index, next.term - 1})
		}
		end = next
	}
}

// contradictsCommitted reports whether a log that contains p cannot contain all committed entries of l.
func (l *rangeLog) contradictsCommitted(p position) bool {
	switch {
	case p.term == 0:
		return false
	case p.index > l.commit:
		return p.term < l.findTerm(l.commit)
	case p.index >= l.base.index:
		return l.lacksPosition(p)
	default:
		return p.term > l.base.term || slices.ContainsFunc(l.termEnds, func(end position) bool { return p.index > end.index && p.term <= end.term })
	}
}

// detectConflict stops the replica if committed, which m has committed, contradicts its own history.
func (r *replica) detectConflict(m *member, committed position) bool {
	isConflict := r.log.contradictsCommitted(committed)
	if isConflict {
		r.reportConflict(m)
	}
	return isConflict
}

// revealsConflict tests the rule that a leader has every entry committed in its term or an earlier one.
func (r *replica) revealsConflict(message *raftpb.Message) bool {
	switch l := r.log; message.GetType() {
	case raftpb.MsgApp:
		if message.GetIndex() > l.commit || message.GetTerm() < l.term {
			return false
		}
		claimed := position{message.GetIndex(), message.GetLogTerm()}
		if count := min(l.commit-claimed.index, uint64(len(message.GetEntries()))); count > 0 {
			claimed = position{claimed.index + count, message.GetEntries()[count-1].GetTerm()}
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
		r.runOnLoop(func() { r.reportConflict(m) })
		return true
	}
	if r.isPassive && (message.GetType() == raftpb.MsgApp || message.GetType() == raftpb.MsgHeartbeat) {
		r.recovery.leader = m
	}
	return r.isPassive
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
	r.beginRecovery()
	r.recovery.conflict = m.Location
	r.castOwnVote(r.raft.BasicStatus().GetTerm() + 1)
}

func (r *replica) hasConflict() bool { return r.recovery != nil && r.recovery.conflict.Store != 0 }

// refusesSnapshot reports whether the snapshot at applied, from the replica sender, would overwrite another history.
func (r *replica) refusesSnapshot(header envelope, applied position) bool {
	sender := r.membership.findMember(header.from)
	return header.to == r.id && (sender != nil && r.detectConflict(sender, applied) || r.hasConflict())
}
