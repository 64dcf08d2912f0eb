package multiraft

import (
	"bytes"
	"math"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/kalden/kalden/internal/base/codec"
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

// CommitLoggedDescriptor takes placement's descriptor of the range of check, which the lost voter may have been the only one
// to know as committed. The highest log of the survivors has every committed entry, so its replica commits that change.
//
// With an old image among them, the entry can be an earlier proposal of the same change. A resumed range would commit that too.
func (s *Store) CommitLoggedDescriptor(check HistoryCheck, descriptor *protocol.Descriptor) {
	r := s.replicas[check.RangeID]
	if r == nil || !r.isRunning() || !r.isPassive() || descriptor.Generation != r.descriptor.Generation+1 || !r.rejoin.HasHighestLog(r.getRejoinView(), check.id) {
		return
	}
	expected := descriptor.AppendTo(nil)
	for _, entry := range r.log.getEntries(r.log.commit+1, r.log.getLastIndex()+1, math.MaxUint64) {
		if proposed := findProposedDescriptor(entry); proposed != nil && bytes.Equal(proposed.AppendTo(nil), expected) {
			s.options.Logger.Info("committing a change that placement has recorded", "range_id", r.rangeID, "index", entry.GetIndex())
			// A heartbeat without a sender names no leader, and its response has no recipient.
			r.stepRaft(&raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), Term: new(r.raft.BasicStatus().GetTerm()), Commit: new(entry.GetIndex())})
			s.scheduler.triggerStep()
			return
		}
	}
}

// findProposedDescriptor returns the descriptor of the range after a membership change or a split, and otherwise nil.
func findProposedDescriptor(entry *raftpb.Entry) (proposed *protocol.Descriptor) {
	var err error
	if data := entry.GetData(); entry.GetType() == raftpb.EntryConfChangeV2 {
		_, proposed, err = decodeMembershipChange(data)
	} else if len(data) > 0 && data[0] == entrySplit {
		reader := codec.NewReader(data[1:])
		proposed = protocol.ReadDescriptor(&reader)
		err = reader.Err()
	}
	if err != nil {
		return nil
	}
	return proposed
}

// FinishHistoryCheck takes the member that has proven complete since check began.
func (s *Store) FinishHistoryCheck(check HistoryCheck, completeID protocol.ReplicaID) {
	if r := s.replicas[check.RangeID]; r != nil && r.isRunning() && r.rejoin != nil {
		r.performRejoinEffects(r.rejoin.FinishHistoryCheck(r.getRejoinView(), check.id, completeID))
		s.scheduler.triggerStep()
	}
}

func (gap termGap) skipsEra() bool { return gap.nextTerm-gap.previous.Term >= rejoin.TermsPerEra }

// isSupersededBy reports whether a range whose log has gaps has passed a history check since the last entry that
// the replica has committed. Where the two logs differ, nothing then relies on the replica's entries.
func (r *replica) isSupersededBy(gaps termGaps) bool {
	return r.descriptor.IsHistory() && slices.ContainsFunc(gaps, func(gap termGap) bool {
		return gap.skipsEra() && gap.nextTerm > r.log.getCommittedPosition().Term
	})
}
