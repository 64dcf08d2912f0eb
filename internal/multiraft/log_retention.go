package multiraft

import "go.etcd.io/raft/v3/tracker"

// equalShareDivisor gives the part of LogBytes that all logs share equally, so that a range with
// few writes keeps its latest entries beside ranges with many.
const equalShareDivisor = 8

// compactLogs drops flushed entries from memory until the logs fit LogBytes. Every log keeps the same
// fraction of its newest entries, so under steady load all cover the same period. Entries that a
// member or a snapshot in transit still needs are kept up to twice that size.
func (s *Store) compactLogs() {
	totalBytes := 0
	for _, log := range s.logs {
		totalBytes += log.getMemoryBytes()
	}
	if totalBytes <= s.options.LogBytes {
		return
	}
	equalBytes := s.options.LogBytes / equalShareDivisor
	fraction := float64(s.options.LogBytes-equalBytes) / float64(totalBytes)
	for _, log := range s.logs {
		allowedBytes := int(fraction*float64(log.getMemoryBytes())) + equalBytes/len(s.logs)
		index := log.findBaseIndex(allowedBytes)
		if r := s.replicas[log.rangeID]; r != nil && r.isRunning() && index > log.base.index {
			if r.isLeader() {
				if neededIndex := r.getLowestNeededIndex(); neededIndex < index {
					index = max(neededIndex, log.findBaseIndex(2*allowedBytes))
				}
			}
			// The library learns of applied entries only when none are queued, and reads all
			// later ones before a campaign.
			index = min(index, r.raft.BasicStatus().Applied)
		}
		log.compactTo(min(index, log.flushedIndex))
	}
}

// getLowestNeededIndex returns the index after which some member, which may be down, needs the entries.
// A member that has not answered in this term is assumed to need all that the log held at the election.
func (r *replica) getLowestNeededIndex() uint64 {
	lowest := r.applied.index
	r.visitProgress(func(m *member, progress tracker.Progress) {
		if m.snapshot != nil && m.snapshot.rows != nil {
			lowest = min(lowest, m.snapshot.index)
		} else if index := max(progress.Match, r.electionBaseIndex); index >= r.log.base.index {
			lowest = min(lowest, index)
		}
	})
	return lowest
}
