package multiraft

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/kalden/kalden/internal/base/invariant"
)

// The cost of a round is the size of its entries, plus readCostBytes for each read.
const (
	readCostBytes = 200
	// maxRoundBytes bounds the entries of a round, because a flush pauses all ranges until their rounds end.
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

// applier runs a replica's committed entries and confirmed reads on its state machine, in rounds.
type applier struct {
	replica   *replica
	committed []*raftpb.Entry
	// enqueuedIndex is the last index that was added to committed.
	enqueuedIndex uint64
	// applyResponses are stepped once committed has been applied.
	applyResponses []*raftpb.Message
	// delayedBytes is the size of the entries for which a follower has not scheduled a round.
	delayedBytes int
	outcomeExchange
	// confirmedAdmin holds admin requests, which run on the loop after the current round.
	confirmedAdmin []*clientRequest
	// afterRound holds the callbacks of runAfterRound.
	afterRound []func()
	// job owns the replica's round, machine and rows while it is not nil.
	job *executionJob
	// pendingVisit is the callback of a VisitBusyLeaders that found the replica in a job.
	pendingVisit func(StateMachine)
	// applyLagTick is the store tick at which messageApplyLag was last sent.
	applyLagTick    int
	handoverBackoff handoverBackoff
	// bufferedBytes is the size of the replica's write-back buffer as the flusher has counted it.
	bufferedBytes int
	// failure is set once the state machine must not be used (failure.go). A job owns it too.
	failure error
	// splitState is the state just after the latest split, until that is flushed.
	splitState *savedState
	round
}

func (a *applier) enqueueEntries(message *raftpb.Message) {
	r := a.replica
	a.committed = append(a.committed, message.GetEntries()...)
	a.enqueuedIndex = a.committed[len(a.committed)-1].GetIndex()
	a.delayedBytes += measureEntries(message.GetEntries())
	hasControl := slices.ContainsFunc(message.GetEntries(), isControl)
	if a.applyResponses = append(a.applyResponses, message.GetResponses()...); len(a.applyResponses) == 1 &&
		!hasControl && len(a.committed) <= maxEarlyAppliedCount {
		r.stepStorageResponse(a.applyResponses[0])
		a.applyResponses = clearSlice(a.applyResponses)
	}
	// A hot range can receive more than maxApplyLag entries during the delay, and would then count as lagging.
	isRoundFull := a.delayedBytes >= followerRoundBytes || len(a.committed) >= maxCaughtUpLag
	if hasControl || r.isSystem() || isRoundFull || a.isOwnEntry(a.committed[len(a.committed)-1]) {
		a.delayedBytes = 0
		r.store.executor.executable.addReplica(r)
	} else {
		r.store.executor.delayed.addReplica(r)
	}
}

// runLoopWork runs the admin requests and control entries that precede the next round, and reports
// whether the replica is still running, and has no job.
func (a *applier) runLoopWork() bool {
	r := a.replica
	requests := a.confirmedAdmin
	a.confirmedAdmin = nil
	for _, request := range requests {
		r.runAdminRequest(request)
	}
	for r.isRunning() && a.failure == nil && a.job == nil && len(a.committed) > 0 && isControl(a.committed[0]) {
		entry := a.committed[0]
		a.committed = slices.Delete(a.committed, 0, 1)
		a.runGuarded(func() { a.applyControlEntry(entry) })
		if r.isRunning() {
			a.markDirty()
		}
	}
	if r.isRunning() && a.failure != nil && a.job == nil {
		r.stopForFailure(a.failure)
	}
	return r.isRunning() && a.job == nil
}

func isControl(entry *raftpb.Entry) bool {
	return entry.GetType() != raftpb.EntryNormal || !isWriteEntry(entry.GetData())
}

// isOwnEntry reports whether this replica proposed entry during the term in which it still leads.
func (a *applier) isOwnEntry(entry *raftpb.Entry) bool {
	return a.replica.isLeader() && entry.GetTerm() == a.replica.log.term
}

// applyControlEntry applies an entry that is not a write.
func (a *applier) applyControlEntry(entry *raftpb.Entry) {
	r := a.replica
	previous := r.applied
	r.applied = advancePosition(previous, entry)
	r.log.termGaps = r.log.termGaps.recordEntry(previous, entry.GetTerm())
	data, isOwn := entry.GetData(), a.isOwnEntry(entry)
	switch {
	case entry.GetType() == raftpb.EntryConfChangeV2:
		r.membership.applyMembershipChange(data, previous)
	case len(data) == 0: // The first entry of a term, or a membership change that the library dropped.
	case data[0] == entrySplit:
		r.splitter.applySplit(data[1:])
	case data[0] == entryForce:
		r.applyForce(data[1:])
	case data[0] == entryDescriptor:
		r.membership.applyDescriptor(data[1:])
	case data[0] == entryChecksum:
		r.checksummer.applyChecksum(isOwn, data[1:])
		return
	default:
		invariant.Failf("entry with index=%d has unknown type=%d", entry.GetIndex(), data[0])
	}
	if isOwn && r.isLeader() {
		r.membership.endChange()
		r.election.startServing()
	}
}

// advancePosition returns the position of entry, which must be the one after p: a replica applies each entry once.
func advancePosition(p position, entry *raftpb.Entry) position {
	if entry.GetIndex() != p.Index+1 || entry.GetTerm() < p.Term {
		invariant.Failf("entry with index=%d term=%d does not follow applied index=%d term=%d", entry.GetIndex(), entry.GetTerm(), p.Index, p.Term)
	}
	return position{Index: entry.GetIndex(), Term: entry.GetTerm()}
}
