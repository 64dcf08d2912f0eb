package multiraft

import (
	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/network/liveness"
	"github.com/kalden/kalden/internal/network/protocol"
)

func countMessages(frame []byte, matches func(header envelope, body []byte) bool) (messageCount int) {
	if frame[0] != protocol.FramePeer {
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
		r.sendMessage(m, messagePositionQuery, positionQuery{generation: r.descriptor.Generation}.encodeBody())
	}
}
