package multiraft

import "github.com/kalden/kalden/internal/protocol"

// OfferSnapshot makes the leader of rangeID send a snapshot to replicaID, which may not need one.
func (s *Store) OfferSnapshot(rangeID protocol.RangeID, replicaID protocol.ReplicaID) {
	r := s.replicas[rangeID]
	r.requestSnapshot(r.findMember(replicaID))
}
