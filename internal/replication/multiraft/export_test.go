package multiraft

import (
	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/network/liveness"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/replication/rejoin"
)

// MaxRoundBytes is the size of an entry that fills a round.
const MaxRoundBytes = maxRoundBytes

// MaxDetachedJobCount is the number of online detached reads that run at once.
const MaxDetachedJobCount = maxReadSlotCount

// IsInJob reports whether a job owns the replica of host.
func IsInJob(host Host) bool { return host.(machineHost).replica.applier.job != nil }

// OfferSnapshot makes the leader of rangeID send a snapshot to replicaID, which may not need one.
func (s *Store) OfferSnapshot(rangeID protocol.RangeID, replicaID protocol.ReplicaID) {
	r := s.replicas[rangeID]
	r.requestSnapshot(r.membership.findMember(replicaID))
	s.scheduler.triggerStep()
}

// SuspendApplying makes the replica of rangeID act as if a round were running, until resume is called.
func (s *Store) SuspendApplying(rangeID protocol.RangeID) (resume func()) {
	r := s.replicas[rangeID]
	r.applier.runAfterRound(func() { r.applier.job = &executionJob{} })
	return func() {
		r.applier.job = nil
		s.executor.executable.addReplica(r)
		s.scheduler.triggerStep()
	}
}

// FlushBeforeReopening keeps the log of rangeID unsynced, and makes a flush due once its replica has stopped.
func (s *Store) FlushBeforeReopening(rangeID protocol.RangeID) {
	s.logWriter.addRecord(s.logs[rangeID], nil)
	if s.scheduler.triggerStep(); !s.replicas[rangeID].isRunning() && s.flusher.isRunning {
		s.flusher.lastTick = -flushTickCount
	}
}

// GetAppliedIndex returns the applied index of the replica of rangeID.
func (s *Store) GetAppliedIndex(rangeID protocol.RangeID) uint64 {
	return s.replicas[rangeID].applied.Index
}

// IsFlushAheadOfRaft reports whether storage holds entries of rangeID that the raft library has not been told are applied.
func (s *Store) IsFlushAheadOfRaft(rangeID protocol.RangeID) bool {
	r := s.replicas[rangeID]
	return r.log.flushedIndex > r.raft.BasicStatus().Applied
}

// CountRunningJobs returns the number of execution jobs that have been started and have not finished.
func (s *Store) CountRunningJobs() (count int) {
	for index := range s.shards {
		count += len(s.shards[index].jobs.running)
	}
	return count
}

// CountCampaigns returns the number of campaigns of the replicas since they last knew a leader.
func (s *Store) CountCampaigns() (count int) {
	for _, r := range s.replicas {
		count += r.election.campaignCount
	}
	return count
}

// GetFlushSequence returns the number of flushes, including those that only precede storage jobs.
func (s *Store) GetFlushSequence() uint64 { return s.flusher.sequence }

// ListWaits returns what the store reports to its observers.
func (s *Store) ListWaits() []protocol.Wait { return s.listWaits() }

// ForgetObservedCounters makes the store an observer that knows nothing.
func (s *Store) ForgetObservedCounters() {
	*s.logWriter.observedCounters = *liveness.NewObservedCounters()
}

// GetIncarnation returns the number that identifies this run of the store.
func (s *Store) GetIncarnation() uint64 { return s.monitor.GetIncarnation() }

// SuspendFlushing makes the store act as if a flush never ended. It returns false while a real one runs.
func (s *Store) SuspendFlushing() bool {
	wasRunning := s.flusher.isRunning
	s.flusher.isRunning, s.flusher.startTick = true, s.tickCount
	return !wasRunning
}

// FillRequestQueue makes the store act as if more than maxQueuedBytes of requests were waiting.
func (s *Store) FillRequestQueue() { s.requestRouter.queuedBytes.Add(maxQueuedBytes + 1) }

// MinRoundReadCount is the limit on the reads of a round while reads are slow.
const MinRoundReadCount = minRoundReadCount

// CountRoundReads returns the number of read operations in the current round of the replica of rangeID.
func (s *Store) CountRoundReads(rangeID protocol.RangeID) (count int) {
	for _, request := range s.replicas[rangeID].applier.reads {
		count += request.operationCount
	}
	return count
}

// ForgetLostEntries makes the replicas act like those of an old copy that nothing reveals.
func (s *Store) ForgetLostEntries() {
	for _, r := range s.rejoining {
		s.clearFloor(r.log)
	}
}

// GiveUpDamagedRows lets any snapshot replace the damaged replicas, as after the exclusion of a member.
func (s *Store) GiveUpDamagedRows() {
	for _, failed := range s.repairer.ListFailures() {
		last := failed.Replica.log.getLastPosition()
		failed.HandleAnswer(failed.Replica.members[0].ID, rejoin.Answer{Last: last, Committed: last})
	}
}

// GetProbeDescriptor returns the descriptor whose hosts a probe awaits.
func (s *Store) GetProbeDescriptor() *protocol.Descriptor { return s.handshake.probeDescriptor }

// DropFlushedEntries compacts the log of rangeID, as a lack of memory does.
func (s *Store) DropFlushedEntries(rangeID protocol.RangeID) {
	s.logs[rangeID].compactTo(s.logs[rangeID].flushedIndex)
}

// MarkJobsStarted makes the simulated delay of the running jobs count as their execution, and not as a wait for a thread.
func (s *Store) MarkJobsStarted() {
	for index := range s.shards {
		for _, job := range s.shards[index].jobs.running {
			job.hasStarted.Store(true)
		}
	}
}

// MeasureWaitingReads returns the size of the reads of rangeID whose round has not begun.
func (s *Store) MeasureWaitingReads(rangeID protocol.RangeID) (byteCount int) {
	q := &s.replicas[rangeID].readQueue
	for _, batch := range append([]readBatch{{requests: q.queued}}, q.batches...) {
		for _, request := range batch.requests {
			byteCount += len(request.Operations)
		}
	}
	return byteCount
}

// DeliverApplyLagReport makes the leader of rangeID receive a delayed messageApplyLag of replicaID.
func (s *Store) DeliverApplyLagReport(rangeID protocol.RangeID, replicaID protocol.ReplicaID, appliedIndex uint64) {
	r := s.replicas[rangeID]
	r.replicator.handleApplyLag(r.membership.findMember(replicaID), codec.AppendUvarint(nil, appliedIndex))
}

func (s *Store) MeasureUnappliedBytes() (byteCount int) {
	for _, r := range s.replicas {
		byteCount += r.log.measureAfter(r.applied.Index)
	}
	return byteCount
}

// DeliverOutcomes gives each replica the outcomes of the entry at index, and returns the size of all that they hold.
func (s *Store) DeliverOutcomes(index uint64, outcomes []byte) (heldBytes int) {
	for _, r := range s.replicas {
		r.applier.handleOutcomes(append(codec.AppendUvarint(codec.AppendUvarint(nil, index), 1), outcomes...))
		heldBytes += r.applier.heldOutcomeBytes
	}
	return heldBytes
}
