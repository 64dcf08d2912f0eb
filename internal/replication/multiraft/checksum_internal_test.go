package multiraft

import "github.com/kalden/kalden/internal/network/protocol"

// BeginChecksum starts a round on the leader of rangeID, and returns the map that collects its digests.
func (s *Store) BeginChecksum(rangeID protocol.RangeID) map[protocol.StoreID]string {
	c := &s.replicas[rangeID].checksummer
	c.beginChecksum(0)
	return c.checksum.digests
}

// ExpireChecksum ends the round of rangeID through its timeout.
func (s *Store) ExpireChecksum(rangeID protocol.RangeID) {
	c := &s.replicas[rangeID].checksummer
	c.checksum.startTick -= checksumTickCount
	c.checksum.progressTick -= checksumTickCount
	c.finishChecksum()
}
