package multiraft

import (
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/network/quorum"
)

// HasCommittedLearnerRemoval reports whether storeID is removed from rangeID, or is a learner with a committed change pending.
func (s *Store) HasCommittedLearnerRemoval(rangeID protocol.RangeID, storeID protocol.StoreID) bool {
	r := s.replicas[rangeID]
	listed, isMember := r.descriptor.FindStore(storeID)
	return !isMember || listed.Role == quorum.RoleLearner && r.hasUnappliedMembershipChange()
}
