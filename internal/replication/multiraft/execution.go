package multiraft

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// The cost of a round is the size of its entries, plus readCostBytes for each read.
const (
	readCostBytes = 200
	// maxRoundBytes bounds the entries of a round, because a flush makes the loop wait for all rounds.
	// It exceeds what the evidence tail receives during one round and one batch of the loop.
	maxRoundBytes = 256 << 10
	// sparseRoundCostBytes is added to each round on a store with many replicas, for its cache misses.
	sparseRoundCostBytes = 400
	// No request waits for a follower, so it batches followerRoundBytes, for at most followerRoundDelay.
	// Most locks are then created and removed within one round, while they are in the CPU cache.
	followerRoundBytes = 64 << 10
	followerRoundDelay = 10 * time.Millisecond
	// After that delay a shard starts minDelayedRoundCount rounds, or the oldest 1/maxDelayFactor of
	// those that wait. With many ranges, a round then has several entries even if each range gets few.
	minDelayedRoundCount = 8
	maxDelayFactor       = 16
)

// maxEarlyAppliedCount is the number of queued writes that are reported to the library as applied,
// while the replica is in the CPU cache. The library uses that index only to find unapplied
// membership changes, and to limit the entries that it hands out.
const maxEarlyAppliedCount = 32

// execution is the work that waits for a replica's next round.
type execution struct {
	committed []*raftpb.Entry
	// enqueuedIndex is the last index that was added to committed.
	enqueuedIndex uint64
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

func (r *replica) enqueueEntries(message *raftpb.Message) {
	r.committed = append(r.committed, message.GetEntries()...)
	r.enqueuedIndex = r.committed[len(r.committed)-1].GetIndex()
	r.delayedBytes += measureEntries(message.GetEntries())
	hasControl := slices.ContainsFunc(message.GetEntries(), isControl)
	if r.applyResponses = append(r.applyResponses, message.GetResponses()...); len(r.applyResponses) == 1 &&
		!hasControl && len(r.committed) <= maxEarlyAppliedCount {
		r.stepStorageResponse(r.applyResponses[0])
		r.applyResponses = clearSlice(r.applyResponses)
	}
	// A hot range can receive more than maxApplyLag entries during the delay, and would then count as lagging.
	isRoundFull := r.delayedBytes >= followerRoundBytes || len(r.committed) >= maxCaughtUpLag
	if hasControl || r.isSystem() || isRoundFull || r.isOwnEntry(r.committed[len(r.committed)-1]) {
		r.delayedBytes = 0
		r.store.executable.addReplica(r)
	} else {
		r.store.delayed.addReplica(r)
	}
}

func (s *Store) startDelayedRounds() {
	for index := range s.shards {
		h := &s.shards[index]
		for _, r := range s.delayed.takeOldest(h, max(minDelayedRoundCount, s.delayed.countInShard(h)/maxDelayFactor)) {
			r.delayedBytes = 0
			s.executable.addReplica(r)
		}
	}
	if s.delayed.hasReplicas() {
		s.triggerDelayedRounds()
	}
	s.triggerStep()
}

// beginRounds begins a round for each replica of a shard that has work and no job.
func (s *Store) beginRounds(h *shard) {
	for _, r := range s.executable.takePart(h) {
		switch {
		case r.job != nil || !r.isRunning():
		case r.isSuspended || r.isSystem() || len(r.confirmedAdmin) > 0 || len(r.committed) > 0 && isControl(r.committed[0]):
			s.executableOnLoop.addReplica(r)
		case len(r.committed) > 0 && s.isBufferFull():
			s.flusher.blocked.addReplica(r)
		case !r.isLeader() && len(h.jobs.unstarted)+len(h.jobs.running) >= maxFollowerJobCount:
			s.delayed.addReplica(r)
		case s.hasManyReplicas():
			h.addRound(r, r.beginRound()+sparseRoundCostBytes)
		default:
			h.addRound(r, r.beginRound())
		}
	}
}

// executeOnLoop runs admin requests, control entries and the rounds of system ranges.
func (s *Store) executeOnLoop() {
	for _, r := range s.executableOnLoop.takeReplicas() {
		switch {
		case r.job != nil || !r.runLoopWork():
		case r.isSystem():
			r.beginRound()
			r.runRound()
			r.finishRound()
		default:
			s.executable.addReplica(r)
		}
	}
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
