package txn

import (
	"time"

	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/replication/multiraft"
)

// Unscaled intervals of the resolver. See journal/decisions/lock-resolution.md.
const (
	resolverTickInterval = 25 * time.Millisecond
	electionGrace        = 250 * time.Millisecond
	lockAgeLimit         = 2 * time.Second
	// reservationAgeLimit bounds the time for which a debit that waits for a stuck lock delays others.
	reservationAgeLimit = 500 * time.Millisecond
	blockerAgeLimit     = 250 * time.Millisecond
	resolutionTimeout   = time.Second
	deferredReadTimeout = 3 * time.Second
)

// maxOrphansPerTick bounds the work of one tick. Locks whose primary is unreachable are offered
// once per resolutionTimeout, so they cannot use up every tick.
const maxOrphansPerTick = 8192

// Store is the part of *multiraft.Store that the resolver uses.
type Store interface {
	VisitBusyLeaders(visit func(multiraft.StateMachine))
	SetBusyHandler(handler func())
	IsOwnerAlive(owner protocol.OwnerID) bool
}

// Resolver removes the orphan locks of the ranges that one store leads.
type Resolver struct {
	loop   eventloop.Loop
	sender protocol.Sender
	store  Store
	policy mvcc.OrphanPolicy
	// status and orphanCount accumulate over the current tick.
	status, previousStatus mvcc.LockStatus
	orphanCount            int
	// scheduleTick is called only while there are locks.
	scheduleTick func()
	// repairStatus decides whether an absent archived request row proves a rollback.
	repairStatus ArchiveRepairStatus
}

// StartResolver starts resolving locks whose owner is down or that have passed the age limit.
func StartResolver(loop eventloop.Loop, sender protocol.Sender, store Store, timing protocol.Timing) *Resolver {
	resolver := &Resolver{loop: loop, sender: sender, store: store, repairStatus: ArchiveRepairStatus{IsComplete: true}, policy: mvcc.OrphanPolicy{
		IsOwnerAlive:        store.IsOwnerAlive,
		ElectionGrace:       timing.Apply(electionGrace),
		AgeLimit:            timing.Apply(lockAgeLimit),
		ReservationAgeLimit: timing.Apply(reservationAgeLimit),
		BlockerAgeLimit:     timing.Apply(blockerAgeLimit),
		RetryInterval:       timing.Apply(resolutionTimeout),
		ReadTimeout:         timing.Apply(deferredReadTimeout),
	}}
	resolver.scheduleTick = eventloop.NewDelayedTrigger(loop, timing.Apply(resolverTickInterval), resolver.handleTick)
	store.SetBusyHandler(resolver.scheduleTick)
	return resolver
}

// GetLockStatus describes the locks of the ranges that the store leads, as of the previous tick.
func (r *Resolver) GetLockStatus() mvcc.LockStatus { return r.previousStatus }

// SetArchiveRepairStatus replaces the initial status, which is that of a complete repair.
func (r *Resolver) SetArchiveRepairStatus(status ArchiveRepairStatus) { r.repairStatus = status }

func (r *Resolver) handleTick() {
	r.previousStatus, r.status, r.orphanCount = r.status, mvcc.LockStatus{}, 0
	r.policy.SpillBudget.EndPass()
	r.store.VisitBusyLeaders(r.resolveOrphans)
	if r.previousStatus.Count > 0 {
		r.scheduleTick()
	}
}

// resolveOrphans checks the primary of each orphan lock; the sender batches the operations. A
// failed step needs no handling, because a lock that remains is collected again.
func (r *Resolver) resolveOrphans(stateMachine multiraft.StateMachine) {
	machine, ok := stateMachine.(*mvcc.Machine)
	if !ok {
		return
	}
	r.scheduleTick()
	now := r.loop.Now()
	r.status.Merge(machine.GetLockStatus(now))
	orphans := machine.CollectOrphans(nil, maxOrphansPerTick-r.orphanCount, now, &r.policy)
	r.orphanCount += len(orphans)
	for _, orphan := range orphans {
		if orphan.SpillWrite != nil {
			r.sender.Send(protocol.KindWrite, now+r.policy.RetryInterval, &protocol.EncodedOperation{Key: orphan.Key, Payload: orphan.SpillWrite, Done: func([]byte, error) {}})
			continue
		}
		if orphan.IsReservation {
			dropReservation(r.sender, now+r.policy.RetryInterval, orphan.Key, orphan.StartTimestamp)
			continue
		}
		resolveLock := func(request *mvcc.Request) {
			if orphan.Key != nil {
				r.sender.Send(protocol.KindWrite, r.loop.Now()+r.policy.RetryInterval, newResolution(orphan.Key, &orphan.Attempt, request, orphan.FencingToken))
			}
		}
		if orphan.MayCommit {
			readFinalPrimary(r.sender, now+r.policy.RetryInterval, &orphan.Attempt, resolveLock)
			continue
		}
		state, requiredCoverage := r.getArchiveState(orphan.StartTimestamp)
		checkPrimary(r.sender, now+r.policy.RetryInterval, &orphan.Attempt, state, requiredCoverage, resolveLock)
	}
}

// getArchiveState returns the arguments of checkPrimary for the attempt with startTimestamp.
func (r *Resolver) getArchiveState(startTimestamp uint64) (state ArchiveState, requiredCoverage uint64) {
	switch status := &r.repairStatus; {
	case status.IsComplete:
		return ArchiveComplete, status.RequiredCoverage
	case status.PrecedesPeriod(startTimestamp):
		return ArchiveComplete, 0
	case status.Timestamp == 0:
		// No repair is known to have begun. Waiting for the index check could stop sealing until a gateway is upgraded.
		return ArchiveUnderReview, 0
	default:
		return status.GetArchiveState(status.IsIndexTrusted), 0
	}
}

// checkPrimary calls the function of that name in the archive state of c.
func (c *Session) checkPrimary(deadline time.Duration, checked *mvcc.Attempt, done func(*mvcc.Request)) {
	checkPrimary(c.options.Sender, deadline, checked, c.getArchiveState(), c.getRequiredCoverage(), done)
}

// checkPrimary rolls an attempt back unless its request has a final outcome. It yields the request row,
// which the attempt can no longer change. After an error it does not call done.
func checkPrimary(sender protocol.Sender, deadline time.Duration, checked *mvcc.Attempt, state ArchiveState, requiredCoverage uint64, done func(*mvcc.Request)) {
	key := keyspace.AppendRequestKey(nil, checked.Primary)
	sender.Send(protocol.KindWrite, deadline, &protocol.EncodedOperation{
		Key: key, Payload: mvcc.AppendCheckRequest(newOperationBuffer(key), key, checked.StartTimestamp),
		Done: func(result []byte, err error) {
			completeFromArchive(sender, deadline, Digest(key[1:]), decodeReply(result, err), state, requiredCoverage, func(answer reply) {
				// A row in the missing history is that of another attempt, which rolls this one back too.
				if bound := answer.getMissingBound(); bound != 0 && bound < checked.StartTimestamp {
					answer = reply{status: mvcc.StatusRolledBack}
				}
				if request, err := decodeRequest(answer); err == nil {
					done(&request)
				}
			})
		},
	})
}

// readFinalPrimary is checkPrimary without the rollback. It calls done only if the request has a final outcome.
func readFinalPrimary(sender protocol.Sender, deadline time.Duration, checked *mvcc.Attempt, done func(*mvcc.Request)) {
	key := keyspace.AppendRequestKey(nil, checked.Primary)
	sender.Send(protocol.KindRead, deadline, &protocol.EncodedOperation{
		Key: key, Payload: mvcc.AppendReadRequest(newOperationBuffer(key), key, false),
		Done: func(result []byte, err error) {
			if request, err := decodeRequest(decodeReply(result, err)); err == nil && request.State.IsFinal() {
				done(&request)
			}
		},
	})
}

// newResolution returns the write that resolves the secondary lock of holder on key, given the row of its primary.
// fencingToken is that of mvcc.Orphan.
func newResolution(key []byte, holder *mvcc.Attempt, request *mvcc.Request, fencingToken uint64) protocol.Operation {
	resolution := &protocol.EncodedOperation{Key: key, Done: func([]byte, error) {}}
	if keyspace.GetTable(key) == keyspace.TableEvidence && request.State > mvcc.RequestCommitted && request.StartTimestamp == holder.StartTimestamp {
		resolution.Payload = mvcc.AppendRecordUncommitted(nil, key, &UncommittedRequest{Digest: holder.Primary, Request: *request})
	} else {
		resolution.Payload = mvcc.AppendResolveLock(newOperationBuffer(key), key, holder.StartTimestamp, getCommitTimestamp(request, holder.StartTimestamp))
	}
	if fencingToken != 0 {
		resolution.Payload = mvcc.AppendWithToken(nil, fencingToken, resolution.Payload)
	}
	return resolution
}
