package multiraft

import (
	"cmp"
	"slices"
	"time"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/network/quorum"
)

// maxHandoverCount bounds the elections that one call of HandOverLeaders starts.
const maxHandoverCount = 128

// SetTickHandler makes the store call handler at each of its ticks.
func (s *Store) SetTickHandler(handler func()) { s.onTick = handler }

// ListLivePeers returns the addresses of the stores that share a range with this one and are up.
func (s *Store) ListLivePeers() []string { return s.monitor.ListLivePeers() }

// ListSilentPeers returns the addresses of the stores that share a range with this one and are not up.
func (s *Store) ListSilentPeers() []string { return s.monitor.ListSilentPeers() }

// NeedsPeerForQuorum reports whether the store leads a range that has no quorum without the selected peers.
func (s *Store) NeedsPeerForQuorum(isSelected func(address string) bool) bool {
	return slices.ContainsFunc(s.byStartKey.Values(), func(r *replica) bool {
		return r.isRunning() && r.election.isServing && !r.descriptor.HasQuorum(func(member protocol.Replica) bool { return !isSelected(member.Address) })
	})
}

// MeasureLogWrites returns the number of finished log writes, and the time spent in those and in a running one.
func (s *Store) MeasureLogWrites() (writeCount uint64, writeTime time.Duration) {
	w := &s.logWriter
	if writeTime = w.writeTime; w.isWriting {
		writeTime += s.options.Loop.Now() - w.startTime
	}
	return s.statistics.LogSyncCount, writeTime
}

// HandOverLeaders transfers leaders, the most urgent first, each to the eligible voter with the lowest
// rank that has caught up. The caller repeats it for those that remain.
func (s *Store) HandOverLeaders(rankSuccessor func(address string) (rank int, isEligible bool)) {
	s.handOverAmong(s.byStartKey.Values(), rankSuccessor)
}

func (s *Store) handOverAmong(replicas []*replica, rankSuccessor func(address string) (rank int, isEligible bool)) {
	s.ticker.markActive()
	leaders := slices.DeleteFunc(replicas, func(r *replica) bool {
		return !r.isRunning() || !r.election.isServing || r.raft.BasicStatus().LeadTransferee != 0
	})
	slices.SortStableFunc(leaders, func(a, b *replica) int { return b.getHandoverPriority() - a.getHandoverPriority() })
	startedCount, receivedCounts := 0, make(map[string]int)
	for _, r := range leaders {
		var best *member
		var bestRank int
		for _, m := range r.membership.members {
			rank, isEligible := rankSuccessor(m.Address)
			if isEligible && m.Role == quorum.RoleVoter && r.replicator.isCaughtUp(m.ID) &&
				(best == nil || cmp.Or(rank-bestRank, r.compareAsLeaders(m.Store, best.Store), receivedCounts[m.Address]-receivedCounts[best.Address]) < 0) {
				best, bestRank = m, rank
			}
		}
		if best == nil {
			continue
		}
		r.membership.transferLeader(best.ID)
		receivedCounts[best.Address]++
		if startedCount++; startedCount == maxHandoverCount {
			break
		}
	}
	s.scheduler.triggerStep()
}

// getHandoverPriority is highest for the ranges that every transfer needs: the oracle and a tail.
func (r *replica) getHandoverPriority() int {
	switch {
	case r.isSystem():
		return 3
	case r.replicator.announceTick <= r.store.tickCount: // It has had no recent request.
		return 0
	case keyspace.GetTable(r.descriptor.StartKey) == keyspace.TableEvidence:
		return 2
	default:
		return 1
	}
}
