package multiraft

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3/tracker"

	"github.com/kalden/kalden/internal/network/protocol"
)

// equalShareDivisor gives the part of LogBytes that all logs share equally, so that a range with
// few writes keeps its latest entries beside ranges with many.
const equalShareDivisor = 8

// logDemand is a member's need for the entries after index, of which byteCount exceed the log's share.
type logDemand struct {
	log       *rangeLog
	index     uint64
	byteCount int
	isUp      bool
}

// compactLogs drops flushed entries from memory until the logs fit LogBytes. Every log keeps the same
// fraction of its newest entries, so under steady load all cover the same period. As much again is kept
// for members that need older entries.
func (f *flusher) compactLogs() {
	s := f.store
	totalBytes := 0
	for _, log := range s.logs {
		totalBytes += log.getMemoryBytes()
	}
	if totalBytes <= s.options.LogBytes {
		return
	}
	equalBytes := s.options.LogBytes / equalShareDivisor
	fraction := float64(s.options.LogBytes-equalBytes) / float64(totalBytes)
	baseIndexes := make(map[*rangeLog]uint64, len(s.logs))
	var demands []logDemand
	for _, log := range s.logs {
		if s.repairer.FindFailure(log.rangeID) != nil {
			continue // Its entries may have to follow the snapshot of a lagging member.
		}
		index := min(log.findBaseIndex(int(fraction*float64(log.getMemoryBytes()))+equalBytes/len(s.logs)), log.flushedIndex)
		if r := s.replicas[log.rangeID]; r != nil && r.isRunning() && index > log.base.Index {
			// The library learns of applied entries only when none are queued, and reads all
			// later ones before a campaign.
			if index = min(index, r.raft.BasicStatus().Applied); r.isLeader() {
				demands = r.replicator.appendDemands(demands, index)
			}
		}
		baseIndexes[log] = index
	}
	// A demand that is met in part saves no snapshot, so the cheapest are met in full.
	slices.SortFunc(demands, compareDemands)
	remainingBytes := s.options.LogBytes
	for _, demand := range demands {
		if demand.byteCount <= remainingBytes {
			remainingBytes -= demand.byteCount
			baseIndexes[demand.log] = min(baseIndexes[demand.log], demand.index)
		}
	}
	s.snapshots.backlogs.SaveEntries(func(rangeID protocol.RangeID) uint64 { return baseIndexes[s.logs[rangeID]] })
	for log, index := range baseIndexes {
		log.compactTo(index)
	}
}

// compareDemands puts live members first.
func compareDemands(a, b logDemand) int {
	switch {
	case a.isUp == b.isUp:
		return cmp.Or(cmp.Compare(a.byteCount, b.byteCount), cmp.Compare(a.log.rangeID, b.log.rangeID))
	case a.isUp:
		return -1
	default:
		return 1
	}
}

// appendDemands appends those of the members that need retained entries up to baseIndex. A member that
// has not answered in this term is assumed to need all that the log held at the election.
func (rp *replicator) appendDemands(demands []logDemand, baseIndex uint64) []logDemand {
	r := rp.replica
	rp.visitProgress(func(m *member, progress tracker.Progress) {
		index := max(progress.Match, r.election.logBaseIndex)
		if m.snapshot != nil && m.snapshot.transfer != nil {
			index = m.snapshot.index
		}
		if index >= r.log.base.Index && index < baseIndex {
			demands = append(demands, logDemand{r.log, index, r.log.measureMemory(index, baseIndex), m.isUp()})
		}
	})
	return demands
}
