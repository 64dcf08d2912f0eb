package multiraft

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/kalden/kalden/internal/network/protocol"
)

// HasRaftMessage reports whether frame has a Raft message of one of messageTypes, or of any type if there are none.
func HasRaftMessage(frame []byte, messageTypes ...raftpb.MessageType) bool {
	return countMessages(frame, func(header envelope, body []byte) bool {
		return header.kind == messageRaft && (len(messageTypes) == 0 || slices.Contains(messageTypes, raftpb.MessageType(body[0])))
	}) > 0
}

// StartCampaign makes the replica of rangeID ask for votes in term, as the target of a handover does, and await them for ten seconds.
func (s *Store) StartCampaign(rangeID protocol.RangeID, term uint64) {
	r := s.replicas[rangeID]
	r.raiseTerm(term - 1)
	r.stepRaft(&raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), From: new(uint64(r.id)), Term: new(term - 1)})
	r.election.scheduleCampaign(10 * time.Second)
	s.scheduler.triggerStep()
}

// GetTerm returns the term in the log of rangeID.
func (s *Store) GetTerm(rangeID protocol.RangeID) uint64 { return s.logs[rangeID].term }

// IsPassive reports whether the replica of rangeID stays out of Raft.
func (s *Store) IsPassive(rangeID protocol.RangeID) bool { return s.replicas[rangeID].isPassive() }

// HasMessageOfRange reports whether frame has a message between replicas of rangeID.
func HasMessageOfRange(frame []byte, rangeID protocol.RangeID) bool {
	return countMessages(frame, func(header envelope, _ []byte) bool { return header.rangeID == rangeID }) > 0
}

// HasCaughtUp reports whether the store has a replica of rangeID that needs no further answers or entries.
func (s *Store) HasCaughtUp(rangeID protocol.RangeID) bool {
	return s.replicas[rangeID] != nil && s.replicas[rangeID].rejoin == nil
}
