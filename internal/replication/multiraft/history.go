package multiraft

import (
	"slices"

	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/replication/rejoin"
)

// HistoryCheck names a replica that resumes once one member of its range is shown to be complete (see package rejoin).
type HistoryCheck struct {
	RangeID protocol.RangeID
	id      uint64
}

// BeginHistoryChecks returns a check for each replica that waits only for lostStores. It voids all unfinished ones.
func (s *Store) BeginHistoryChecks(lostStores []protocol.StoreID) (checks []HistoryCheck) {
	for _, r := range s.rejoining {
		if !r.isRunning() {
			continue
		}
		if checkID := r.rejoin.BeginHistoryCheck(r.getRejoinView(), lostStores); checkID != 0 {
			checks = append(checks, HistoryCheck{r.rangeID, checkID})
		}
	}
	return checks
}

// FinishHistoryCheck takes the member that has proven complete since check began.
func (s *Store) FinishHistoryCheck(check HistoryCheck, completeID protocol.ReplicaID) {
	if r := s.replicas[check.RangeID]; r != nil && r.isRunning() && r.rejoin != nil {
		r.performRejoinEffects(r.rejoin.FinishHistoryCheck(r.getRejoinView(), check.id, completeID))
		s.scheduler.triggerStep()
	}
}

// isSupersededBy reports whether a range whose log has gaps has passed a history check since the last entry that
// the replica has committed. Where the two logs differ, nothing then relies on the replica's entries.
func (r *replica) isSupersededBy(gaps termGaps) bool {
	return r.descriptor.IsHistory() && slices.ContainsFunc(gaps, func(gap termGap) bool {
		return gap.nextTerm-gap.previous.Term >= rejoin.TermsPerEra && gap.nextTerm > r.log.getCommittedPosition().Term
	})
}
