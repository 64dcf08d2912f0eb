package multiraft

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kalden/kalden/internal/network/protocol"
)

// A floor is a former last position of a log that has lost entries, which it may have acknowledged.
//
// Raft keeps a committed entry because each majority has a voter that refuses candidates without it.
// A replica below its floor refuses the candidates that it would refuse if its log still ended there,
// itself included. The floor is cleared when the log reaches it in memory: the library then applies the
// same bound, and no vote takes effect before the log is synced.

func (l *rangeLog) isBelowFloor() bool { return l.durableFloor != position{} }

func (l *rangeLog) clearReachedFloor() {
	if l.isBelowFloor() && !l.getLastPosition().IsBefore(l.durableFloor) {
		l.durableFloor = position{}
	}
}

// recordLoss makes formerLast the durable floor of a replica that is not running. The new term deposes
// the leader, whose match index for this replica could otherwise commit entries that it lacks.
func (l *rangeLog) recordLoss(formerLast position) {
	if l.durableFloor.IsBefore(formerLast) {
		l.durableFloor = formerLast
	}
	l.term, l.vote = l.term+1, raft.None
}

// discardLog replaces the entries of a replica that has no rows by a floor.
func (s *Store) discardLog(log *rangeLog) {
	log.recordLoss(log.getLastPosition())
	log.resetTo(position{})
	log.commit, log.flushedIndex, log.markIndex, log.needsReset = 0, 0, 0, true
	s.logWriter.addRecord(log, nil)
}

// clearFloor accepts that the entries below the floor of log may be lost.
func (s *Store) clearFloor(log *rangeLog) {
	log.durableFloor = position{}
	s.logWriter.addRecord(log, nil)
	s.scheduler.triggerStep()
}

// refusesCandidate reports whether message asks for a vote or pre-vote for a log that is below a floor.
func (r *replica) refusesCandidate(message *raftpb.Message) bool {
	isRequest := message.GetType() == raftpb.MsgVote || message.GetType() == raftpb.MsgPreVote
	return isRequest && position{Index: message.GetIndex(), Term: message.GetLogTerm()}.IsBefore(r.getFloor())
}

// hasVotedFor reports whether message asks again for a vote that its sender has been granted. The library would repeat
// the vote, and an old copy that is wrongly trusted could then lead one term twice. No candidate repeats its request.
func (r *replica) hasVotedFor(message *raftpb.Message) bool {
	if message.GetType() != raftpb.MsgVote {
		return false
	}
	status := r.raft.BasicStatus()
	return status.GetTerm() == message.GetTerm() && status.GetVote() == message.GetFrom()
}

// getFloor returns the higher of the durable floor and that of the replica's rejoin.Machine.
func (r *replica) getFloor() position {
	if r.rejoin != nil {
		return r.rejoin.GetFloor(r.log.durableFloor)
	}
	return r.log.durableFloor
}

func (r *replica) isBelowFloor() bool { return r.log.getLastPosition().IsBefore(r.getFloor()) }

// IsBelowFloor reports whether the replica of rangeID has yet to regain lost entries.
func (s *Store) IsBelowFloor(rangeID protocol.RangeID) bool {
	log := s.logs[rangeID]
	return log != nil && log.isBelowFloor()
}

// CountReplicasBelowFloor returns the number of replicas that have yet to regain lost entries.
func (s *Store) CountReplicasBelowFloor() (replicaCount int) {
	for _, log := range s.logs {
		if log.isBelowFloor() {
			replicaCount++
		}
	}
	return replicaCount
}
