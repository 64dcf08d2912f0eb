package multiraft

import (
	"slices"

	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/replication/rejoin"
)

// listWaits counts the replicas that wait, by store and cause.
func (s *Store) listWaits() (waits []protocol.Wait) {
	if s.tickCount < rejoin.AnswerTickCount || len(s.rejoining)+len(s.repairer.ListFailures()) == 0 && s.monitor.AreAllPeersUp() && !s.mayHaveIncompleteRange {
		return nil
	}
	addWait := func(awaited protocol.Location, cause protocol.WaitCause) {
		index := slices.IndexFunc(waits, func(wait protocol.Wait) bool { return wait.Awaited == awaited && wait.Cause == cause })
		if index < 0 {
			index, waits = len(waits), append(waits, protocol.Wait{Awaited: awaited, Cause: cause})
		}
		waits[index].RangeCount++
	}
	s.mayHaveIncompleteRange = false
	s.byStartKey.Scan(func(_ string, r *replica) bool {
		s.mayHaveIncompleteRange = s.mayHaveIncompleteRange || r.descriptor.IsIncomplete()
		if r.isRunning() && r.election.leaderID == 0 {
			r.visitWaits(addWait)
		} else if self, _ := r.descriptor.FindReplica(r.id); r.isLeader() && r.descriptor.IsIncomplete() {
			addWait(self.Location, protocol.CauseIncomplete)
		}
		return true
	})
	for _, failed := range s.repairer.ListFailures() {
		if failed.LacksSource() {
			failed.Replica.visitSourceWaits(addWait)
		}
	}
	return waits
}

// visitWaits calls visit for each store that a replica without a leader waits for.
func (r *replica) visitWaits(visit func(protocol.Location, protocol.WaitCause)) {
	switch {
	case !r.hasConflict() && !r.descriptor.HasQuorum(r.membership.isUp):
		for _, m := range r.membership.members {
			// A voter whose node has another store by now will not return.
			if m.Role.CanVote() && !m.peer.IsUp() {
				visit(m.Location, protocol.CauseNoMajority)
			}
		}
	case r.rejoin != nil:
		r.rejoin.VisitWaits(r.getRejoinView(), visit)
	}
}

// handleAbandonedStore stops waiting for a store that an operator has given up.
func (s *Store) handleAbandonedStore(store protocol.StoreID) {
	s.options.Logger.Warn("an operator has accepted the loss of a store", "lost_store", store)
	s.ticker.markActive()
	for _, r := range s.rejoining {
		if r.isRunning() {
			r.performRejoinEffects(r.rejoin.HandleAbandonedStore(r.getRejoinView(), store))
		}
	}
}

// ListAbandonedStores returns the stores that operators have given up. The result must not be modified.
func (s *Store) ListAbandonedStores() []protocol.StoreID { return s.monitor.ListAbandonedStores() }

// HandleRecoveryQuery executes the commands in query, and returns the waits that stores have reported to this one.
func (s *Store) HandleRecoveryQuery(query protocol.RecoveryQuery) protocol.RecoveryAnswer {
	s.monitor.AbandonStores(query.AbandonedStores)
	if s.handshake.probeDescriptor != nil && slices.Contains(query.AdoptedStores, s.id) {
		s.handshake.adoptDirectory()
	}
	if slices.Contains(query.TrustedIncarnations, s.monitor.GetIncarnation()) {
		s.handshake.trustDisk()
	}
	for _, command := range query.ForceCommands {
		s.forceReplica(command)
	}
	for _, descriptor := range query.EmptyRanges {
		s.createEmptyReplica(descriptor)
	}
	answer := protocol.RecoveryAnswer{ID: query.ID}
	if query.Survey != nil {
		answer.Store, answer.AbandonedStores, answer.Replicas = s.id, s.monitor.ListAbandonedStores(), s.surveyReplicas(query.Survey)
		answer.DamagedReplicas, answer.UnconvertedOracle, answer.Disk = s.surveyDamagedReplicas(), s.handshake.probeDescriptor, s.handshake.describeDisk()
		answer.Conflicts = s.listReportedConflicts()
		answer.UnknownRanges, answer.Creation = s.listUnknownRanges(query.Survey.Spans), s.describeCreation()
	}
	answer.Reports, answer.SharedAnchorCount = s.handshake.observerGroup.ListWaits()
	return answer
}

// RunAfterExclusionSync calls done once the stores that have been abandoned so far stay so after a crash. A store that
// may not write its log yet calls it at once: its first batch stores them, and precedes its first vote.
func (s *Store) RunAfterExclusionSync(done func()) {
	if s.handshake.canWrite && slices.ContainsFunc(s.ListAbandonedStores(), s.logWriter.observedCounters.HasUnsyncedStart) {
		batch := s.logWriter.getStartBatch()
		batch.callbacks = append(batch.callbacks, done)
		s.scheduler.triggerStep()
	} else {
		done()
	}
}
