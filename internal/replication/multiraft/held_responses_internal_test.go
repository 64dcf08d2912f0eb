package multiraft

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/network/liveness"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/replication/rejoin"
)

func countMessages(frame []byte, matches func(header envelope, body []byte) bool) (messageCount int) {
	if len(frame) == 0 || frame[0] != protocol.FramePeer {
		return 0
	}
	for reader := codec.NewReader(frame[1+liveness.HeaderSize:]); reader.Len() > 0; {
		if matches(readEnvelope(&reader), reader.ReadBytes()) {
			messageCount++
		}
	}
	return messageCount
}

// CountPositionAnswers returns the number of messages of kind messagePosition in frame.
func CountPositionAnswers(frame []byte) int {
	return countMessages(frame, func(header envelope, _ []byte) bool { return header.kind == messagePosition })
}

// QueryAsDamagedReplica sends the position query of a damaged replica to the other members of rangeID.
func (s *Store) QueryAsDamagedReplica(rangeID protocol.RangeID) {
	r := s.replicas[rangeID]
	for _, m := range r.membership.members {
		r.sendMessage(m, messagePositionQuery, rejoin.Query{Generation: r.descriptor.Generation}.EncodeBody())
	}
}

// CountVoteResponses returns the number of Raft messages of type MsgVoteResp in frame.
func CountVoteResponses(frame []byte) int {
	return countMessages(frame, func(header envelope, body []byte) bool {
		return header.kind == messageRaft && raftpb.MessageType(body[0]) == raftpb.MsgVoteResp
	})
}

// DeliverVoteRequest makes the replica of rangeID grant its vote in the next term to candidateID.
func (s *Store) DeliverVoteRequest(rangeID protocol.RangeID, candidateID protocol.ReplicaID) {
	r := s.replicas[rangeID]
	r.stepMemberMessage(r.membership.findMember(candidateID), &raftpb.Message{
		Type: raftpb.MsgVote.Enum(), From: new(uint64(candidateID)), Term: new(r.log.term + 1), LogTerm: new(r.log.term + 1), Context: []byte("CampaignTransfer"),
	})
	s.scheduler.triggerStep()
}
