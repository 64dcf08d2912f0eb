package multiraft

import (
	"bytes"
	"fmt"
	"slices"
	"sync"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// The cost of a round is the size of its entries, plus readCostBytes for each read.
const (
	readCostBytes = 200
	// maxRoundBytes bounds the entries of a round, because a flush makes the loop wait for all rounds.
	maxRoundBytes = 64 << 10
	// Rounds share a job until it has jobCostBytes. Less than maxInlineCostBytes runs on the loop,
	// because waking a thread would take longer than the work.
	jobCostBytes       = 8 << 10
	maxInlineCostBytes = 2 << 10
	// No request waits for a follower, so it batches followerRoundBytes, for at most followerRoundDelay.
	// Most locks are then created and removed within one round, while they are in the CPU cache.
	followerRoundBytes = maxRoundBytes
	followerRoundDelay = 10 * time.Millisecond
	// From maxDelayedRoundCount waiting followers on, the shards take turns. That multiplies the delay
	// by up to shardCount, so that a round has several entries even if each range gets few.
	maxDelayedRoundCount = 100
)

// maxEarlyAppliedCount is the number of queued writes that are reported to the library as applied,
// while the replica is in the CPU cache. The library uses that index only to find unapplied
// membership changes, and to limit the entries that it hands out.
const maxEarlyAppliedCount = 32

// execution is the work that waits for a replica's next round.
type execution struct {
	committed []*raftpb.Entry
	// applyResponses are stepped once committed has been applied.
	applyResponses []*raftpb.Message
	// delayedBytes is the size of the entries for which a follower has not scheduled a round.
	delayedBytes int
	// outcomes are the leader's, for entries whose round has not begun.
	outcomes []entryOutcomes
	// confirmedAdmin holds admin requests, which run on the loop after the current round.
	confirmedAdmin []*clientRequest
	// job owns the replica's round, machine and rows while it is not nil.
	job *executionJob
	// pendingVisit is the callback of a VisitBusyLeaders that found the replica in a job.
	pendingVisit func(StateMachine)
}

// executionJob runs the rounds of some replicas outside the loop, which meanwhile goes on with Raft
// traffic and other ranges. Code on the loop that needs a state machine calls joinExecution first.
type executionJob struct {
	once     sync.Once
	replicas []*replica
}

func (j *executionJob) executeReplicas() {
	j.once.Do(func() {
		for _, r := range j.replicas {
			r.runRound()
		}
	})
}

// collectResults waits for the job, or runs it if it has not started, and collects its results.
func (j *executionJob) collectResults() {
	j.executeReplicas()
	for _, r := range j.replicas {
		if r.job == j {
			r.job = nil
			r.finishRound()
		}
	}
}

// joinExecution returns the replica's state machine and rows to the loop.
func (r *replica) joinExecution() {
	if r.job != nil {
		r.job.collectResults()
	}
}

func (s *Store) joinAll() {
	for _, job := range s.jobs {
		job.collectResults()
	}
}

func (r *replica) enqueueEntries(message *raftpb.Message) {
	r.committed = append(r.committed, message.GetEntries()...)
	r.delayedBytes += measureEntries(message.GetEntries())
	hasControl := slices.ContainsFunc(message.GetEntries(), isControl)
	if r.applyResponses = append(r.applyResponses, message.GetResponses()...); len(r.applyResponses) == 1 &&
		!hasControl && len(r.committed) <= maxEarlyAppliedCount {
		r.stepRaft(r.applyResponses[0])
		r.applyResponses = clearSlice(r.applyResponses)
	}
	if hasControl || r.isSystem() || r.delayedBytes >= followerRoundBytes || r.isOwnEntry(r.committed[len(r.committed)-1]) {
		r.delayedBytes = 0
		r.store.executable.addReplica(r)
	} else {
		r.store.delayed.addReplica(r)
	}
}

func (s *Store) startDelayedRounds() {
	for visitedCount, roundCount := 0, 0; visitedCount < shardCount && roundCount < maxDelayedRoundCount; visitedCount++ {
		s.delayedShardIndex = (s.delayedShardIndex + 1) % shardCount
		for _, r := range s.delayed.takePart(s.delayedShardIndex) {
			r.delayedBytes = 0
			s.executable.addReplica(r)
			roundCount++
		}
	}
	if s.delayed.hasReplicas() {
		s.triggerDelayedRounds()
	}
	s.triggerStep()
}

// executeReplicas starts a round for each replica that has work and no job.
func (s *Store) executeReplicas() {
	// All loop work comes first, because it must not join a job that is still being assembled.
	replicas := slices.DeleteFunc(s.executable.takeReplicas(), func(r *replica) bool { return r.job != nil || !r.runLoopWork() })
	job, costBytes := &executionJob{}, 0
	for _, r := range replicas {
		if !r.isRunning() {
			continue
		}
		if len(r.committed) > 0 && !r.isSystem() && s.isBufferFull() {
			s.flusher.blocked.addReplica(r)
			continue
		}
		roundBytes := r.beginRound()
		if r.isSystem() {
			r.runRound()
			r.finishRound()
			continue
		}
		r.job, job.replicas = job, append(job.replicas, r)
		if costBytes += roundBytes; costBytes >= jobCostBytes {
			s.startJob(job)
			job, costBytes = &executionJob{}, 0
		}
	}
	if costBytes > maxInlineCostBytes {
		s.startJob(job)
	} else {
		job.collectResults()
	}
}

func (s *Store) startJob(job *executionJob) {
	s.jobs = append(s.jobs, job)
	s.options.Loop.Go(job.executeReplicas, func() {
		job.collectResults()
		s.jobs = slices.DeleteFunc(s.jobs, func(other *executionJob) bool { return other == job })
	})
}

// runLoopWork runs the admin requests and control entries that precede the next round, and reports
// whether the replica is still running.
func (r *replica) runLoopWork() bool {
	requests := r.confirmedAdmin
	r.confirmedAdmin = nil
	for _, request := range requests {
		r.runAdminRequest(request)
	}
	for r.isRunning() && len(r.committed) > 0 && isControl(r.committed[0]) {
		entry := r.committed[0]
		r.committed = slices.Delete(r.committed, 0, 1)
		r.applyControlEntry(entry)
		if r.isRunning() {
			r.markDirty()
		}
	}
	return r.isRunning()
}

func isControl(entry *raftpb.Entry) bool {
	return entry.GetType() != raftpb.EntryNormal || !bytes.HasPrefix(entry.GetData(), []byte{entryWrite})
}

// isOwnEntry reports whether this replica proposed entry during the term in which it still leads.
func (r *replica) isOwnEntry(entry *raftpb.Entry) bool {
	return r.isLeader() && entry.GetTerm() == r.log.term
}

// applyControlEntry applies an entry that is not a write.
func (r *replica) applyControlEntry(entry *raftpb.Entry) {
	previous := r.applied
	r.applied = position{entry.GetIndex(), entry.GetTerm()}
	data, isOwn := entry.GetData(), r.isOwnEntry(entry)
	switch {
	case entry.GetType() == raftpb.EntryConfChangeV2:
		r.applyMembershipChange(data, previous)
	case len(data) == 0: // The first entry of a term, or a membership change that the library dropped.
	case data[0] == entrySplit:
		r.applySplit(data[1:])
	case data[0] == entryChecksum:
		r.applyChecksum(isOwn)
		return
	default:
		panic(fmt.Sprintf("range %d: entry %d has unknown type %d", r.descriptor.ID, entry.GetIndex(), data[0]))
	}
	if isOwn && r.isLeader() {
		r.isChanging = false
		if !r.isServing {
			r.isServing = true
			r.machine.SetLeader(true)
		}
	}
}
