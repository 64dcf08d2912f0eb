package multiraft

import (
	"cmp"
	"slices"

	"github.com/kalden/kalden/internal/base/invariant"
	"github.com/kalden/kalden/internal/replication/storage"
)

// A replica fails when its state machine violates an invariant or reads a damaged block. The machine
// and the write-back buffer may then hold a part of an entry, so from that instant the machine is not
// called, nothing that it computed in the round is sent, and its buffer is neither flushed nor sent
// in a snapshot. The next step passes the replica to the repairer.

// catchFailure runs function and returns the violation or the damage that ends it, or nil.
func catchFailure(function func()) error {
	var corruption error
	violation := invariant.CatchViolation(func() { corruption = storage.CatchCorruption(function) })
	return cmp.Or(violation, corruption)
}

// runGuarded runs function, which uses the state machine, unless the replica has failed. It reports
// whether function returned. No job may be running for the replica.
func (a *applier) runGuarded(function func()) bool {
	if a.failure == nil {
		a.recordFailure(catchFailure(function))
	}
	return a.failure == nil
}

// recordFailure takes an error that may be nil. No job may be running for the replica.
func (a *applier) recordFailure(err error) {
	if err != nil {
		a.failure = cmp.Or(a.failure, err)
		a.replica.store.executor.executableOnLoop.addReplica(a.replica)
		a.replica.store.scheduler.triggerStep()
	}
}

// abandonRound replaces finishRound after a failure. Senders handle the redirects like a change of leader.
func (a *applier) abandonRound() {
	requests := slices.Concat(a.reads, a.deferred)
	for _, write := range a.writes {
		requests = append(requests, write.requests...)
	}
	a.round = round{}
	a.replica.redirectAll(requests)
	a.recordFailure(a.failure)
}

// savedState is the state of a replica at one log position: its metadata and its unflushed rows.
type savedState struct {
	metadata replicaMetadata
	rows     *storage.Range
}

// takeFlushState returns what a flush must store of the replica, or nil. After a failure that is only
// an unflushed split: the other side's flush ends the replay of the entries that both sides share.
func (a *applier) takeFlushState(metadata replicaMetadata) *savedState {
	saved := a.splitState
	a.splitState, a.bufferedBytes = nil, 0
	if a.failure == nil {
		saved = &savedState{metadata, a.replica.rows}
	}
	return saved
}
