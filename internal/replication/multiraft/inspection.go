package multiraft

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/replication/repair"
)

// GetID returns the ID of the store.
func (s *Store) GetID() protocol.StoreID { return s.id }

// GetDirectory returns the directory that is discarded with the store.
func (s *Store) GetDirectory() string { return GetStoreDirectory(s.options.FS, s.options.Directory) }

// GetStoreDirectory is Store.GetDirectory for a data directory whose store is not open.
func GetStoreDirectory(fs vfs.FS, directory string) string { return fs.PathJoin(directory, storeName) }

// ListOtherMembers returns the addresses of the other replicas of a range, if the store runs one.
func (s *Store) ListOtherMembers(rangeID protocol.RangeID) (addresses []string, isRunning bool) {
	r := s.replicas[rangeID]
	if r == nil || !r.isRunning() {
		return nil, false
	}
	for _, member := range r.descriptor.Replicas {
		if member.Store != s.id {
			addresses = append(addresses, member.Address)
		}
	}
	return addresses, true
}

// HasReplica reports whether a replica of the store contains key, and is not being deleted.
func (s *Store) HasReplica(key []byte) bool {
	r := s.byStartKey.findReplica(key)
	return r != nil && r.id > s.tombstones[r.rangeID]
}

// GetLastIndex returns the end of the log of a range that VisitRanges has listed.
func (s *Store) GetLastIndex(rangeID protocol.RangeID) uint64 {
	return s.replicas[rangeID].log.getLastIndex()
}

// GetReplicaCount returns the number of replicas on the store.
func (s *Store) GetReplicaCount() int { return len(s.replicas) }

// IsHealthy reports whether the store has passed its restart handshake and its disk is not stalled.
func (s *Store) IsHealthy() bool { return s.handshake.hasJoined && !s.isDiskStalled() }

// IsPeer reports whether the store exchanges heartbeats with the node at address.
func (s *Store) IsPeer(address string) bool { return s.monitor.IsPeer(address) }

// IsOwnerAlive reports whether owner is connected to this store and has sent a frame recently.
func (s *Store) IsOwnerAlive(owner protocol.OwnerID) bool { return s.owners.IsAlive(owner) }

// VisitRanges calls visit for every replica, in key order. It includes the damaged ones, which may have missed their removal.
func (s *Store) VisitRanges(visit func(protocol.RangeStatus)) {
	for _, r := range s.byStartKey.Values() {
		if failed := s.repairer.FindFailure(r.rangeID); r.isRunning() || failed != nil && failed.GetState() == repair.StateDamaged {
			visit(r.getStatus())
		}
	}
}

// TakeChangedRanges returns the replicas whose descriptor, leader or unhealthy members have
// changed since the last call.
func (s *Store) TakeChangedRanges() []protocol.RangeStatus {
	return getStatuses(s.changed.takeReplicas())
}

// TakeActiveRanges returns the replicas that have executed operations since the last call.
func (s *Store) TakeActiveRanges() []protocol.RangeStatus {
	return getStatuses(s.active.takeReplicas())
}

// SetBusyHandler makes the store call handler after each step at whose end it has busy leaders.
func (s *Store) SetBusyHandler(handler func()) { s.onBusyLeader = handler }

// VisitBusyLeaders calls visit for each range that this store leads and whose state machine is busy.
// A range that is executing is visited when its round ends, unless a later call replaces visit.
func (s *Store) VisitBusyLeaders(visit func(StateMachine)) {
	s.now = s.options.Loop.Now()
	for _, r := range s.busy.takeReplicas() {
		r.applier.requestVisit(visit)
	}
}

// VisitLeaders calls visit for each range that this store serves and that starts in [startKey, endKey), and
// then done. A range that is executing is visited when its round ends.
func (s *Store) VisitLeaders(startKey, endKey []byte, visit func(*protocol.Descriptor, StateMachine), done func()) {
	var leaders []*replica
	s.byStartKey.Ascend(string(startKey), func(key string, r *replica) bool {
		if key < string(endKey) && r.isRunning() && r.election.isServing {
			leaders = append(leaders, r)
		}
		return key < string(endKey)
	})
	remainingCount := len(leaders) + 1
	finishVisit := func() {
		if remainingCount--; remainingCount == 0 {
			done()
		}
	}
	defer finishVisit()
	for _, r := range leaders {
		r.applier.runAfterRound(func() {
			if r.isRunning() && r.election.isServing {
				r.applier.runGuarded(func() { visit(r.descriptor, r.machine) })
			}
			finishVisit()
		})
	}
}

func (a *applier) requestVisit(visit func(StateMachine)) {
	if a.pendingVisit = visit; a.job == nil {
		a.updateBusyState()
	}
}

func (a *applier) updateBusyState() {
	r := a.replica
	visit := a.pendingVisit
	if a.pendingVisit = nil; r.election.isServing && a.failure == nil && r.machine.IsBusy() {
		if r.store.busy.addReplica(r); visit != nil {
			r.runOnLoop(func() {
				if r.election.isServing {
					a.runGuarded(func() { visit(r.machine) })
				}
			})
		}
	}
}

// ObserveDescriptor deletes the local replica of a range if descriptor shows that it was removed. The
// replica first asks the members in descriptor, whose messageRemoved shows whether they have its entries.
func (s *Store) ObserveDescriptor(descriptor *protocol.Descriptor) {
	if failed := s.repairer.FindFailure(descriptor.ID); failed != nil && isRemoved(descriptor, failed.Replica.id) {
		s.deleteFailedReplica(failed)
	} else if r := s.replicas[descriptor.ID]; r != nil && r.isRunning() && isRemoved(descriptor, r.id) {
		if !r.isPassive() {
			r.beginRejoin()
		}
		r.performRejoinEffects(r.rejoin.HandleDescriptor(descriptor))
		s.scheduler.triggerStep()
	}
}

// Statistics are counters since the store was opened, and current sizes.
type Statistics struct {
	LogSyncCount, LogWrittenBytes, FlushCount, ElectionCount, SnapshotCount uint64
	BufferedBytes, QueuedBytes                                              int
	// ReplicaStopCount reveals the replicas that have stopped, which TakeChangedRanges omits.
	ReplicaStopCount                                   uint64
	DamagedReplicaCount, ScrubbedBytes, ScrubPassCount uint64
	// RebuildingReplicaCount is the number of damaged replicas that are not yet rebuilt.
	RebuildingReplicaCount, StoppedReplicaCount int
	// ProposedEntryCount counts the Raft entries with writes that the store's leaders have proposed.
	ProposedEntryCount uint64
	// DroppedReadCount counts the detached reads that were dropped or refused, because too many were waiting.
	DroppedReadCount uint64
}

// GetStatistics returns the current statistics.
func (s *Store) GetStatistics() Statistics {
	statistics := s.statistics
	statistics.BufferedBytes, statistics.QueuedBytes = s.flusher.bufferedBytes, int(s.requestRouter.queuedBytes.Load())
	statistics.ScrubPassCount, statistics.ScrubbedBytes = s.scrubber.GetProgress()
	statistics.StoppedReplicaCount = len(s.ListStoppedRanges())
	statistics.RebuildingReplicaCount = len(s.repairer.ListFailures()) - statistics.StoppedReplicaCount
	for index := range s.shards {
		statistics.ProposedEntryCount += s.shards[index].proposedEntryCount
	}
	return statistics
}

// EstimateBytes estimates the flushed size of [startKey, endKey). It is safe on any goroutine.
func (s *Store) EstimateBytes(startKey, endKey []byte) uint64 {
	return s.engine.EstimateBytes(startKey, endKey)
}

func getStatuses(replicas []*replica) []protocol.RangeStatus {
	var statuses []protocol.RangeStatus
	for _, r := range replicas {
		if r.isRunning() {
			statuses = append(statuses, r.getStatus())
		}
	}
	return statuses
}

func (r *replica) getRoute() protocol.Route {
	route := protocol.Route{Descriptor: r.descriptor, Term: r.log.term}
	if _, isMember := r.descriptor.FindReplica(r.election.leaderID); isMember {
		route.Leader = r.election.leaderID
	}
	return route
}

func (r *replica) getStatus() protocol.RangeStatus {
	status := protocol.RangeStatus{Route: r.getRoute(), IsLeader: r.isLeader(), OperationCount: r.operationCount}
	for _, m := range r.membership.members {
		if status.IsLeader && !m.isHealthy() {
			status.UnhealthyReplicas = append(status.UnhealthyReplicas, m.ID)
		}
	}
	return status
}
